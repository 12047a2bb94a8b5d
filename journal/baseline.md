# Baseline

The tag `baseline` is commit 764dad24103d, on which `scenarios/main-job.yaml` and `scenarios/large-model.yaml`
passed. Keep both files unchanged, so that later commits stay comparable.

## Runs

`baseline` and commit 08e66590b79d ran alternately, three times each, on a 32-core EPYC VM. Each run executed both
scenarios concurrently with `gulmora lab run`, the 2 GB one with its disks in memory. Values are in run order. No run
had a violation or an unserved request.

| | `baseline` | 08e66590b79d |
| --- | --- | --- |
| **Main job**, floor 51.2 s | | |
| Rollout, s | 65.4, 65.6, 65.7 | 56.4, 56.5, 56.6 |
| Every healthy worker has the version, s | 56.6, 56.9, 56.9 | 56.2, 56.3, 56.3 |
| The killed site catches up, s | 33.6, 32.6, 33.6 | 33.6, 33.6, 33.6 |
| Rollback, s | 10.50, 10.50, 10.50 | 1.05, 1.05, 1.06 |
| Cut streams | 433, 457, 440 | 450, 476, 434 |
| First token p99, ms | 219, 219, 219 | 228, 228, 228 |
| **2 GB model**, floor 40 s | | |
| Rollout, s | 53.3, 52.8, 52.5 | 43.1, 43.6, 43.1 |
| Every healthy worker has the version, s | 44.4, 43.9, 43.7 | 43.1, 43.6, 43.3 |

## Interpretation

- The gain of about 9 s is in the cutover: `baseline` waits for one lease TTL, and early release does not. The transfer
  is about 0.6 s faster.
- The main job kills a site with its routers, so both commits cut streams.

## Earlier comparison

With both scenarios on the VM's disk, commit 7a3d8f7694dd took 56.9 s (56.2-58.8) and 42.4 s (42.3-42.5), and `baseline`
65.5 s (65.4-66.3) and 51.6 s (51.5-60.8). So the 2 GB rollout was about 1 s faster for `baseline` too; we did not find out why.
The first `baseline` run left 2,920 and 326 requests unserved. Its logs were not kept, but that disk sustains only
400 MB/s and can then stall the control group ([control-disk.md](control-disk.md)).
