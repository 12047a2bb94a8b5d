# Measurements from v0.3.0 to the development of v0.6.0

This was the performance page before it was cut to the figures of the current code. It names binaries by commit: d2754fa is v0.3.0,
141606f is v0.4.0, and 4536d6f7 is v0.5.0.

**Rollout time** runs from `rollout start` until every required site has returned a token at the new epoch from its own workers, and no
client gets the old one. **Rollback time** is the same for `rollout undo`, a minute or more later. The **floor** is the raw size
divided by the network's minimum cut.

Unless stated, figures were measured on the release 141606f or shortly before it, and not again after the fixes since. They are the range of three runs on Intel Xeon or AMD EPYC VMs. Fleets have one process for each node, on emulated 80-250 ms links.
They use the fake engine, so **start, swap, prefill and token delays are simulated**; the 4 s swap comes from others' published GPU measurements. Load is
open-loop, with the Azure conversation trace's lengths. Run a named scenario with `gulmora lab run scenarios/NAME.yaml`. *Previous* is the
release d2754fa. Misses are bold. [The journal](README.md) has earlier runs and further detail.

## The main job

12 sites of 5 workers hold one version at 65% utilization, at 370 requests/s. Origins are in two sites. The release is a synthetic BF16 fine-tune.
Bytes and bandwidth are scaled down to the 112 s floor of 140 GB at 10 Gb/s; requests are not, so spill and migration take far more than their real share of a link.

In `main-job`, engines start in 180 s and swap in 4 s, prefill keeps them 30% busy, and clients have no IDs. Each site has three routers, and two workers are reference engines, whose load takes a simulated 15 s.
It needs about 16 cores and 25 GB. The first two columns are three alternating runs of one release and its rollback, with default settings and **starts shortened to 30 s**, on 16 cores of a quiet AMD EPYC VM.
The control leader was in an origin's site. The last is one whole run of an earlier build, with the leader elsewhere, on 16 shared cores that were over 95% busy during the weekly release.

| Step, transfer included | Target | fb1c0ab2 | 4536d6f7, which waits for one engine start | Whole run, busy machine |
| --- | --- | --- | --- | --- |
| The first release after the fleet's start | 60 s | 56.3 s | **93.3-94.1 s** | **62.2 s** |
| p99 first token, until 20 s after it | | 1.7-2.1 s | 0.8-1.1 s | |
| A second release, 15 s after the first | 60 s | | | **66.8 s** |
| A late rollback | 7 s | **7.3-7.4 s** | **7.8-8.2 s** | **8.0 s** |
| An urgent fix | 30 s | | | 27.0 s |
| A weekly release with worker restarts, and a site, a link, an origin and the leader lost | 75 s | | | 72.1 s |
| New requests that failed in those steps | 0; with faults 0.1% | 0 | 0 | 0 |
| Open streams that the faults cut | | | | 344 |
| Broken promises | 0 | 0 | 0 | 0 |

fb1c0ab2's figures are from two runs. The other was interrupted during an added urgent fix, so it has no report; its progress lines show about 57 s and 7 s.

Six sites of eight workers with three routers each ran once at e6566876, on 10-11 cores each, with 60 s starts and the same load and bytes. No request failed.

| Swap | Weekly release (target) | Rollback | Urgent fix |
| --- | --- | --- | --- |
| 4 s | 56.2 s (60); 56.6 s (75) with a reference lost | 6.9 s (7) | 29.6 s (30) |
| 17 s, as by vLLM's own reload | 69.1 s (75) | 20.0 s (21) | 34.7 s (40) |

The confirmation ends 30 s before the gate. The routers' renewals are not scaled down, and share the link of the leader's site. If that site has no origin, a release
takes about 1.5 s longer (calculated). [The journal](release-time.md) has the bytes and the phases.

A weekly release's coded bytes and one swap take 49.3 s at the least. A push takes another second.

In `main-job-restarts`, one run, engines restart in 30 s and clients have IDs.

