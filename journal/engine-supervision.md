# Supervising engines

## Problem

The worker restarted a server after three failed health checks, and trusted its port. On real engines:

| Input | Result |
| --- | --- |
| SIGSTOP to vLLM's EngineCore | Still ready after 150 s, because `/health` only reads a flag |
| An 18 s prefill behind SGLang's health handler (a mock) | 4 of 5 engines killed, as the request moved from one to the next |
| The listener dies under a live wrapper, and another version's server binds the port | 186 responses with the wrong label |
| A worker with two versions restarts | Starts 66 ms apart, and orphaned EngineCore processes |

## Health

| Option | Verdict |
| --- | --- |
| Longer health timeouts | Never sees vLLM's hang. |
| Restart on a share of failed requests | One client could restart every engine. |
| A periodic probe with a timeout | It queues behind a prefill, like SGLang's check. |
| Requests raise a suspicion, a probe without a timeout decides, and avoidance precedes restart | Chosen. |

From outside, a hang and a long prefill look alike for the first seconds. Avoiding a worker is cheap to undo, so it
happens after 5 s. A restart costs a load, so it needs more evidence: a stopped process, 90 s without CPU use, or
10 minutes with it. After SIGSTOP to a real EngineCore under 6 streams, no request failed, and the next process
started after 10 s, and after 17 s on an overloaded machine.

With three mock engines at 10 requests/s and default settings, one run each, none of 250 requests failed:

| Fault | Avoided after | Delayed requests | Restart |
| --- | --- | --- | --- |
| Status 500 for everything | 1.4 s | None over 1 s | Yes |
| A hang | 5.5 s | 9 for up to 4.1 s, and the 5 that preceded the probe for 90 s | Yes |
| An 18 s prefill | 5.4 s | 9 for up to 4.0 s, and 5 for 17 s | No |

Wrong guesses:
- `Sink.Flush` as progress. vLLM sends headers before it schedules a request, so a hung engine still flushes. Only tokens count.
- Counting CPU use only while a request is open. A client that cancels a long prefill leaves the engine busy
  with no request, and would have restarted it.
- Reporting a stall as "not ready". That moves the worker's streams, and so moves the long prefill to the next engine.

## Identity

vLLM binds with `SO_REUSEPORT`, so another server can even share its port.

| Option | Cost for each new connection | Verdict |
| --- | --- | --- |
| A Unix socket | None | The documented commands use `{port}`. |
| `/v1/models` on each connection | A request to a Python server | Needs `{model}` and keep-alive. |
| Find the accepted socket in `/proc/PID/fd` | Grows with the open streams; not timed | |
| Compare the port's listeners through `/proc/net/tcp` | 32 ms | Only where the next is absent. |
| The same through `sock_diag` | 0.14 ms | Chosen. |

The figures are from `BenchmarkListListeners`. One case remains: a process of the same user that joins the port,
accepts a connection and closes its listener, all before the check that follows the handshake.

Ephemeral ports were kept at first, since a collision is then only a failed load. On a busy machine 2 of about 70
starts failed, so ports now come from above the ephemeral range.

## Process trees

A process group misses descendants that call `setsid`, and nobody signals it when the worker is killed. A cgroup
needs delegation. A marker in the environment is erased by `setproctitle`, which vLLM uses. A reaper process for
each engine needs no privilege: it is a subreaper, sees the worker's death as the end of a pipe, and holds a file
lock until its tree is gone, which makes the worker's next process wait.

## Waves on a real engine

The first test ran 21 closed-loop streams on 8 workers of 4 slots, and 3 to 7 requests a run were refused. The
600 KB model is bound by CPU, so that load was saturation, not 65%: all loops collect at the slower version. A proxy
that releases a token every 50 ms gives slots their meaning. With Poisson arrivals on 8 workers of 32 slots and 3 s loads:

| Queue timeout during the rollout | Refused, of 3,800-5,400 | Rollout; rollback |
| --- | --- | --- |
| 750 ms | 0, 4, 16 | 78-80 s; 68-71 s |
| `rollout_queue_timeout`, with later planner changes | 0, 0, 0 | 53-88 s; 51-64 s |
