# Overload

## Problem

A 10 s spike of TLS clients or gzipped prompts took a one-core router's goodput near 0, and it stayed there. The router also lapsed
its lease and dropped healthy workers. Go's scheduler is one FIFO queue, so thousands of runnable handshakes delay a renewal by
seconds, and timers overtake the goroutines that read links.

## Design

| Option | Result |
| --- | --- |
| Shed above a scheduler delay | Not built: an earlier prototype refused requests at normal load, and the backlog has no order. |
| A semaphore alone | Rejected: on one core a job ends before the next starts, so it never queues. |
| Turns with a quantum, and a poll of the network between quanta | Chosen: the backlog moves into a queue with ranks and a measured delay. |

A refusal costs about 40 µs and a request 400, so refusing a tenfold load with two retries would take three cores. Refusals are therefore
paced, and then connections are closed at accept (35 µs). The price is that clients' retries continue for some seconds after a spike.

## What each change gained

Single runs of `scenarios/overload/tls.yaml` or its precursor, on reserved cores of a busy VM. Completed requests a second during the spike.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| No handshakes while requests are refused, a burst allowance for each rank, and a cheaper generator | 4,000/s | 1,159 and 1,706 | 2,527 |
| A quantum of 4 ms instead of 1, which opens the needed connections sooner | 9,600/s before, 12,500/s after | 2,067 | 2,458 |
| A standing delay of 500 ms instead of 100, and 64 short turns in a quantum instead of 16 | HTTP/2, 12,500/s | 1,917 | 5,806 |
| Large HTTP/1.1 reads in turns, and no pacing charge for bodies that are not read | Others' failed requests beside 200 uploads of 31 MiB | 207 | 0 |
| No low-priority prefill during a reload | Normal first token p99 in a rollout; 1.5-2.5 s alone | 5.4 s | 1.9 s, twice |

## Beside d2754fa

Three alternating runs on an idle 32-core VM, eight cases at a time, at 0901870, which precedes the longer standing delay. The last column is
the final design on the busy VM. Capacity is about 2,500 requests/s with TLS, and 155-195 with gzip.

| Case | d2754fa | 0901870 | Final |
| --- | --- | --- | --- |
| TLS, 1x | 2,344, 55, 68 | 2,446, 2,374, 2,476 | |
| 2x | 408, 453, 354 | 2,123, 1,861, 1,809 | 2,288 |
| 5x | 618, 263, 51 | 2,171, 1,844, 1,904 | 3,398, 2,500, 2,898 |
| 10x | 404, 658, 43 | 1,781, 1,703, 1,695 | 1,887 |
| HTTP/2, 12,500/s | 4,709, 8,807, 8,015 | 2,338, 2,847, 2,192 | 5,806 |
| HTTP/2, 25,000/s | 4,736, 8,445, 7,381 | 1,350, 1,281, 2,480 | 5,619 |
| gzip, 200/s | 28, 46, 44 | 153, 154, 182 | 193 |
| 400/s | 16, 15, 25 | 150, 167, 158 | |
| 1,000/s | 10, 23, 10 | 104, 124, 111 | 170; 88 on shared cores |
| 2,000/s | 9, 6, 14 | 109, 108, 108 | 95 |

d2754fa dropped workers in 29 of its 33 runs, and lapsed in 10. The new router did neither, and cut no stream. With HTTP/2, d2754fa completes more, because
it batches for seconds: its open streams had gaps of 1.9-4.4 s, against 0.6-1.8. The generator holds at most 18,000 requests, and drops further arrivals itself.

nginx, in `scripts/overload-nginx` at 5x and alternating with the final runs, completed 2,435, 2,590 and 2,258, so the router has 1.2x its median. Three
earlier pairs, while other processes used the reserved cores, had 1,608-2,758 for nginx and 137-761 for the router.

## Routers that share a full site

A router learned of a freed slot from its own stream's last frame, and its sibling up to 25 ms later, so slots stayed where they were.
`sibling_test.go` has two routers before four real workers of 16 slots, in virtual time.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A full worker announces a free slot at once, and requests wait for a delay by priority and age | Share of the slots for the router whose equal flood starts 1 s later | 14-24% | 49-53% |
| | High-priority requests served beside a sibling's flood | 20-27% | 99-100% |
| Resumed streams are preempted last | Most retries of one low-priority stream; all retries | 15-16; 390 | 10-11; 390 |
| The 5% headroom also applies to the site. Below 20 slots a worker's own was 0. | The same | 10-11; 390 | 3-5; 86-120 |

