# The fault suite on real processes

## Problem

Every kind of fault has to be tried during staging, at the commit and during the cutover. That is about 180
runs, plus cases with their own timelines.

| Option | Outcome |
| --- | --- |
| One file for each case | Not built: any change to the fleet would touch 200 files. |
| A Go table test | Not built: operators could not reuse it for their own drills. |
| `extends` and `matrix` in the scenario format | Chosen. A case is two lines, and a test checks that each kind occurs in each phase. |

A case that checks only the promises passes if the fleet refuses everything. So clients do not retry, no request
may fail outside the faulty site, the fault lasts until the rollout has ended, and every node must then catch up.

## Can it fail?

Each mutant is the real binary with one line changed.

| Mutation | Cases run | Verdict |
| --- | --- | --- |
| The gate is 69% | `named/gate-69-percent` | `gate_not_met`, from the workers' own records |
| Admission ignores lease expiry | `site/staging/partition` | `served_without_lease`, `epoch_regression`, `gate_not_met` |
| The first byte of a new epoch is not held | three cases that end at the scheduled fence | `epoch_regression` in all three |

## What it found

| Case | Defect | Fix |
| --- | --- | --- |
| `worker/staging/corrupt-writes` | A worker whose disk corrupted every write kept its share of the site's wide-area fetches. Its neighbors rejected 22,204 blocks, and the rollout was still stalled after 240 s. | A worker that finds its own blocks corrupt yields its roles. The rollout takes 9 s. |
| `worker/staging/slow-disk` | A worker that became slow, but kept responding, kept its stripe: 78 s against a floor of 6.4 s. A frozen worker cost only 2 s. | The other workers take over the remaining blocks: 13 s. |
| `named/corrupt-after-staging` | When a site's workers died together, a stream used up its resumptions on the other dead workers and was cut. | Simultaneous crashes do not count toward the limit. |

## Mistakes in the suite

**Three passing cases tested nothing.** The worker faults first targeted the busiest sender. That worker is beside
the origins and has the whole version after 0.3 s, so a full, failing or corrupting disk never saw a write. The
sign was that these cases logged no warnings. They now also target a worker that is still receiving, and the first
run after that change found the corruption stall. The same workers made `staged(30%)` mean only an eighth
of the wide-area transfer, so the trigger is now `staged(50%)`. Write faults at the commit and in the cutover still
have little to act on, because staging is over by then.

**The runner waited for a site that it had killed.** Early release shortened the cutover to about 350 ms. On a busy
host the fault fired just after the activation, when the runner had already fixed the list of required sites. It now
resolves that list until the sites have served.

**The host is part of the test.** In three runs the host stalled so badly that the generator sent requests 2 to 5 s
late, and 17 runs of leader cases missed their limit of no failed request: leases lapsed and the routers refused. No
promise broke. The first guess was other work on the host, but the third time the suite had the host nearly to
itself. Each failure was in the first batch of parallel cases, which all staged at the same moment. The limits stayed as
they were. Cases now start 3 s apart, and `lab run` reports an overload next to a failure. All 13 `leader/staging`
cases then passed, 9 at a time, with a p99 send delay under 45 ms.

## Result

The whole suite at commit 2954a0e, 16 cases at a time: 215 of 216 cases passed, with no violation in 741,739
responses, 430 commits and 121 site isolations. The miss was the last of those 17, with 3 refused requests. In 4 of the
180 phased cases the fault arrived after its phase had ended, because a commit or a cutover lasts only a few hundred
milliseconds.

## The suite on too few cores

At deb5ecb, eight cases at once on 8 cores of a saturated host made 13 of the first 58 miss a limit, with no violation. With three at once, 11 of those
passed. The two `early-release/released` cases delayed a first token by 1.51 and 1.57 s, against 1.5, and passed on a quieter host. They have little margin.
The other 261 cases passed on their first run, at deb5ecb or df395d3, with two to four on 8 cores.

## A starved host

All 319 cases ran once, 143 at 29e4912 and 176 at 1a07e29, with about two cores each. None had a violation, and 314 passed.

| Case | Miss | Cause |
| --- | --- | --- |
| `early-release/released/silent-crash` | A first token was delayed by 1.56 s, against 1.5. | Routers had paused for 0.29 s when the leader died. Detection took 0.38 s, the election 0.63 s, and committing the cancellation 0.30 s. That leaves no margin, and is not fixed. |
| `random/seed-2`, `random/seed-3` | The rollout took 78 and 83 s, against 60. | Their cores were saturated, and the hypervisor withheld up to 45% of other cores' time. |
| `random/seed-1`, `random/waves-1` | The control group lost its quorum. | The same host. In the first, Raft writes took up to 1.6 s, so three disks were erased before any of their nodes could vote again. The second was not traced. |

The four `random` cases were repeated once, unchanged, on 15 free cores, and passed. The first case was not repeated.
