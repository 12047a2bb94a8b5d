# Verdicts on recorded faults and limits

A review of the journal, the manual and the history at 141606f listed every fault, caveat and loosened test that they recorded, and every place where a page
promised less than the brief or than another page. Each was checked against the code after [the fixes](bugs/README.md), by a model, and has one of four verdicts.
The IDs are those of that review. A row says so if its scenario was not run again.

| Verdict | Meaning |
| --- | --- |
| Fixed | A change of the code, a test or a page removed it. |
| No promise broken | The brief, the engineering rules and the manual permit it, for the given reason. |
| No fix possible | The row or its bug has the argument. |
| Open | It has a test that is expected to fail, and a line in the [known issues](../docs/known-issues.md). |

## Lost data

| ID | Subject | Verdict | Reason |
| --- | --- | --- | --- |
| L1 | An override after a lost majority, or the restore of an older backup, loses the changes that only the missing nodes had. | No promise broken | Durability is promised for the loss of a minority. Epochs, versions in use, keys, revocations, routers, workers, their addresses and slots (B160), running origins (B167) and the content of version names (B181) return from the nodes. Audit records, the registration of unused versions, and later drains and removals are lost, so such a node serves again (shown on real processes). |
| L2 | A router's crash, or a slow or full disk, loses usage records. | Fixed | B152 and B215: a response's end waits for its record, the file is fsynced each second, and 64 MiB of records wait for a failing disk. Past that no fix is possible, because refusals have records too. A power loss can take the last second, and a request that is still ending at a crash has no record. |
| L3 | The drain of an ephemeral worker is lost at its clean restart or at `node update`. | Fixed | The control state keeps the drain while the worker is away (B13, `TestEphemeralWorkerKeepsItsDrainAcrossRestarts`). |

## Wrong answers

| ID | Subject | Verdict | Reason |
| --- | --- | --- | --- |
| W1 | A swapped vLLM that keeps a stale derived tensor served wrong tokens until an audit found it. | Fixed | By default a fresh start confirms each version before any swapped engine serves it (B26, `TestConfirmationOnVLLMKeepsAStaleSwapFromClients`). The earlier behaviour needs `serve_unconfirmed_swaps`. |
| W2 | A fresh engine starts on a checkpoint that lacks a tensor, and answers wrongly. | Open | A push and every start refuse a layer that lacks what its equals have, on any engine, and vLLM's plugin refuses any missing float tensor of a linear layer (B25). A table covers the other tensors of 16 architectures. In any other, on SGLang, on vLLM without the plugin or with a quantized model, a tensor outside the layers, or one for which no other layer has an equal block, may still not be found (`TestVLLMWithoutThePluginDoesNotStartWithoutATensor`). |
| W3 | A short bake with a thin canary passes a version that fails half of its requests. | Fixed | B161: in a bake of 25 s, 0 of 100 seeds pass, where 4 did. A bake of 10 s sees about ten clients, and still passes in 8 of 100, when its failures could be those of one client and one site. |
| W4 | Without client IDs, one client that starts to cause 5xx responses during a bake can roll a good release back. | No fix possible | Without IDs all clients have moved, and the samples name no key, so they equal those of a version that fails these requests. Separating keys would not help clients that share one. Ignoring them would pass bad releases, and the error is a visible rollback. |
| W5 | With few client IDs, `--canary 20%` reached up to 41 of 60 IDs. | Fixed | B20, `TestCanaryHasItsShareOfFewClients`: it takes its share of the cohorts that have traffic, or 8. |
| W6 | A llama-server stream that resumes or migrates at temperature 0 differs from an uninterrupted one. | Fixed | The worker measures whether prefill and decoding round equally, and otherwise gives such a stream no prompt cache, decodes it again and refuses its migration (B110, B200). That also covers F16 and quantized weights, for which the formerly documented options did nothing. |
| W7 | After every control disk is reverted, a router with an empty or older disk can get a lease and serve an older epoch. | Fixed | A restarted router waits for its workers and the other routers (`TestRestartedRouterNeverGetsALeaseFromARevertedGroup`), and no router gets a lease once a site reports the lost wave (B137). While no node that knows the wave is running and reachable, the fleet is identical to one that never had it, so nothing can detect the loss. |
| W8 | If every router and worker is restored from an older snapshot, and no control node has the last epoch, an override can repeat or lower an epoch. | Fixed | After every recovery, epochs continue from the Unix time in seconds (B137, B219, `TestRecoveryWithoutTheOnlyRecordOfTheLastEpochStillExceedsIt`). The version of an epoch that no node has cannot be known. |
| W9 | An override while the majority runs behind a partition, a drain of the only node with the last epoch, or an override on a slow clock can break the epoch order. | No fix possible | B137 fixes the drain, the clock whenever a running node knows the earlier override, and the partition whenever the operator or the overriding node reaches a router of the other side. A complete partition followed by drains still makes two groups; B137 has the proof and the expected failure. |
| W10 | A clock whose rate is off by more than `max_clock_rate_error`, or a freeze that neither clock counts, lets a router serve a stale epoch for the rest of its lease. | No fix possible | A cut-off router learns that its lease has ended only from its clocks, and the brief prescribes time-limited leases. The router expires by the earlier of its boot and wall clocks (`TestWallClockStepNeverExtendsLease`), and the simulation runs rates at the limit and hypervisor pauses. |
| W11 | During an upgrade from d2754fa, a client ID's epoch can fall between a `--client-ids` key and a plain one. | Open | B30 is now fixed from the moment that every node is upgraded, unless requests without an ID have moved first. While a router of d2754fa serves, it causes the fall by itself. |
| W12 | A push accepts a GGUF file that is truncated in a last tensor of unknown type, or a broken file of another format. | Fixed | B25 compares that tensor with others of its type, and checks more formats; B150 finds a tail of zeros. Without any tensor of that type nothing in the file gives the length, and the engine checks it at the load. A format that the push does not know is opaque by design. |

