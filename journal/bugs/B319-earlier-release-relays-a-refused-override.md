# B319: A control node of 141606f relays a refused override, and the group loses confirmed changes

- **Status:** fixed
- **Found by:** independent testing of 41a4b64
- **Tests:** `TestUnfinishedRecoveryYieldsAlthoughAnEarlierReleaseRelaysIt` in `internal/control/consensus`; `TestFleetOfClusterVersion4IsRefusedAndKeepsServing` in `test/upgrade`
- **Changelog:** Nodes below cluster version 5 are refused.
- **Upgrade step:** Upgrade to 4536d6f7 first.
- **Cost:** An older fleet needs two upgrades, or a restart of all its nodes.

## Symptom

During an upgrade the majority stopped, and the operator overrode on a cut-off node. The majority restarted, and confirmed a push and a drain. When the link healed, the override won in 8 of 8 runs that reached the node
of 141606f, and both changes were gone. No epoch fell. With every node upgraded, it yielded in 9 of 9.

## Cause

The fix of B105 needs every member. A node of 141606f joins any later generation, and its messages do not say that the generation's recovery is unfinished, so the upgraded nodes follow it.

## Fix

A member ignores a control node that reports a cluster version below 5. It also ignores a later generation in a message that has no field of version 5.

While such nodes had to work beside new ones, this failed: upgraded nodes were made to keep refusing a generation that they had refused, also from a sender of an earlier release. The override still won in 4 of 4 runs with three nodes:
the earlier node's departure costs the majority its quorum, and a member without a leader must accept an override.

Refusing every later generation from such a sender would also refuse one that has granted leases, and so make two groups.

## Verification

The first test sends the relay in the consensus package. `B319_old_control_relays_refused_override` showed the loss on real processes.
