# B125: Fresh starts of one version with different parameters go unnoticed

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestFreshStartsThatDifferAreAMismatch`, `TestOnlyParametersThatNoSecondWorkerHasAreOutliers` and the expected failure `TestOneOfTwoWorkersThatDifferAfterAMismatchStops` in `internal/control/swapcheck`; `TestFreshStartThatDiffersFromTheReferenceDoesNotServe` and `TestServingEngineStopsOnceOtherWorkersAgreeOnOtherParameters` in `internal/worker`; `TestNoServerStartsOnAStoredCheckpointWithUndefinedValues` in `internal/worker/engine/openai`; `TestFreshVLLMWithACorruptParameterNeverServes` in `test/engines`
- **Changelog:** No engine starts on a stored version with two values of one tensor. An engine that may swap does not serve if its parameters differ from those that two other workers, or a confirmation, have loaded.
- **Upgrade step:** If this release's `model push` refuses the current or the previous version's directory for two values of one tensor, roll out a repaired one before you update the workers.
- **Cost:** Each start of an engine that may swap takes a fingerprint: one request of 168 tokens, and one pass over the parameters. Each start also reads both copies of any repeated tensor. Each version adds a log entry. A sole machine that lays out its parameters differently needs an `environment` entry of its own. If the worker that confirms a release is faulty, every worker that has begun to swap starts an engine.
- **Known issue:** A machine that corrupts the parameters it loads, as faulty memory could, serves until two other workers or a passed check have loaded that version; of only two workers whose check has mismatched, both serve.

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
before any serves would stall every fleet of one worker. Two workers that each repeat their own digest are symmetric, so stopping one keeps the wrong one half of the time. A tie after a transient fault could be broken by restarting
each in turn. That was not built: it halves such a fleet twice, and cannot be told from uninitialized padding.

## Verification

Without `judgeFreshStarts`, the first test gets no verdict. Without `checkCheckpoints`, the inspection of a stored version succeeds. `TestFreshStartThatDiffersFromTheReferenceDoesNotServe`
was the expected failure. The test on vLLM corrupts a parameter at a restart and at a confirmation's start, and compares every response with a bare engine's.
It gets wrong answers if no engine counts as an outlier, and both tests of `internal/worker` then fail too.

On four vLLM workers, the one that confirmed a release corrupted every load from then on. It gave 5 of 383 answers of that version, and was then stopped. Two requests were refused, and the
other three workers served after one start. In a first attempt, which counted only fresh starts, it gave 91 answers.
