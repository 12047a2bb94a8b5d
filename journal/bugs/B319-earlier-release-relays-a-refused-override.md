# B319: A control node of 141606f relays a refused override, and the group loses confirmed changes

- **Status:** open
- **Found by:** independent testing of 41a4b64
- **Tests:** `TestUnfinishedRecoveryYieldsAlthoughAnEarlierReleaseRelaysIt` in `internal/control/consensus` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** While a control node of an earlier release runs, an unfinished `quorum override` on a cut-off node can replace a majority that has since resumed, as in 141606f; the registrations and drains that the majority confirmed meanwhile are lost.

## Symptom

During an upgrade the majority stopped, and the operator overrode on a cut-off node. The majority restarted, and confirmed a push and a drain. When the link healed, the override won in 8 of 8 runs that reached the node
of 141606f, and both changes were gone. No epoch fell. With every node upgraded, it yielded in 9 of 9.

## Cause

The fix of B105 needs every member. A node of 141606f joins any later generation, and its messages do not say that the generation's recovery is unfinished, so the upgraded nodes follow it.

## Fix

Tried and failed. Upgraded nodes were made to keep refusing a generation that they had refused, also from a sender of an earlier release. The override still won in 4 of 4 runs with three nodes:
the earlier node's departure costs the majority its quorum, and a member without a leader must accept an override.

Refusing every later generation from such a sender would also refuse one that has granted leases, and so make two groups.

## Verification

The test shows the relay in the consensus package. `B319_old_control_relays_refused_override` shows the loss on real processes, and its control passes.