The delay leaves a slot of a full site idle for up to 20 ms between streams, which is 0.2% of a 10 s stream. Relaying each router's
oldest request through the workers would give an exact order, but needs a new message and a rule for routers that fail, and was not built.
Ending a stream at its fifth preemption was built and reverted: it saved 8% of the retries, and failed 15% of the streams.

## Processor time of tokens and refusals

| Change | Cause | Before | After |
| --- | --- | --- | --- |
| `TCP_INFO` through a raw system call | An ordinary call, 350 a second, woke the runtime's monitor thread. The profile's difference was mostly in the kernel. | A token costs 6% more than in d2754fa, over 6 simultaneous pairs | 0% over 4 such pairs; 3.5% over 18 alternating ones, whose three means were 0.5%, 2.2% and 8.4% |
| Refusals get 4% instead of 10%, and then close plaintext connections; their rejections get 25% instead of 12% | Draining refused bodies took 16% of the core, and paced retries outlasted the spike. | gzip at 10x: 112/s, and 57 failures after 3 s | 151/s and 0 in a later run, but a simultaneous pair had only 163/s before and 172 after. On 3 cores of another VM: 78-80/s and 0. |
| No handshake while tokens wait 25 ms, and 6% for TLS rejections | Handshakes took 25% of the core and accepts 17%. They now take 23% and 9%. | TLS at 5x: 2,511/s | 3,895/s in one later run, with less steal time; 3,051-3,492 on the other VM |
| An address may add one connection for each established one | A cutover's pause of 0.8 s makes 0.32 s requests need 3.4 times the connections. | 2.2-2.6% of the surviving site's short requests fail, with one address for all clients | 1.0-2.3%, with a second address for the lost site's clients |
| Three for each, and an overload ends after 3 s instead of 10 | The overload at the start of the traffic could outlast the site's loss. | 1.0-2.3% | 1.6-2.8% |
| Those handshakes bypass the delay test | 1,200 handshakes predict over 1 s. | 1.6-2.8% | 0 in three runs, on the shared VM |

With one address the router cannot tell the two sites' new connections apart, and that case still misses.

## Profiles of the missed targets

On a 32-core VM with a load average of 85-270. One core completed 130-166 gzip requests a second there instead of 200, so `gzip.yaml`'s
base load was 85-108% of the capacity, and its 5x was 6-8x. Single runs unless a row says otherwise.

| Change | Cause | Before | After |
| --- | --- | --- | --- |
| A body of up to 1 MiB is read without a turn | A connection's byte count outlived its request, so bodies queued twice, and refused ones waited to be discarded. | gzip at 2x: refusal p99 1.23 s | 0.51 s |
| Rejections as bare descriptors | `net.Listener` makes eight further system calls for each. | Accepting and rejecting at 5x: 16% of the core | 14% |
| A 16 KiB HTTP/2 window for 2 s after a large refusal | Refused clients still sent their whole bodies. | HTTP/2 at 5x: 103/s, and 15% in the frame reader | 117/s and 9%, simultaneously |
| A second admission when the body has arrived | Admitted requests that wait for their bodies are in no queue. 1,300 then queued at once, for 9 s. | HTTP/2 at 10x, three runs: 59-112/s, and 3 cut streams | 95-119/s, and none |
| Credits from a handshake's first wait | Those queued before the overload was measured starved behind later ones. | 149 of the surviving site's timeouts in the first 0.5 s | 0-1 |
| Six credits instead of three | One address needs about 5.5. | `short/one-address` at 900/s a site: 1.3% fail | 0 in three runs |
| High priority is refused only by the queue's length | One request that had waited 188 ms for a slot made the next fail at once. | Shown by a test | |
| Reports and a rollout's placement ignore low priority | It counted as demand, and hid idle engines behind slots that could be preempted. | Shown by tests | No measured gain in rollout time |
| No `TCP_INFO` in a response's first 112 KiB, and a copy of each worker's slot count | These were 0.8 of the 2.2 points by which the profile outside `sendto` exceeded d2754fa's. | | Below the noise: 12 simultaneous pairs gave 0.75-1.65x |

