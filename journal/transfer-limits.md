# The remaining limits of a transfer

## Problem

[A push at the link's speed](push-cpu.md) left a cold base at 303 s, a push from S3 at 267 s and 1 TB at 9.7 minutes, each from one run. No worker had met a real memory limit.

## Where the time goes

`gulmora lab bench` with 8 GB at 7c36aa5a, on 32 threads of Zen 3 that all roles share. The link and the disks are emulated. Cells have the range of three runs,
in seconds, extrapolated to 140 GB. The host withheld its processors for 8-120 s in each run, and for more during the cold base's.

| Case | Hash | Transfer | Origin is durable | Total | Limit | CPU-s/GB: operator, origin, worker |
| --- | --- | --- | --- | --- | --- | --- |
| Fix | 11 | 18 | 30-31 | 30-31 | 12 | 3.3-3.5, 4.3-5.9, 2.3-2.4 |
| Fine-tune of 1 TB | 76-88 | 312-323 | 374-435 | 396, 400, 435 | 312 (link) + 24 (hash) | 5.1-5.6, 6.4-7.7, 3.4-4.1 |
| One file, two runs | 12 | 44-55 | 45-58 | 57, 68 | 44 + 3 | 4.3-4.4, 5.7-6.5, 3.1-5.9 |
| A far second origin | 10-12 | 48-57 | 62-72 | 62, 68, 72 | 44 + 3 | 4.2-4.6, 5.8-11, 3.8-4.7 |
| Cold base, from 3 GB | 14-18 | 141 | 97-104 | 156-160 | 140 (disk) + 3 | 3.6-3.9, 5.4-6.7, 2.8-4.6 |
| Empty worker | | 21, 24, 60 | | 21, 24, 60 | 11 | 2.7-5.4 on the worker |

The 60 s was the machine's first use of its memory. One run of the fix at 7cf20d5c, and five runs of other cases, exceeded their timeouts, which include the set-up, and gave no figures.

**Two corrections of the benchmark are no gains.** It multiplied all but three round trips before the first block by the size, although a release of 256 MB shows five.
It now times the hash, and scales only that. The old formula gives 426-435 s for these runs of 1 TB, and about 34 s for the fix, where 7cf20d5c alternately had 31 and 35 s: **the fix is no faster.**
A far origin is durable 0.7-0.9 s after the worker has verified, at 0.5, 1 and 8 GB, so four of those round trips are now constant. Its row is computed from the measured phases; scaled whole, it is 107-118 s.

**What stands in the way.** The fix and the empty worker are limited by the shared processors; the targets assume 16 cores for each role. rANS is 2.4 CPU-s/GB of the fix.
The hash runs at 13 GB/s against 42, including the command's start, and nothing can be staged before it ends. Its cause on 32 threads was not profiled.

## Changes

| Change | Without | With |
| --- | --- | --- |
| The write-back yields to the reads of a base. Three alternating runs of 3 GB. | 7.5-7.6 s; 308-315 s | 4.8 s; 156-160 s |
| Read three pages ahead in a bucket, and drop a page once all its bytes are read: the hash | 91 s; 1.06 downloads | 39 s; 1.00 |
| The upload against a base | 396 s; 2.37 downloads | 152 s; 2.00 |

The bucket's figures are one simulation of the page cache alone, in virtual time, with 20-40 ms and 90 MB/s for each request. At 100 Gb/s the limits are 11 s and 44 s.
The first page of each batch of 16 MiB still waits, for the checkpoint and then for the base. Pages are now reused, connections kept, and samples read concurrently; those were not measured alone.
With a local SeaweedFS and 600 MB on three cores, no gain was visible: 5.9 s before and 5.0-8.4 s after. Three of those seven runs, two of them of the old code, failed for a cause that was not recorded.
One of four later runs failed too, before its push: SeaweedFS closed an internal connection during the benchmark's first multipart upload, which the test's client did not retry.
The push then correctly found no base. That client now retries.

## Real memory limits

A worker with the fake engine staged two versions of 1 GB on ext4, and rolled back, in a cgroup (version 1) with a private `/dev/shm`. One run each.

| Limits | Result |
| --- | --- |
| 8 GB, an unprivileged user, no new privileges, 8 MiB of locked memory, no swap space | Both versions in huge pages, with `shmem_enabled=never`. No read of the disk. |
| 2.6 GB | One version is held at a time. The disk is read once, for the previous version. |
| 0.7 GB | Both on the disk. The rollback reads its version twice: for the load, and for the hash after it. |
| A `/dev/shm` of 64 MB | Both on the disk, with a warning that names the sizes |
| 1.15 and 1.5 GB, with a higher `host_memory_limit` | The kernel killed the worker ([B760](bugs/B760-locking-exhausts-memory.md)). It now continues on the disk. |

The worker dirtied 1.4-1.7 times a version's size, because the cache of coded blocks is a file. The lab's disk model does not charge for that file, which is never fsynced.
The machine refused `LimitMEMLOCK=infinity`, and has neither a running systemd nor the memory controller of cgroup version 2, so those remain untried.

## Storage faults

`test/rolloutpush` injects each of ten faults when the push has started, is partly staged, and is verified, and after the commit but before any write-back has ended.
Exhausted memory does not apply to the last stage. That stage also has a lost origin together with a power loss everywhere else. None of the new cases failed.

## Not built

| Option | Why not |
| --- | --- |
| Code part of the blocks without the cold base | 61 s instead of 140 s (calculated), but the origin would encode again, and the site's link would carry more. |
| Start the write-back only after the transfer | A restart on a slow link would lose all progress. |
| AVX-512 kernels for rANS | The quiet machine has no AVX-512. |
