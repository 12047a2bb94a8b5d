# Keys, revocations and joining

## Problem

API keys were files that an operator copied to each router. Commands rewrote the fleet directory without a lock: of 50
parallel `node add` commands, one was left in `provisioned.yaml`. Every credential could do everything, and only a new
authority revoked one. A new worker needed the authority's key, and an edited address never reached the registry.

None of this is on the request path, so the options were compared by their failure cases, and only the chosen ones were built.

## Where keys live

| Option | Result |
| --- | --- |
| A separate stream from the control group | Rejected: a restarted router could get its lease before the keys, and serve a key that was revoked while it was down. |
| In the registry | Chosen: a router receives it before any admission. Until then it answers 503, because SDKs do not retry a 401. |

The cost is that each change resends the registry. Routers therefore strip the keys before they forward it to workers.
With 8 routers in 4 sites 80-250 ms apart, two runs of 20 changes each, the time from the command's start until every router
followed was 0.21-0.32 s with 2 or 3 keys, and 0.29-0.52 s with 9,993.

Routers do not import their own key files, because one stale file would bring back a revoked key. The first key command
imports the fleet directory's file. The first version refused that import for one lease TTL after the routers'
upgrade, since the leases of their old processes had not expired. It now considers each router's latest incarnation.

## A restore from backup

A backup is older than some revocations. Documenting that would leave a leak under default settings.

| Option | Result |
| --- | --- |
| Keep revocations in the fleet directory too | Rejected: a personal credential has no fleet directory. |
| Each router remembers and enforces them | Not enough: a router with an empty disk would accept the key. |
| Routers also report their copies during recovery | Chosen: revocations only grow, so merging is a union, and recovery already waits for every router before it grants a lease. |

The leader accepts such a report only when entries may have been lost. Otherwise any router could create keys.

That still lost revocations in three cases. A backup from an older cluster version could not log the routers' reports while a
missing control node blocked the upgrade of the version. Routers on ephemeral disks had nothing to report. And a router that returned
after the recovery was ignored. Now recovery raises the cluster version without the missing nodes, every node stores the revocations,
and a node reports them whenever a registry lacks one. The leader takes such a report only in a group that was overridden or restored.

Workers get no registry during recovery, so at first they also reported when a router connected. That was wrong: a router with an empty
disk connects to workers only once it has a desired state, which comes with its lease. Every such recovery had a window in which the
revoked key was valid. The process test passed because the report usually beat its next request; beside 16 busy loops it lost by 0.6-0.8 s.
Origins had the same window.

| Option | Result |
| --- | --- |
| Report as soon as a watch finds the group in recovery | Not enough: nothing orders the report before the end of recovery, and a worker behind a stale router does not watch. Kept for nodes that the registry lacks. |
| Put the revocations in the epoch record | Rejected: up to 340 kB in every worker's status and poll, also outside recovery. Origins have no record. |
| The leader asks every registered node | Chosen: one path for all roles, and the leader knows who has answered. A node counts once its revocations have applied, and a new leader asks again. |

Repetition did not reproduce the failure: on 4 cores beside 8 busy loops, the process test passed 12 of 12 times before the change and 36 of 36 after it,
and 24 of 24 beside 16 loops. `FirstStateAfterARestoreHasTheRevocationsOfAnyNode` checks the order on virtual time, and failed for every role but control nodes.

A router's renewal also preceded the entry with its keys in the log, so a new leader could inherit a reported router without
them. The renewal is now logged without its epoch record until the keys have applied.

## Client IDs on any key

The header once counted only on `--client-ids` keys, so a user whose traffic moved from one key to another changed cohorts, and could see the
epoch fall. Honouring it everywhere is one line, but during an upgrade two routers would then put one user in two cohorts. Refusing waves in
a mixed fleet would not cover an upgrade that starts between waves. So the rule is part of the desired state, and changes only while all cohorts have one epoch.

## Revoking a credential

Serial numbers of existing certificates were never recorded, so a revocation is by name. "Issued before the revocation"
would compare two machines' clocks, and a workstation whose clock is ahead would leave the certificate valid. Instead a
certificate carries the log index of its name's last revocation. Log indexes rise even across a restore.

The role is the certificate's organizational unit. The previous binary refuses unknown roles, so during an upgrade it
cannot take a viewer for an admin.

## Joining

Existing authorities have a path length of 0, which rules out an intermediate. Copying the authority's key to the
control nodes would let any of them issue admin credentials. Control nodes get a second root instead, which nodes accept
only for workers. It is derived from the authority's key, so it adds no file to back up and no rotation procedure.

A short secret with a fingerprint, as kubeadm has, needs an unauthenticated endpoint and a token table. The token is
instead a short-lived client certificate with its key and the fleet's roots. TLS then provides expiry and both
directions of authentication, and `certificate revoke` works on it. The price is its length, about 1,840 characters.

Joined workers get no files from the operator, so a fast rotation of the authority would cut them off. `rotate-ca`
first connects to each of them with a certificate from after the step. Its first version skipped workers that were not
running, which included one that was only restarting.

## Changed addresses

Updating the registry from `init` would make a node unreachable until its restart. Each node instead registers its own
configuration when it starts. The state keeps the names of removed nodes, so that they do not return that way.
