# B99: A canceled unstreamed request keeps its llama-server slot

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestCanceledRequestOccupiesItsSlotUntilTheEngineIsDone` in `internal/worker`, `TestCanceledUnstreamedRequestHoldsItsSlotWhileLlamaServerGenerates` in `internal/worker/engine/openai`
- **Changelog:** A slot in which llama-server still generates a canceled response counts as occupied, so new requests go to other workers.
- **Upgrade step:** none
- **Cost:** Each unstreamed request to llama-server opens a connection. On an otherwise idle server, a canceled one occupies its slot for up to 1 s.
- **Known issue:** While other requests have output, llama-server completes an unstreamed request that was canceled, so its slot is not free until then.

## Symptom

Three clients closed their unstreamed requests while a fourth streamed. The worker offered three free slots, and a request for 2 tokens waited 15 s
inside the engine.

## Cause

llama-server looks at an unstreamed request's connection only when its wait for a result times out, and every result of any request restarts that wait
of 1 s. The worker freed the slot at once.

## Fix

A cancellation closes only the sending side of the connection. The request ends at once, but its slot stays occupied, and in the load that routers
see, until the server answers or closes.

The engine has no call that cancels a request. Streaming from it and joining the events would cancel, but changes answers: a stream drops the text
that it withholds for a stop sequence if it reaches `max_tokens`. That was not built.

Two other ways failed on llama-server 3c585b3, beside an open stream. The slot was still busy 3 s after a TCP reset of the connection. `POST /slots/ID?action=erase`
gave no answer in 4 s, and did not stop the slot either.

## Verification

Without the fix the worker admitted the second request of the first test. The second test expects the engine's own behaviour to fail.
`engines/llama_canceled_requests_keep_slots` does not pass: its fleet has one worker, which now refuses the next request with 503.
A weaker copy, `engines/llama_canceled_requests_keep_slots_adapted`, accepts that refusal, and shows that the request no longer waits.
