# A push at the link's speed

## Problem

After [staging in memory](memory-staging.md), a fine-tune of 140 GB extrapolated to 82-92 s and a fix to 53-57 s, against targets of 65 s and 35 s. The far worker
finished with the origin, so the push was the limit. An origin also needed three times the version's size in memory, or it fell back to the speed of its disk.

## Method and roofline

`gulmora lab bench` at 8 GB under `perf`, on a quiet VM with 32 threads of Zen 3 (AVX2). The encoder gains nothing beyond 16 threads, so these are probably 16 cores.
The operator, the origin, the worker and the link's emulator share them. The link and the disks are emulated over a tmpfs, and 140 GB is an extrapolation.

Each byte needs, in CPU-s/GB: on the operator a hash (0.26), three reads (0.45), two checksums (0.12) and the encoder (1.0); on the origin a read of the base (0.3), the decoder (0.5)
and a hash (0.3); on the worker the same, and fresh pages (0.3). That is 4.3, or 19 s for 140 GB on 32 threads. The hash precedes everything else, and takes 4-7 s.
So the fix is limited by processors, at about 23 s here. The fine-tune is limited by the link, at 44 s and the hash, and the new base at 75 s and the hash.

| The fix, CPU-s/GB until the origin is durable | Before | After the first four changes below |
| --- | --- | --- |
| Operator | 2.82 | 2.43 |
| Origin | 2.82 | 1.77 |
| Threads in use by the operator and the origin, of 16 each | 8 and 8 | 8 and 9 |

## Changes

One run before and one after each. The first five were measured together, so their own gains come from the profile.

| Change | Gain |
| --- | --- |
| The origin keeps no copy in memory. It logs coded blocks, also those without a base, and decodes them again for a read or the write-back. | 1.05 CPU-s/GB before the origin is durable, about 0.3 of it from the disk model below. The write-back costs a second decoding. |
| The encoder marks every symbol, and counts only each 13th | 0.56 to 0.28 CPU-s/GB. A fine-tune grows from 38.92% to 38.98%, and a fix from 7.67% to 7.70%. |
| CRC-32C instead of CRC-32 | 0.20 to 0.12 CPU-s/GB |
| The disk model no longer allocates tmpfs pages in `fallocate`, which a disk does not do either | A correction of the benchmark, not a gain |
| 16 connections to a neighbor instead of 8. Each decrypts, hashes and copies about 0.6 GB/s. | The empty worker: 30 s to 18 s |
| Those five together | Fix: 52 s to 41-44 s. Fine-tune: 68-79 s. |
| The log has eight files, and blocks enter the origin's cache only at the write-back; 32 threads hash | The origin is durable after 2.7 s instead of 3.9-4.5 s in a fine-tune, and 3.0-3.3 s instead of 5.4 s in a new base. The 32 threads showed no gain, and the operator's CPU rose by 1.1 CPU-s/GB; 16 were not rerun. |

## Results

