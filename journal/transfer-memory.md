# Memory of a transfer

## Problem

The targets are a heap under 256 MB on workers and origins, and an idle worker under 40 MB. A small model can have the
block count or the 4 MiB blocks of a 1 TB model, but not both. With the blocks alone a worker peaked at 189 MB.

## A 1 TB model

`BenchmarkTerabyteMemory` gives real stores and relays real 1 TB manifests, on a disk that generates its content. The
guess was that the manifest, 7.6 MB, would be the risk. It was the smallest part. A worker's MB, medians of three runs:

| | Live heap | Peak heap in 40 s | Heap that the collector allowed |
| --- | --- | --- | --- |
| Before | 256 | 396 | 513 |
| 16 MiB of buffers for all rehashes, and 16 for the engine's read (one run) | 197 | 321 | 394 |
| And a soft memory limit | 199 | 225 | 217 |
| Later, once idle sources no longer counted against `relay.max_buffer_size` | 208 | 233 | 228 |

- Each rehash had its own pool of up to eight blocks. The smaller limit halves the concurrency of a rehash with 4 MiB
  blocks, to four cores, and changes nothing for smaller blocks.
- A transfer makes little garbage, so a short benchmark ends before the heap has doubled. The earlier 189 MB was low
  for that reason. The benchmark now reports the collector's goal too.
- The benchmark's first version showed a peak of only 246-279 MB: its seed was too slow to open many connections.

| Way to limit the garbage | Result |
| --- | --- |
| A fixed `GOMEMLIMIT` | Not tried: it collects continuously once the live heap passes it. |
| `GOGC` recomputed after each collection | The goal still reached 350 MB, because the value lags a growing heap. |
| A limit of 210 MB, raised after each collection to the live heap plus an eighth | Chosen (`internal/node/heapbudget`). A late update costs a collection, not memory. |

The rest of the live heap is up to 96 MiB of received blocks, the manifests, and 31 MB of the fake engine's digests.
Every source gets one connection whatever `relay.max_buffer_size` says, so each source that starts to send after the
buffers are used up adds one block. One earlier run with 30 sites peaked at 208 MB, but it was short of CPU and did not reach that state.

## An idle worker

| Change | Resident MB before | After |
| --- | --- | --- |
| Release the buffers 5-10 s after a transfer (1 GB model) | 103 | 30 |
| Collect twice, because a `sync.Pool` survives one collection (140 GB manifests, one run each) | 41.1 | 40.0 |
| No gzip for `/metrics` | 40.0 | 39.5 (39.4-39.9) |

That is with two versions. Each further version on disk adds its manifest, 4.5 MB for 140 GB. Mapping the manifest's
file would make those pages reclaimable, but would let disk corruption change the digests that blocks are checked against.

With `sync.Pool` for blocks, a worker's heap peaked at 86-90 MB with 1 MiB blocks. That pool keeps a buffer for each
processor, so 192 cores and 4 MiB blocks would have passed the limit. `internal/core/bufferpool` keeps only as many as were in
use at once.
