# Staging in memory

## Problem

At 4536d6f a worker took in about 2.2 GB/s whatever its cores, because the kernel serializes the writes of one file. It then waited for
the last fsync, locked the files and hashed them again. With a disk of 1 GB/s, 6 s followed the last block of 8 GB.

## Where the time goes

`gulmora lab bench`: 8 GB, an emulated link of 10 Gb/s and 165 ms, and emulated write-back of 2.5 GB/s (origin) and 1 GB/s (worker) over a tmpfs.
The operator, one origin, one far worker and the proxies share a 32-thread EPYC VM with AVX2. The old binary was built with the same driver and disk
model, and ran with `--sequential`. Old and new alternated. Seconds, as median (range) of three runs unless marked. 140 GB is an extrapolation.

| Case | Old | New | Roofline | Old at 140 GB | New at 140 GB | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Fine-tune | 15.3 (15.1-15.9) | 4.99 (4.96-5.53) | 2.98 | 248 | 83 (82-92) | 65 |
| Fix | 14.6 (14.4-15.1) | 3.26 (3.25-3.36) | 0.98 | 240 | 55 (53-57) | 35 |
| New base; one old run, two new | 15.3 | 5.70, 5.80 | 4.77 | 251 | 87, 99 | 95 |
| Empty worker; one old run, two new | 8.5 | 1.79, 2.40 | 0.64 | 136 | 26, 30 | 20 |

| Phase, median | Fine-tune: old | New | Fix: old | New |
| --- | --- | --- | --- | --- |
| Until the first block | 5.22 | 1.29 | 4.68 | 0.97 |
| Transfer | 4.12 | 3.73 | 3.85 | 2.34 |
| After the last block | 6.00 | 0.00 | 6.09 | 0.00 |
| Meanwhile, until the origin is durable | 4.41 | 4.75 | 4.22 | 3.16 |
| CPU-s/GB: operator, origin, worker | 3.5, 3.1, 3.2 | 3.1, 5.2, 3.9 | 3.4, 2.1, 2.7 | 2.9, 3.7, 2.7 |

The p99 token gap of the staging worker's fake engine was 30-32 ms, at a token interval of 25 ms.

**What stands in the way.** The far worker is done within 0.3 s of the origin, so the push limits every release. The three roles use 9-12 CPU-s/GB,
which is 40-53 s at 140 GB on 32 threads, after a hash phase of 8 s. The targets assume 16 cores for each role, which was not measured. In a profile of the fix, a quarter of the
threads was idle. rANS took 23%, of which the encoder's histogram was 5%; copies 12%; hashes 7%. The origin's CPU rose by 1.6-2.1 s/GB, because it now also fills a buffer, hashes
at the write-back and logs coded blocks.

## What each change gains alone

One run each, at 554582f, unless stated.

| Change | Case | Without | With |
| --- | --- | --- | --- |
| The worker's memory copy (`--no-memory`) | Fine-tune; fix | 10.4 s; 9.8 s | 5.1 s; 4.0 s |
| Staging during the push (`--sequential`) | Fix | 6.5 s | 4.0 s |
| The origin's buffer and coded log, together | A fix's push alone, old binary against new, whose client also hashes less | 4.2 s | 2.35 s; the files alone need 3.2 s |
| Announcing the coded size of pushed blocks | The fix's transfer, three runs | 2.98-3.33 s | 2.29-2.37 s |
| Writes through a mapping | One file, 4 threads, a C loop on a busy Zen 5 | 1.6 GB/s | 3.5 GB/s |
| Huge pages | The same | 3.5 GB/s | 7-13 GB/s |
| Huge pages | Freeing 2 GiB | 0.75 s | 0.014 s |

One file is as fast as eight: 4.96 s and 4.08 s. Blocks of 4 MiB took 5.35 s with the new default of 128 buffered blocks; the old default was not rerun.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Map the disk's files, and let the page cache be the memory | One copy and no cleanup. But `vm.dirty_ratio` throttles the writer to the disk's rate, and huge pages depend on the file system. |
| `memfd`, behind links into `/proc` | It cannot leak, and can be sealed. An engine of another user or container cannot open it. |
| A private tmpfs in the systemd unit | It works only under that unit. |
| **Files in `/dev/shm`** | Real paths, for any engine. A child process deletes them when the node dies, and the unit or the next start if both die. |

- `MADV_COLLAPSE` gives huge pages even with `shmem_enabled=never`, and needs no privilege.
- On a tmpfs a read fault maps a page as writable and changes no timestamp. So metadata from before the first block reveals any other process's `write`,
  and a comparison after each copy replaces the second hash. Another process's writable mapping is invisible too, so the files are read-only.
- Every failure of the copy has one result: it is abandoned, drained to the disk through a hash, and freed. Nothing is repaired in memory.
- An origin's disk needs 56 s for 140 GB, so a fix could not be durable in 35 s. The coded log costs 8-39% more writes.

## Wrong guesses

- Calling `mlock` from 8 threads gained nothing on cached files (3.7 against 3.5-4.0 GB/s), and was dropped.
- The fix's flat 3 GB/s looked like the limit of 1,024 requests. It was 4 requests on each of 128 connections, because pushed blocks counted as plain.
- The first allocator could fill `/dev/shm`, through which an engine's ranks communicate.
- Releasing a copy during a swap failed that swap, which is why loads pin the directory.

## Later

[The next entry](push-cpu.md) replaces the origin's copy in memory, and has the later measurements. Huge pages in fragmented memory, and a real disk, were not measured.