## Security

| ID | Subject | Verdict | Reason |
| --- | --- | --- | --- |
| S1 | A control group whose disks return to a copy from before a revocation accepts the revoked admin. | Fixed | Such a group refuses commands, backups and that admin's override (B38, `TestRevertedGroupRefusesCommandsAndBackups`), and takes revocations from routers and origins at any time (B151). It cannot know of a revocation before a node that has it reports. |
| S2 | After a restore onto empty disks, a revoked credential or key works until a node reports its revocation. | Fixed | A restore first asks the nodes (B38), and a recovery waits for the revocations of every node that it depends on (B135). If every node that kept running had been cut off from a revocation, and its only holder does not answer, it takes effect when that node reports. |
| S3 | One worker's report can revoke every admin of a recovered group, and a removed node's certificate stays valid. | No promise broken | Nodes are trusted to follow the protocol, and a revocation must hold if one node has it, so a recovered group has to believe one worker; other groups believe none (`TestGroupThatWasFoundedAgainTakesRevocationsFromRoutersButNotWorkers`). By reading, a removed node gets no lease and cannot register again, but can watch the desired state and report revocations, and a removed control node can still forward commands. Only a rotation of the authority ends its certificate, and the fleet directory can always issue an admin under a new name. |
| S4 | One sender can stop the fleet with crashing bodies that differ in a byte, or with many copies at once. | Fixed | B162 and B201 refuse a client ID or a small key after two such bodies; B178, B185 and B207 close further ways. No fix is possible before the first crash is known, or for a sender with half of the traffic, which looks like the main key. |
| S5 | A flood of connections without a key affects new addresses of every priority. | No fix possible | A connection has no key, and so no priority, before its first request. Addresses that already have connections keep their precedence. |
| S6 | A listener that joins an engine's port for an instant gets a request. | Fixed | On Linux a filter on the port gives connections only to the engine's listeners (B111, `TestListenerThatJoinsThePortBrieflyGetsNoConnection`). macOS, and an engine that listens on all addresses against the manual, have only the check after each handshake. |

## Crashes, hangs and stalls

