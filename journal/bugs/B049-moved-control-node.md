# B49: A control node at a new address stops every site, or does not vote

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestMovedControlNodeVotesAndLeadsBeforeItIsRegistered`, `TestFleetUsesTheConfiguredAddressOfASoleMovedControlNode` in `internal/control`
- **Changelog:** A control node can move to a new address, also in a restore on new machines, without an outage or a change to the other control nodes' files.
- **Upgrade step:** none
- **Cost:** A keepalive has the sender's address, which earlier releases ignore. A node with an outdated address in `controls` dials it once a second.

## Symptom

A leader that was registered at its old address could not register the new one, and every request got `no_lease`. A moved follower registered, but stayed `polling`.

## Cause

Each path trusted one source of addresses. Registration, forwarding, routers and announcements used the registry, and Raft used the local configuration.

## Fix

- A control node sends its address in the Raft link's keepalives, and the others dial it if their own address for it fails. This needs no quorum.
- Forwarding and the readiness probes use the address of the working Raft link.
- Routers, workers and origins keep the configured addresses beside the registered ones, and so does a registration.
- The leader announces its configured address.

## Verification

Without these changes both tests fail. `recovery/moved_leader_stays_at_old_address`, `recovery/restore_on_new_control_addresses` and `operator/moved_control_node_does_not_vote` pass.
The control runs pass too.