| Measure | Target | Measured | Previous |
| --- | --- | --- | --- |
| Rollout | 195 s | 145 s | 146 s |
| With faults | 1.25x | 1.18x | 1.22x |
| A bad release with a 1% canary is gone after | 30 s | 4.9 s | 4.9 s |

Earlier releases stall under those conditions. All can run 23dfd9f's main job, with random bytes, two resident versions and a floor of 51.2 s:

| `git show 23dfd9f:scenarios/main-job.yaml`, with `rate: 240` | 764dad2 | Previous | Current |
| --- | --- | --- | --- |
| Rollout | 65.4-65.5 s | 55.9-56.8 s | 55.7-56.9 s |
| Rollback | 10.5 s | 1.05-1.06 s | 0.96-1.07 s |

**Swaps have not run at full size.** The previous release moved every client of 720 worker VMs in 182 s, at 40,000 requests/s with 30 s restarts
and client IDs. [The journal](full-size.md) has that run's method and limits.

## Cutovers

`cutover/FILE`, three runs each of 6 sites on 3-4 cores and of 12 sites on 8-10: 10 workers a site, 20 s engine starts, and otherwise the main job's conditions. Rollout times start at the
end of staging. No request failed. The previous release stalls in `one-step`, or takes 131 s.

Their rollouts with swaps have not been measured with confirmations. Because these scenarios have no transfer to hide it, a rollout also waits for a reference engine's load or, in a fleet without one, for a fresh start.
In one run each, `full-fleets/3-workers-at-70` then took 27 s, and `2-sites-of-3-at-80` 45 s, against 60 s.
In `waves-at-90`, **22 of 14,528** requests were refused before the rollout: the load rose from 0 to 90% while one of the 12 workers was a reference.

| File | Rollback |
| --- | --- |
| `one-step` | 6.0-6.9 s |
| `high-utilization`: 80% | 6.2-7.0 s |
| `long-prompts`: Mooncake's lengths | 7.4-8.9 s |
| `slow-swaps`: 15 s, IDs | 17.1-30.4 s |
| `pinned-streams`: 30% cannot migrate, IDs | 6.2-15.9 s |
| `canary`: a 30 s bake | 6.1-7.1 s |

In `template-fix`, with 180 s starts and a 15 s load of the reference, a change of only the chat template took 19.2-27.0 s (target 30 s), and its rollback 8.5-10.1 s. Its three cores were saturated, and the slowest run had two elections.

On six sites with 180 s restarts, IDs and free prefill, as in `restarts`, four runs took 541-543 s for the rollout (target 620 s) and 527-529 s for the rollback.