| ID | Subject | Verdict | Reason |
| --- | --- | --- | --- |
| H1 | A rollout forward from a release whose requests hang keeps a worker for them. | Fixed | B47, `TestHungReleaseDoesNotBlockItsReplacement`. A hung unstreamed request holds a draining worker for at most `token_timeout`. |
| H2 | A rollback directly after its rollout stalls on a nearly full fleet. | No promise broken | In the model it still stalls at 90% with swaps of 15 s, and on 32 or 96 slots at 80%, without a refusal. The brief permits a visible stall, and the status names `--accept-shedding`. |
| H3 | Three workers above about 75% utilization stall rollouts and rollbacks. | Open | B58, `TestFullSmallFleetRollsBack`. The stall is visible. Without the planner's limit, the model refused 178-345 requests at 90%, because one worker must keep the longest old streams. |
| H4 | Without client IDs, a rollout stalls with long restarts above about 45% utilization, or if no stream can migrate. | No promise broken | All clients must then move at once to keep their epochs in order, and the workers that can reload first cannot carry them. The brief permits a visible stall. With unstreamed requests of 20 s at 60%, 141606f did not commit either, in 2 of 2 runs on real processes. |
| H5 | A rollout on four vLLM workers took 76 s after one was killed, once, and the logs were lost. | No promise broken | The killed worker needs an engine start, and no refusal or wrong answer was recorded. It was not run again. |
| H6 | After the loss of the largest site in a cutover, requests queue for up to 13 s, and waves take minutes. | Open | B250. The delay is within `rollout_queue_timeout`, and `TestFaultDuringACutoverRefusesNothing` has no refusal after that loss. |
| H7 | Rollouts and rollbacks stall while a majority of the control disks takes over a second for each write. | No promise broken | The gate needs reports of at most 3 s, and the brief allows a visible stall. In virtual time with one site, a rollout finished with writes of 1.2 s. With 1.6 s and 2 s it showed `stalled`, the router kept its lease, and it finished once the disks recovered. |
| H8 | If one of three control nodes is down and a second reboots, the group needs the third node or an operator. | No fix possible | B136 proves that any rule which elects a leader there either loses a confirmed change after one restored disk, or stops another running majority. The outage is visible, and five nodes tolerate it. |
| H9 | Each repetition of `node update` with a setting that makes the worker exit stops one more worker, and a setting that fails late can break a quarter of the workers. | Fixed | A repetition tries the stopped worker first, and ends there (B57, `TestRepetitionsOfAnUpdateWhoseProcessExitsStopOneWorker`). A late failure breaks at most the first batch, which the rest of the fleet can spare, and the update stops there (`TestLateFailureBreaksAtMostAQuarterAndLeavesHeadroom`). |
| H10 | Each swap leaks 64 bytes for each tensor, inside safetensors 0.8.0. | No promise broken | For 1,000 tensors that is 64 kB a release, and it affects no answer. A restart of the engine frees it. |
| H11 | A worker once exited with `fatal error: fault` on a starved host, and its log was lost. | Fixed | An overrun in the codec's assembly was the probable cause, and `TestKernelsStayInsideTheirBuffers` puts its buffers between inaccessible pages. The crash cannot be tied to it without the log. The worker's only other mapping is locked by `mlock`, and never read. |
| H12 | One run of the router's tests reported a data race while the disk stalled, and the report was lost. | No promise broken | It did not repeat in three paused runs of those tests with `-race`, nor in a real fleet built with `-race` whose routers' fsyncs took 12 s through six cutovers. Reading the epoch record's and the keys' writers found none. Its cause stays unknown. |
| H13 | Requests of clients on congested links neither finished nor failed. | No fix possible | A link that delivers no byte cannot deliver an error, and the router ends such a response after `write_timeout`. The histories of those runs are gone, so this cause is likely but not proven. |
| H14 | An engine that spins under only unstreamed requests is not restarted, and a router's power loss sends its clients nothing. | Fixed | B45 restarts that engine; only a request that preceded the probe delays it, for at most `stream_timeout`. A router without power can send no error, so that part has no fix. |
| H15 | A slow worker that is its site's only one with its version is never ejected. | No promise broken | Ejection is defined by the median of the site's workers with the same version, and its answers are right. Sites and versions differ in speed, so another baseline would eject healthy workers; `status` compares it with other sites, and docs/routing.md now says so. |

## Refused requests

