# Earlier and detailed measurements

This was the performance page before it was cut to current figures. Many sections predate waves, coded transfer, the
pass-through request path and the present scheduler. Its main job is `git show 23dfd9f:scenarios/main-job.yaml`.

Later findings:

- The 69 fault cases in waves that passed below had a quarter of their token rate, which [a review](test-review.md) restored.
- Twelve runs of `releases.yaml` on 8-core VMs were void or missed. Nine filled the 16 GB memory file system. The three without a
  base took 0.79-0.85 of the floor and 68.2-68.8% on the wire, probably for lack of CPU.
- On those VMs `spill-during-transfer.yaml` added 218-471 ms to the p99 of spilled requests, and 33-351 ms at half of the cap.
- `unscaled` on 8 cores took 43 s, against 63 s for 23dfd9f, in one run each. Half of the cores were idle, probably waiting for the VM's first use of 60 GB of memory.
- `site-size/5-workers` on 4 cores, beside 23dfd9f on 4 others, took 66.9 s against 66.5 s. With 4-6% of the processor time withheld by the hypervisor it took
  83.9 s against 68.3 s, and refused 112 requests for lapsed leases. With 32% withheld, both took 124 s, and failed 19,689 and 11,038 requests.

## Full size: 720 workers at 40,000 requests/s

Two runs at commit 9780394, on the same 781 AMD EPYC VMs in 8 sites, the most that their network offered. The VMs'
speeds differ by up to a factor of two.

| Part | Setup |
| --- | --- |
| Nodes | Each site has 90 one-core workers with 1,000 slots, and 6 routers. There are 5 control nodes, and 2 origins in site 1. |
| Network | Real TCP through user-space tunnels that use the nodes' cores. Round trips are 80-250 ms. It cannot cap a site's total, so each directed pair of sites gets a seventh of 142.8 Mbit/s. |
| Model | 2 GB of new bytes in 64 MB chunks for each rollout, so the floor is 112 s |
| Load | 48 generators offer 834 requests/s each over plaintext HTTP/1.1, with Zipf conversations, mean prompts of 1,155 tokens and streams of up to 90 s |
| Sites 1-7 | A router and its generator share 8 cores. Clients never retry. Mean output is 238 tokens in run 1 and 240 in run 2. |
| Site 8, which fails | Routers and generators are on separate 4-core VMs, so every token crosses a tunnel. Clients retry twice, at sites 2-7. Mean output is 28 tokens in run 1 and 6 in run 2. |

| Measure | Target | Run 1, 10 minutes | Run 2, 6 minutes |
| --- | --- | --- | --- |
| Median requests/s | 40,000 | 40,030 | 40,022 |
| Median open streams | 420,000 | 431,227 | 428,825 |
| Median tokens/s | 8.4 million | 8.47 million | 8.42 million |
| Healthy rollout | <= 1.10x | 121.1 s, **1.081x** | 119.8 s, **1.069x** |
| All 720 workers have that version | | 120.1 s | 118.8 s |
| Its failed requests, of 5.0 million | 0 | **missed**: 35 | 0 |
| Two rollbacks | <= 2 s | 1.17 and 1.21 s | 1.24 and 1.26 s |
| Rollout with faults | <= 1.25x | 127.9 s, **1.141x** | 127.2 s, **1.135x** |
| Its new requests that failed after retries, of 5.2 million | <= 0.1% | 36 | 0 |
| Streams cut during it, as site 8's routers lose power | | 7,256 | 1,256 |
| From site 8's return until all its workers have the version | it catches up | 47 s | 48 s |
| First token p99: steady, healthy rollout, with faults | | 101, 233, 578 ms | 99, 157, 339 ms |
| Cutover with a site cut off and power losses | nothing lost; the site refuses | met, and 0 of 3.6 million requests failed | not run |
| Responses checked; tokens recomputed | all | 24.6 million; 5.1 billion | 14.9 million; 3.1 billion |
| Violations | 0 | **missed**: 96 stalled streams (promise 5) | **0** |

**Run 1 fails the checker.** Its 73 unserved requests and 96 stalled streams all belong to clients of site 8, where the
hypervisor took 45-65% of two VMs' CPU time and their tunnels dropped packets. The router of every sampled stall
retransmitted 40 times as much as its peers. Run 2 repeated the steps with shorter outputs at that site
([journal](full-size.md), which also has an earlier run that missed by far more). Epoch order is exact within a
generator, and allows 50 ms between generators. The checker does not count the streams of a router without power as violations.

The faults were:

- Every 10 s, 8 workers are killed, and restart 10 s later.
- The link between sites 3 and 5 is cut from 10 s to 40 s.
- Site 8 loses power at about 80 s, and returns after the cutover. The caps between it and sites 2-7 are lifted during the
  30 s before, and stay lifted, because requests are not scaled down with the bandwidth. That also lets sites 3 and 5
  recover from the cut, which would cost them nothing under site caps. The caps out of site 1, which set the floor, never change.
- The leader is killed 0.3 s after the commit.

In the last step of run 1, a third version was staged with `--stage-only` in 117.1 s. Site 8 was cut off under a second
before the commit, while it held leases. Within 1.6 s after it, the leader, a second control node and 15 freshly verified
workers lost power. The epoch became active 10.1 s after the commit, site 8 refused until it was reconnected, and every
node recovered.

| Process, by `top` over 10 s of the first rollout | Cores: median (maximum) | Resident MB: median (maximum) |
| --- | --- | --- |
| Worker | 0.28 (0.36) | 40 (52) |
| Router of sites 1-7, with about 10,000 streams | 3.4 (4.1) | 281 (295) |
| Control | 0.03 (0.13) | 36 (49) |
| Origin | 0.05 (0.06) | 32 (32) |

During the rollouts with faults, the hypervisor measured a median of 90% and 82% CPU over all VMs, tunnels included,
and 64% and 61% memory, page cache included.

```sh
gulmora init fleet.yaml --dir fleet        # then start each node as in deployment.md
gulmora lab load --site SITE --rate 834 --traffic traffic.yaml --duration 0
gulmora rollout start v2
gulmora lab check history.jsonl --weights v1=digest:HEX --weights v2=digest:HEX --summary NAME.summary
gulmora lab check *.summary --clock-uncertainty 50ms --run run.yaml --worker-logs logs
```

The fake engine has `token_interval: 50ms`, and `traffic.yaml` is:

```yaml
mix: [{prompt_tokens: {mean: 1155, cv: 1, max: 16000}, output_tokens: {mean: 240, cv: 0.8, max: 1800}}]
drain_timeout: 15s
clients: {read_interval: 500ms}
# Site 8's clients add: retries: 2, first_token_timeout: 3s, connect_timeout: 1500ms, health_check_interval: 1s
```