- **gzip on 3 cores.** The generator and the workers saturate the other two, and requests start up to 1.8 s late, in bursts. Nothing of theirs runs on the router's core
  but the kernel's loopback delivery. Decompression is 55% of a busy router, at 110-140 MB/s. An own decoder was not built: it would raise the peak, and not the share of it that a flood leaves.
- **One address at 1,500/s a site** still fails 2.0-2.7%, now by timeouts. The pause and the lost site need about 3,000 RSA handshakes in 5 s, and the router signs 250-370 a second beside its
  traffic. With an ECDSA certificate, one request of 30,000 failed. A quantum that grew with the delay made it worse: 1.5% at up to 64 ms, and 51% at 100 ms, because slower responses need more connections.
- **The slow rollouts with low priority** are not slow cutovers. One of 13.9 s was active as early as the others, and one site returned its first own token 6 s later. Its workers' logs show no swap before the commit, so the planner's first round probably had none of them.
- **The reduced window** works with curl 7.88 and httpx 0.28. A stream that a client opens before it reads the `SETTINGS` can get a negative window, as RFC 9113 allows. By its source, httpcore 1.0.9 does not wait on one.

## Every target

At 1feea32; `short/own-address` and nginx at bfd65b2.
`gulmora lab run scenarios/overload/FILE.yaml --case CASE`, with a router on one core. Ranges of three runs, with up to six cases at once
on 32 cores; † marks a VM that other work shared. Rates are completed requests a second. *Previous* is the router of d2754fa.

| File and case | Target | Measured | Previous |
| --- | --- | --- | --- |
| `tls`, `http1/1x` | | 2,454-2,550 | |
| `http1/2x` | 2,000 | 2,781-3,153 | |
| `http1/5x` | 2,000 | 3,051-3,492 | 23-783 |
| `http1/10x` | 1,250 | 2,807-3,571 | 83-138 |
| `http2/5x` | 2,000 | 6,105-7,689 | 6,074-10,399 |
| `http2/10x` | 1,250 | 7,975-9,669 | 9,601-10,744 |
| `gzip` on 3 cores, `http1/1x` | | 148-197 | |
| `http1/2x` | 160 | **133-165** | 2-22 |
| `http1/5x` | 160 | **113-125** | 3-16 |
| `http1/10x` | 100 | **78-80** | 2-9 |
| `http2/2x` | 160 | **145-158** | |
| `http2/5x` | 160 | **130-163** | |
| `http2/10x` | 100 | 109-155 | |
| Those runs with a lapse, a dropped worker or a cut stream | 0 | 0 of 42 | 15 of 21 |
| Those with failures over 3 s after the spike | 0 | **5 of 42, with 1-20 requests** | 15 of 21, with 951-6,038 |
| Attempts refused before the spike, at up to 70% of capacity | 0 | 0 | 0-37 |
| `tls`, `http1/5x`, over `scripts/overload-nginx` † | 2x | **1.12-1.49x** | |
| CPU µs a token, mean of 18 alternating runs | +2% | **16.3 (+3.5%)** | 15.8 |
| `bodies` under `ulimit -d 4194304` †: a router's peak MiB with `gzip` | 2,731 | 956-960 | |
| With `plain` | 2,731 | 1,854-1,882 | |
| The largest worker's peak MiB in those cases | | 315-469 | |
| Other keys' failed requests in `bodies`, and in `never-read` after 55 s † | 0 | 0 | |
| `low-priority` on 2 cores †: normal requests refused | 0 | 0 | |
| Rise of their p99 first token | 100 ms | **5-293 ms, over the target in 2 of 6** | |
| Low-priority rate; 61 fills 90% of the slots | 61 | 67-72 | |
| `low-priority-rollout`, `alone`: rollout | | 8.0-9.7 s | |
| `with-low` | As `alone` | **8.6-15.5 s** | |
| `alone`: normal p99 first token | | 1.68-2.01 s | |
| `with-low` | As `alone` | **2.27-2.60 s** | |
| `site-loss`, the surviving site's failed requests: `conversations/one-address` | 0.1% | 0 | |
| `short/own-address` † | 0.1% | 0 | 64-95% |
| `short/one-address` | 0.1% | **2.2-2.6%** | |
| `waves/high-utilization` on 7 cores: lapses, cut streams and failed requests | 0 | 0 | |
| Its rollout | 330 s | 157-158 s | |
| `traffic/spill-during-transfer`, `unlimited`, on 8 cores †: lapses and cut streams | 0 | 0 | 0 |
| Rise of spilled requests' p99 | 60 ms | **69 ms (42-371)** | 48 ms (35-738) |