Seconds at 8 GB, and in parentheses at 140 GB, as the median of three runs. The host withheld its processors for 20, 49 and 265 s in these runs, and for under 6 s in the earlier ones.
Old and new did not alternate. [The measurements](measurements-2.md#from-the-checkpoint-to-a-swap) have the ranges and the other cases.

| Case | Until the first block | Transfer | Origin is durable | Total | CPU-s/GB: operator, origin with its write-back, worker |
| --- | --- | --- | --- | --- | --- |
| Fine-tune | 1.36 (16) | 3.36 (43) | 2.76 (48) | 4.69 (58) | 4.3, 5.9, 3.5 |
| Fix | 1.05 (10) | 1.68 (20) | 2.31 (40) | 2.73 (40) | 3.6, 3.7, 2.5 |
| New base | 1.13 (12) | 5.24 (76) | 3.32 (58) | 6.37 (87) | 4.6, 6.3, 3.9 |
| Empty worker | 0.47 (0) | 1.33 (21) | | 1.80 (21) | 2.8 on the worker |

**What stands in the way.** The fix waits for the push, whose time the benchmark scales whole, including its constant round trips. The three roles share the machine, so 16 cores for each were not measured.
At 1 TB the factor is 125. An earlier run with 4 MiB blocks, before the log had eight files, filled the link (309 s against 312 s), staged in 406 s and was durable in 511 s.
The only later run had the withholding host, and gave 584 s. A cold base halves a worker's rate, because the write-back does not yield to the base's reads.
A push from a bucket downloads the checkpoint twice and the base once, at about 8 CPU-s/GB. With 32 readers, finished pages also evicted those of slower readers from
the cache of 40. Dropping a finished page cut the download of a 600 MB fine-tune from 3.8-4.0 to 3.3 times its size, and the push from 2.9-3.1 s to 2.6-2.8 s
(three alternating runs on 4 shared cores; 1.1-1.3 s from a directory). Each page is still a new allocation, which causes six times the page faults of a local push.

With 244,000 blocks, as many as 1 TB has, 1 GB cost each role at most 33 CPU-s in all. No work grows faster than the block count.

## A version on the disk

A version that does not fit in memory was read again after its last block. It is now read back as it arrives, from the page cache. After a restart, a version that fits was
rehashed, locked by one thread, and hashed again, while the other versions shared the disk. One pass now does all three, and the version that an engine is loading goes first.
Tests in virtual time count the reads; neither change was timed on a real disk.

An unlocked version is still hashed after each load, while its engine waits. The engine reads the disk itself, so only a later hash says what it read.
An earlier one, or none, would let a failing disk's bytes serve. fs-verity would remove that hash, but needs a file system that is made for it, and a pass of its own.

## Wrong guesses

- The processors looked saturated. The operator and the origin each used half of their threads, because they waited for the log's one file, at about 1 GB/s of coded bytes.
- Fresh guest memory costs up to 2.5 CPU-s/GB in this VM, partly under a file's lock. The first run of a fix took 5.1 s, and the second 3.2 s. Later runs first touched all memory.
- A bit mask in the search for sparse changes gained nothing. It now compares eight bytes at a time, which was not measured alone.

## Not built

| Option | Why not |
| --- | --- |
| A bitmap codec for fixes | It would save about 1.8 CPU-s/GB in all, but send 10-11% instead of 7.7% (both calculated), which slows a fix on a slower link. |
| Mapping the checkpoint | About 0.15 CPU-s/GB (calculated), for 2 GB of page tables at 1 TB. |
| AVX-512 kernels | The quiet machine cannot measure them. |
| Direct or parallel writes of one file | A version on the disk is written at up to about 2 GB/s, which is below the fastest NVMe drives. |

## Alternating runs

`gulmora lab bench fine-tune fix` ran alternately on a quiet 32-core AMD EPYC VM, with the emulated link and disks. The first run of each build exceeded a timeout of 75 s for the whole command, and printed nothing.
The others took 69-77 s with their cleanup, so that timeout was too short. Cells have the seconds for 8 GB, and extrapolated to 140 GB.

| Build | Run | Fine-tune | Urgent fix | CPU-s/GB of the fine-tune: operator, origin, worker |
| --- | --- | --- | --- | --- |
| 2f6c0630 | 2 | 9.69; 173 | 3.42; 56 | 3.16, 6.49, 5.11 |
| | 3 | 5.13; 86 | 3.50; 57 | 3.31, 5.10, 3.86 |
| 03e79a91 | 2 | 4.69; 61 | 2.61; 35 | 4.26, 5.97, 3.33 |
| | 3 | 4.67; 60 | 2.50; 34 | 4.31, 5.98, 3.30 |

Three earlier runs of a build between those two, not alternating, gave 58, 58 and 69 s for the fine-tune, and 39-42 s for the fix. The fix's extrapolation now equals its target of 35 s, so it has no margin.
