# Structure review

A review by scripts alone had found little but dead and repeated code. This one was done by reading, by a model that had
written none of the code. Reading found the bugs below. A search for repeated lines found none of the duplicates, because
each is shorter than six lines.

## Method

- The change from b8cea79 to 3b9c730, riskiest first: the retry of early release, the router's token path, the HTTP/2
  server, block hashing and the relay.
- Every production and lab package: one job for each file, protocols without I/O, invariants beside fields, precise
  types, repeated logic, imports and vocabulary.
- The README and the docs, against the code.
- 89 variants of the example fleet and of two scenarios, such as other encodings, line endings and letter case.

Not read: generated code, both simulations, test fixtures, the Spin models, the dashboard's assets, `docs/performance.md`,
and most tests. Of the new tests, those of early release, token dispatch, connection reuse and the HTTP/2 limits were read.

## Bugs

No race, lost wake-up, unbounded buffer or broken promise was found.

| Finding | State |
| --- | --- |
| A draining router kept its clients' connections open, so their retries reached it again. Only buffered responses honored `Connection: close`. | Fixed in both response writers. The new test failed on all four protocols before. |
| The relay charged idle connections to its buffer limit. With 4 MiB blocks, an owner in a large site could open no second connection to any site. | Fixed. The effect was calculated, not measured. |
| A worker without an engine type served fake tokens for real weights. | The type is required. The lab sets it. |
| A personal credential named the issuer's fleet directory, so `node remove` on another machine would unregister the node and then fail. | Fixed |
| The checker listed examples in map order. `TestSummariesGiveTheSameReportAsHistories` failed in 20 of 100 runs. A test run showed this; reading had missed it. | Sorted: 0 of 100 |
| Each HTTP/2 `SETTINGS` frame visited every stream, up to 4,000 times a second, without an API key. | Limited to 40 a second |
| `init` reported a line number of a generated file, and no key for a value of the wrong type. | It quotes the line. |
| `type: FAKE` and `outcome: Aborted` were rejected, although roles and fault kinds ignore letter case. | Accepted |
| The relay decided whether a subscriber accepts offers only when it subscribed, not after a membership change. | Fixed |

## Structure and docs

| Finding | State |
| --- | --- |
| Five packages repeated `wakeup.Signal`, and two repeated `controlapi.FormatEnum`. `disk.SyncPath`, `printMessage` and `sendUnlessDone` had one copy each. | Merged |
| `frame.Reader.Buffered` had no caller. | Removed |
| `router.Run` changed the garbage collector's pace for the whole process. | Removed: a measurement showed no gain. |
| Five packages claimed to have no I/O, and the import test did not cover them. | Covered |
| A worker's errors named the relay section twice. | Fixed |
| Outdated: the changelog's format versions, the source layout, the number of stripe owners, and upgrades across a change of the relay protocol. | Rewritten |
| The four items that the scripted review left: `signal`, `checkRange`, the dialer's setup, and the worker's silent discard of a corrupt epoch file. | Fixed before this review |

## Left

| Finding | Why |
| --- | --- |
| The load generator speaks only HTTP/1.1, so no scenario covers the HTTP/2 server, which TLS clients get by default. | It needs a second client. The router's tests, h2spec and fuzzing cover that server. |
| A duration with a space (`10 s`) is rejected, as are quoted integers. | The YAML library parses them. The error gives the line and the value. |
| `clientapi`, `http2server` and `workerlink` each pool small buffers, and several packages close and replace a channel to broadcast. | Each is a few lines, with its own size limit or mutex. |
| An HTTP/2 stream takes its connection's mutex three times for each write. | An atomic backlog size measured within noise. |
| Histories and reports spell `cancelled`, and the API spells `canceled`. | Both are stored or public names. |

## The replaced write timeout test

Commit 04a167d rewrote `TestClientThatNeverReadsIsDisconnected` after one failure. By inspection, without a mutation
run, the replacement is as strict.

- The 500 ms timeout, the wait of six timeouts, the protocols and the assertion that the body is aborted are unchanged.
- The old setup sent tokens until the backlog limit canceled the stream. That could precede any blocked write, and
  a complete response was then correct. The new setup sends 16 MiB at once, so the write blocks.
- Without the write timeout, the client would read the finished response without an error, and the test would fail.
- It no longer asserts that the worker's stream is canceled. `TestSlowReaderGetsErrorAndDelaysNoOtherStream` does,
  for the same protocols. Neither covers a backlog overflow followed by a write timeout on the same stream.

## The changes after d2754fa

A model that wrote none of this code read the Go files that were added between d2754fa and 0f6f405. Files that only changed were searched by
script, for names, conditions and repeated lines. Not read: tests and the engines' fixtures, the simulations, generated code and the Python plugin.

- `deadcode -test ./...` reports nothing. Both `legacy.go` files are gone.
- The longest runs of repeated lines are generated code, imports, field lists, flag definitions and locked getters.
- `Stream` has 44 methods instead of 66, and `Dispatcher` 9 instead of 64. `store.Version` declares 8 instead of 61.
- `retryState` and `drainSource` have replaced `search` and `evacuation`.

| Finding | Change |
| --- | --- |
| A traffic group's `behavior: Never_Read` was rejected, although its `priority` ignores letter case. | Accepted, with a test |
| The worker converted an error to valid UTF-8 in five places, and had one restart reason twice. | `encodeError`, and a constant |
| The metaphor `Obstacle` had returned as `SwapObstacle`. | `NoSwapReason` |
| The planner's `projection.wait` did not wait. | `advanceWithoutWave` |
| `controlapi/history.go` checked a log's continuity, beside `admissionhistory.go`. `core/fingerprint.go` held `RequestHash`. | `continuity.go`, `requesthash.go` |
| A limit of the worker's configuration was in `preemption.go`. | Moved to `config.go` |
| Five conditions in the lab's runner, the block coder and the push claimed or closed something. | Separate statements |

These are left. The router and the leader were being changed during the review.

| Finding | Why, or what to do |
| --- | --- |
| Some conditions still have side effects: `backoff.Sleep(ctx, d) == nil`, `Scan`, `TryLock`, atomic updates and the simulation's random draws. | They are Go's idioms. |
| The key `early_release` means early activation, and the plugin's reply still has `obstacles`. | They are names in the configuration and in the plugin's protocol. |
| "Fingerprint" is a request's hash, an engine's digests and a process's hashes. "Admission" is a lease's and the router's gate. | The first two fingerprints are in commands or schemas. |
| `consensus.Replica` has 85 methods, `state.transition` 72, `state.State` 70 and `leader` 67. | Split the types, as was done for `Dispatcher`. |
| `dispatch/priority.go` holds slot views, memory refusals, preemption and slot failures. `dispatch.scheduler` also relays suspects and desired states. | Split by job. |
| `dispatch.Stream` ends an attempt with the same three statements in `preempt` and `abandonAttempt`. `canServe` shadows `isLoading` with another meaning. | Merge, and rename. |
| `leader.findMostCommon` and `cli.findMostCommonSettings` select the same way. | One generic function. |
| The planner, `swapcheck` and `rolling` each compute a margin for random arrivals, of 3, 3 and 2 standard deviations. | The formulas differ, so merging them changes behavior. |
| `leader.discountStarvation` repeats the purpose of `starvation.Clock`. | The leader has an injected clock, and `Clock` reads the system's. |
| `expireWaiters` also records the overload, `countRestarting` deletes entries, `listDrainSources` records start times, and `checkRouterHistory` stores its result. | Name them for their effects. |
