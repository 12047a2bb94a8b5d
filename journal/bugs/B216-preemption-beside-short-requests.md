# B216: Beside short unstreamed requests, a preemption frees no llama-server slot

- **Status:** fixed
- **Found by:** independent testing of 70bb032
- **Tests:** `TestHeldSlotIsNotPreemptedWhileItsEngineHasResults` in `internal/worker`
- **Changelog:** none: it completes the fix of B169.
- **Upgrade step:** none
- **Cost:** For a second after each unstreamed response, a full llama-server worker preempts no unstreamed request.

## Symptom

The worker had no stream, and a client sent short unstreamed requests. A long request of low priority got `preempted`, and the engine still decoded it 8 s later.

## Cause

B169's fix assumed that only streams keep the engine from noticing a cancellation. Every unstreamed result restarts its wait of 1 s too.

## Fix

Such a request is preempted only after a second without a result. Results that begin only after the preemption still delay the engine; that is B99's known issue.

## Verification

Without the fix, the test's third request preempted the second.
`engines/llama_preemption_frees_no_slot_beside_short_requests` now stops in its set-up, because it requires the preemption that no longer occurs.