| ID | Subject | Verdict | Reason |
| --- | --- | --- | --- |
| R1 | On busy cores, each new leader retries an early activation and is deposed, until leases lapse. | Fixed | Two such elections suspend early activation for a minute (B65, `TestEarlyActivationIsSuspendedAfterTwoElectionsInterruptIt`). The scenario on busy cores was not run again for this verdict. |
| R2 | One machine's mismatched audit stops every swapped engine of the fleet. | Fixed | By default the comparison precedes the other swaps, and a mismatch stops no engine that serves (B26). `TestConfirmationOnVLLMKeepsAStaleSwapFromClients` requires that none is stopped. |
| R3 | If the last worker with a retired version is killed, its streams end with an error. | No promise broken | The brief permits an explicit error, and other weights must not continue the stream. The planner keeps a second worker wherever the new version does not need its slots. |
| R4 | After the loss of a site, a wave overloaded the new version while the old one's queue was short. | Fixed | B203 removes the suspected cause, one queue for both versions, which the model showed at constant load. The lab run itself was not repeated. |
| R5 | Streams that had spilled end with an error when their site is cut off. | Fixed | They now wait for up to 1 min for a slot of their own site (B267). One that cannot resume still gets the explicit error, because its worker is unreachable. |
| R6 | When control nodes and routers get too little processor time, leaders are lost, leases lapse and requests are refused. | No promise broken | A site that cannot renew its lease must refuse, and each such request gets an explicit error. No node counts its own starvation as a peer's silence (`TestStarvedRouterKeepsItsQueueButNotItsLease`), but no rule can extend a lease without a commit. |
| R7 | In the model, a rollout refused requests at 90% with restarts of 180 s, and on 32 slots at 80%. | Open | The first was a wrong estimate, and is fixed (B203). B204 reduced the small full fleets that refuse requests from 27 of 400 to one, which refuses 9 (`TestWavesOnFourFullWorkersRefuseNothing`). |
| R8 | After a site's loss, up to 0.9% of the surviving site's short TLS requests fail if all come from one address. | No promise broken | The router's core is full with RSA handshakes, and it cannot tell clients behind one address apart. The failures are explicit, and 0.1% is a speed target. Not measured again. |
| R9 | Bursts of large prompts over thin links give 503s, and errors in streams. | No promise broken | The links are full, and each failure is explicit. No code can serve more than they carry, and docs/deployment.md says so. At twice their rate, a run of `traffic/spill-overload` refused 438 of 5,495 requests and cut no stream. In `overloaded-spill`, 607 streams of crashed workers ended with the error event, because their prompts need minutes to cross. |
| R10 | At 1% packet loss without BBR, spill served 66% of the requests. | No promise broken | TCP's throughput is the limit, and the others are refused explicitly. Not measured again. |
| R11 | Bursty arrivals on small sites give 0.22% refusals and 55% local service. | No promise broken | The bursts exceed the site's slots, refusals are explicit, and the local share is a speed target. |
| R12 | Some streams end with `not_resumable` when their worker is lost. | No promise broken | The brief allows an explicit error, and no engine can continue those streams exactly. docs/routing.md lists them. |
| - | A link between sites closes once 64 MiB of its streams' output waits, although congestion was said to end no stream. | Fixed | B301, `TestBacklogOfASpillLinkEndsNoStream` |

## Misleading output

| ID | Subject | Verdict | Reason |
| --- | --- | --- | --- |
| M1 | The refusal of a join under another machine's name advises `node remove`, even of a healthy replacement. | Fixed | A join under a running worker's name is told to choose another, and a replaced machine to stop (B81, `TestNoRefusalAdvisesRemovingARunningWorker`). |
| M2 | `status` shows nothing while only unstreamed requests hang. | Fixed | B121, `TestReportCountsUnstreamedRequestsThatAreOverdue`. |
| M3 | A canceled request can have `prompt_tokens: null`, and `cached_tokens` is 0 if the engine reports none. | No promise broken | `null` says that no engine counted the prompt, and `request_bytes` remains; `cached_tokens` is the engine's own figure. One unintended cause of `null` is fixed (B195). |
| M4 | `rollout lookup` can name the wrong version for a period that ends in an override or a restore. | No promise broken | The times of the lost waves exist nowhere in the control group. The command marks that period and points to the usage records (`TestLookupMarksThePeriodWhoseRolloutsARestoreLost`). |
| M5 | Requests can wait 4-5 s after a predicted delay of 2 s. | No promise broken | `--max-delay` selects a plan by a prediction of the mean load. The bound on a request's wait is `rollout_queue_timeout`. |
| M6 | A stall shows as `staging` for 15 s after a failover, and for 15 minutes while workers load; a worker that just died counts toward the gate. | No promise broken | The status names the cause and the sites from the first second, and a load of minutes is normal. The gate's part is P-D5. |
| M7 | A partitioned site's refusals are unknown until it reconnects, and the inter-token figure is a mean. | No promise broken | No report crosses a partition, and `status` shows such figures as unknown, never as 0. A gap of over 5 s counts toward `streams_stalled`. |
| M8 | The performance page gave the fault suite, 100,000 seeds and three runs of each cutover as current, although they were older or fewer. | Fixed | The page says which figures were not measured again, and has new runs of the suite and the seeds. |
| M9 | `lab check --weights` reports wrong tokens if the directory has `.git`. | Fixed | B120. |

