# Loading and verifying weights

## Problem

Blocks are verified on arrival, but an engine reads the disk later. llama-server loads a corrupt file and
reports itself healthy. A second pass after the last block would catch that, and would add a read of the whole
model to every rollout.

## Fake engine: read during the transfer

Each 1 MiB piece is read back and checked as soon as its blocks are stored. `BenchmarkReadyAfterLastBlock`,
1 GB at 200 MB/s on 2 cores, 6 runs:

| Load starts | Last block to loaded and fsynced |
| --- | --- |
| After the last block | 528 ms (515-554), which extrapolates to 74 s for 140 GB |
| With the manifest | 5.4 ms (3.4-9.8) |

The read cannot overlap when memory is full: with one resident version, or while a third waits for a drain.

## Child process: hash beside the load

A server needs complete files, so its own load follows the transfer. Three places for the hash were considered,
and none was timed:

| Option | Verdict |
| --- | --- |
| Before the start | A serial pass, and it misses a write between the hash and the server's read. |
| After the load | A serial pass. |
| During the load, with inode, size and modification time compared before and after | Chosen. |

The hash must outlive the server. If a corrupt header crashes the server and that cancels the hash, the block
is never repaired.

One process for each version keeps weights and KV caches apart without relying on an engine's reload feature.

## Prefix cache

The fake engine's cache is an LRU of 16-token blocks keyed by the hash of the prompt so far, one for each loaded
version. It changes timing only. It is off by default so that a request's latency does not depend on earlier ones.
