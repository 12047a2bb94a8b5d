# B125: Fresh starts of one version with different parameters go unnoticed

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestAgreementOutlastsItsWorkers`, `TestOnlyParametersThatNoSecondWorkerHasAreOutliers`, `TestTwoWorkersThatDifferRestartInTurn` and the expected failure `TestOneOfTwoWorkersThatRepeatTheirDifferenceStops` in `internal/control/swapcheck`; `TestFreshStartThatDiffersFromTheTableDoesNotServe` and `TestFreshStartWaitsForStreamsAndHappensOnce` in `internal/worker`; `TestNoServerStartsOnAStoredCheckpointWithUndefinedValues` in `internal/worker/engine/openai`; `TestFreshVLLMWithACorruptParameterNeverServes` and, with `-swap-suite`, `TestTieBreakOnVLLMReplacesACorruptStart` in `test/engines`
- **Changelog:** No engine starts on a stored version with two values of one tensor. An engine that may swap does not serve if its parameters differ from those that two other workers, or a confirmation, have loaded. If only two workers have loaded a version, and differently, they restart in turn.
- **Upgrade step:** If this release's `model push` of the current or the previous version's directory warns of two values of one tensor, roll out a repaired one before you update the workers.
- **Cost:** Each start of an engine that may swap takes a fingerprint: one request of 168 tokens, and one pass over the parameters. Each start also reads both copies of any repeated tensor. Each version adds a log entry. A sole machine that lays out its parameters differently needs an `environment` entry of its own. If the worker that confirms a release is faulty, every worker that has begun to swap starts an engine. If an engine's loads are not reproducible, the first two workers of each version can restart once more, in turn, whatever the load: on two workers at 55% utilization with 70 s starts, first tokens then took up to 18 s.
- **Known issue:** A machine that corrupts the parameters it loads, as faulty memory could, serves from a fresh start until two other machines or a tie-break contradict it; if only two workers each repeat their own parameters, or both never do, both serve.

## Symptom

With a tensor in two shards, workers loaded different values. The outlier equaled its own fresh start and became the reference. The other engines
stopped and restarted, and `status` then showed nothing while one epoch served two models.

## Cause

An engine keeps the later of two values, and the order of a directory differs between machines. Only swapped engines were compared with the reference.

## Fix

A push refuses such files (B23). For versions that are already stored, the worker applies the same check to the directory that its command names, before it
unloads anything and before each start. A fixed order of loading was the alternative. It needs code inside each engine, and nothing says which value is the intended one.

Each fresh start reports its fingerprint. The leader adds to a verdict every parameter digest that two workers of its scope have loaded for a version. An engine with
any other digest stops, or fails its start. Until two workers agree, the reference of a passed check takes their place. A worker keeps reporting a load that it has rejected,
so two healthy workers overrule a faulty one that has set the reference. A confirmation whose start differs from its swap starts once more.

| Alternative | Why not |
| --- | --- |
| Only the reference serves | One faulty worker that confirms a release would stop all others for good. |
| Only the majority serves | The platform names no CPU model, whose kernels may repack parameters, so up to half of a healthy fleet could stop. Two machines do not share a random fault. |
| Enforce an agreement whatever the others report | Uninitialized padding makes most starts differ. The leader withdraws the agreement while several workers, and most, have digests of their own. |

What remains is a version's first loads. One load has nothing to be compared with, and a machine that repeats its fault equals itself. Requiring a second machine
before any serves would stall every fleet of one worker.

If exactly two workers serve a version with different digests, and nothing else decides, the verdict names one digest as a tie-break. Its worker drains and restarts the engine once, and reports both digests.
A first form stopped the engine at once, which ended a healthy worker's streams that could not resume. The other follows when the first serves again. A rollout's outgoing version is exempt, because the rollout needs its slots.

| The second loads | Result |
| --- | --- |
| One equals the other worker's | An agreement: the fault was transient. |
| Only one worker repeats its digest | That digest becomes the agreement, and the other worker stops. |
| Both repeat their own | Both serve. They are symmetric, so stopping one keeps the wrong one half of the time. Stopping both would take a healthy fleet with two CPU models out of service for good. |
| Neither does | Both serve, as with uninitialized padding. |

## Verification

Without `judgeFreshStarts`, the first test gets no verdict. Without `checkCheckpoints`, the inspection of a stored version succeeds. `TestFreshStartThatDiffersFromTheReferenceDoesNotServe`
was the expected failure. The test on vLLM corrupts a parameter at a restart and at a confirmation's start, and compares every response with a bare engine's.
It gets wrong answers if no engine counts as an outlier, and both tests of `internal/worker` then fail too.

Without the tie-break, 9 of the 13 cases of `TestTwoWorkersThatDifferRestartInTurn` fail, as does the worker's test. On two vLLM workers with a mismatched profile and one corrupt start,
that worker restarted, and the next 67 responses equaled a bare engine's. Until its restart, such a worker still answers.

On four vLLM workers, the one that confirmed a release corrupted every load from then on. It gave 5 of 383 answers of that version, and was then stopped. Two requests were refused, and the
other three workers served after one start. In a first attempt, which counted only fresh starts, it gave 91 answers.

## Since then

The [reference table](../reference-table.md) has replaced agreements and tie-breaks with one ranking of votes, which keeps these results.