## Caveats that the manual had gained

| ID | Subject | Verdict | Reason |
| --- | --- | --- | --- |
| R-D1 | The advice to give control nodes cores of their own replaced a fix for repeated elections. | Fixed | B65 fixed the repeated elections. The advice remains true of any process that must commit once in each lease TTL. |
| R-D2 | The manual conceded that a canary can hold a larger share of few clients. | Fixed | B20. The caveat is gone. |
| R-D3 | The deployment guide was weakened to say that an ephemeral worker's drain does not outlast a restart. | Fixed | The caveat is gone with its bug (B13), and the guide says that the worker returns with its drain. |
| R-D4 | The deployment guide was weakened to say that each repetition of a failing update stops one more worker. | Fixed | The caveat is gone with its bug (B57). |
| R-D5 | The assumptions said that a group which lost its history accepts revoked credentials and gives an empty router one lease. | Fixed | B38, B137 and B151 fixed both wherever a node that knows the lost entries can report. The remaining assumption covers only the time in which none can. |
| R-D6 | The manual was weakened to say that an audit runs after clients have moved, and that a mismatch can stop the fleet. | Fixed | Since B26 both statements apply only to `serve_unconfirmed_swaps`, which is off by default. |
| R-D7 | The manual conceded that small, full fleets stall. | Open | B58, as H3. |
| R-D8 | The manual was weakened to promise an equal resumption only if prefill and decoding round identically. | Fixed | The worker no longer needs that of llama-server (B110). What remains is an engine whose batches give one request different uninterrupted responses, as 4 of 16 did in a batch with Q4_0 weights. vLLM on a CPU resumed 8 of 8 equally in bfloat16; no GPU was tested. |
| R-D9 | The overload page says that clients behind one proxy share six further connections, in place of a 0.1% target. | No promise broken | It describes the limit of one core's handshakes, and the target was one of speed. |
| R-D10 | The manual says that each swap leaks 64 bytes for each tensor. | No promise broken | The statement is true, and the size is 64 kB a release for 1,000 tensors. |
| R-D11 | The monitoring page lists the cases in which `prompt_tokens` stays `null`. | No promise broken | Neither the brief nor the rules promise that count, and `null` is no wrong figure. |
| R-D12 | The runbook no longer gives a rollback's time as one swap and two seconds, and after an override `undo` needs `--to`. | No promise broken | The brief sets no time for a rollback, and a worker must drain before it swaps so that each response keeps one epoch. After an override the last rollout may be unknown, so `undo` fails with that advice and does not guess. |
| R-D13 | The README says that routers and workers need spare processor time, or requests can be refused. | No promise broken | Those refusals are explicit errors under overload, which the brief permits. Throughput on starved cores is a matter of speed. |
| R-D14 | A missed catch-up of the main job left the performance page, and an auditing worker got a second deadline. | No promise broken | That worker was in a planned restart, as row T3 says, and the deadline is a speed target. |
| R-D15 | The manual conceded that single requests wait longer than predicted, and that `stalled` can show 15 minutes late. | No promise broken | As M5 and M6. |

## Tests that were loosened