With long prompts, empty caches need half of the engines for prefill, and the first round swaps under a third. In one run of the 50 `one-step` and `waves` cases of `cutover/faults`,
no request failed outside the site that lost a router or all its machines. Each case needs a core.
After the loss of the largest site, which leaves 86% utilization, first tokens can take 5-13 s for over a minute. **In 5 of 10 such cases with swaps, requests were still queued 5 s after the run**, which the scenario counts as failures; none was refused.
[The journal](cutover-planner.md#the-sweep) lists the loads at which a rollout stalls.

### Rollbacks with six routers a site

3 sites of 12 workers with 150 slots, 200 ms tokens and 4 s swaps. fb1c0ab2 and 4536d6f7 ran alternately, three times each, on 8 cores of a quiet AMD EPYC VM. Utilization leaves out the two reference engines' workers.
4536d6f7 has none, so the same traffic loads it to only 61% and 80%. First tokens count until 20 s after the rollback, and the queue lasts from its start until none takes 1 s. No request failed, and no promise was broken.

| Measure | Target | 65% | 4536d6f7 | 85% | 4536d6f7 |
| --- | --- | --- | --- | --- | --- |
| Rollback | 7 s | 6.2, 6.6, **7.1** s | **9.2-10.0 s** | 5.8-6.7 s | **7.9-10.2 s** |
| First token, median | 0.5 s at 65% | 0.11-0.16 s | 0.11-0.14 s | 3.7-3.9 s | 2.4-3.1 s |
| First token, p99 | 2 s at 65%; 6 s at 85% | 0.5-0.9 s | 1.0, 1.8, **2.5** s | 5.6-5.8 s | **7.7-8.4 s** |
| Limit of the longest wait | | 0 s | | 3.6 s | |
| End of the queue | 35 s at 85% | 0-15 s | 20-21 s | **46-48 s** | **38-44 s** |

At 93%, one run on 5 cores took 6.4 s, with a median of 5.5 s, a p99 of 7.3 s and a queue of 71 s. In one such run at each load, workers refused at most 0.08% of the attempts (target 1%; 4536d6f7 44% at 85%),
and no router's mean first token was over 1.11 times its site's median (target 2). [The journal](cutover-queue.md) derives the limits, and has each run.

## Placement

All figures use `timing: batched`, and are single runs. Capacity is the requests a second for each of 16 workers, behind 4 routers, at which 90% start within 1 s of an uncached
prefill and keep 100 ms a token. The first three columns are simulated, with a reimplementation of Dynamo's policy at the better of two weights. The last is real routers and workers in virtual time.
As processes on four shared cores they met the objective for 82-100% of the requests. [The journal](prefix-index.md) has further workloads.

| Workload | 4536d6f7's policy | Dynamo's | This policy | Within the objective, at a rate |
| --- | --- | --- | --- | --- |
| Mooncake's conversation trace | 0.70 | 1.23 | 1.29 | 96.5% at 1.23 |
| Mooncake's synthetic trace | 0.62 | 1.16 | 1.27 | 95.7% at 1.16 |
| Agents' sessions | 3.15 | 4.00 | 4.65 | 99.6% at 4.00 |
| 2,000 shared prompts of 8k tokens | 4.18 | 7.50 | 9.51 | 100% at 8.60 |
| Prompts of 100 to 100k tokens | 0.26 | 0.58 | 0.58 | 97.3% at 0.58 |

With Mooncake's prompt lengths on 2 sites of 12 workers and 4 routers at 21 requests/s, the p99 first token was 4.3 s before a rollout and 4.5 s from 40 s after it, against a target of 8 s.
`traffic/long-prompt-spill` has a p99 of 8.2 s, against 30 s with streams as the only load. A router's index takes 38 MB for 200 workers. Its CPU is at most 8% above 4536d6f7's, but **8-16%** for unstreamed requests at a low rate.

## Releases that need new engines

6 sites of 8 workers at 65% utilization, without client IDs. Starts take a simulated 180 s, and a sleep and a wake 4 s each. Each scenario ran once, and no request failed:
`new-engine-release` on six cores, and the promotion on four saturated ones.

| Step | Target | Measured |
| --- | --- | --- |
| Rollout, transfer included | 640 s; the limit is two starts | 630 s, in three rounds |
| Its rollback, 100 s later | 12 s | 10.3 s |
| `rollout promote` after the preparation, in `cutover/prepared-promotion` | 12 s | 10.8 s |
| Its rollback | 12 s | 8.4 s |
| Longest time to a first token | 10 s | 6.4 s |

These rows are from the planner's queueing model instead, with three seeds and no transfer. It refused no request. [The journal](preparation.md) also has its faults.

| Utilization | Sleep | Rollout | Rollback | Longest time to a first token |
| --- | --- | --- | --- | --- |
| 65% | 4 s | 581-584 s | 9.8 s | 3.9 s |
| 80% | 4 s | 1,030-1,173 s | 9.8-9.9 s | 11.1 s |
| 65% | 17 s | 646-653 s | 22.8-23.0 s | 11.2 s |
| 80% | 17 s | 1,167-1,316 s | 22.6-22.9 s | 20.6 s, which is at the queue's timeout |

```sh
go test ./internal/control/leader -run TestMeasureCutovers/sleep/no-ids -model-seeds 3 -v
```

## Swaps on real vLLM

vLLM has one compute thread, and each fleet 4-8 cores, with synthetic models and an OpenAI SDK as the client.

| Measure | Target | Measured |
| --- | --- | --- |
| Out of service for a verified swap of a 2 GB model, six swaps on a busy machine | 1/15 of a restart | **7.0-9.1 s, or 1/4** |
| For a restart, three times | | 35-41 s |
| Responses that differ from a fresh start's, over 200 rollouts with 397 migrations | 0 | 0 of 3,044 |
| Growth of an engine's 2.1 GB in those | 0 | **2.9-4.7 MB** |
| Its growth under the same load without swaps | | 10.5-11.8 MB |
| Two rollouts and a rollback of 10 workers with a reference engine, from 68-76% of the slots in use, with simulated steps of 50 ms | 0 failed, no engine start | 3.4-6.0 s; 0 of 2,169 failed, and no engine started |

The swap itself takes 1.3-2.4 s. The rest is its fingerprint, whose 19 steps are slow on one CPU thread.
safetensors 0.8.0 leaks 64 bytes for each tensor in each swap.

```sh
PATH=$PATH:$PWD/bin/tools/vllm/bin go test ./test/engines -swap-suite -timeout 60m -v -run SwapSuite
```

## Overload

`overload/FILE`, with a router on one core. Rates are completed requests a second during the spike. The previous release ran on another VM, except for CPU.

| File and case | Target | Measured | Previous |
| --- | --- | --- | --- |
| `tls`, HTTP/1.1, at 2x the scenario's capacity of 2,500 | 2,000 | 3,610-5,031 | |
| 5x | 2,000 | 3,548-4,750 | 23-783 |
| 10x | 1,250 | 4,020-4,827 | 83-138 |
| HTTP/2, 5x | 2,000 | 7,252-12,746 | 6,074-10,399 |
| 10x | 1,250 | 7,513-10,279 | 9,601-10,744 |
| `gzip`, HTTP/1.1, 2x | 160 | 181-189 | 2-22 |
| 5x | 160 | **126-195** | 3-16 |
| 10x | 100 | **93-170** | 2-9 |
| HTTP/2, 2x and 5x | 160 | **140-198** | |
| 10x | 100 | 127-186 | |
| Runs with a cut stream | 0 | 0 of 40 | |
| Runs with failures over 3 s after the spike | 0 | 0 of 40 | 15 of 21 |
| `tls` at 5x, over nginx; two runs | 2x | **1.3-1.5x** | |
| CPU a token without overload, over the previous release's: plaintext, 8 pairs | 1.02 | 0.97-0.99 | |
| TLS, 4 pairs | 1.02 | 0.96-1.02 | |
| HTTP/2, 4 pairs | 1.02 | **0.93-1.06** | |
| `bodies` under `ulimit -d 4194304`: a router's peak; one run | 2,731 MiB | 964-1,899 MiB | |
| `low-priority`, two runs: normal requests refused | 0 | 0 | |
| Rise of their p99 first token | 100 ms | 1-2 ms | |
| `low-priority-rollout`, against its case without low priority; two runs | 8.4-9.2 s | 8.3-9.5 s | |
| `site-loss`, the surviving site's failed requests: conversations; two runs | 0.1% | 0 | |
| Short requests, five runs | 0.1% | 0 | 64-95% |
| The same with all clients at one address | 0.1% | **0-0.9%** | |
| `waves/high-utilization` on 7 cores: failed requests; one run | 0 | **6, from lapsed leases** | 76-10,209 |
| `traffic/spill-during-transfer` on 7 cores: rise of the spilled p99, against 23dfd9f's | 61-114 ms | **123-537 ms** | 35-738 ms |

With HTTP/2 the previous router leaves gaps of 3.7-5.1 s in open streams, against under 1 s. For CPU, both releases' benchmarks
run at once for 20 s, with their routers on the same core. **Give control nodes cores of their own:** on saturated ones they can lose several leaders in a row.

```sh
scripts/overload-nginx ./gulmora 0 1-7 15.625
go test ./internal/router/benchmark -run '^$' -bench Unsaturated/plaintext/router -benchtime 1x
```

For sizing, allow 8 cores and 1 GB for each 10,000 streams of 20 tokens/s, plus the traffic of a lost site and a lost router.

## Transfers

`performance/FILE`, on 9-12 cores, with disks in memory. All but the first have random bytes.

| File | Floor | Target | Rollout over the floor | Previous |
| --- | --- | --- | --- | --- |
| `releases`, the fine-tune | 112 s | 0.46 | 0.44 | 0.44 |
| `site-cap` | 112 s | 1.10 | 1.04 | 1.04 |
| `pair-cap` | 112 s | 1.25 | 1.05-1.07 | 1.05 |
| `uneven-links` | 112 s | 1.25 | 1.08-1.11 | 1.07-1.08 |
| `rollout-faults` | 112 s | 1.25 | 1.06-1.07 | 1.06 |
| `changed-chunks` | 11.2 s | 1.52 | 1.31; up to **1.79** beside two more such fleets | 1.31 |
| `origin-sites`, on 2 cores | 60 s | 1.15 | 1.04-1.07 | 1.04-1.07 |
| The faster origin lost | 105 s | 1.20 | 1.04-1.08 | 1.04-1.06 |

## From the checkpoint to a swap

`gulmora lab bench` times 8 GB from the start of `rollout start --push` until a far worker can swap and the origin's copy is durable. The link (10 Gb/s, 165 ms)
and the disks (2.5 GB/s on the origin, 1 GB/s on the worker) are emulated. One origin, one worker and the operator share 32 threads of an EPYC VM.
The first two rows are two runs of 03e79a91; a third exceeded a timeout of 75 s for the whole command, and gave no figures. The others are three runs of an earlier build; in the slowest,
the host withheld its processors for 265 s in total. The previous figures were not measured alternately with these.

| Case | 8 GB | Roofline | Extrapolated to 140 GB | Target | Previous, extrapolated |
| --- | --- | --- | --- | --- | --- |
| Fine-tune | 4.7 s | 3.0 s | 60-61 s | 65 s | 245-258 s |
| Urgent fix | 2.5-2.6 s | 1.0 s | 34-35 s | 35 s | 236-249 s |
| New base | 6.3-6.8 s | 4.8 s | 87-89 s | 95 s | 251 s |
| An empty worker, over loopback | 1.8-2.8 s | 0.6 s | 18, **21, 42** s | 20 s | 136 s |

| Fine-tune, one run each | Measured | Extrapolated to 140 GB |
| --- | --- | --- |
| `--block-size 4MiB`, on the withholding host | 8.0 s for 8 GB | **9.7 min** at 1 TB (target 7 min) |
| `--far-origin`, a second origin | 7.1 s for 8 GB, 3.7 s for 2 GB | **82 s**, by that slope |
| `--one-file` | 3.3 s for 4 GB | 69 s |
| `--cold-base`: the worker's disk reads the base and writes the version | 9.5 s for 4 GB | 303 s |
| `--no-memory` | 3.7 s for 2 GB | 169 s; the disk needs 140 s |
| From a local S3 server: `go test ./test/objectstore -run '^$' -bench . -size 2000000000` | 3.8 s for 2 GB | 267 s |

The staging worker's p99 token gap was 29-52 ms, and 82 ms once, at a token interval of 25 ms. [The journal](push-cpu.md) has each phase.

## Operations and correctness

| Check | Result | Command |
| --- | --- | --- |
| `node update` of 120 workers at 65% (target 5 engine loads) | 4.3-4.5 loads; no failed request | `PREFILL_PERCENT=30 scripts/time-update ./gulmora` |
| Rollback with `--withdraw-sites` on 5 sites (target 15 s) | 5.1 s with dead workers, 8.2 s with a slow link, 14.1 s if nothing reaches the site; two runs each | `gulmora lab run scenarios/faults/degraded-site.yaml` |
| Late rollback of 12 sites x 5 workers with a dead router (target 7 s) | 6.1, 6.4 and 6.9 s on 32 shared cores | A `silent_crash` of one router, 3 s after `rollout undo` |
| Failed requests while no control majority runs for 25 s, on 5 sites (target 0) | 0 in 12 cases, one run each | `gulmora lab run scenarios/faults/control-outage.yaml` |
| The leader in a rollout of 30 x 200 workers with 300 routers, in virtual time (targets 3 MB/s and 15%) | 1.6 MB/s of reports; 11.0%, 11.1% and **16.3%** of its consensus goroutine, at 14234647 on 2 cores | `go test ./internal/control/leader -run '^$' -bench LeaderAtScale/30x -benchtime 1x` |
| Rise of the p99 first token with one change a second to a registry of 6,000 (target 20 ms) | **32-52 ms for drains, 69-119 ms for additions and removals**, at 14234647 with 200 workers and 10 routers on 30 cores, which another fleet's start shared; 1.7-5.9 s at 4536d6f7 | `go test ./test/scale -run '^$' -bench . -benchtime 1x` |
| Fault suite | No violation in 319 cases, at 41a4b64. **Two miss an expectation:** one rollout needed no second wave for its fault, and five streams that a partition cut failed after the recovery. | `gulmora lab run scenarios/faults/*.yaml --parallel 7`, on 12 shared cores |
| Deterministic simulation | No violation in 100,000 seeds. | `go test ./internal/control/simulation -timeout 0 -run TestSeeds -seeds 100000 -first-seed 5000000` |

## Measured on the previous release

These were measured at d2754fa. [The journal](measurements.md) has their ranges, misses and further rows.

### Coded releases

`performance/releases`: 140 MB of synthetic BF16 weights, and a floor of 112 s. Medians.

| Release | Wire bytes | Rollout |
| --- | --- | --- |
| No base | 66.9% | 81.3 s |
| Fine-tune, drift 1e-3 | 39.8% | 49.7 s |
| Urgent fix, drift 1.6e-5 | 8.2% | 13.1 s |
| Resharded | 0.05% | 4.4 s |
| Random bytes | 100% | 118.8 s |
| aria2 1.36 on the fine-tune's files: `gulmora lab peer FILE --arrangement chain --files DIR` | 100% | 132 s |
| The same at the size of `zstd -19`, without the time to compress | 76.9% | 120 s |

Trained weights, every 64th row of RoBERTa-base, take 66.7% with no base, 22.6% for a fine-tune of 600 steps, and 1.3% for one step.

### Other figures

| Measure | Median | Method |
| --- | --- | --- |
| Rollout over the floor on real TCP with 0.1% loss, with BBR permitted | 1.16 | 3 x 4 VMs, MTU 1500, 100 Mbit/s a pair, 1.5 GB |
| The same without BBR, one run | 1.22 | |
| A 12 GB fine-tune at an unscaled 10 Gb/s | 4.9 s | `scripts/time-release` |
| A worker's peak heap there | 261 MB | |
| Encoding a BF16 fine-tune on one thread | 0.90 GB/s | `go test ./internal/model/codec -run '^$' -bench Release -cpu 1` |
| Decoding it | 1.94 GB/s | |
| Rollback with a site unreachable | 10.1 s | `traffic/rollback-unreachable-site` |
| Token gap after a worker's crash | 0.11 s | `traffic/worker-loss` |
| Router CPU a streamed token, over nginx 1.22 | 0.76 | `go test ./internal/router/benchmark -run '^$' -bench . -benchtime 1x -timeout 1h` |
| Unstreamed (target 1.2) | **2.5** | |