**Extrapolated, not measured:** 140 GB at 10 Gb/s has the same floor, so these ratios would give 120-121 s, and 127-128 s
with faults. That needs each worker to take in 1.25 GB/s, 70 times this run's rate; see [One worker's intake](#one-workers-intake).

## Against `baseline`

Medians and ranges of three alternating runs on a 32-core EPYC VM, with both scenarios running concurrently. The 2 GB scenario's
disks are in memory, because the VM's one disk is slower than its 12 workers. No run had a violation or an unserved request.
The [journal](baseline.md) has each run.

| Measure | `baseline` | Commit 08e6659 |
| --- | --- | --- |
| Main job: rollout, floor 51.2 s | 65.6 s (65.4-65.7), 1.28x | 56.5 s (56.4-56.6), 1.104x |
| Main job: every healthy worker has the version | 56.9 s (56.6-56.9) | 56.3 s (56.2-56.3) |
| Main job: rollback | 10.50 s (10.50-10.50) | 1.05 s (1.05-1.06) |
| Main job: cut streams, with one site killed | 440 (433-457) | 450 (434-476) |
| 2 GB: rollout, floor 40 s | 52.8 s (52.5-53.3), 1.32x | 43.1 s (43.1-43.6), 1.08x |

```sh
gulmora lab run scenarios/main-job.yaml
gulmora lab run scenarios/large-model.yaml --output /dev/shm/large-model
```

## Rollout time on emulated links

Random bytes, TLS and fsync on ext4, under load, on 8-core EPYC VMs that the 12-site scenarios nearly saturate. Medians and
ranges of three runs, alternating with commit 23dfd9f except in `origin-sites`.

| Scenario | Floor | Target ratio | Time | Ratio | 23dfd9f |
| --- | --- | --- | --- | --- | --- |
| `site-cap` | 112 s | 1.10 | 116.7 s (116.7-116.8) | **1.042** | 117.1 s (116.7-117.7) |
| `pair-cap` | 112 s | 1.25 | 120.5 s (118.7-121.3) | **1.076** | 119.3 s (119.1-120.5) |
| `uneven-links` | 112 s | 1.25 | 135.4 s (134.7-136.6) | **1.209** | 134.5 s (129.6-136.5) |
| `rollout-faults` | 112 s | 1.25 | 120.2 s (118.5-121.0) | **1.074** | 118.9 s (118.7-119.1) |
| `role-restarts/none` | 60 s | 1.25 | 62.6 s (62.6-62.7) | **1.044** | 63.4 s (63.3-63.5) |
| `role-restarts/before`, its slowest case | 60 s | 1.25 | 68.4 s (67.9-68.5) | **1.139** | 67.3 s (67.2-67.4) |
| `origin-sites/equal` | 60 s | 1.15 | 62.2 s (62.1-62.3) | **1.037** | 122.2 s (122.2-122.3) |
| `origin-sites/unequal` | 60 s | 1.15 | 62.1 s (62.1-62.3) | **1.035** | 241.4 s (241.3-241.4) |
| `origin-sites/three-sites` | 60 s | 1.15 | 63.4 s (63.2-63.5) | **1.057** | 242.6 s (242.5-242.8) |
| `origin-sites/origin-loss` | 105 s | 1.20 | 109.0 s (109.0-109.1) | **1.039** | 241.2 s (239.9-241.4) |
| `changed-chunks` | 11.2 s | 1.52 | 20.1 s (16.4-20.1) | 1.79, **missed** | 19.4 s (16.5-19.5) |

On 32 cores with disks in memory, one run of `changed-chunks` took 14.5 s, against 14.9 s for 23dfd9f. Run the
`origin-sites` cases one at a time: all four on 8 cores took up to 1.24 times the floor. In simulation, 120 fleets with
random sites, caps and origins took a median of 1.03 times the floor, with a p95 of 1.07.

```sh
gulmora lab run scenarios/performance/site-cap.yaml
go test ./internal/model/relay/simulation -run RandomTopologies -v -seeds 3
```

`unscaled` sends 12 GB over an emulated 10 Gb/s at 250 ms, a floor of 9.6 s. Three runs on 32 cores, with disks in memory:

| | Rollout | From the command to 90% of the cap (target 3 s) | Lowest half second after that (target 95%) |
| --- | --- | --- | --- |
| gulmora | **11.5 s** (11.4-11.5) | **2 s** | **95%** |
| 23dfd9f | 18.0 s (17.9-19.3) | 8.5-10 s | 95% |

## Coded releases

**Synthetic** BF16 weights ([recipe](../docs/models.md#synthetic-weights), scale 0.02) on 12 sites x 5 workers at 240 requests/s: 140 MB
under site caps of 10 Mbit/s, for a floor of 112 s. Medians and ranges of three runs, alternating with commit 23dfd9f and aria2,
on a 32-core EPYC VM. Five fleets ran at once and used most of its CPU, and the host took more away in the first two rounds. No run broke a promise.

| Release | Wire bytes (target) | Push | Rollout | Over the floor (target) | Wire floor |
| --- | --- | --- | --- | --- | --- |
| No base | 66.9% (68) | 0.9 s | 81.3 s (80.9-83.6) | 0.726 (0.73); **one run missed** | 75.0 s |
| Fine-tune, drift 1e-3 | 39.8% (41) | 1.0 s | 49.7 s (49.3-49.8) | 0.444 (0.46) | 44.6 s |
| The same with faults | 39.9% | 1.0 s | 51.1 s (50.3-51.5) | 0.456 (0.52) | 44.7 s |
| Urgent fix, drift 1.6e-5 | 8.2% (9) | 0.8 s | 16.0 s (14.1-20.3) | **0.143 (0.13); two runs missed** | 9.2 s |
| Resharded | 0.05% (0.5) | 1.5 s | 4.43 s (4.39-4.51) | 0.0396 (0.04); **one run missed** | 0.05 s |
| Random bytes | 100.0% (100.1) | 1.0 s | 118.8 s (118.3-120.6) | 1.061; **0.3% above 23dfd9f** | 112 s |
| 23dfd9f | 100% | | 118.4 s (118.4-118.8) | 1.057 | |
| 23dfd9f with faults | 100% | | 120.8 s (120.0-120.9) | 1.079 | |
| aria2 `chain`, raw | 100% | | 140 s (125-153) | 1.25 | |
| aria2, the fine-tune as `zstd -19` | 76.9% | | 120 s (111-125) | 1.07 | 86.1 s |
| aria2, as `xdelta3 -9 -S djw` | 80.9% | | 127 s (105-130) | 1.13 | 90.7 s |

Neither 23dfd9f nor aria2 looks at content, so they got random bytes of those sizes, and aria2's times exclude compression.
The fine-tune is 2.4 times as fast as 23dfd9f, 2.5 times aria2's fastest raw run, and 2.1 times its fastest compressed one. The third
round met every target. Alone on 8 cores with one worker a site, the urgent fix took 13.4 s and the resharded release 4.8 s (one run each).

```sh
gulmora lab run scenarios/performance/releases.yaml scenarios/performance/release-faults.yaml
```

**Trained** weights, every 64th row of RoBERTa-base (2.9 MB), through `model push` and `rollout start`:

| No base | Fine-tune, 600 steps | Merged LoRA | 100 small steps | One more step |
| --- | --- | --- | --- | --- |
| 66.7% | 22.6% (target 25) | 19.1% | 6.1% | 1.3% |

### Formats, and origins in three sites

Bytes received, with framing, as a share of the raw size: one run of `model push` and `rollout start` on a `lab up` cluster with
`origin_sites: [site1, site2, site3]`, read from `gulmora_relay_received_bytes_total`. The weights are **synthetic** (normal, scale 0.02,
drift 2e-4, 3.5-25 MB), written by the Python packages `safetensors` and `gguf`. Each derived version has other headers, shards and tensor order.

| To a worker | F16 | F32 | FP8 E4M3 | FP8 E5M2 | GGUF F16 | Q8_0 | Q4_0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No base | 87% | 84% | 69% | 71% | 88% | 100% | 98% |
| Fine-tune | 45% | 65% | 7.5% | 10% | 45% | 23% | 12% |
| The same tensors | 0.6% | 0.6% | 0.6% | 0.6% | 0.6% | 0.6% | 0.7% |

The third origin fetches 32 MB of BF16 at 67%, and a fine-tune at 26%. That also holds for a push from `s3://`, which itself sends 67% for each copy.
An emptied origin refills that model and two fine-tunes at 41% of their total size.

### At 10 Gb/s

Two sites 80 ms apart with one worker each and one origin, on the same VM with disks in memory and no requests. Seconds for
each command, three alternating runs.

| Release | Floor | Push | Rollout | 23dfd9f: push | 23dfd9f: rollout |
| --- | --- | --- | --- | --- | --- |
| Fine-tune, 12 GB | 9.6 | 3.86 | 4.86 (4.47-**28.3**) | 2.35 | 10.56 (10.55-10.57) |
| Fine-tune, 3 GB | 2.4 | 1.03 | 1.60 (1.59-1.60) | 0.81 | 3.38 (3.38-3.39) |
| No base, 3 GB | 2.4 | 1.07 | 2.43 (2.41-2.43) | | |
| Urgent fix, 3 GB | 2.4 | 0.96 | 1.37 (1.36-1.39) | | |
| Resharded, 3 GB | 2.4 | 0.72 | 1.14 (1.11-1.14) | | |
| Random bytes, 3 GB | 2.4 | 0.94 | 3.21 (3.12-3.21) | 0.91 | 4.00 (3.97-4.02) |

The median at 12 GB is 1.98 times as fast as the floor (target 1.8). The 28.3 s run was the first to fill that much of the VM's memory, which
is the probable cause; it was not profiled.

```sh
gulmora model generate base --size 12GB --safetensors
gulmora model generate tuned --from base --drift 1e-3 --seed 2
echo '{site_count: 2, workers: 1, routers: 1, controls: 1, origin_sites: [site1],
  network: {site_bandwidth: 10Gbit, min_round_trip: 80ms, max_round_trip: 80ms}}' > two-sites.yaml
TMPDIR=/dev/shm scripts/time-release ./gulmora two-sites.yaml base tuned   # needs 90 GB
```

| Three runs each | Target | Measured | 23dfd9f | Method |
| --- | --- | --- | --- | --- |
| From the command to the first block | <= 1.5 s | 0.28 s (0.26-0.35) | 0.37 s | The 12 GB runs above |
| A restarted worker serves, with a read and a load of 10 s | <= 12 s | 11.3 s (11.2-11.3) | 49.7 s (49.5-50.7) | `worker-restart.yaml`, 8 cores |
| Added p99 first token on a busy one-core worker | <= 100 ms | 17 ms (15-32) | | `release-busy-worker.yaml`, 8 cores |
| Peak heap with the block count of 140 GB: worker; origin | < 512 MB | 90-99; 95-99 | | The script with 2.3 GB and `--block-size 16KiB`, 8 cores |
| Peak heap with its block size, at 10 Gb/s | < 512 MB | 249-261; 96-114 | 172-189; 52-57 | The 12 GB runs above |

## Site size

`scenarios/performance/site-size.yaml`: 12 sites, 48 MB in only 733 blocks, a floor of 60 s, one process for each worker.

| Workers a site | Runs and machine | Time | 23dfd9f |
| --- | --- | --- | --- |
| 5 | 3, on 8 cores | 66.7 s (66.7-66.8) | 66.7 s (66.5-66.8) |
| 60 | 2, on 32 cores | 70.3 and 71.6 s | 70.7 and 71.5 s |

With 60 workers, the worst site took in 1.09 copies, **above the target of 1.05**.

## Full scale, simulated

The production scheduler over a simulated network, with 10 Gb/s for each site and 25 Gb/s for each machine, and 4 MiB blocks.
TCP, processors and disks are not modelled. One run each; time ends when every worker has every block.

| Fleet | Model | Ratio to the floor | Heap for each worker, without the manifest | Most peers dialed |
| --- | --- | --- | --- | --- |
| 8 x 90 | 140 GB | 1.019 | 0.08 MB | 30 |
| 30 x 8 | 1 TB | 1.002 | 0.31 MB | 38 |

The benchmark's 12 x 60 and 30 x 200 cases have not been run to the end with this scheduler.

```sh
go test ./internal/model/relay/simulation -run '^$' -bench FullScale -benchtime 1x -timeout 0
```

## Real TCP with packet loss

3 sites x 4 workers on separate 2-core VMs, with an MTU of 1500, 150-250 ms, 100 Mbit/s for each pair of sites and CUBIC as
the system's default. The time of `gulmora rollout start` for 1.5 GB of random bytes, over a floor of 60 s. Packet headers
alone cost 4%. The VMs' traffic passes through tunnels, and their speed varies.

| Loss | BBR | Target | Ratio, of three runs unless stated | 23dfd9f |
| --- | --- | --- | --- | --- |
| 0.1% | Permitted | 1.15 | **1.147** (1.143-1.154; one run missed) | 10-22% staged at the farthest site after 90 s |
| 0.1% | Not permitted | 1.5 | **1.22** (1.20-1.24) | The same, because it never selects BBR |
| 1% | Permitted | 1.3 | **1.18 and 1.28** (two runs) | Not run |
| 1% | Not permitted | 1.5 | **1.18-1.48** (four runs) | Not run |

With half of the workers still on 23dfd9f, one run at 0.1% loss took 1.38. A site without workers spilled about 100 Mbit/s of
prompts through one router at that loss, which **misses** the 200 Mbit/s of its two links.

## aria2 on the same links

Time until 70% of every site has verified files, for aria2 1.36 with 64 KiB pieces. It runs without TLS, fsync, engine
load, commit, requests or faults, and gets only the changed bytes. `chain` on `site-cap` and `stripes` each ran on 5 or 10 cores of a shared
32-core EPYC VM, of which they need 2-3, with disks in memory. In the other rows the
machines were mostly short of CPU. That can only slow aria2, so compare with its fastest run.

| Scenario | Floor | Arrangement | Fastest run | Ratio to the floor | Other runs |
| --- | --- | --- | --- | --- | --- |
| `site-cap` | 112 s | `swarm` | 233 s | 2.08 | 244, 318 s |
| | | `chain` | 126 s | 1.12 | 128 s; 126 s on saturated cores |
| `pair-cap` | 112 s | `swarm` | 318 s | 2.84 | 402, 404 s |
| | | `stripes --torrents 11` | 143 s | 1.27 | 144, 145 s; 181 s on saturated cores |
| `uneven-links` | 112 s | `swarm --torrents 5` | 313 s | 2.79 | 329, 436 s |
| | | `gateways --torrents 11` | 395 s | 3.53 | none |
| `changed-chunks` | 11.2 s | `swarm` | 39.7 s | 3.55 | 40.0-47.8 s (5 runs) |
| | | `chain` | 30.9 s | 2.76 | 33.1, 35.8, 39.8 s |

On the first two, aria2's best arrangement is itself within twice the floor, so no program can be twice as fast.
Against the better arrangement, gulmora is 1.08, 1.20, 2.48 and 2.07 times as fast in the four scenarios.

```sh
gulmora lab peer scenarios/performance/pair-cap.yaml --arrangement stripes --torrents 11
```

## One worker's intake

Medians and ranges of three runs on an idle 32-core EPYC (Zen 3) VM with ext4, over loopback with TLS and fsync, with
1 MiB blocks.

| One worker process, from `rollout start` to the commit, the engine's read included | Target | Measured | Size |
| --- | --- | --- | --- |
| All cores | >= 1.25 GB/s | 2.82 GB/s (2.69-3.12) on 9.1 cores (8.8-9.3) | 3GB |
| `GOMAXPROCS=4` | | 1.12 GB/s (0.90-1.13) on 2.9 cores | 2GB |
| Cores for 1.25 GB/s, interpolated from those two | | 3.3 | |
| From the last block until fsynced and read (`-bench Tail`, 5 cores of a busy Zen 5 VM) | | 6.6 ms (6.3-7.4) | 1GB |

```sh
go test ./internal/lab/intake -run '^$' -benchtime 1x -bench WorkerProcess -model-size 3GB
go test ./internal/lab/intake -run '^$' -benchtime 1x -bench Transfer/=3/blake3 -model-size 1GB
```

The second command measures the CPU to receive, verify, store and forward, with an origin and three workers in one
process. The target is at most 1.3 times the sum of that run's TLS, hash and write rooflines.

| `GOMAXPROCS` | CPU-s/GB | Over the rooflines | At commit b8cea79, run alternately |
| --- | --- | --- | --- |
| 32 | 3.03 (2.91-3.07) | **1.70 (1.48-1.70): missed** | 3.48 (3.44-4.45); 2.09x (1.85-2.26) |
| 4 | 2.68 (2.59-3.00) | 1.25 (1.22-1.52) | 2.97 (2.88-3.28); 1.40x (1.31-1.46) |
| 2 | 2.56 (2.32-2.64) | 1.26 (1.18-1.26) | 2.68 (2.66-3.14); 1.32x (1.29-1.32) |
| 1 | 2.16 (1.95-2.42) | **1.37 (1.14-1.50): missed** | 2.54 (2.48-2.90); 1.62x (1.53-1.83) |
| 1, with `-block-size 256KiB` | 2.19 (2.09-2.32) | **1.36 (1.31-1.39): missed** | 2.67 (2.52-3.00); 1.63x (1.54-1.95) |

The last four rows ran side by side, with 500MB. The first row's rooflines are TLS 1.28, hash 0.28 and write 0.22. They
use one or two cores and one cached block, and omit the read for forwarding. On the 10 cores that the transfer keeps
busy they cost a quarter more, and the ratio to those is 1.35 (1.28-1.39). The [journal](worker-intake.md)
has the profile.

## Memory

Medians and ranges of three runs on 5 cores of a busy EPYC (Zen 5) VM, with files in memory.

- **140 GB:** two uncapped rollouts of 2.3 GB on 2 sites x 2 workers, whose 16 KiB blocks give that model's manifest and
  bookkeeping.
- **1 TB:** the first 40 s of a transfer to 12 sites, with real 1 TB manifests and generated content, while each node
  rehashes two older versions. Its processes have the store, the relay and the fake engine's read, and serve no requests.

| MB | Target | 140 GB | 1 TB |
| --- | --- | --- | --- |
| Peak heap, worker | < 256 | 49 (45-49) | 233 (233-237) |
| Peak heap, origin | < 256 | 54 (54-58) | 141 (125-141) |
| Peak heap, control; router without requests | < 256 | 12; 12 | |
| Idle worker's heap, 15 s after the rollouts | < 40 | 14.4 (14.4-14.5) | |
| Its resident memory, the binary included | < 40 | 39.5 (39.4-39.9) | |
| The same before the rollouts | | 27 | |

Each further stored version adds its manifest: 4.5 MB for 140 GB and 7.6 MB for 1 TB. So an idle worker with the default
three versions of 140 GB would be about 44 MB resident. With 4 MiB blocks each sending peer needs at least one buffer,
so many more than 12 sites could pass 256 MB ([journal](transfer-memory.md)).

```sh
go test ./internal/lab/intake -run '^$' -benchtime 1x -bench BenchmarkMemory -model-size 2.3GB -block-size 16KiB
go test ./internal/lab/intake -run '^$' -benchtime 1x -bench TerabyteMemory -worker-count 1
```

## Cutovers and failures at peak load

```sh
GOMAXPROCS=4 gulmora lab run scenarios/traffic/FILE.yaml --parallel 4
```

The fleet is 12 sites at 80-250 ms, each with 2 routers and 160 slots, at 65% utilization: 118 requests/s, about
1,250 open streams and 25,000 tokens/s, or 1/338 of full size. Lengths are lognormal with the Azure conversation
trace's means, conversations are Zipf-distributed, and prefill always takes 50 ms. A first token's *delay* is its
latency minus the steady-state median of 53 ms. Clients retry only in `site-loss-in-rollout`.

Figures are the median and range of 3 runs on a 32-core AMD EPYC VM that ran five cases at once. None of the
54 runs broke a promise or missed a limit.

| Case | Target | Measured | File |
| --- | --- | --- | --- |
| Cutover, healthy fleet | 0 failed or cut | 0 | `cutover` |
| | slowest delay <= 500 ms | 354 ms (319-372) | |
| | p99 over 30 s <= steady + 100 ms | +14 ms (11-60) | |
| Rollback, command to last site | <= 2 s | 1.05 s (1.05-1.10) | `cutover` |
| The same with a site unreachable | <= TTL + 2 s = 12 s | 10.61 s (10.55-10.73) | `rollback-unreachable-site` |
| A site dies as early release begins | elsewhere, 0 failed and delay <= 1.5 s | 0; 1.03 s (1.02-1.13) | `site-loss-in-cutover` |
| The same, 250 ms later | | 0; 0.33 s (0.31-1.06) | |
| The leader's site dies as it begins | | 0; 0.83 s (0.81-0.87) | |
| The same, 250 ms later | | 0; 0.87 s (0.84-0.88) | |
| The leader dies in staging, or at either of those instants | 0 failed | 0 in 9 runs; slowest delay 0.96 s | `leader-loss` |
| Two workers crash every 4 s | every stream exact; gap <= 500 ms | 0 failed; 111 ms (109-113) | `worker-loss` |
| All workers of a site crash | | 0 failed; 388 ms (382-428) | |
| Two workers freeze every 4 s | gap <= 2 s | 0 failed; 1.40 s (1.28-1.52) | |
| A site crashes mid-rollout, and its clients move to one that is 70% staged | <= 0.1% of new requests fail; p99 <= steady + 500 ms | 0; +166 ms (142-211) | `site-loss-in-rollout` |
| The same, silently | | 0; +174 ms (155-222) | |
| Steady state: conversation, code with its bursts scaled down, and 12,035-token prompts | >= 95% local | 100% in 9 runs | `steady` |
| Twice the capacity of 182 requests/s | >= 173 completed/s | 185 (181-185); 99.3% of slots streaming | `overload` |
| | the rest refused quickly | p50 60 ms (38-75), p99 794 ms (763-876) | |
| | bounded memory | largest router 32 MB at the end | |

- The streams through a dead site's own routers, about 100 here, are lost. After a silent death, its new requests
  also wait for their clients' 2 s timeout until health checks withdraw the site.
- Lab clients reach every router without delay, so a retry's latency omits the client's round trip to the other site.
- When a dead site cancels early release, the cutover waits for the lease TTL: the rollout takes 15.2 s instead of 5.6 s.
- Completions under overload exceed the nominal capacity because the window is only 20 s. The share of slots is the
  more exact figure.
- The generator's p99 send delay was at most 24 ms, except in `overload`, `rollback-unreachable-site` and the code case
  (22-86 ms). Those ran together and were short of CPU. In three runs alone, `overload` refused in 0.7 ms at p50 and 763 ms (754-763) at p99.

### Bursts

The Azure code trace's lengths with its interarrival CV of 13, unscaled and independent at each site, at 65% mean utilization
for 60 s. Median and range of 3 runs, one at a time on 16 cores of a shared EPYC VM, with a p99 send delay of 14-44 ms.
No run broke a promise.

| Sites x slots | Requests/s | Served locally (target >= 95%) | Refused | First token p99 |
| --- | --- | --- | --- | --- |
| 3 x 2,560 | 3,566 | 98.7% (98.7-99.2) | 0 | 142 ms (110-142) |
| 3 x 1,280 | 1,783 | **missed**: 93.9% (92.8-95.0) | 0 | 183 ms (173-307) |
| 12 x 160 | 891 | **missed**: 55% (53-60) | 0.22% (0.09-0.33) | 719 ms (545-748) |

A burst of a few hundred requests fills a small site, which then spills. A full-size site has about 54,000 slots.
`gulmora lab run scenarios/traffic/bursts.yaml` runs the first row; the others scale its slots, rate and site caps.

## What a transfer costs spilled requests

In `scenarios/traffic/spill-during-transfer.yaml`, three sites receive 150% of their capacity, so about a fifth of all
requests spill while 48 MB roll out over site caps of 30 Mbit/s. Without a transfer, their p99 first token is 304-307 ms.
Three runs of both cases at once, on a 32-core EPYC VM.

| Rollout bandwidth | Added to spilled requests' p99 (limit 100 ms) | Rollout time | Added beside three more labs |
| --- | --- | --- | --- |
| Unlimited | 46 ms (32-55) | 15.9 s (15.8-15.9) | **missed**: 217 ms (140-260) |
| Limited to half of the cap | 2 ms (2-2) | 27.6 s (27.5-27.6) | **missed**: 110 ms (68-137) |

Five of the six runs in the last column missed the limit. The VM was then short of CPU: the generator's own p99 send delay
was 39-110 ms instead of 1-2 ms.

## Router beside nginx

`go test ./internal/router/benchmark -run '^$' -bench . -benchtime 1x -count 3 -timeout 1h`, on an 8-core AMD EPYC VM on a
shared host. The router and nginx each have one core, and a worker may use all. nginx is 1.22.1 with `proxy_buffering off` and
upstream keep-alive. Arrivals are open-loop over HTTP/1.1, with 1,155 prompt and 211 output tokens in vLLM's events, so CPU
includes the requests' own cost. A router has 60 workers and 40 tokens/s a stream; a worker has 20. Figures are the median
and range of three alternating runs.

| Case | gulmora | nginx | Target | Result |
| --- | --- | --- | --- | --- |
| Router CPU µs a token at 20,000 tokens/s | 20.0 (17.8-21.1) | 21.6 (18.4-28.6) | 0.85x | **missed**: 0.93x; 0.74-1.09x by run |
| The same with TLS | 22.7 (22.0-24.9) | 36.2 (29.3-41.4) | 0.85x | met: 0.63x |
| The same unstreamed | 3.9 (2.6-3.9) | 0.96 (0.81-1.07) | 1.2x | **missed**: 4.0x |
| Unstreamed at 200,000 tokens/s | 1.7 (1.4-1.9) | 0.58 (0.51-0.73) | 1.2x | **missed**: 2.9x |
| Thousand tokens/s a core with TLS, at a p99 within 100 ms | 109 (22-136) | 93 (76-103) | 2x | **missed**: 1.2x |
| KB resident a stream, 8,000 streams: plaintext; TLS (one run) | 12.4; 23.2 | 18.3; 44.8 | 20; 55 | met |
| Worker CPU µs a token at 1,000 streams, with a step's events in one burst | 21.3 (20.3-21.4) | 22.7 (22.4-22.7) | 1x | met: 0.94x |
| The same with events spread over the step | 21.8 (19.6-23.1) | 23.1 (21.6-23.3) | 1x | met: 0.94x; 1.07x in one run |

The first five rows ran side by side on a 32-core VM, whose host moved a figure by up to a factor of two between runs.
Socket writes alone cost 11.4 µs a token (9.9-11.5), and take 47% of a saturated core. An unstreamed response is all
per-request cost, spread over `net/http`, the Go runtime, JSON validation, the lease check and TLS to the worker
([journal/router-cpu.md](router-cpu.md)). A worker reads its engine in batches, which
delays a token by up to 5 µs for each open stream, and 5 ms at most ([journal/engine-path.md](engine-path.md)).

### HTTP/2

`go test ./internal/router/benchmark -run '^$' -bench HTTP2 -benchtime 1x -count 3 -timeout 1h`, with TLS and the same
traffic, each proxy on one core of a 32-core AMD EPYC VM. Streams have a connection each, as from end users, or share 64
or 8, as from a load balancer. A client opens another connection past 1,000 streams on one. These figures, and those under
[router sizing](#router-sizing), are from commit 23dfd9f, whose routers used about 15% less CPU for each token.

| Case | Connections | Router | nginx | Target | Result |
| --- | --- | --- | --- | --- | --- |
| CPU µs a token at 20,000 tokens/s | one a stream | 18.8 (18.3-23.9), p99 1.4 ms | 30.0 (27.3-31.0), p99 2.6 ms | 0.85x | met: 0.63x |
| | 64 | 16.9 (16.0-20.1), p99 1.5 ms | 26.2 (24.2-26.4), p99 2.3 ms | 0.85x | met: 0.65x |
| | 8 | 13.0 (12.2-15.9), p99 1.1 ms | 25.6 (24.2-26.7), p99 1.5 ms | 0.85x | met: 0.51x |
| Thousand tokens/s a core at a p99 within 100 ms | one a stream | 135 (122-174) | 85 (82-93) | 2x | **missed**: 1.6x |
| | 64 | 354 (354-462) | 111 (103-119) | 2x | met: 3.2x |
| | 8 | 348 (299-354) | 125 (112-150) | 2x | met: 2.8x |
| KB resident a stream, 8,000 streams | one a stream | 26.1 (25.5-27.4) | 56.6 (55.7-57.0) | 55 | met |
| | 64 | 9.3 (9.3-9.5) | 18.7 (18.6-18.8) | 55 | met |

Over HTTP/1.1 with TLS the router took 17.2 µs (15.5-20.7) in the same runs. With a connection for each stream no write
is shared, and socket writes take half of the saturated core ([journal/http2.md](http2.md)).

The CPU and memory cases ran side by side on a VM that ran nothing else. Its host was contended in one run, which had a
p99 of 15-35 ms for the router and 41-86 ms for nginx. The sustained cases ran alternately on four reserved cores of a busy
VM. Side by side on the contended host they were erratic. In the table's order, the router reached 92 (89-108), 300 (178-630)
and 248 (175-278), and nginx 86 (64-89), 117 (29-132) and 125 (31-144).

`lab load` speaks HTTP/1.1, so no scenario and no full-size run covers HTTP/2, which TLS clients get by default. Tests and the
[promise audit](promise-audit.md) do.

## Usage accounting

Usage records, request metrics and reported rates take **0.4%** (0.1-0.5) of a router's CPU with streamed responses, and
**0.9%** (0.3-0.9) with unstreamed ones. The target is 3%. These are the median and range of three 60 s profiles on a
32-core AMD EPYC VM, at 80 requests/s of 1,155 prompt and 211 output tokens from `gulmora lab load`. They exclude indirect
costs, such as garbage collection; a comparison of total CPU time varies by more than 3% between runs. Fetch the router's
`/debug/pprof/profile?seconds=60`, and run
`go tool pprof -top -nodefraction=0 -focus='router/usage|internal/traffic|describeUsage|isStalled' PROFILE`.

## Router sizing

Extrapolated from those figures for 40,000 requests/s, 420,000 streams and 8.4 million tokens/s on 12 sites with one
lost. It allows 60% CPU without coalescing (12.6 µs a token in plaintext on 8 cores, 15.9 with TLS on one), and 15,000
streams on a router with 8 cores and 20,000 open files. Add one router to survive the loss of one. Add a fifth to the TLS
cores if each stream has its own HTTP/2 connection. The figures are from loopback, and a network interface can cost more.

| The lost site's clients | Requests/s | Streams | Tokens/s | Cores: plaintext, TLS | Routers: plaintext, TLS |
| --- | --- | --- | --- | --- | --- |
| spread over 11 sites | 3,640 | 38,200 | 764,000 | 17, 21 | 3, 3 |
| all move to this site | 6,670 | 70,000 | 1,400,000 | 30, 38 | 5, 5 |

15,000 TLS streams take about 0.6 GB with 1,155-token prompts, and 2.2 GB with 12,000-token prompts.

## Prefix affinity

`gulmora lab run scenarios/traffic/prefix-affinity.yaml`: 16 workers, 2 routers, 200 requests/s from 10,000 Zipf
conversations. Three runs on 16 cores of a shared EPYC VM.

| | Affinity (default) | Less loaded of two |
| --- | --- | --- |
| Prompt tokens found in the prefix cache | 54.0% (53.5-54.3) | 32.1% (31.9-33.5) |
| First token p50, ms | 15 (15-15) | 51 (51-51) |
| First token p99, ms | 447 (438-465) | 503 (503-567) |

## Workers

All on 32-core AMD EPYC VMs. Figures are the median and range.

### Versions in memory

`gulmora lab run scenarios/waves/FILE.yaml`, each run on one 8-core VM with disks in memory: 12 sites x 10 workers x 50 slots, one
resident version, 30 s loads, streams of 10.55 s on average, and 65% utilization with client IDs, unless stated. Times are the median
and range of three runs (eight for `peak`), and include 3 s of transfer. No run broke a promise or left a new request unserved.
Only `failures` cut streams: 300-358, at the lost site.

| File | Case | Target | Time |
| --- | --- | --- | --- |
| `peak` | | 135 s | 101 s (99-105), in 10-14 waves |
| | Rise of the p99 first token | 300 ms | 176 ms (116-229) |
| | Longest token gap | 500 ms | **Missed in four of eight runs**: 645-900 ms, and otherwise 356-447 ms |
| `high-utilization` | 80% | 330 s | 253 s (248-271) |
| `not-resumable` | Streams cannot migrate | | 239 s (235-245) |
| `failures` | Workers restart; a site and the leader are lost in a wave | | 139 s (134-144) |
| `no-ids-short-load` | No client IDs, 3.5 s loads | 10 s | 7.9 s (7.3-8.4) |
| `no-ids-long-load` | No client IDs, 40% | 36 s | 33.3 s (33.3-33.3) |
| `third-version` | Two resident versions, v3 straight after v2 | 35 s | 33.1 s (32.8-33.2) |
| `undo-canary` | `undo` during a canary | 2 s | 1.12 s (1.08-1.14) |
| `undo` | First clients back, over the three cases | 2 s | 1.07 s (0.95-1.13) |
| | All clients back: in the second wave; between waves; after the last | | 31 s (31-32); 65 s (65-65); 96 s (93-97) |
| `one-step` | 3 x 8 workers, no client IDs, 37%, on 6 cores, alternated with commit 23dfd9f | | 32.7 s (32.7-32.8) against 82.3 s (77.6-83.0) |

In the runs that were examined, the long gaps fell within two seconds in which the load generator also ran late. The first drain
migrates 1,000 streams, and all 151 nodes share the 8 cores. Other files also had gaps above 500 ms, of up to 870 ms.

| Figure | Measured | Command |
| --- | --- | --- |
| Six llama-server workers, 15 streams on 24 slots, 3 runs | Rollout in 8-13 s and undo in 9-13 s, of 5-6 waves each; 0 failed | `go test ./test/engines -v -run TestWavesAtPeak` |
| Queueing model of 12 x 60 workers at 65%, 5 seeds | 96-98 s, 0 refused, 286 kB of log | `go test ./internal/control/leader -v -run TestMeasureWaves -model-seeds 5` |
| One plan and status at 720 workers; at 6,000. One run on a busy host. | 2.1 ms; 21 ms | `go test ./internal/control/leader -run '^$' -bench Plan -benchtime 30x` |

### Waves on 8 cores

These runs followed those above, and preceded the changes to [undo and ejection](waves.md#the-time-of-an-undo).

`waves/FILE`, on 8 cores: 10 workers of 50 slots a site, one resident version, 30 s loads, and 65% utilization with client IDs, unless
stated. Times include 3 s of transfer. No run broke a promise. In the *starved* runs, the hypervisor withheld 8-12% of the CPU time
from fleets that need about 90%, or other work shared the host. No new request failed unless stated.

| File | Case | Target | Each run | Starved runs |
| --- | --- | --- | --- | --- |
| `peak` | | 135 s | 96.9 s; 95.7 s on 28 cores | 98.3 s |
| | Rise of the p99 first token | 300 ms | 148 ms; 117 ms on 28 cores | **480 ms** |
| | Longest token gap: during migrations; overall | 500 ms | 360; 441 ms, and 360; 360 ms on 28 cores | **607 ms; 1.55 s** |
| `high-utilization` | 80% | 330 s | 250, 272 s | 281 s; 304 s with **366 failed** |
| `not-resumable` | Streams cannot migrate | | 208 s | 235 s; 248 s with **47 cut** |
| `failures` | Restarts; a site and the leader lost in a wave | | 120, 124, 136 s; 302-320 streams cut | |
| `no-ids-short-load` | No client IDs, 3.5 s loads | 10 s | 8.7 s; 7.4 s on 28 cores | **11.0 s**; 9.0 s with **6,011 failed**; **60 s with 12,663** |
| `no-ids-long-load` | No client IDs, 40% | 36 s | 33.9 s | 35.3 s; **40.5 s**; **58.8 s with 22 failed** |
| `third-version` | Two resident versions, a third straight after | 35 s | 33.8, 34.5, 34.96 s | |
| `undo-canary` | | 2 s | 0.98 s | 0.97, 1.10 s |
| `undo` | As many clients back as the loaded workers carry | 2 s | 1.50, 1.61, 1.64, 1.93, **2.03 s** | |
| | All back: from the second wave; after the last | | 31-32 s; 79-83 s | |

The transfer to 120 workers can saturate 8 cores, which delays every stream. Files without faults had gaps of up to **2.0 s**, and **15 s** when starved.

`main-job` staged in 51-53 s, moved every client in 144-147 s, and took 1.19-1.24 times as long with faults. Its bad release was gone after 5.5-6.7 s,
and reached 0.3-0.6% of the clients. A fourth run, on a starved host, did not finish, and one of its workers crashed, probably from
[a buffer overrun](tensor-codec.md#a-buffer-overrun) that the encoder no longer has.

### Cost of a worker

| Figure | Measured | Command |
| --- | --- | --- |
| Link CPU for each token, both ends, TLS, idle host, 6 runs | 82 ns (80-117); 12.9 µs with a frame for each token | `go test ./internal/net/streamlink -run '^$' -bench TokenFrames -cpu 1` |
| Last block to loaded and fsynced, fake engine, 1 GB, idle host, 6 runs | 5.4 ms (3.4-9.8); 528 ms (515-554) without the overlap | `go test ./internal/worker/engine/fake -run '^$' -bench ReadyAfter -benchtime 1x -cpu 2` |
| Idle worker (target 40 MB), 3 samples of 8 s | 25 MB resident, 6 MB of it anonymous; 1.6 ms of CPU a second (1.5-1.6) | `gulmora lab up --dir DIR --sites 1 --workers 60 --controls 1`, then `/proc/PID/status` and `/proc/PID/task/*/schedstat` |

`GOMAXPROCS=1 gulmora lab run scenarios/performance/busy-worker.yaml` has one worker carry about 590 streams while
it stages and relays 1 GB at 50 MB/s. Three runs failed no request. Staging raised the p99 first token by 12 ms (10-16),
against the scenario's limit of 100 ms. The worker used 11.8 CPU-seconds (11.2-12.0) for 55 s of arrivals, and ended at 28-30 MB resident.

## Control group

Five control nodes in five sites, round trips of 80-250 ms, default configuration, on a shared
32-core AMD EPYC machine under other load. Failover runs from the fault until a new leader has
committed an entry.

| Measure | Target | Result |
| --- | --- | --- |
| Failover after a silent partition of the leader's site, real processes | under 5 s | 2.31 s (medians of 3 runs: 2.29-2.34 s; all 18 failovers: 2.21-2.36 s) |
| End of an 8 s partition until the old leader is ready | | 0.20 s (all 18: 0.18-0.52 s) |
| Failover after a crash, simulated, 4,000 runs | under 5 s | median 2.12 s, p99 2.37 s, maximum 4.21 s |
| The same with every round trip at 250 ms | under 5 s | median 2.42 s, p99 2.52 s, maximum 2.58 s |

The emulator resumes a pending handshake as soon as a partition ends. On a network that drops
packets, reconnection can take up to one handshake timeout (2.25 s) longer.

```
go test ./internal/control/consensus/processtest -run '^$' -bench Failover -benchtime 6x -count 3
go test ./internal/control/simulation -v -run TestFailoverTime -seeds 4000
```

### Deterministic simulation

| Measure | Target | Result |
| --- | --- | --- |
| Seeds 1-100,000, at commit f8ed4cd | 0 violations | 0, in 89 virtual days with 353,887 commits, 471,125 elections, 113,502 early releases (2,691 in a later attempt) and 13,549 lost quorums; about 20 minutes on 5 shared cores |
| Mutations that remove a safety rule | all detected | 64 of 64: 61 by the simulation, the last at seed 523, and 3 by unit tests |
| `spec/check` | all pass | 3 models verified, 25 broken variants rejected |

```
go test ./internal/control/simulation -v -timeout 0 -run TestSeeds -seeds 100000
go test ./internal/control/simulation -v -timeout 0 -run TestMutations -mutation-seeds 5000
```

## Early release with distant control nodes

A rollback on 12 sites at 80-250 ms and 200 requests/s, with control nodes spread so that a commit takes 148 ms. Median and
range of 3 runs on 16 cores of a shared AMD EPYC VM, with disks in memory:
`gulmora lab run scenarios/traffic/cutover-designs.yaml --case early-release`. No request failed at a surviving site.
The first three rows are of commit e1bb216.

| Case | Target for the longest first-token delay | Measured | Rollback |
| --- | --- | --- | --- |
| Healthy | <= 500 ms | 386 ms (341-389) | 1.15 s (1.14-1.18) |
| A site dies as the commit is proposed | <= 1.5 s | 1.13 s (1.12-1.15) | 10.54 s (10.52-10.68) |
| The leader dies 300 ms after the proposal, while routers are paused | | 1.23 s (1.23-1.24) | 3.15 s (3.04-3.17) |
| The leader's site dies at that instant | <= 1.5 s | 1.22 s (1.21-1.22) | 10.61 s (10.61-10.62) |
| The leader's site dies 100 ms after the proposal; 7 runs | <= 1.5 s | 0.60 s (0.57-1.502): **missed in one run** | 10.61 s (10.61-10.62) |

In that run the farthest router's last grant was about 1.4 s older than the proposal, so it held first tokens until the fence.
[journal/lease-fencing.md](lease-fencing.md) explains this, and compares four cutover designs.

## Control traffic

Renewals and their responses at the leader, before compression, with two real lease clients in each site and synthetic
worker reports. Raft replication and transport headers are excluded. Median and range of 3 runs on a 32-core AMD EPYC VM:
`go test ./internal/control -run '^$' -bench ControlTraffic -count 3`.

| Sites x workers | Steady, kB/s | While every worker stages, kB/s |
| --- | --- | --- |
| 12 x 5 | 11.2 (11.2-11.4) | 33 (33-33) |
| 12 x 60 | 11.1 (11.0-11.5) | 230 (228-235) |
| 30 x 200 | 46 (46-47) | 1,896 (1,890-1,909) |

## Key changes and joins

Measured on a 32-core machine that ran other work. Keys: `gulmora lab up --sites 4 --routers 2 --controls 3`, two runs
of 20 changes, from the start of `key create` or `key revoke` until `GET /v1/models` follows at all 8 routers. Joins:
`go test ./test/access -run Fifty -v -count 3`, with a 2 s engine load.

| Operation | Result |
| --- | --- |
| A key change, with 2 or 3 keys | 0.21-0.32 s |
| A key change, with 9,993 keys | 0.29-0.52 s |
| 50 workers join one site during a rollout | All serve the new version after 3.5-4.5 s. The rollout takes 2.3 s, and 0 of 1,117 requests fail. |

## Bad and good releases

`gulmora lab run scenarios/releases/bad.yaml`: 12 sites of 10 workers with one resident version, 370 requests/s, and
`--canary 1% --bake 2m`. Median and range of 3 runs, with five cases at once on a 32-core AMD EPYC VM. No run broke a promise.

| The version | Gone after its commit (target 30 s) | Active clients reached (target 2%) |
| --- | --- | --- |
| Rejects the system prompt | 6.4 s (5.3-8.4) | 0.74% (0.63-0.89) |
| Returns 500 | 6.2 s (4.9-6.9) | 0.91% (0.56-1.07) |
| Crashes | 6.2 s (5.9-9.3) | 0.52% (0.48-0.55) |
| Hangs | 16.1 s (15.3-16.5) | 0.72% (0.68-0.92) |
| Runs 5 times slower | 15.9 s (15.1-17.9) | 0.76% (0.46-0.89) |

In one run of `scenarios/releases/good.yaml`, with five cases on each of two 8-core VMs, none of 50 good rollouts was rolled back.

## Fault suite

`gulmora lab run scenarios/faults/*.yaml --parallel 12`, one run at commit 08e6659, 15 minutes on 21 cores of an AMD EPYC VM
with disks in memory.

| Figure | Target | Measured |
| --- | --- | --- |
| Violations of a promise | 0 | 0, in 1,215,944 responses, 17.5 million tokens, 484 commits and 113 site isolations |
| Cases that also met their availability limits and deadlines | 243 | 243 |

The 69 cases with faults in waves (`--case /wave`, 7 at once on each of two 8-core VMs) all passed in one run, with 1,749,680
responses and 2,174 commits.

## Demo and lab

| Figure | Target | Median (range of 5 runs) |
| --- | --- | --- |
| `gulmora demo`, start to exit | under 120 s | 80 s (76-86) |
| Its coded rollout in 10-14 waves, with one of 5 sites killed | | 38 s (36-44) |
| Its bad release, from the commit until it is gone | | 4.4 s (3.9-5.4) |

The demo ran on 2 cores of an 8-core VM (`taskset -c 2,3 gulmora demo`).
`lab load --rate 1100 --duration 8s --client-id-fraction 1`, with `read_interval: 400ms` and `drain_timeout: 4s`, read 1.5 million tokens
in 14.0 CPU-seconds (13.8-14.3), and in 20.7 (19.9-21.0) with `--http2`, in 3 runs on a busy host.
There, checking 36 summaries of 15 million responses with client IDs took 26 s and 740 MB in one run
(`go test ./internal/lab/report -run '^$' -bench FullSize -benchtime 1x`).
On 30 cores with disks in memory, `gulmora lab up --dir DIR --sites 12 --workers 60` had 751 nodes up after 11.8 s (10.5-11.9).

## Figures published with d2754fa

These tables described the planner that permitted no delay, and engines that only restart.

### The main job

Both fleets have one resident version at 65% utilization, client IDs, 30 s engine loads, origins in two sites, and a synthetic BF16
fine-tune. Bytes and bandwidth are scaled down to the 112 s floor of 140 GB at 10 Gb/s.

- **Full size**, one run: 720 workers on separate one-core VMs in 7 sites, 2 GB, 40,000 requests/s and 8.5 million tokens/s. Links have
  80-250 ms, 0.1% loss, CUBIC as the default with BBR permitted, and an MTU of 60,000, which means up to 40 times fewer losses for each byte
  than at 1,500. One site's clients use TLS and HTTP/2.
- **Emulated**, one run: `main-job` with 5 workers a site, on 7 cores beside another fleet.

| Measure | Target | Full size | Emulated |
| --- | --- | --- | --- |
| Staged on 70% of every site | | 63 s | |
| Staged on the last worker | 56 s | **109 s** | 51 s |
| Every client moved, with no failed request | 195 s | 182 s | 146 s |
| With restarts, and a site, a link, an origin and the leader lost | 1.25x that | 187 s, 1.03x | 177 s, 1.22x |
| New requests that failed then | 0.1% | 0 of 7.5 million | 0 |
| A bad release with a 1% canary: gone after; clients reached | 30 s; 2% | 4.5 s; 0.69% | 4.9 s; 0.75% |
| A site cut off between waves, and power loss on 2 control nodes and 15 workers | It refuses; no epoch lost | Met | |
| Broken promises | 0 | 0 in 28.8 million responses | 0 |

Of the 182 s, 63 s are transfer and 119 s are waves. The push took another 12.5 s. Staging missed because it saturated each worker's one core,
which also ran the VM's network tunnel; 99% of the workers had finished after 74 s.

A lost site raises utilization, which adds a round of reloads. At full size that site had 13% of the requests but 28-token outputs, and so under 2%
of the slots: the emulated ratio is the harder case. Its power loss cut its 6,758 open streams. Its partition ended **1,980 spilled streams**
with an error event, and lasted until the end of the run. No other site lost a stream.

```sh
gulmora lab load --site SITE --traffic journal/full-size/traffic.yaml --duration 0   # beside each router; the file is at 7cf20d5c
gulmora rollout start v2
gulmora lab check *.summary --clock-uncertainty 50ms --run run.yaml --worker-logs logs
```

[The journal](full-size.md) has every step, the run's limits and its differences from the plan.

Earlier releases stall under those conditions. Their own main job has random bytes, two resident versions, instant loads, restarts
and a lost site, with a floor of 51.2 s. Each commit ran it on each of three 8-core VMs, with `rate: 240` instead of 1,050 to fit them:

| `git show 23dfd9f:scenarios/main-job.yaml` | 764dad2 | Previous | Current |
| --- | --- | --- | --- |
| Rollout | 73.1 s (71.0-81.6) | 63.4 s (59.4-67.1) | 65.5 s (65.4-66.5) |
| Rollback | 10.56 s (10.50-10.58) | 1.07 s (1.06-1.08) | 1.07 s (1.07-1.09) |

### Versions in memory

`waves/FILE`: 10 workers of 50 slots a site, one resident version, 30 s loads, and 65% utilization with client IDs, unless stated. The fleet needs
about 7 cores, and had 14 or 15 while it was timed. Times include 3 s of transfer. No run broke a promise, and no new request failed unless stated.

| File | Case | Target | Each run |
| --- | --- | --- | --- |
| `peak` | | 135 s | 94.9, 95.4, 97.4 s |
| | Rise of the p99 first token | 300 ms | 114, 118, 136 ms |
| | Longest token gap | 500 ms | 371, 442 ms; **525 ms** as another fleet started |
| `no-ids-short-load` | No client IDs, 3.5 s loads | 10 s | 7.4, 7.5, 7.5 s |
| `no-ids-long-load` | No client IDs, 40% | 36 s | 33.0, 33.1, 33.2 s |
| `third-version` | Two resident versions, a third straight after | 35 s | 32.5, 32.6, 33.3 s |
| | Longest token gap in those three files' nine rollouts | 500 ms | 305-476 ms in six; **626, 661, 809 ms** |
| `undo-canary` | | 2 s | 1.00, 1.05, 1.07 s |
| `undo` | As many clients back as the loaded workers carry: in a wave; between waves; after the last | 2 s | 1.35; 0.98; 1.43 s |
| | All back | | 35; 65; 78 s |
| `high-utilization` | 80% | 330 s | 248, 253 s. On 7 cores: 247, 256, 305 s, with **192, 76 and 10,209 failed** |
| `failures`, on 7 cores | Restarts; a site and the leader lost in a wave | | 136 s; 349 streams cut |
| `not-resumable` | Streams cannot migrate | | 231 s. On 7 cores: **overloaded before its rollout started, with 6,080 failed** |

The 7-core runs had a second fleet on 7 other cores. The 192 and 76 failures followed the rollout, as a third fleet started on the same cores. In the other two
failed runs, the hypervisor withheld up to 40% of the CPU time.

Saturated processors delay every stream, by up to **24 s** in these runs, and routers refuse requests once their leases lapse.


### Coded releases

`performance/releases` and `performance/release-faults`: 140 MB of [synthetic](../docs/models.md#synthetic-weights) BF16 weights, a floor of 112 s,
and 240 requests/s, with five fleets at once on 32 cores.

| Release | Wire bytes (target) | Rollout | Over the floor (target) |
| --- | --- | --- | --- |
| No base | 66.9% (68) | 81.3 s (80.9-**83.6**) | 0.726 (0.73) |
| Fine-tune, drift 1e-3 | 39.8% (41) | 49.7 s (49.3-49.8) | 0.444 (0.46) |
| The same with faults | 39.9% | 51.1 s (50.3-51.5) | 0.456 (0.52) |
| Urgent fix, drift 1.6e-5 | 8.2% (9) | 16.0 s (14.1-20.3) | **0.143** (0.13) |
| The same fleet alone on the machine | 8.2% (9) | 13.1 s (13.1-13.2) | 0.117 (0.13) |
| Resharded | 0.05% (0.5) | 4.43 s (4.39-**4.51**) | 0.0396 (0.04) |
| Random bytes | 100.0% (100.1) | 118.8 s (118.3-120.6) | **1.061** (previous) |
| Previous | 100% | 118.4 s (118.4-118.8) | 1.057 |
| aria2 1.36, best arrangement, on the fine-tune's files and 3 cores | 100% | 132 s (126-158) | 1.18 |
| aria2, the fine-tune as `zstd -19` | 76.9% | 120 s (111-125) | 1.07 |
| aria2, as `xdelta3 -9 -S djw` | 80.9% | 127 s (105-130) | 1.13 |

Pushes took 0.8-1.5 s. aria2 (`gulmora lab peer FILE --arrangement chain --files DIR`) got random bytes of the compressed sizes, and ran without compression
time, TLS, fsync or requests. The fine-tune is 2.5 times as fast as its fastest raw run, and 2.1 times its fastest compressed one.

Trained weights, every 64th row of RoBERTa-base, take 66.7% with no base, 22.6% for a fine-tune of 600 steps (target 25), 19.1% for a merged
LoRA, 6.1% for 100 small steps and 1.3% for one.

At an unscaled 10 Gb/s between two one-worker sites, on 32 cores with disks in memory, a 12 GB fine-tune rolls out in 4.9 s
(4.5-**28.3**), against a floor of 9.6 s and 10.6 s previously. Its push takes 3.9 s instead of 2.4. The slow run was the first to use that
much of the VM's memory, and was not profiled. `scripts/time-release` measures this.

| Codec, raw GB/s on one thread | Encode | Decode |
| --- | --- | --- |
| Target: dense; sparse | 0.7 | 1.5; 3 |
| BF16 fine-tune | 0.90 (0.74-1.15) | 1.94 (**1.39**-2.07) |
| BF16 with no base | 1.09 (**0.69**-1.16) | 2.99 (1.81-3.14) |
| Urgent fix, which is dense | 0.70 (**0.69**-0.71) | 1.63 (1.58-1.88) |
| One step, which is sparse | 2.3 (1.9-3.3) | 7.4 (6.5-12.0) |
| F16 fine-tune | **0.59** (0.59-1.07) | **1.36** (1.24-2.16) |
| F32 fine-tune | **0.47** (0.47-0.83) | **0.87** (0.87-1.46) |
| FP8, Q8_0 and Q4_0 | **0.17-0.34** | **0.30-0.63** |
| BF16 fine-tune on four threads | 2.3 (2.3-2.8) | 4.6 (4.4-6.1) |

```sh
go test ./internal/model/codec -run '^$' -bench Release -cpu 1
```

### Bad and good releases

`releases/bad`: the same fleet with `--canary 1% --bake 2m`. One run of each case, two at once on 14 cores.

| The version | Gone after its commit (target 30 s) | Clients reached (target 2%) |
| --- | --- | --- |
| Rejects the system prompt, returns 500, or crashes | 5.6-7.1 s | 0.5-1.0% |
| Returns 500, and the leader is lost | 8.9 s | 0.8% |
| Hangs, or runs 5 times slower | 15.2-16.2 s | 0.5-0.8% |
| Any of these, in `releases/bad-without-ids` | 4.4-15.2 s | All move |

In one run of `releases/good`, with site loss, bursts and a bad client, none of 50 rollouts was rolled back.

A slow version's open streams count as demand. In `releases/after-slow`, where they hold half of six workers' slots, the next rollout takes 47 s instead of 6.

### Random bytes

`performance/FILE`, on 8 cores, which the fleets nearly saturate, with TLS and fsync. Run one case at a time.

| File | Floor | Target | Over the floor | Previous |
| --- | --- | --- | --- | --- |
| `site-cap` | 112 s | 1.10 | 1.04 (1.04-1.06) | 1.05 (1.04-1.05) |
| `pair-cap` | 112 s | 1.25 | 1.05 | 1.06 |
| `uneven-links` | 112 s | 1.25 | 1.09 (1.08-1.11) | 1.13 |
| `rollout-faults` | 112 s | 1.25 | 1.07 (1.06-1.07) | 1.07 (1.06-1.07) |
| `origin-sites` on 2 cores: equal; unequal | 60 s | 1.15 | 1.07 (1.05-1.07); 1.07 (1.04-1.11) | 2.05; 4.06 |
| The faster origin lost | 105 s | 1.20 | 1.06 (1.05-1.13) | 2.32 |
| `changed-chunks` | 11.2 s | 1.52 | 1.31 (1.30-1.49) | 1.41 (1.41-1.48) |
| `role-restarts/before`, on 5 cores | 60 s | 1.25 | 1.14 | 1.12 |
| `site-size`, 60 workers a site, two runs on 32 cores | 60 s | | 1.17-1.19 | 1.18-1.19 |
| `unscaled`: 12 GB at 10 Gb/s and 250 ms, on 32 cores | 9.6 s | | 1.20 | 1.88 |

`unscaled` reaches 90% of the cap after 2 s (target 3), and then stays at 95% or more. In simulation, without TCP, processors or disks, 120 random
fleets take 1.06 times the floor at p95 (target 1.2) and 1.13 at worst. 12 x 60 workers take 1.01 for 140 GB, and 30 x 200 take 1.08 for 40 GB; each needs half an hour.

```sh
go test ./internal/model/relay/simulation -run RandomTopologies -v -seeds 3
go test ./internal/model/relay/simulation -run '^$' -bench 'FullScale/(12x60|30x200-40GB)' -benchtime 1x -timeout 0
```

#### Real TCP

3 sites x 4 workers on separate 2-core VMs: MTU 1500, 150-250 ms, 100 Mbit/s for each pair of sites, CUBIC as the system's default, and
`gulmora rollout start` for 1.5 GB. The floor is 60 s.

| Measure | Loss | With BBR permitted (target) | Without (target), one run | Previous, one run |
| --- | --- | --- | --- | --- |
| Rollout over the floor | 0.1% | **1.158** (1.145-1.182; 1.15) | 1.22 (1.5) | 6% staged after 60 s |
| | 1% | 1.19 (1.18-1.20; 1.3) | 1.35 (1.5) | 1% staged after 60 s |
| Least time left of one remote router's 10 s lease | 0.1% | 8.2 s | 8.5 s | 8.1 s |
| | 1% | 7.7 s | 8.1 s | 8.2 s |
| Spilled requests served | 0.1% | 100% | 100% | 1.2% |
| | 1% | 100% | **66%** | 0.1% |

For spill, a site without workers gets 300 requests/s of 64 kB for 15 s: 154 Mbit/s over links of 200. Those runs preceded the [bound on a saturated path's queue](../docs/routing.md#spill), which can lower the 66%.

### Failures at peak load

`traffic/FILE`, on 8 cores with `GOMAXPROCS=4`: two resident versions, 65% utilization and 118 requests/s. No request failed at a
surviving site, except under overload. A *delay* is the slowest first token minus the steady median.

| File | Measure | Target | Measured |
| --- | --- | --- | --- |
| `cutover` | Delay | 500 ms | 257 ms (250-363) |
| | Rollback | 2 s | 1.05 s |
| `rollback-unreachable-site` | Rollback | 12 s | 10.1 s |
| `site-loss-in-cutover`, `leader-loss` | Delay, over 21 runs | 1.5 s | 0.28-1.12 s |
| `site-loss-in-rollout` | Rise of the p99 first token | 500 ms | 211-330 ms |
| `worker-loss` | Token gap: a crash; a whole site's; a freeze | 0.5; 0.5; 2 s | 0.11; 0.47; 1.31 s |
| `overload` | Requests/s completed at twice the capacity of 182 | 173 | 185 (181-185) |
| `spill-overload`, a smaller fleet on one core | Requests completed; streams cut; median spilled first token | | 68% (67-69); 0; 4.4 s. Previously 65% (63-65); 0-69; 2.8 s |
| `spill-during-transfer` | [Rise of spilled requests' p99](congestion-control.md#spill-beside-a-transfer): on 32 cores; on 8 saturated ones | 100 ms | 68 ms (48-76); **559 ms** (69-668). Previously 28 ms (21-34); 60 ms (53-83) |

### Router beside nginx

The router and nginx 1.22 each have one core. Requests have 1,155 prompt and 211 output tokens, in vLLM's events, over HTTP/1.1.
Medians and ranges of at least four runs:

| Measure | gulmora | nginx | Ratio (target) |
| --- | --- | --- | --- |
| CPU µs a token at 20,000 tokens/s | 15.5 (14.4-16.4) | 20.3 (17.7-21.2) | 0.76 (0.85) |
| With TLS | 17.4 (16.6-19.7) | 26.9 (22.9-31.2) | 0.65 (0.85) |
| Unstreamed | 2.2 (2.1-2.5) | 0.88 (0.64-1.17) | **2.5** (1.2) |
| Thousand tokens/s with TLS, at a p99 within 100 ms | 221 (217-230) | 110 (83-121) | 2.0 (2); single pairs **1.8** to 2.4 |
| KB a stream with TLS, one run | 23 | 45 | |
| A worker's CPU µs a token at 1,000 streams | 18.2 (15.4-20.7) | 20.2 (18.8-23.3) | 0.90 (1) |

```sh
go test ./internal/router/benchmark -run '^$' -bench . -benchtime 1x -count 3 -timeout 1h
```

Socket writes alone cost 11 µs a token. An unstreamed response is all per-request cost, and its system calls, parsing and TLS to the
worker alone exceed the target. Usage records and metrics take 0.1-0.9% of a router's CPU profile (target 3%).

For sizing, allow 8 cores and 1 GB for each 10,000 streams of 20 tokens/s, plus the traffic of a lost site and a lost router.

### Workers and control

| Measure | Target | Measured | Method |
| --- | --- | --- | --- |
| From the command to the first block of 12 GB | 1.5 s | 0.28 s (0.27-0.37); previously 8.1 s (6.4-9.1) | `scripts/time-release` |
| Peak heap there: worker; origin | 512 MB | 261; 114 MB | The same |
| A restarted worker serves, with a 10 s read and a 10 s load | 12 s | 11.2 s (11.2-11.3); previously 57 s (56-58) | `performance/worker-restart` |
| Decoding adds to a busy worker's p99 first token | 100 ms | 17 ms (15-32) | `performance/release-busy-worker` |
| A key change reaches 8 routers | 2 s | 0.21-0.52 s | `key create` and `key revoke` in a lab |
| 50 workers join during a rollout | No failed request | None; they serve after 3.5-4.5 s | `go test ./test/access -run Fifty -v` |
| Renewals at 12 x 60 workers: steady; staging | | 11; 230 kB/s | `go test ./internal/control -bench ControlTraffic` |
| `gulmora demo` on 2 cores | 120 s | 97 s (92-99) | `taskset -c 0,1 gulmora demo` |

### Correctness

| Check | Result | Command |
| --- | --- | --- |
| Fault suite | 0 violations in 319 cases. [**Five missed a limit**](fault-suite.md#a-starved-host): one delayed a first token by 1.56 s (limit 1.5), and four ran on a starved host. | `gulmora lab run scenarios/faults/*.yaml --parallel 2`, on 8 cores |
| Deterministic simulation | 0 violations in 100,000 seeds | `go test ./internal/control/simulation -timeout 0 -run TestSeeds -seeds 100000` |

## Rollout times after the refactoring

The target was to stay within 2% of d2754fa. Each commit ran three times, alternately, on an otherwise idle 32-core AMD EPYC VM.
Disks were in memory, which was written once beforehand. Five fleets ran at once on disjoint cores: 9 or 10 for a 12-site fleet, which used
3.5-6.7 on average, and 2 for `origin-sites`, which used 1.4-1.7. The main job is `git show 23dfd9f:scenarios/main-job.yaml` with `rate: 240`.

| Scenario | d2754fa, seconds | 8f0e406, seconds | Change of the median |
| --- | --- | --- | --- |
| `site-cap` | 116.48, 116.70, 116.40 | 116.73, 116.51, 116.59 | +0.1% |
| `pair-cap` | 117.52, 117.49, 117.48 | 117.63, 117.48, 117.47 | 0.0% |
| `uneven-links` | 120.96, 120.34, 120.53 | 121.50, 124.15, 120.78 | +0.8% |
| `rollout-faults` | 118.92, 118.43, 118.72 | 119.89, 119.77, 119.21 | +0.9% |
| `changed-chunks` | 14.68, 14.65, 14.72 | 14.70, 14.66, 14.68 | 0.0% |
| `origin-sites/equal` | 62.63, 62.48, 62.51 | 62.62, 62.64, 62.50 | +0.2% |
| `origin-sites/unequal` | 63.33, 62.58, 62.37 | 62.94, 63.23, 62.75 | +0.6% |
| `origin-sites/three-sites` | 64.45, 63.18, 63.59 | 63.95, 64.27, 63.76 | +0.6% |
| `origin-sites/origin-loss` | 111.33, 108.93, 109.01 | 110.20, 111.32, 109.71 | +1.1% |
| 23dfd9f's main job | 56.30, 56.83, 55.87 | 56.00, 55.91, 55.74 | -0.7% |
| Its rollback | 1.06, 1.06, 1.05 | 1.05, 1.07, 1.06 | 0.0% |

```sh
TMPDIR=/dev/shm taskset -c 0-8 gulmora lab run scenarios/performance/site-cap.yaml --output /dev/shm/site-cap
```

All 60 runs met their scenario's limits, with no violation and no unserved request. Every median is within 2%. These figures were worse:

| Measure | d2754fa | 8f0e406 |
| --- | --- | --- |
| The second run of `uneven-links` | 120.34 s | 124.15 s, +3.2% |
| CPU seconds of the whole VM, generators and emulated links included | 6,999, 6,787, 6,914 | 7,047, 7,191, 7,024; median +1.9% |
| Cut streams in `rollout-faults` | 27, 25, 24 | 27, 30, 38 |
| Cut streams in the main job | 92, 104, 112 | 132, 105, 99 |
| `rollout-faults` from start to exit, setup and draining included | 174, 174, 172 s | 181, 183, 181 s |

The hypervisor withheld 366, 7 and 32 CPU seconds from d2754fa's runs, and 152, 308 and 12 from those of 8f0e406. That may explain
the slow `uneven-links` run. The causes of the other differences were not established.

`releases/urgent-fix` and `releases/fine-tune` were **not compared**. They were queued behind `changed-chunks`, which takes 153 s with its
setup and not the estimated 45 s. The run's time limit ended the first in all six runs, and the second never started.

### Beside 764dad2

Three rounds on another such VM. The two commits ran **side by side, not alternately**, on 10 cores each, and exchanged cores
after each round. `releases/fine-tune` ran on the other 12. All nine runs met their limits, with no violation and no unserved request.

| Measure | 764dad2 | 5a0b880 |
| --- | --- | --- |
| 23dfd9f's main job | 65.44, 65.48, 65.51 s | 56.02, 56.72, 56.91 s |
| Every healthy worker has the version | 56.72, 56.68, 56.80 s | 55.41, 56.09, 56.27 s |
| Its rollback | 10.50, 10.51, 10.50 s | 0.96, 1.06, 1.05 s |
| Cut streams | 105, 114, 102 | 101, 107, 105 |
| `releases/fine-tune`, for which d2754fa published 49.7 s (49.3-49.8) | | 49.57, 49.51, 49.27 s |

## Cutovers and overload at b0f0dc2

`cutover/FILE`, each on 8 cores: 10 workers a site, and otherwise the main job's conditions. Rollout times start at the end of staging.

| File | Sites | Target | Rollout | Rollback | Longest first token (target) |
| --- | --- | --- | --- | --- | --- |
| `one-step` | 6 | 7 s | 5.4-5.7 s | 6.3-6.5 s | 3.2-3.8 s (5) |
| | 12 | 7 s | 5.3-6.1 s | 6.3-6.8 s | **4.6-5.8 s** (5) |
| `high-utilization`: 80% | 6 | 7 s | 5.2-6.0 s | 6.2-6.4 s | 5.9-7.1 s (12) |
| Two runs | 12 | 7 s | 5.8 s | 6.0-6.2 s | 5.6-6.3 s (12) |
| `long-prompts`: Mooncake's lengths | 6 | 10 s | 6.0-7.0 s | 6.9-8.1 s | p99 rises **2.0-3.9 s** (3) |
| | 12 | 10 s | **7.1-14.8 s** | 8.1-8.4 s | p99 rises **3.2-3.8 s** (3) |
| `slow-swaps`: 15 s, IDs | 6 | 60 s | 29.8-31.5 s | 17.4-29.7 s | |
| | 12 | 60 s | 31.1-31.4 s | 17.2-17.5 s | |
| `pinned-streams`: 30% cannot migrate, IDs | 6 | 45 s | 17.2-21.8 s | 6.4-7.5 s | |
| | 12 | 45 s | 19.4-27.5 s | 6.3-6.9 s | |
| `canary`: a 30 s bake | 6 | 45 s | 35.3-35.5 s | 5.8-6.1 s | |
| | 12 | 45 s | 35.4-40.7 s | 6.0-6.7 s | |
| `restarts`: 180 s, IDs, free prefill; two runs | 6 | 620 s | 540-541 s | 449-468 s | |

No request failed, with three exceptions. The third 12-site run at 80% was short of CPU: it took **43 s and refused 7,710 requests** as leases lapsed.
Two other 12-site runs **cut 14 streams** as too slow, under a rule that is now stricter about its evidence. The previous release stalls in `one-step`, or takes 131 s.

`overload/FILE`, with a router on one core. Rates are completed requests a second during the spike. † marks a machine that other work shared.

| File and case | Target | Measured | Previous |
| --- | --- | --- | --- |
| `tls`, HTTP/1.1, at 2x the capacity | 2,000 | 2,781-3,153 | |
| 5x | 2,000 | 3,051-3,492 | 23-783 |
| 10x | 1,250 | 2,807-3,571 | 83-138 |
| HTTP/2, 5x | 2,000 | 6,105-7,689 | 6,074-10,399 |
| 10x | 1,250 | 7,975-9,669 | 9,601-10,744 |
| `gzip`, HTTP/1.1, 2x | 160 | **133-165** | 2-22 |
| 5x | 160 | **113-125** | 3-16 |
| 10x | 100 | **78-80** | 2-9 |
| HTTP/2, 2x and 5x | 160 | **130-163** | |
| 10x | 100 | 109-155 | |
| Runs with a lapsed lease, a dropped worker or a cut stream | 0 | 0 of 42 | 15 of 21 |
| Runs with failures over 3 s after the spike | 0 | **5 of 42** | 15 of 21 |
| `tls` at 5x, over nginx † | 2x | **1.12-1.49x** | |
| CPU µs a token without overload, mean of 18 runs | +2% | **16.3** | 15.8 |
| `bodies` under `ulimit -d 4194304`: a router's peak † | 2,731 MiB | 956-1,882 MiB | |
| `low-priority`: normal requests refused † | 0 | 0 | |
| Rise of their p99 first token † | 100 ms | **5-293 ms** | |
| `low-priority-rollout`, against its case without low priority | 8.0-9.7 s | **8.6-15.5 s** | |
| `site-loss`, the surviving site's failed requests: conversations | 0.1% | 0 | |
| Short requests † | 0.1% | 0 | 64-95% |
| Short requests, with all clients at one address | 0.1% | **2.2-2.6%** | |
| `waves/high-utilization` on 7 cores: failed requests | 0 | 0 | 76-10,209 |
| `traffic/spill-during-transfer` on 8 cores: rise of the spilled p99 † | 60 ms | **42-371 ms** | 35-738 ms |

## Cutovers without confirmations

These scenarios of `cutover/` ran at about 141606f, when swaps could serve unconfirmed. That option is deleted, so the rollout times with swaps no longer apply.

| File | Target | Rollout | Rollback | Longest first token (target) |
| --- | --- | --- | --- | --- |
| `one-step` | 7 s | 5.1-5.4 s | 6.0-6.9 s | 2.9-4.0 s (5) |
| `high-utilization`: 80% | 7 s | 4.7-5.5 s | 6.2-7.0 s | 5.5-7.6 s (12) |
| `long-prompts`: Mooncake's lengths | 10 s | 6.4-8.8 s | 7.4-8.9 s | p99 rises **2.7-3.8 s** (3) |
| `slow-swaps`: 15 s, IDs | 60 s | 31.3-39.3 s | 17.1-30.4 s | |
| `pinned-streams`: 30% cannot migrate, IDs | 45 s | 5.1-19.0 s | 6.2-15.9 s | |
| `canary`: a 30 s bake | 45 s | 35.0-38.3 s | 6.1-7.1 s | |
| Six sites with 180 s restarts, IDs and free prefill, as in `restarts`; four runs | 620 s | 541-543 s | 527-529 s | |