```sh
scripts/overload-nginx ./gulmora 0 1-7 15.625
go test ./internal/router/benchmark -run '^$' -bench Unsaturated/plaintext/router -benchtime 1x
```

With HTTP/2 the previous router completes more, but leaves gaps of 3.7-5.1 s in open streams, against under 1 s.

nginx completed 4,006, 3,405 and 2,650 a second, and the router 4,475, 4,265 and 3,955. The gzip flood at 10x completed 151 and 172 a second on
4 cores of the shared VM, twice the table's figure.

## Admission in waves, and a lost site's handshakes

On 8 cores of a 32-core Xeon VM with a load average of up to 155. *Before* is 32857ec. Three alternating runs each.

| Case and measure | Before | After all changes |
| --- | --- | --- |
| `gzip`, `http2/10x`: completed a second | 127, 130, 109 | 182, 188, 149 |
| Its failures over 3 s after the spike | 0, 0, 8 | 0, 0, 0 |
| `site-loss`, `short/one-address`: own failed requests | 2.64%, 1.18%, 0.62% | 0, **0.86%**, 0 |
| Handshakes a second beside the traffic | 186, 274, 381 | 517, 372, 532 |
| Requests spilled from idle workers | 42%, 33%, 26% | 0-0.3% |
| Longest gap in a stream, which is the cost | 167-215 ms | 264-327 ms |
| `short/own-address`: own failed requests | 0 | 0 |
| The lost site's failed requests | 3,117, 6,678, 2,219 | 1,319, 1,246, 1,623 |

Another lab was still stopping during the first seconds of the first gzip run. Single runs afterward completed 191 and 165 a second with gzip on HTTP/1.1 at 5x and 10x,
211 and 191 on HTTP/2 at 2x and 5x, 4,084 with TLS on HTTP/1.1 at 5x, and 10,108 on HTTP/2 at 10x. None had a late failure. `bodies` peaked at 961 and 1,894 MiB.

### Each option

Single runs unless a cell lists more. First on `gzip`, `http2/10x`, where two earlier runs had 49 and 104 a second, and 17 and 1 late failures.

| Option | Cause | Completed a second; late failures | Kept |
| --- | --- | --- | --- |
| Predict from the queue's length, not its oldest waiter's age; with the longer quantum below | A burst's waiters have one age, so all work was refused until the queue was empty. | 148; 4 | Yes |
| Reserve a virtual turn for each admitted large body | Bodies in transit were in no queue. | 111; 5. Reservations outlived their requests, and refused at a wait of 140 ms. | No |
| Count bodies in transit only while refusing, and extend the quantum from a wait of 100 ms | | 42; 261, under the profiler. Without the count 21; 277. The first wave admitted over 2,400 requests, which timed out. | No |
| Count them against the burst too, and extend from 500 ms | | 166; 0, with a steady wait of 560 ms | Yes |
| A new burst when a flood ends | At 70% load a backlog drains at 55 a second, so retries displaced new requests for 3 s more. | Late failures without: 0, 8, 0. With: 0, 0, 0. | Yes |
| `GOGC` of 400 during an overload | Collections took 9% of the core. | 166 to 176 | Yes |

Then on `site-loss`, `short/one-address`, where two earlier runs failed 1.7%.

