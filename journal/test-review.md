# Review of changed tests

## Problem

A failed test's limits or workload may change only if the test was wrong and its replacement is as strict. A model that wrote
none of the code compared every test and scenario with commit 23dfd9f, and ran the original workloads. Each figure is from one run
on a shared 26-core host, at a load average of 80 to 550.

## Changes that followed a failure

| Change | Evidence | Verdict |
| --- | --- | --- |
| The faults in waves got 4 times fewer and slower tokens. | The host was overloaded; the test was not wrong. Fewer tokens check less of each resumption. Results are below. | Not justified. Restored. |
| The one-resident cases of `good.yaml` went from 40 to 100 slots. | At 40, nothing committed in 8 minutes. Bursts exceed the fleet, so a stall is right, and no bake was tested. At 70, both canary cases passed two bakes and began a third before the run was stopped. | The original was wrong, but 100 was lighter than necessary. Now 70, which the bursts fill while a site is lost. Three of the five cases were rerun, and passed 15 of 15 rollouts. Only the two-resident cases bake under overload. |
| The demo went from 69% to about 50% utilization. | With 10 slots (about 66%) it passed in 111 s, and with 12 (55%) in 95 s, not limited to 2 cores. | Now 11 slots (60%). With 10 it passed three times on 2 cores, but in 98-110 s of its 120. |
| The availability invariant ignores the load of a router that has relinquished its lease. | That router admits no request. | Justified. |
| It lets an overloaded fleet without assignments move to at least as many slots. | Such a commit removes no capacity, and forbidding it would block a fix during an overload. Five mutations still violate the invariant within 7 seeds. | Justified, but it also admitted a move from 0 slots to 0. That is a violation again. |
| The simulation finds a commit's rollout by its epoch, and not as the latest. | A recovery can commit one rollout and stage another. Every check remains, and a commit without a rollout is a new violation. | Justified. |

A sixth mutation, by which a fleet that holds two versions moves before all of its serving workers have loaded the new one, passed 1,500 seeds.
The simulation is weak evidence for that rule.

## Other changes

| Change | Verdict |
| --- | --- |
| The leader's tests waited 20 minutes of virtual time for a state, not 2. | Restored, except for waves and for the stall after a long load. |
| The preloading tests ran at 30% utilization, not 40%, expected a stall at 62%, not 60%, and lost three steps of hysteresis. | Restored, and they pass. One step is 44%, not 48%: the load is now random, and at 48% the preloading ends. |
| `scenarios/residency` was replaced by `scenarios/waves`, which has no rollback without client IDs. | Its `single-version` and `third-version` still pass. `TestCommandsAtAnyInstantRefuseNothing` has that rollback, at 28%. |
| Three router tests expect `/readyz` to pass under overload. | Justified: they asserted the fault. They still require the refusals. |
| A request that fails every engine gets 2 attempts, not 4. | Stricter. |
| A stalled rollout keeps 1 worker at its version, not 0. | Justified: that worker measures the reload and serves previews. |
| Tests of delayed tokens, the direct HTTP path and the refusal of tools were deleted. | Justified: that code was removed. |
| The real-engine test of a cut stream asks for `logprobs`. | Justified: plain text now resumes, which another test checks. |

## Faults in waves at the original token rate

Of the 69 cases, 66 passed, and 3 missed a limit. No finished case broke a promise. All three ran while the load average was
over 400, and none was repeated.

| Case | Miss | Generator overloaded |
| --- | --- | --- |
| `router/wave/silent-crash` | Rollback in 100 s, against 60 s; 29 and 40 failed requests in its two windows | yes |
| `router/wave/shutdown` | Rollback in 60.6 s | yes |
| `router/wave/pause` | One `no_capacity` after the last wave, at the ordinary queue timeout. The cause is not established. | no |

## What the unit tests missed

