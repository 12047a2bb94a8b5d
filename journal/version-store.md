# The version store

## Problem

A node must turn 140 GB of blocks, arriving in any order, into files that an engine loads. It must never report a
version that it does not have, whatever happened to its disk. And nothing proportional to the model's size may follow the
last block: at 1.25 GB/s the transfer takes 112 s, and one more pass over the files would add a fifth or more.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Which blocks survive a restart? | Those that rehash correctly. Holes are skipped. | A bitmap on disk needs its own ordering against the data, and is wrong after silent corruption. The files must be rehashed before serving anyway. |
| What follows a failed fsync? | The blocks written since the last successful one become missing. | Retrying the fsync: the kernel may have marked the pages clean. |
| How is the engine's input verified? | `ReadPieces` hashes the very bytes that it hands over. | Verifying first and reading later leaves a window, and trusts a disk that corrupts writes. |
| Unit of reuse | The block, found by digest in any local version. | Chunks: one changed byte would cost 64 MB. Chunk digests then had no use, so the manifest's digest covers the block digests directly. |
| Chunk size | Rounded down to whole blocks. | Exact 64,000,000-byte chunks would misalign blocks with the engine's 1 MiB pieces, and double its reads. |
| When does an origin delete? | On a tombstone that is newer than the version's last push. | On absence from the registry: a control group restored from an old backup would destroy confirmed pushes. |

## What each overlap gains

Time from the last block until 1 GB is fsynced and hashed by the engine, with blocks arriving at 500 MB/s. Three runs of
`BenchmarkTail` in `internal/lab/intake`, on an idle 32-core EPYC VM.

| Variant | Median | Range |
| --- | --- | --- |
| Fsync only at the end | 388 ms | 362-428 |
| Engine's read only at the end, on 8 cores | 170 ms | 163-174 |
| Both overlapped | 4 ms | 4-11 |

The first two grow with the model: about 54 s and 24 s at 140 GB, extrapolated. An engine in a child process cannot
start on partial files, so for it only the fsync overlaps, and the rehash runs beside its own load.

## Mistakes

- The first rehash skipped every hole. A block of zeros becomes a hole in a sparse copy, so origins that were all
  restored that way would have lost it permanently. The rehash now reads a hole whose digest is that of zeros.
- The block size follows the model's size, so two similar versions can have incomparable digests. Reuse then tries the
  same path and offset, and keeps what verifies.
- `ReadPieces` stopped at the first corrupt block of a piece, which took one repair round for each block. It now checks
  them all.

## Restarts

All versions used to rehash together, and each load then read its version again: 49.7 s where one read takes 10 s. Now a
version without holes is presumed intact, the engine starts at once, and the load's own verification resolves the pending
blocks while other rehashes pause: 11.3 s. A wrong presumption costs one engine start, and never a request.

## Splitting Version

`Version` had 61 methods over 25 fields. It is now `blockTable` (the state, with no I/O), `durability` (what to fsync, and when),
`faultRecorder`, `fileLayout`, `blockReader`, `blockWriter`, `blockScanner`, `spaceReservation`, `pendingResolver` and `syncLoop`.
Each depends only on earlier ones. `durability` shares the table's mutex: completeness is one predicate over both, and two locks
would let a reader see every block verified before the last one was dirty. No exported method changed, and the tests ran unchanged.