| Option | Cause | Own failed requests | Kept |
| --- | --- | --- | --- |
| A quantum of 12 ms | Handshakes got 35% of the core. | 1.9%, and 64% spilled. That probably also defeated the earlier growing quantum. | No |
| No limit on the prefill backlog | The router's own delay counted as prefill time. A spilled request holds its connection 80 ms longer, and needs compression. | 1.1% | No |
| The same with quanta of 12, 24 and 48 ms | | 0.73%, 0.003%, 0.54% | No |
| No prefill samples at saturation, and a quantum that grows to 32 ms | | 0, 0.80%, 2.46%, 0.99%, 0.17%; 253, 402 and 432 handshakes a second in the last three | Yes |
| With `GOGC` of 400 during an overload, interleaved with those three | Collections took 8%. | 0.19%, 0, 1.26%; 441, 524 and 405 a second | Yes |
| With `GOGC=400` always | | 0, 0.09%, but it raises every router's memory. | No |
| An address's idle connections count as one | In `own-address`, the other site's clients had once failed over for a second. Their 500 idle connections gave their flood the own clients' rank. | With a 2.5 s pause of `site3-router1` at 1 s added to that case: own p99 first token 2.27, 1.20, 2.50 s before, and 1.11, 0.93, 1.11 s after; 1, 0, 1 failures and none | Yes |

### What remains

- **One address is at the core's limit.** The router cannot tell the two sites' handshakes apart, so it must complete all 2,950-3,400 within about 6.2 s: the pause
  plus the clients' timeout. At 1.15 ms each, 86% of it in the RSA signature, they take 3.4-3.9 s. The 3,000 requests a second take about half of the core, or another 3 s.
  Each run with over 500 handshakes a second had no failure, and each one under 450 missed. Own vectorized RSA code was not built.
- **The closed worker connection** was probably the lab's shutdown, which killed all nodes at once. In two runs of a 100-node fleet, routers logged 5 and 1 such `EOF`s, all within 80 ms after
  the final metrics were saved. Routers now stop first, and three runs had none. The original run's logs were not available.
- **`spill-during-transfer` on 7 cores** has no fix. The rise of the spilled p99 in ms, with the generator's own p99 send delay, was 196.7 (26.9), 90.1 (13.4), 114.4 (16.4) before,
  and 61.6 (6.3), 296.1 (25.8), 384.2 (35.4) after. The cores are about 50% busy before the transfer and 97% during it. Workers take 50% of that time, routers 19%, the network emulator 18% and the generator 9%, so a
  router's admission cannot shorten the kernel's run queue. The `half` case left 12% idle, and rose 46 ms. The largest avoidable part is the runtime's monitor thread, at 7%, which the workers' ordinary
  system calls wake. Raw socket calls there were not tried. Of the runs after, the first had only the changes above, and the others were at fb57f52.
  A further pair gave 149.4 (22.9) with only those changes, and 206.6 (22.9) at fb57f52.
  Four rotating runs each then gave 227-319 at 32857ec and 123-537 at 4c7904c, which shows no difference. But 23dfd9f gave 61-114 against 238-384 at 4c7904c, in three alternating runs on the same cores,
  so the cost was added between 23dfd9f and 32857ec. It has not been bisected.
- **Leases lapsed in one run of `waves/high-utilization`** on 7 cores that were 87% busy, and six requests were refused. The group elected five leaders in 17 s.
  The first three elections each came 1-2 s after an early release began, during which followers use the short timeout of the [urgent failover](control-starvation.md#the-urgent-failover).
  Each new leader retried the release, and was deposed in turn. Not tried: no retry after a change of leader, or no early release by a leader that has recently been starved.
- **`gzip` missed its goodput in 4 of 18 runs** at 4c7904c, by up to 21%. Three were in one series. Its limits are 80% and 50% of a fixed 200 requests/s, and that series measured no peak of its own.

## What failed

- **The queue ran empty.** Refusing until the oldest waiter was young drained it, which restored the burst allowance. The short limit now lasts while a rank is refused.
- **Large bodies starved** behind lower ranks, which kept taking the spare turn.
- **An idle fleet refused a burst** of 100 large prompts on a busy machine. Any 256 waiters are now admitted.
- **A 64 KiB initial HTTP/2 window** would make refusals cheaper, but adds a round trip to every large prompt. Built and reverted.
- **`TCP_NOTSENT_LOWAT` did not reveal a client that never reads.** Its kernel announced 65,536 bytes for a minute while its buffer grew past 600 KB,
  because each 288-byte event is rounded back up to the window scale. A write of 3 KiB does reduce the window, and slots are now free after 44 s. The
  first rule took any window that fell for 30 s as proof, and reading clients were cut. It must now also close.
- **A lost site with short requests.** At 120% of the core, 2.8-3.5% of the surviving site's own requests fail without retries (d2754fa: 42-91%). Their latency
  rises, they need more connections, and those look like the other site's. With conversations, none fails.