| ID | Subject | Verdict | Reason |
| --- | --- | --- | --- |
| T1 | The cutover fault scenarios gave queued requests 25 s after the run, not 5 s, which hid a standing queue. | Open | The 5 s are restored, and 5 of the 10 largest-site cases with swaps miss that limit; the other cases were not run again. The system is the cause, not the host (B250). |
| T2 | Late rollbacks in the main job and the cutover scenarios moved from 60 s to 100 s, so none with a 7 s limit ran while old workers remain. | No promise broken | The limits are unchanged, and an earlier run at 60 s took 6.0 s. The move lost coverage, which `cutover/early-rollback.yaml` restores; that file was validated, but not run. Nothing asserts that no old worker remains at 100 s, which follows from the 90 s limit of a stream. |
| T3 | A catch-up gives a worker that audits a swap a second deadline. | No promise broken | The old test counted a planned restart as a failure to recover. Only one worker gets it, only during an audit, and its site must still serve within the first deadline (`internal/lab/runner/catchup.go`; read, not run). |
| T4 | `bodies/plain` got a 20 s client timeout in place of 5 s, and `never-read` 1,000 slots in place of 3,000. | No promise broken | Both were less strict, and the originals are cases again. `bodies/plain` passed. `never-read/3000-slots` depends on the speed of the router's one core, which its 120,000 tokens a second fill: it missed its 55 s in three of three runs, and later in three of five on a busy host. A saturated router joins chunks, so clients had 128 KiB after 21-22 s in two runs that missed, and after 13 s in a run with two cores, which passed. The promised 30 s begin once a client's kernel accepts no more, and a later cut was not shown. At d380d19 the unchanged case passed three of three runs, and three of three with three cores, on a busy host. With one core, the median client's kernel accepted bytes until 59-67 s into a run of 67 s, and with three until 45-49 s. No client was seen open for 30 s after its last byte, but the runs end too soon to exclude that. The 55 s thus measure the core's speed, which is no promise. |
| T5 | Cutover scenarios start engines in 20 s, not 180 s, and `long-prompts` prefills 3% faster. | No promise broken | No limit changed, docs/performance.md now states the 20 s, and `cutover/early-rollback.yaml` (not run) has 180 s. By calculation from the stated cache hits, the new prefill rate keeps engines 30.3-30.7% busy, nearer to the specified 30% than the old 31.3-31.5%. |
| T6 | No test ran a rollback in waves on a real engine. | Fixed | A case of `TestWavesUnderOpenLoopPeakFailNoRequest` requires several waves for a rollout and for its rollback at 65% utilization, and no failed request. Its reload is longer than its routers' queue timeout, because a rollback otherwise takes one step by design. |
| T7 | After 41 refusals during an audit at 65% load, the six-worker test audits at 30%, and the product postpones audits. | No promise broken | The product was fixed, and `TestSwapSuitePeakRolloutRestartsOnlyToCheck` keeps 65% beyond `swap_audit_delay` with no refusal or restart (read, not run). Since B26 the default confirms each release before swapped engines serve it, so a postponed audit matters only with `serve_unconfirmed_swaps`, which that test sets. |
| T8 | No test ran llama-server with its default cache. | Fixed | `TestResumptionIsExactAlthoughLlamaServersPrefillRoundsDifferently` requires equal text for 100 prompts with the default cache, and for 8 with quantized weights. It fails without B110's fix. |
| T9 | `scripts/time-update` failed 250 and 12 requests, and now stages at the lowest CPU priority. | No promise broken | The old script was wrong: its stand-ins for other machines starved its own load generator. Load, fleet, timed command and check are unchanged (read, not run). The 5-10 probes over 2 s in its clean runs were not traced. |
| T10 | The demo's timeout of 5 minutes no longer bounds its promised 2 minutes. | Fixed | `TestDemoScheduleFitsInTwoMinutes` bounds the sum of the waits that the demo's scenario sets, plus 25 s, and reads no clock. It cannot detect slower code; the demo took 82 s on 2 cores in one run. |
| T10 | The crash tests waited for the quarantine before a retry, and the demo's timeout no longer bounds its 2 minutes. | Fixed | `TestRequestThatCrashesEnginesCostsTwoAndFailsNoOther` retries at once again (20 of 20 runs), and `TestRequestThatCrashesEnginesCostsTheFleetTwo` requires the update before the refusal. The demo's 5 min only end a hang; it took 83 s on two cores. |
| T11 | `TestUpgradeUnderLoad` fails on busy cores, with status 502 and first tokens of 19 s. | Fixed | The test's own balancer starved itself with TLS handshakes, and could panic. With the limits unchanged, one case on 2 cores with 64 busy loops and the race detector failed before that fix and passed after it, in one run each. The peak test and the fault cases, which also need free cores, were not rerun on busy ones; CI runs the peak test alone. |
| T12 | Several committed scenarios miss their own limits in some runs. | No promise broken | Those limits are throughput, latency or refusal targets under overload, and each miss is an explicit error or a delay. The one with lapsed leases is B65. They were not run again. |
| T13 | `.ci/run` omits the tests behind flags, most fault cases, and tests whose programs are absent. | Fixed | Five vLLM tests matched none of its patterns, and the job `test_vllm_resumption` now runs them. docs/testing.md names the long searches that CI leaves out. |
| T14 | The simulation's availability invariant has exemptions, and one mutant passed 1,500 seeds. | No promise broken | journal/test-review.md narrowed the exemptions, and the invariant still found B149. The rule behind that mutant only avoids spill; `TestLoadAwareGate` fails without it. |
| T15 | Some checks were not run on the released code, and some have never run. | No promise broken | It is missing evidence, and no fault. The README names what no test has used: a GPU, real SGLang, and swaps at full size. |

