# Health, rates and usage

## The problem

On 6 sites x 4 workers at 120 requests/s with no errors, the dashboard showed up to 1,732 requests/s and 150 errors/s after
a leader's death or a router's pause. With one site dead and another partitioned, it showed 0 errors under a green banner.
Nothing reported dead origins or control nodes, and `status` without a quorum failed after 30 s.

The page took differences of counters that the leader had summed over whichever routers it had heard from. A router that
left the sum looked like zero, and one that returned added its whole lifetime.

## Where rates are computed

Only the last option was built.

| Option | Assessment |
| --- | --- |
| The page skips intervals in which the sum's members changed | It did, by lease count. A lease outlives a report by 7 s, so it missed them. |
| The leader keeps each router's counters | A new leader has no rate for a whole window, and network delay distorts the intervals. |
| The operator scrapes every router | It would see partitioned sites, but `status` would need two samples and a connection to every router. |
| **Each router reports its last 10 s, on its own clock** | One report is complete, and a missing one is visibly missing. |

At a generator rate of 63 requests/s, the page now shows 63 through an election, at least 52 with one of 6 routers paused, at
least 42 with one of 3 sites partitioned, and 63 again directly afterward. Steady control traffic at 12 x 60 rose from 6.7
to 11 kB/s. The cost of this choice is that a partitioned site's refusals are unknown until it reconnects.

A total with a missing router is a lower bound, not unknown: one of 24 routers is often down, and the figure must stay useful.
For 2 s after a start or a pause, a router reports no window and starts none. The requests that waited then fall into the
same window as the pause, and its workers, all silent from its view, do not appear unreachable.

## Where problems are computed

The leader computes the list, so that `status`, the page and Prometheus cannot disagree. Control nodes poll `/readyz` of
origins and of each other. Polling from the operator's machine would add a timeout to every `status` during a site's loss,
and would not see a partition. Only the diagnosis of a missing leader is on the operator's side.

## Incidents

Each was injected into a lab of 2 or 3 sites, and read from `status` by the author of the code, who knew the fault.

| Incident | `status` | Change |
| --- | --- | --- |
| A version that is 5x slower | `inter_token_slow`, 127 ms, beside "Rollout: started 20 seconds ago" | |
| One that rejects the system prompt | `rejection_rate_high`, 100% | |
| One that crashes | `error_rate_high`, mostly `no_capacity`, and `worker_failed` with the error | The advice suggested an undo only for engine errors. |
| One that hangs | **"No health problems"**, at 0 requests/s | A hung request is in no rate and no latency. Routers now count streams without a token for 5 s: `streams_stalled`. |
| Both origins and 2 of 5 control nodes killed | `origin_down`; `control_node_down`, "the next failure loses the quorum" | |
| A third one killed; paused | `quorum_lost` after 1.8 s; 4.8 s | |
| A third one partitioned | `no_leader` after 9.4 s | It quoted a member's suggestion to override the quorum, which is unsafe while the others run. |
| The quorum returns during a rollout | "The slowest site is site2, at 0%" | That site had not reported yet, and is now left out. |

A hang of only unstreamed requests is still visible only if the worker's own monitor reports the engine.

## Prompts of canceled requests

An unstreamed request, or a stream before its first event, had no `prompt_tokens` after a cancellation. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Estimate from the body's size | Not the engine's count. `request_bytes` already allows it. |
| Count every unstreamed prompt while it runs | Doubles the tokenization of requests that complete, and needs an event that does not pin the response. |
| Repeat the request for one token | Exact on every engine, but a prefill for each client that left, and they leave most under overload. |
| Send the count as a request through the dispatcher | Covers spill, but a bake would sample it, and its success would clear a suspect body. |
| **The router asks the worker after the cancellation** | No cost for other requests, and one rate limit bounds the rest. It misses spilled requests. |

vLLM's `/tokenize` has no `/v1/responses`, and lacks options of the chat template. The plugin instead runs the endpoint's own handler,
and stops it at the call of the engine.

## The cost of usage accounting

The target was 3% of the router's CPU. Comparing two binaries with the router benchmark could not resolve that. Alternating
runs of the same binary ranged from 1.24 to 2.15 µs a token, and the first version's medians were 1.08x the earlier
binary's unstreamed and 1.06x streamed. With both binaries running at once, 8 pairs gave 1.00x (0.89-1.23) and 1.03x
(0.96-1.15).

A microbenchmark gave 2.6-4.5 µs a request, or about 1%, and that was a wrong guide: between two requests the caches
are cold. The share of samples in one router's profile, at 80 requests/s, is not affected by the host's speed:

| Version | Streamed | Unstreamed | Runs |
| --- | --- | --- | --- |
| Each request updates its labelled series | 1.2% | 2.5% | 1 |
| Updates in batches of 64, and before a scrape | 0.4% (0.4-0.7) | 2.9% (1.4-3.1) | 3 |
| Also records appended without `encoding/json` | 0.4% (0.1-0.5) | 0.9% (0.3-0.9) | 3 |

Each figure has only 1 to 15 samples. Inter-token latency is one sample for each response, because a histogram update for
each token would be 210 times the work. It therefore hides a single long gap.

Records go to a rotated file, not the log: at 1,700 a second they would bury a router's warnings. Requests without a valid
key have no record, or anybody could rotate the real ones away.
