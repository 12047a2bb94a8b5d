# Deterministic simulation

## Problem

A test on real processes covers one interleaving in half a minute and cannot repeat it. The windows
that matter to the promises are a few milliseconds wide, or need three faults in a given order.

## Decisions

- **An event loop instead of `testing/synctest`.** The replica, the coordinator and the lease holder
  have no goroutines and no I/O, so one queue of events runs them. Raft's only random choice, the
  election timeout, is not used. A run needs no global state, and seeds run in parallel.
- **Exact instants instead of sampled clients.** Clients that send requests at random would rarely
  hit a window of 0.1% of a TTL. Each router evaluates the real `Lease.Admit` whenever its answer
  can rise, and then every other router's, including paused ones.
- **A build overlay instead of switches.** Mutations are text edits applied with `go test -overlay`.
  Production code has no path that disables a safety rule. The cost is that the edits quote source
  text; an ordinary test fails when one no longer applies.
- **A subset of faults for each seed.** With all faults at once the fleet is mostly down, and few
  cutovers happen.

## Mutations showed what the first version could not find

The first version injected independent random faults and passed. Within 1,000 seeds it detected
only 46 of the 57 mutations.

| Undetected | Cause | Change |
| --- | --- | --- |
| Seven rules of the start-up poll and the vote | They need a disk restored at one moment, under a particular partition. Three of them failed the liveness check first, which proves nothing about safety. | Three faults split the group in halves and restore the one member that both quorums share. Liveness no longer counts as detection. |
| Report freshness | It needs a lost worker and silent routers in the same site. | A site outage fault, and more stage-only rollouts. |
| One attempt at early release | It needs an acknowledgement that is delayed across two attempts. | None aimed at it. It was detected after the same revision, which also made partitions act on messages in flight. |
| A commit names its rollout; grants after `Begin` carry no previous epoch | A second guard makes each redundant. | The mutations remove both guards, and say so. |

All are now detected, as is one for a rule that was added later. A wrong guess: "vote only in later terms" looked implied by the rule on
logs. It is not. A member that wins a term and forgets it, before any of its entries is stored, can
vote for another leader of that term. That mutation was first detected by chance. After retries of early release changed
every seed's schedule, 5,000 seeds missed it, so a fault now produces that sequence. That change in turn lost the mutation
in which a release names no attempt, which also got a fault of its own.

Five rules had no mutation at first. Proposal forwarding and the new leader's expiry delay got invariants that state
the rule directly, since three guards cover the first and the second protects only availability. The other three are in
code that the simulation replaces with a model. Mutating a model would prove nothing about the product, so their mutations
run a unit test instead. That showed that the 2 s rule for workers had no test, although the documentation said so.

## Defects found in the product

| Defect | Frequency |
| --- | --- |
| A committed entry was lost when it moved between two peers during a start-up poll ([control recovery](control-recovery.md)). | Once in the first 33,132 seeds |
| Recovery skipped routers that the restored state called drained, and repeated an epoch. | Within the default 400 seeds, after an unrelated change |
| `rollout start --stage-only` could apply just before a commit that was in flight, and the rollout committed anyway. | 16 of 4,000 seeds |
| A learner's longer log set a vote floor that no candidate could reach, so the group never recovered. | 1 of 1,000 seeds |
| A tick between granting a vote and sending it started a rival campaign; the failover took 6.2 s. | 1 of 300 failovers |
| An override waited forever for a peer that died during it. | 1 of 4,000 seeds |

## Failures that were the simulation's own

- The modelled operator drained sites at random *during* a recovery, which tells the group not to
  wait for their epochs. Such commands are now withheld, and docs/recovery.md states the precondition.
- A leader that was paused across an override applied an entry of the old generation, and the checker
  compared that state with leases of the new one. The live set and gate checks now use only the
  newest state. Grants of the old leader remain subject to the epoch order check.

## Searches with lost histories and the delay-based planner

A [later review](test-review.md#changes-from-d2754fa-to-8f0e406) narrowed the last two exemptions below, and found that seed 7119 was a fault of the leader.

Seeds 1 to 100,000 ran in batches of 500 while the code changed, from a48e416 to 7a0741e. None violated a safety invariant. Six ended
their batch early, and all six were the simulation's own:

| Seeds | Report | Cause and change |
| --- | --- | --- |
| 7937 | liveness | A delayed undo withdrew the final version. The operator now forces it. |
| 49478, 66800, 75608 | availability | The checker compared a recovery's assignments with the backup's, which no worker followed. |
| 41348 | availability | A worker moved to a version that had lost its own. That is now permitted. |
| 92648 | availability | The planner commits a rollback when no worker has or loads any version. That is now permitted for rollbacks only. |

A second search covered seeds 1 to 56,500, at 398c0c2 and from seed 12,501 at 716e504, before it was stopped. Its one report, seed 7119, was
the last row again, and passes at 716e504. A seed takes about 0.12 s of CPU.

With the narrower exemptions, all 100,000 seeds passed at 0f6f405, in 28 minutes on 8 cores.

## With weighted witnesses and whole registries

Seeds ran in batches of 2,500, each of which stops at its first failure. At 911b4c0c, seeds 1 to 32,500 found [B800](bugs/B800-extension-outlasts-a-lowered-ttl.md).
At 63a49fcc, which fixes it, that batch and seeds 30,001 to 90,000 passed, except for the batch from 35,001.

**Seed 35030 fails the liveness check, and is not diagnosed.** The control group is founded again from its first data, and the routers refuse it, as they must. The run ends without a
recovery, so nothing serves. Either the simulated operator misses an override, or the group does not ask for one. The seed also fails at 911b4c0c.