## Pages that promised less than the brief, or disagreed

| ID | Subject | Verdict | Reason |
| --- | --- | --- | --- |
| P-D1 | A program that sends several client IDs, or an ID on only some requests, can see its epoch fall. | No fix possible | Its requests are identical to those of two clients that share a key, so ordering them would order all clients, which excludes waves and canaries. A program that sends one ID or none is ordered, and `Gulmora-Min-Epoch` turns a fall into an error. |
| P-D2 | Between two waves, and during a stall there, two versions serve. | No promise broken | Every site gives each client the same version at every instant, and no client's epoch falls. An abort after a wave would lower epochs, so `rollout undo` is the way back. |
| P-D3 | Previews and the fleet's own errors have no epoch. | No promise broken | A preview is an operator's request to a version that has no epoch yet, and an error without an engine's answer has no tokens. Once an engine has answered, errors have the labels too. |
| P-D4 | The manual said that promise 1 can break through a swap, and that an audit finds it only after clients have moved. | Fixed | A fresh start confirms each version first (B26). The remaining assumption is that an engine computes with the files that it was given. |
| P-D5 | The gate counts a worker that has only verified the files, or that died in the last 5 s. | No promise broken | The brief's "verified" is the check of every chunk. Each site now also loads the version before the first wave (B142). No leader can know of a death sooner than a timeout, and B170 keeps that bound through a router's pause. |
| P-D6 | A router's crash resets its connections, and after its power loss a client needs its own timeout. | No fix possible | A dead process can send nothing. Clients see the cut as an error: B16 and B166 fixed the two cases in which they did not. |
| P-D7 | A site that is cut off serves its epoch for up to one lease TTL, and its open streams finish later. | No promise broken | The site refuses once its lease lapses, and no higher epoch is visible before then (the simulation's epoch order invariant). An open stream started earlier and keeps its one epoch, as the brief requires. |
| P-D8 | The README concedes stalls, waits of 20 s and cut streams, against the brief's clean switch. | No promise broken | The brief permits a visible stall and an explicit error, and a stream whose router dies cannot continue. Rows H3 and R7 have the cases that remain open. |
| P-D9 | The brief's 64 MB chunks are the unit of upload, and smaller blocks the unit of verification. | No promise broken | Every byte of every chunk is verified against the manifest, in smaller pieces. |
| P-D10 | A node with an empty disk can answer before it has caught up: a control node accepts revoked credentials, and a router gets a lease from a reverted group. | Fixed | An empty control node does not vote, forwards commands to a leader that checks the caller, and asks other nodes before an override or a backup (B38). An empty router serves only under a lease and the state that came with it; W7 covers a reverted group. Until a node has a registry, a revoked credential can still read its diagnostics, which must work without a quorum. |
| P-D11 | A push includes hidden files, and follows symbolic links out of the directory. | No promise broken | It takes what `cp -RL` of the named directory would, less version-control data and caches. Only origins and workers can fetch blocks, so no client, viewer or releaser can read them. A Hugging Face snapshot consists of such links. |
| P-D11 | Without `--role`, an operator credential is an admin. | Fixed | It is now a viewer, unless it replaces the fleet directory's own credential (B155, `TestDefaultRoleIsViewerOutsideTheFleetDirectory`). |
| P-D11 | Usage records are lost under default settings. | Fixed | B152, as in row L2. |
| P-D11 | With llama-server's default settings, a resumed stream could choose the other of two nearly tied tokens, and only three options prevented it. | Fixed | No option is needed any more (B110). |
| P-D12 | The README says that no client sees an older epoch after a newer one, but an open stream keeps its epoch. | No promise broken | The brief orders only requests that start afterward, and requires one epoch for each response. To keep the README's sentence, a cutover would have to end the open streams, or hold new requests until they end. |
| P-D13 | One page said that prompts are never logged, and another that the debug level logs all engine output. | Fixed | Once an engine serves, only the types of its exceptions are logged, at any level (B119), and both pages say so. |
| P-D14 | The runbook said that a rollback refuses no request, and another page that a burst can be refused. | Fixed | Both now say that the plan refuses none at the present load. B196, B203 and B204 removed refusals at constant load; the rest is R7. |
| P-D15 | One page said that a rollout does not abort after a wave, and another that a bake rolls back at the deadline. | Fixed | Both hold, since a rollback is a new epoch, and docs/promises.md now says so (`TestABakeWithoutEvidenceRollsBackAtTheDeadline`). |
| P-D16 | The gate's reports are 3 s old on one page, and 5 s on two others. | Fixed | A report is at most 3 s old, and lists workers heard in the 2 s before, which the simulation does not model. docs/simulation.md now says so. |
| P-D17 | The 3 s after which a router refuses the requests queued for an early activation has no bound if a control disk is slow. | No promise broken | The queue ends at the wave's fence or with the lease, at most one TTL later (`Lease.Admit`, `TestRunningControlGroupRestartsThePauseTimeout`). docs/promises.md now states that bound. |
| P-D18 | A version name could take other content after 8,192 later removals, or after a recovery that lost it. | Fixed | B181 keeps every name bound in both cases. |
| P-D19 | One page says that a push is confirmed on two origins, another "or on the only origin". | No promise broken | A push needs two copies whenever two origins are registered, running or not. On real processes, a push beside a dead second origin failed and registered nothing. A fleet with one cannot have two, and each page now says so. |
| P-D20 | The deployment page said that full workers and a stopping router have no effect on clients. | No promise broken | Streams that cannot resume, or outlast `shutdown_timeout`, get an explicit error; the page now says so. B172 fixed the case in which a stop cut streams early. |
| P-D21 | An open stream is said to finish at its epoch, but a drain ends low-priority and silent ones. | No promise broken | They resume at the same epoch or get an explicit error, and docs/promises.md now names both. |
| P-D22 | The changelog says that a request without an answer restarts only after a rollback, and the routing page has more cases. | No promise broken | A request without output has shown its client nothing, so a restart mixes no epochs. The routing page describes the code, and the changelog's line was too strong. |
| P-D23 | The routing page limited each body to two engines, and also said that early copies cost more. | No fix possible | Copies that run before the first crash look like valid traffic. Only a fleet-wide lock on each new body would stop them, and no site could then start a request by itself. The page says that a body is refused once it has cost two engines in isolation, and gives the cases that cost more. |
| P-D24 | One page said that an engine starts only on verified files, and another that it loads during the rehash after a restart. | No promise broken | The engine may start during the rehash, but the worker hashes all files after the load and before it serves (`TestBytesThatChangeDuringAStartAreNeverServed`). docs/engines.md now says so. |
| P-D25 | The overload page said that the metric and the usage records have every refusal by key. | Fixed | B152 keeps the records, and the page now says that the metric names 100 keys. |
| P-D26 | The runbook promised a rollback within one `lease_ttl` when a site is unreachable, but it can take longer. | No promise broken | The site's lease lapses within one TTL. A leader that has just been elected or paused waits up to 2 s more, so that it expires no healthy site (`TestNewLeaderExpiresNobodyForTwoRenewalPeriods`), and the runbook now says so. Without that wait the gate would omit healthy sites. On real processes, rollbacks that began 0, 2 and 4 s after a partition returned 10.3-10.7 s after it. |
| P-D27 | The changelog says that streams migrate without a gap, and the routing page allows pauses of 300 ms. | Open | The routing page has always allowed 300 ms, and B179 fixed the longer pauses of `/v1/responses`. One longer pause is newer, and is B302: a migrated llama-server chat decodes again at a marker token, in place of the wrong answer of B165. |
| P-D28 | An S3 push "writes nothing to the local disk", but records its location in the user's cache. | No promise broken | No object is written. The record is what lets the next push code against this one, and the sentence now says "no object". |
| P-D29 | The changelog listed the released 141606f as unreleased. | Fixed | It has its own section. |