The inputs of known faults, given to both binaries on local clusters, found two that their unit tests did not:
streams [packed into one site](waves.md#what-failed), and the memory of parsing. 100 bodies of 4 MiB with 340,000 members each took a router to
4.8 GiB at 23dfd9f, and to 3.6 GiB since. With at most 32 MiB of large bodies parsed at once, it reaches 1.2 GiB.

## Two intermittent failures

| Test | Cause | Change |
| --- | --- | --- |
| A resumed llama-server stream differed from token 583 of 1,500. | The engine alone does that: with its default F16 cache, 29 of 55 continuations from a prefix diverged from its own uninterrupted answer. With an F32 cache and no flash attention, 0 of 60 did. | The tests' server has those flags. The comparison is still exact, and the manual states the condition. |
| The deployment guide's last `node list` showed a worker as unreachable. | It ran within 0.4 s of that worker's restart, before a router's next report. The first guess, a restart of the routers, was wrong. | The same assertion may take up to 10 s to hold. |

A model that did not write these changes checked both. No test now runs llama-server with its default cache.

With the race detector, all packages at once and a second test run on the machine, two router tests failed: a conversation changed its
worker, and a stream stopped. The probable cause is that a scripted worker got no CPU and counted as silent. The tests are unchanged, and
CI runs the simulations apart from them.

That was not enough. While the hypervisor took 26-33% of the CPU time, up to seven router tests failed with 32 threads, and the process
spent six times as long in the kernel as outside it. With 2 or 4 threads, six of six runs passed, although it then took only 11-13%. CI uses 4.

## Races in the tests themselves

A model that did not write these changes checked each.

| Test | Change | Verdict |
| --- | --- | --- |
| Refused requests change nothing. | It takes its baseline after the first leader has logged the TTL limit. | As strict: no request caused that entry. |
| A queued request is checked against the lease again. | It awaits the refusal before it frees the slot, and counts the attempts. | As strict: every retry checks the lease before it looks for a slot. The request that failed the test was admitted under a valid lease. |
| The coded size between origins. | It reads the new bytes, not the received bytes less the duplicates. | The same limits. The metric was wrong, and was fixed. Neither version limits duplicates. |
| vLLM's `response.completed`, direct and through a router. | Its text is masked if it equals that stream's last delta. | As strict: any other text still differs, and the deltas are compared whole. |
| The main job with faults. | A ratio of 1.25 to the same run's rollout without faults replaced a deadline of 243 s. | Stricter, while that rollout takes under 194 s. |
| A shutdown finishes open streams. | It waits for the start of refusals, not for the failure of `/readyz`, which it still requires. | As strict: readiness fails first by design. |
| The router's tests over sockets. | All but three have a large `silence_margin`, because their workers share the test's CPU. | Their assertions remain, but they no longer showed that a healthy link is never taken as silent. `TestOnlyAPauseBeyondTheMarginIsSilence` now does, on a virtual clock. |
| The router's test client. | It skips keep-alive comments, and allows a response 90 s, not 30 s. | As strict on content: the comment is valid after 15 s and has its own test. The timeout only ends a hung test. |
| Two tests of when the HTTP/1.1 server closes. | They expect 500 ms more. | As strict: the server now discards input for that long, and the times are exact. |
| The upgrade under load. | A probe that has no token after 2 s no longer failed it. | Less strict, because a pause of several seconds would pass. Reverted. |
| The same. | Its balancer withdraws a router without delaying the requests to the others. | As strict: the limits are the original ones. |

An interrupted push from a bucket reported `EOF` in place of the denied object in 4 of 20 runs. That was the product's fault, and the
test is unchanged: the sender took the origin's reply to its own closure for a rejection.

Two more intermittent failures were not the tests' fault. A continuation on vLLM counted the tokens that followed its stop sequence in the same
event. And two aria2 processes raced to create one directory, which hung 1 run in 240.

One run of the router's tests reported a data race, while the disk was stalled for a minute and several tests timed out. The report was not kept,
and about 30 more runs, with starved and paused processes, did not repeat it.

## Delaying single goroutines

Repeating tests did not find the failures that CI met, and pausing whole test processes for 0.3-2 s found none under `internal/`:
a pause keeps the order of events. Reading found most. The rest came from a `go test -overlay` of the runtime that delays one goroutine for
1 ms to 2 s at a lock, a channel or a socket, equally often for each call site, and from repeating virtual-time tests with `-race`,
which reorders timers of one instant.

| Failure | Cause | Fixed in |
| --- | --- | --- |
| A stopping worker lost the end of a finished stream. | It closed its links 50 ms after queueing that frame. | The worker |
| An old version stayed on disk. | After a deletion of over 1 s, the relay fetched it again. | The worker |
| A health test failed 4 of 300 runs with `-race`. | Its requests and the monitor's samples shared instants. | The test |
| The affinity test counted 1 allocation. | It measured a single run, which included one of the runtime's. | The test |
| A site decoded 1.52 copies, not 1. | A source that is 400 ms late has failed. | The test |

A model that did not write the changes under `test/` checked each:

| Change | Verdict |
| --- | --- |
| Two tests wait until a key or a revocation is on a node's disk before they kill it. | As strict: both are about what that disk restores. |
| A real engine's interrupted stream is longer, and exits are checked by process handle. | Stricter. |
| The dashboard test waits for current reports and for refusals, and kills the leader. | As strict: the expected texts are unchanged. |
| A preview must be refused once a client has seen the new version, not once `promote` returns. | Justified: workers learn of a commit from routers. |
| Sequential loads are timed from the worker's start, not from the first engine's. | Less strict with a load of 1.5 s, which a slow reconnection could hide. The load now takes 5 s, and the two starts must also be 2.5 s apart. |
| Longer timeouts for commands, scripts and a denied push. | As strict: they only end a hung test. |
| The peak's streams are paced from their arrival. | Justified: the load is lighter on a busy machine, but is now the 65% that the test declares. |
| The crash test waits until the second router has the quarantine. | The same counts. It no longer showed that the update arrives before a client's retry. The wait was removed again, and 20 of 20 runs passed, some on starved cores. |
| The demo's timeout is 5 minutes, not 100 s. | It no longer bounds the demo's 2 minutes. `TestDemoScheduleFitsInTwoMinutes` bounds the waits that its scenario sets; slower code shows only in a measurement. |

Another checked those under `internal/`:

| Change | Verdict |
| --- | --- |
| Test nodes bind reserved addresses below the ephemeral range. | As strict: no assertion changed, and one restart now reuses its address. |
| Router timeouts that a test lets expire are 5 s, and so is the margin in the tests of silence. | As strict: none asserted a duration, and the default margin has a test on a virtual clock. |
| The quarantine test waits until every router has the update. | As strict with the new exact test of the refusal's delay. It now runs in virtual time, and requires that every router has the update before the refusal. |
| Reuse is checked on one connection, not by counting dials. | Stricter. |
| The affinity test averages 20 runs. | As strict: an index would allocate in each. |
| Tests that count transferred bytes slow the scheduler's clock 20 times. | The same limits. They no longer show that a healthy source meets the real timeouts. |
| A report is read once, and other tests wait longer or start between samples. | As strict: the assertions are unchanged. |

## Pausing whole clusters

The tests under `test/` ran once with all of their processes paused for 1.2 s about every 5 s, and twice with delayed goroutines and fsyncs.
The pauses found the first two rows, and the delays nothing. The rest came from reading and from busy cores.

| Failure | Cause | Fixed in |
| --- | --- | --- |
| One `no_capacity` after the last wave | Assignments end when the last workers begin to reload. The queue's timeout then fell to 750 ms, with that wave's backlog still queued. | The router |
| `status` had no figures for healthy sites. | Their reports were older than those on the dashboard. | The test |
| vLLM exited with `EADDRINUSE`. | It closes its rendezvous port seconds before PyTorch binds it. | The tests' build of vLLM |
| The rollout at the open-loop peak took 290 s, not about 50 s. | The pacer added llama-server's own time to each stream, so 65% utilization became 72-84%. Paced from its arrival, three runs took 52-56 s, with a newer planner and less contention. | Reverted: see below |

llama-server generated the 1,500 tokens of the interrupted response in 0.43 s, which raced the command that killed its worker. It now has 4,000.
Their closest tie is 9.5e-6 in log probability, and four resumptions changed no such difference by more than 1.9e-6.

With the race detector on 10 cores that vLLM and the fault suite saturated, the upgrade test failed: first tokens took up to 19 s, and its balancer
returned 10 responses with status 502. The cause was the test's balancer. It kept two idle connections for each router, so any delay caused more TLS handshakes,
although those are only 8% of its time in a passing run. It also read a request's body after its handler had returned, which could panic. It now keeps its connections
and buffers the body, and the limits are unchanged. On 2 cores with 64 busy loops and the race detector, one run each: before, 65 probes timed out and the median first token
took 2.7 s; after, the test passed with 0.27 s. With 16 loops it had passed before too.

The fifth audit's model read three changes that it had not written. 025d4d9 only adds assertions, and a113fa4 also requires that the descendant ran,
so both are stricter. 6383b3c keeps every assertion, but is less strict: it restores the declared 65% load on a busy machine, and its crash test
no longer bounds the quarantine's delay. Its change to the pacer was therefore reverted, and the peak test needs free cores. The wait for the
quarantine stays, because a test on a virtual clock checks the refusal's delay.

## Spill tests in 453c9d2 and 29e4912

A model that wrote neither commit read them, ran the removed tests on later code, and disabled each rule at d2754fa.

| Change | Evidence | Verdict |
| --- | --- | --- |
| 453c9d2 deleted `TestStreamFailsAfterTwoBackloggedLinks`, with the closing of a link whose probe is 10 s late. | Its replacements cover only a request that is still in the send queue. A request at a peer that receives nothing no longer moved, which 29e4912 had to repair, with a test for new requests only. | Less strict: the test had found a real loss. Restored as `TestResumptionFailsAfterTwoPeersThatAnswerNoProbe`. The first move may take one sweep (500 ms) after the timeout, not one check (100 ms). |
| 453c9d2 raised the prompts of three tests from 64 KiB to 2 MiB, or added such prompts. | A link now also needs delivered bytes. `TestRetriesOpenNoLinks` fails when retries count as new requests. `TestLinkDemandFollowsTheBytesOfARoundTrip` keeps its limits for ordinary sizes. | As strict |
| 453c9d2 derived `linkLifetime` from another constant. | It is still 9 s. | As strict |
| 29e4912 replaced `TestRequestThatNoProbeConfirmsFailsAtSpillTimeout` by two tests. | The deadline's assertions remain. Each test fails when its rule is disabled. | Stricter |
| 29e4912 made the silent peer stop reading, where it had answered pings. | The old peer passed 40 of 40 runs in virtual time, without the 5 s silence margin that the test then had. | The test was not wrong, and the change dropped a case. It now runs with both peers. |

## Changes from d2754fa to 8f0e406

A model that wrote none of them read the differences of all 161 changed or deleted files.

| Change | Evidence | Verdict |
| --- | --- | --- |
| Router, relay, origin, worker, keeper and control tests run in memory, in virtual time. | No assertion was removed. The 120 s silence margin and the slowed clocks are gone. | Stricter |
| The availability invariant lets a wave relieve an overloaded version, and a rollback commit without a loaded worker. | Both are the planner's design. But any worker that was briefly unreachable counted as lost, so the old version had 0 slots in 607 of 1,946 waves. | Less strict, and it hid the fault below. Slots now come from the reports that the leader had. |
| It lets a worker move to an overloaded version. | That exempted 2,492 of 17,849 moves in 3,000 seeds, and none needed it. A mutant that takes all workers failed at seed 816, and now at 132. | Less strict. A version now keeps its need, or its cohorts' share of an overloaded fleet. |
| It skips the entry that ends a recovery. | No worker followed the backup's assignments. `TestRestoreKeepsEachWorkersAssignment` covers that entry. | Justified |
| `TestMutations` | `go test ./...` runs all 95 mutants, and each test must pass without its mutant. Rare ones use a unit test. | Stricter |
| The planner's model queues a request for 20 s, where it refused it. | No refusals no longer meant no delay. | Less strict. Delays must now be under 1 s, and under 3 s for an undo after the last wave. |
| Two stall tests and `nothing-fits.yaml` have longer loads, or expect a queue. | The queue now covers their inputs. The model still runs those, with limits on the delay. | Justified |
| Tests of the old margin, migration gaps, protocols before d2754fa and the bake without clients were deleted. | Their rules were removed or replaced, and the new ones have tests. | Justified |
| Wave scenarios set `max_delay: 0s`, and the fault suite's rate rose from 110 to 125. | They would otherwise take one step. No limit changed. | Stricter |
| The two llama-server tests at peak get waves from a canary, and their undo needs none. | The load and the checks of every response remain. | Less strict: no real engine now runs a rollback in waves. Not restored, because a rollback takes the fastest plan by design. |
| `main-job.yaml` uses swaps. | The old file is `main-job-restarts.yaml`, unchanged but for a comment. | As strict |
| The six-worker vLLM test audits at 30% load, after 41 refusals at 65%. | The product was fixed to postpone the audit. The test keeps 65% beyond `swap_audit_delay`, and requires that no engine restarts. Not run in this review. | Justified. Such a fleet is never audited at its peak. |
| `cutover/faults.yaml` drains for 25 s, not 5 s. | With 5 s, three of four cases passed, two at a time on 2 cores. In `one-step/largest-site/commit`, the generator canceled 23 queued requests at the end. None was refused, and first tokens took 4.9 s at the median and at most 9.4 s. | The old test was wrong to call them failed, but the new one is less strict: nothing notices that the queue still stands a minute after the loss. Not restored, and that queue is not fixed. |

Seeds 7119 and 92648 had been attributed to the simulation. With the tighter invariant, 7119 and 11442 showed the leader's fault: it made a plan while no
site was live, and reused it when one returned. A rollback then moved every client to a version with too few loaded slots, or none. All three pass since a plan
ends with its set of live sites (`TestRollbackAfterEveryLeaseHasLapsedWaitsForLoadedWorkers`).

## Changes in ce81dd2 and 9a633da

A model that wrote neither change read them. It ran neither test.

| Change | Evidence | Verdict |
| --- | --- | --- |
| `TestSwapSuite200SwapsEqualFreshStarts` streams 250 tokens, not 60. | The old test required a migration, but on idle cores its streams ended before a drain migrated any. The 200 rollouts, six loops, logprob tolerance, timeouts and assertions are unchanged, and the reference answers and the point of cancellation scale with the length. Each epoch still needs a complete response with logprobs. The other users of `exactLoad` keep 60 tokens. | The old test was wrong. The new one is as strict, and compares four times the tokens of each response. One migration in 200 rollouts passes, as before. |
| `overload/site-loss.yaml` replaced the window `moved` (site 3's clients) by `both` (sites 1 and 3), and added the cases `own-address`. | Neither window has a limit. The only limit, 0.1% in `own`, is unchanged, and the old cases remain as `one-address`, one of which is published as a miss. But a window fails without an attempt, so `moved` proved that site 3's clients still sent requests. Site 1's own clients satisfy `both`, and hide how the moved ones fare. | Slightly less strict. `moved` is restored beside `both`. |

## Changes from b0f0dc2 to 128e823

A model that wrote none of them read the changes to existing tests, scenarios, scripts and the lab.

| Change | Evidence | Verdict |
| --- | --- | --- |
| A catch-up gives an auditing worker a second deadline (2407b65). | At most one worker gets it, and only while the leader names it and an audit is pending. Its site must still serve within the first deadline, and it must return within the second. | Justified: the old test counted a planned restart as a failure to recover. As strict for every other node. |
| The late rollback comes after 100 s, not 60 s, in `main-job.yaml` (6afe991) and `cutover/base/fleets.yaml` (ab6dbee). | Rollback time is defined after the old version has left every engine. Since bdac5a6 a site keeps its last old worker until its streams end, which takes up to 90 s. No limit changed. One run of `small-sites.yaml` with the old 60 s also met every limit, with a rollback of 6.0 s. | Justified. But those scenarios no longer roll back while old workers remain, and nothing asserts that none remains at 100 s. |
| A window without limits passes with a completed request and no attempt (d07f849). | Attempts count at the receiving site, so `moved` could never pass. A window with a limit still needs an attempt, and a test covers both. | The old rule was wrong. As strict: `moved` still fails if its clients send nothing, and now also if none is served. |
| `scripts/time-update` stages at the lowest priority (b7e59df). | Staging is still inside the timed command. The load, the fleet and the check are unchanged. | Justified. The script no longer shows how staging competes with a node on the same machine. |
| The leader's model gives a site's first drain precedence (efa9a9d). | Routers do so since 7423940. With that rule disabled by `go test -overlay`, the package's tests still pass, so none depends on it. The model lacks the routers' lower share of prefill after 1 s. No limit changed, and three fleets were added. | Stricter |
| The leader's fixture answers each collection of revocations at once (07bb26b). | No recovery ends without that. `access_test.go` and `revocations_test.go` have new tests of the collection. | As strict |
| `TestFullFleetMovesOneWorkerAtATimeWhileItsQueueIsShort` expects a wave of 3%, not 11%. | The planner's rule changed by design (bcdeb35). A later state still expects 11%, and both now assert the assigned workers. | Stricter |
| `TestOldStreamsStayUntilTheirSlotsAreNeededWithinAReload` expects 9 workers, not under 8 (79e48a5). | 1,800 streams and their margin need 21 of 30 workers. The value is exact, and differs from the 12 with swaps. | The first expectation was wrong. As strict. |
| A shard in `TestIncompleteModelsAreRefused` is an archive, not `x`. | Text in that file is now refused for its own reason. The expected error is the same. | As strict |
| Renames, and side effects moved out of conditions in the load generator, the runner and the emulator | The random draws keep their order and conditions. | Equivalent |

## Changes from 32857ec to 4c7904c

A model that wrote none of them read the changes to existing tests, fixtures and the lab. It ran none of these tests.

| Change | Evidence | Verdict |
| --- | --- | --- |
| The leader's load model reports `NextLoad`, and no forecast for a version that is ready or not yet inspected (c5f7d0d). | No limit, load or seed changed. | As strict |
| The swap suite's peak keeps 65 requests open, and each command waits for 65% of the slots (0276435). | The Poisson arrivals and every assertion remain. But the wait that must outlast `swap_audit_delay` (30 s) counts about 800 requests, not time. They took about 35 s at the old rate, and the added requests shorten that by an unmeasured amount. | Stricter for rollouts. Slightly less strict for the postponed audit, which nothing asserts to be due. Not changed. |
| The lab kills routers before the other nodes when it closes (fb57f52). | No test or check matches the warning that this avoids, and every node is still closed. | As strict |
| `TestSwapsOnVLLM` and the deployment guide's test have further cases. Worker, signal and outage tests share new helpers. | No assertion was removed. | As strict or stricter |

## Tests of the faults found at d2754fa

Each test failed when `go test -overlay` disabled the rule beside it. Names omit `Test`.

| Fault | Disabled rule | Test |
| --- | --- | --- |
| A1 | A group must continue a node's history. | `RoutersRefuseAGroupThatLostTheirHistory`, `RestartedWorkerRefusesAnEpochBelowItsRecord` |
| A2 | Revocations return after a restore. | `RestoreOfAnOldBackupWithoutOneControlNodeKeepsRevocations` |
| A3 | Recovery restores each cohort's version. | `RestoreOfAnyEarlierPhaseKeepsEachCohortsVersion` |
| A4 | Client IDs count on any key. | `ClientIDSelectsTheCohortOnAnyKey` |
| A5 | `Content-Range` and the encoding are checked. | `OnlyTheRequestedBytesAreAccepted` |
| A6 | A push checks files and shards. | `IncompleteModelsAreRefused`, `PushOfATruncatedModelIsRefused` |
| A7 | Version-control data is left out. | `ScanLeavesOutVersionControlAndCaches` |
| A8 | A resumption keeps the server's limit. | `ContinuationKeepsTheServersTokenLimitAndTemperature`, on vLLM and llama-server |
| A9 | A bake needs evidence, and routers that sample. | `ABakeWithoutEvidenceHoldsUntilEvidenceArrives`, `ABakeIsRefusedWhileARouterCannotSample` |
| A10 | Unanswered requests are a signal. | `AVersionThatDoesNotAnswerIsRolledBack` |
| A11 | The leader names rolled-back versions. | `DesiredStateNamesTheVersionsThatRollbacksReplaced`, `RolloutOfThePreviousVersionIsNoRollback` |
| A12 | A rolled-back version needs `--force`. | `RolledBackVersionStartsOnlyWithForce` |
| B1 | A drain evicts hung requests. | `DrainWaitsOnlyForResponsesThatProgress` |
| B2 | A stall starts a suspicion. | `StallIsAttributedToRequestsBeforeTheProbeEvenIfCanceled`, `StallsQuarantineOnlyUntilAnEngineRecovers` |
| B3 | A removal keeps the group redundant. | `RemovalThatLeavesNoRedundancyNeedsConfirmation` |
| B4 | An unusable release unloads nothing. | `ComputePlan` |
| B5 | HAProxy uses HTTP/1.1 (d2754fa's file). | `ClientThatStopsReadingDelaysNoOtherBehindHAProxy` |
| B6 | The wait for an fsync is bounded. | `SlowWritesDelayRenewalsOnceAndAreReported` |
| B7 | `status` advises an override when needed. | `OverrideIsAdvisedOnlyIfTheRunningMembersCannotVote` |
| B8 | SIGHUP is ignored, and files open read-only. | `NodeSurvivesSIGHUP`, `CompleteVersionLoadsFromAReadOnlyDisk` |
| C1 | The environment disables mmap. | `LlamaServerMapsNoModelFileWithoutAnArgument`, on b9222. conda-forge offered no later build, so b10884 is not tested. |
| C2 | Tensors match by rank (d2754fa's encoder). | `RepeatedTensorNamesMatchTheirOwnRank`. Four ranks of 8 MiB with a drift of 1e-4 took 55.1% of their bytes, and now 19.3%, as one rank does. |
| C3 | Unknown GGUF types get a length. | `GGUFTensorOfUnknownTypeEndsAtTheNext`, `EveryFormatIsCodedAfterResharding` |
| C4 | Token IDs are optional. | `ContinuationEqualsTheUninterruptedResponseWithADraftModel` |
| C5 | The probe accepts an embedding. | `EmbeddingServerPassesTheProbe`, only on vLLM |
| C6 | `response.failed` passes, with its sequence number. | `FailureOfAResponseContinuesItsEvents` |
| C7 | A rejected implicit limit is removed. | `RejectedImplicitLimitIsRemovedFromAStreamedResponse` |
| C8 | The prompt's count comes with the first event. | `ContinuousUsageReachesOnlyThePrelude`, `EachAuthenticatedRequestHasOneUsageRecordWithoutContent`. After an earlier cancellation the worker counts it: `CanceledUnstreamedRequestHasItsPromptInTheUsageRecordOnRealServers`. |
| C9 | A cache key or client ID is part of the affinity. | `LaterTurnsOfEqualOpeningsFindTheirWorkerUnderLoad`. On 8 workers at 50% utilization, 12-13% of later turns found their worker, and now 87-89%, as with distinct openings. |
| C10 | An empty release file is refused, and a URL may name one object. | `EmptyFileIsRefusedOnlyAtAPush`, `URLNamesAPrefixOrOneObject` |
| C11 | The addressing style is configurable. | `AddressingStyle`. The AWS SDK handles the other two inputs. `CredentialSources` fails if the client falls back to the default profile, and if it forces the metadata client on. |
| C12 | An ambiguous request closes its connection. | `ChunkedRequestWithAContentLengthIsTheLast` |

## A client that paused

`TestInterruptedStreamEndsWithTheErrorEvent` once ended with `client_too_slow` on a loaded host, because its client read nothing while two commands ran.
Commit 04f9a9d keeps it reading. A model that had not written the change found every assertion and limit kept.

## Restored tests of real engines

The model that made these changes wrote this section.

| Test | Change |
| --- | --- |
| llama-server with its default cache | `TestResumptionIsExactAlthoughLlamaServersPrefillRoundsDifferently` requires equal text with it, and with quantized weights ([B110](bugs/B110-llama-default-cache.md)). |
| A rollback in waves | A second case of `TestWavesUnderOpenLoopPeakFailNoRequest` requires several waves in both directions, without a canary, at the original load. Its reload takes 10 s and its routers queue for 8 s, so one step does not fit. It passed five of five runs. With `rollout_queue_timeout: 0s` and the original 3 s reload, 86 of about 6,300 requests failed in three runs; that was not investigated. A closed-loop case was dropped, because its utilization depended on the clients' CPU. |
| Faults of swaps with the default settings | `TestFaultsOfConfirmedSwapsOnVLLMEndInARestart` is new. The earlier fault tests all set `serve_unconfirmed_swaps`. |
| Five tests on vLLM | No pattern of `.ci/run` matched them. The job `test_vllm_resumption` runs them. |
| `TestSwapSuiteChangedProfilesRestart` | It waited for a release without `k_proj` to stage, which [B25](bugs/B025-missing-tensor-in-vllm.md)'s fix prevents. It now also requires that error, and right answers meanwhile. |

## Changes from 141606f to c170c86

A model that wrote none of them read the changes to existing tests since dbf114e, and to scenarios since 141606f. It also checked six earlier changes.
A row is from reading alone unless it names a run. Each figure is from one run on at most 4 cores of a shared host.

| Change | Evidence | Verdict |
| --- | --- | --- |
| The quorum client finds unlisted control nodes (B164). | `test/mixedgroup` read each member through it, so a member that lagged or had stopped returned another's state. | Less strict. It asks the member directly again, and passed. |
| B110's test has 16 prompts, not 100, and its first server has `--no-cache-prompt`. | Run with the original workload at 5bad80f, 4 of 100 resumed streams differed. Those four were equal without the prompt cache, which is llama-server's default. | Less strict, and it hid that case of [B110](bugs/B110-llama-default-cache.md). |
| B125's expected failure became a test of ambiguous files. | A fresh start that differs from the reference is reported, but still serves. | Less strict. [B125](bugs/B125-fresh-starts-never-compared.md) gives the reason. |
| B111's test ignored a failed dial, and B148's two seeds were deleted. | Both pass with those restored, the seeds also without a second override. Seed 90596 no longer has an override. | Less strict. Restored. |
| The simulated operator repeats an override that an intact group refused, and takes no backup of a group that the routers have not served. | The manual prescribes the first, and `CheckBackupGroup` refuses the second. No safety invariant changed. | Justified, but liveness now allows a second override. |
| The split of `test/deployment`, the upgrade's balancer, the usage log, the rotation, the last origin, `n=2` and the planner's rollbacks | No limit or load changed. Each removed assertion required a fault, or has a successor. | As strict or stricter |
| Cutover scenarios set `serve_unconfirmed_swaps`, and `main-job.yaml` may run for 50 minutes. | They run what they ran before, with the same deadlines. | As strict, but most no longer cover the default. |
| `cutover/faults.yaml` has 25 `confirmed` cases. | Their limits are the others'. `leader/reload` was run, and passed. Their `drain` and `load` faults come during the confirming worker's swap. | Stricter. None hits its fresh start, or the fleet's drain after it. |
| `cutover/faults.yaml` has 25 `confirmed-waves` cases. | They have the default confirmation, client IDs, `max_delay: 0s` and the others' limits. Each passed in one run, in 2 to 19 waves. | Stricter |
| `never-read` went from 3,000 to 1,000 slots (b1e40c8). | With 1,000, refusals ended after 44 s. With 3,000, three runs missed the limit of 55 s; one recovered after 61 s. The router's core was full, and in the run that was sampled, clients' kernels still accepted bytes after 68 s. | Less strict. Restored as `3000-slots`, which missed then, and [passed six later runs](verdicts.md). A late cut after a full buffer was not shown. |
| The clients of `bodies/plain` waited 20 s, not 5 s (b1e40c8). | With 5 s it passed, but no upload completed. | Less strict for other clients. Both are cases now. |
| Late rollbacks come after 100 s, and cutover engines start in 20 s (6afe991, ab6dbee, 0537208). | The base fleets no longer had a 7 s limit while old workers remain, or the main job's starts. | Less coverage. `cutover/early-rollback.yaml` has 60 s and 180 s again. It was not run. |
| `long-prompts` prefills 3% faster (5d193a4). | With its stated 38% of cache hits, engines were 31.3-31.5% busy, and are 30.3-30.7% busy. The target is 30%. | Justified |
| An auditing worker's second deadline, the audit at 30% load, and the priority of staging in `scripts/time-update` | The verdicts above hold. The audit's test now sleeps for `swap_audit_delay` at the peak. | Justified |

## Changes from fcc7758 to 9d99af9

A model that wrote none of them reviewed these changes. It saw the tests of B280, B282-B300, B303-B311 and B313 fail with their fixes reverted, and repeated the real-time ones on two busy cores.

| Change | Check | Verdict |
| --- | --- | --- |
| B280's expected failure had two origins, and its test has three. | With two, a confirmed push is on both, so the silent one hides nothing. | Justified |
| The simulation's checker accepts a committed wave that a paused leader is the first to apply. | Seed 4001593 fails without that, and is pinned. All 96 mutants are still caught. | Narrowly less strict |
| The mutation tests moved into two packages. | All 96 mutants run. | As strict |
| The drain of a worker beside a dead router has no 5 s limit, and B125's expected failure follows the tie-break. | The first fails without B230's fix. The second has the same assertion. | As strict |

## The fault suite at 41a4b64

All 319 cases ran once, seven at a time on 12 shared cores, with no violation. Two missed an expectation. Neither they nor their limits were changed.

| Case | What happened | Cause |
| --- | --- | --- |
| `leader/wave/clock-step` | The fault never fired, because the rollout had one wave. | The planner predicted no delay for a single cutover, and no request waited over 0.5 s. The scenario's load is close to the least that needs waves. |
| `site/wave/partition-inbound` | Five streams ended with `worker_failed` in the window after the recovery. | The partition cut them while they ran on the last workers with the old version. They waited for `rollout_queue_timeout`, as documented, which outlasted the fault by 7 s. |

The swap suite found one stale test: since the push knows Llama's tensors, it refused the incomplete checkpoint that `TestSwapSuiteChangedProfilesRestart` wants the engine to refuse. That release now has an architecture that only vLLM lists.

## The control group's tests since 4536d6f7

A model that wrote none of them reviewed these changes.

| Change | Check | Verdict |
| --- | --- | --- |
| The simulation's availability rule reads only the reporters' lists. | It intersects fewer lists, so it counts at least as many workers as visible. A site has none only while no reporter has renewed for 3 s. | As strict |
| Three mutations follow the new text of `gate.go`. | Each removes the same rule. All eight mutations of that file are caught within 140 seeds. | As strict |
| The operator withdraws sites in a third of its commands, and reports are deltas, so every pinned seed has another trace. | With their fixes reverted, seeds 4001593, 5059765, 5031015 and 5099642 pass. The other four were not checked, and their bugs have tests without a seed. | Less strict. B315 and B316 now have tests without a seed, which fail without their fixes. The first seed tested the checker, and is deleted too. |
| The tests of running nodes of cluster versions 3 and 4 are deleted. | Such nodes are refused. The tests of a reverted group and of an election keep their cases for present routers. | Justified |
| `TestRefusedCommandsStayRefusedThroughEveryRelease` stops the fleet for its last upgrade. | It has the same logs and assertions. | As strict |
| The mixed group's registries are compared without their log index, node revocations and reference flags. | The leader changes those by itself after the raise. The members' whole states must still be equal. | Justified |
| `TestJoinedWorkerRenewsItsCertificateUntilItIsRemoved` expects `is revoked`. | The call still fails, and `TestNoRefusalAdvisesRemovingARunningWorker` keeps the earlier refusal. | As strict |
| `degraded-site.yaml` is new. | It has the target of 15 s, and allows no failure at another site. A leader's crash gets 25 s. | Stricter |

## Changes from 2f6c0630: witnesses, sleeping engines and the prefix index

A model that wrote none of them reviewed these changes.

| Change | Check | Verdict |
| --- | --- | --- |
| The checker isolates a site only if it reaches neither majority. | It reads only the injected faults, and the bound is still one TTL. Under three sites, with `extension_limit: 0s` and after that limit, it is the old rule. It takes any running router for its site's witness. | As strict for the new design |
| `quorum.yaml`'s `majority-crash` and `followers-pause` have no witnesses. | Their limits are the same. `control-outage.yaml` allows no failure under the same faults, and `both-majorities-crash` requires refusals with witnesses. | Stricter |
| B136's test requires that there is no leader. | Its expected failure required the same. A test on real processes shows that the sites serve. | As strict |
| A router with witnesses has no pause timeout. | No test or limit changed. A site that is cut off in an early activation queues for up to one TTL, not 3 s, before it refuses. | A changed behavior, within promise 5 |
| Four pinned seeds are deleted. | Direct tests of B148, B149 and B226 fail with the fixes removed. Four new mutations keep checking that. | As strict |
| `TestRecoveryWaitsForOneTTLAndEveryRouter` waits 10 s, not 5 s. | A stopped router may just have voted. The assertions are still exact. | Justified |
| The live-set check accepted any blocked router that admits requests, if the fleet has witnesses. | It now requires that router to have an extension. | Less strict. Restored. |
| The gate's check omits a blocked router that admits nothing. | It asks the router itself, for every cohort. | As strict |
| The simulated operator stops a site that it drains in a recovery, and every fleet of three sites has witnesses. | docs/promises.md has that new assumption. With `extension_limit` 0 and no stop, 800 seeds had no violation. | A weaker promise with witnesses; as strict without |
| `no-check-at-admission` removes two guards, and `poll-without-majority` names a fault. | The second guard reads the same expiry. Seeds 7 and 5 detect them, and pass without them. | As strict |
| The new `long-prompt-spill` got another load, and a limit of 15 s in place of 10 s. | It measures 8.6 s, and 30 s with streams as the only load. Its other traffic had lost its limit, and has it again. | Still separates both |
| The tests of affinity keys, of the origin's write buffer and of a dead ephemeral worker are deleted. | Their code is replaced, and tests of the same behavior exist for the prefix index, the coded log and the replacement. | Justified |
| Two tests of packing have more streams. | Drains now start earlier, and the assertions are the same. | Justified |

That review changed one test itself. `TestLaterTurnsOfEqualOpeningsFindTheirWorkerUnderLoad` measured 74-81% in 25 runs, against its limit of 75%. Its prompts did not grow, so
the worker of any earlier turn had as long a prefix as the last one, and counted as a miss. With growing histories it measures 91-94% in 20 runs, and its limit is 85%.
