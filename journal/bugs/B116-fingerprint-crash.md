# B116: An engine that its fingerprint has crashed is reported ready

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestEngineThatItsFingerprintCrashesRestartsWithoutSwaps` in `internal/worker`, `TestLoRAAdapterHasTheContextLengthOfItsBaseModel` in `internal/worker/engine/openai`
- **Changelog:** An engine that crashes on the worker's fingerprint request restarts without swaps before it counts as ready.
- **Upgrade step:** none
- **Cost:** One more engine start, for each worker and profile that crashes so.

## Symptom

vLLM with a LoRA adapter died on the fingerprint. The worker reported it ready, and requests failed during the rollout.

## Cause

The fingerprint follows the probes, and its error was only logged.

## Fix

After such an error the worker probes again. If that fails it starts another engine, and takes no fingerprint of that profile until the worker
restarts; the error becomes the reason why it does not swap. A LoRA entry of `/v1/models` also has no context length, which made the engine's limits
unknown, so the worker takes that of the base model.

## Verification

Without the fix the first test's probe of the started engine failed. `engines/fingerprint_crash_is_reported_ready` passes.
