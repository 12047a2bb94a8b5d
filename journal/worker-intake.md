# CPU of a transfer

## Problem

Scaled-down scenarios hide the cost of a byte. The target is at most 1.3 times the sum of the TLS, hash and write
rooflines. Each roofline is the best of three runs of one operation, on one cached block. `BenchmarkTransfer` in
`internal/lab/intake` runs an origin's and three workers' relays and stores in one process. At b8cea79 it measured
3.54 CPU-s/GB against 1.51 + 0.27 + 0.22, or 1.77x, and cache misses were only a guess.

All costs are CPU-s/GB. Two 32-core VMs that both report "AMD EPYC" were used: an idle **Zen 3** (family 25, AVX2,
512 KiB L2), and five cores of a busy **Zen 5** (family 26, AVX-512). The profiles are `perf` timer samples.

## Is the accounting right?

Yes. The benchmark now reports 1.000 bytes sent and 1.000 received for each stored byte. So the process's CPU for each
stored byte is one receive, hash, write and send, although the origin makes some of the sends. The fsync is in both the
transfer and the write roofline, and kernel threads are in neither. The read for forwarding has no roofline.

## Where the excess was

Zen 3 with `GOMAXPROCS=32`, one profile at b8cea79:

| | Transfer | Rooflines | Excess |
| --- | --- | --- | --- |
| Kernel copies to user space: socket and file reads | 0.69 | 0.07 | 0.62 |
| Kernel copy for socket writes | 0.18 | 0.09 | 0.09 |
| AES-GCM | 0.69 | 0.59 | 0.10 |
| `memmove` | 0.21 | 0.14 | 0.07 |
| BLAKE3 | 0.38 | 0.31 | 0.07 |
| Spinning on the inode lock | 0.08 | 0 | 0.08 |
| The rest: TCP, wake-ups, ext4 and its copy, the runtime | 1.29 | 0.75 | 0.54 |
| Total | 3.52 | 1.95 | 1.57 |

**The largest item was alignment, not the cache.** The sender read each segment into a buffer behind a 21-byte frame
header. The kernel's copy is slow on these processors when the destination is a few bytes ahead of the source within
a page. One run of 128 KiB `pread` calls over 1 GB of page cache:

| Destination's offset in its page | 0 | 21 | 64 | 85 | 2,069 |
| --- | --- | --- | --- | --- | --- |
| Zen 3 | 0.068 | **0.384** | 0.068 | 0.068 | 0.065 |
| Zen 5 | 0.087 | 0.114 | 0.089 | 0.098 | 0.094 |

A profile on the Zen 5 hardly shows it. Profile on the machine that gave the figure.

## What each change gained alone

Medians and ranges of three alternating runs, unless stated.

| Change | Case | Without | With |
| --- | --- | --- | --- |
| Page-aligned reads, with the header in its own TLS record | The `pread` test above, Zen 3 | 0.38 | 0.07 |
| `SO_RCVLOWAT`: one wake-up for each 256 KiB of a block | One worker behind an 800 Mbit/s token bucket, MTU 1,500, Zen 5 | 14.6 (12.2-14.8) | 9.3 (8.8-9.4) |
| | Uncapped, Zen 3 | 3.01 (2.91-3.09) | 3.01 (2.98-3.24) |
| BLAKE3 with AVX-512 ([block hash](block-hash.md)) | Zen 5 | 2.87 (2.84-2.94) | 2.64 (2.03-2.81) |
| Hash each 16 KiB as it is decrypted | The hash's share with 4 MiB blocks, Zen 5 | 0.36 (0.29-0.39) | 0.26 (0.25-0.28) |
| | With 1 MiB blocks | 0.27 (0.27-0.32) | 0.27 (0.26-0.27) |
| A user-space lock around file writes | Memory that the VM has not touched, Zen 5 | 5.40 (5.34-6.62) | 4.62 (4.34-4.63) |
| | Touched memory, Zen 3 | 3.01 (2.98-3.24) | 3.04 (2.91-3.21) |
| Eight TLS records for each system call (earlier) | A busy machine | 4.09 (3.87-4.20) | 3.59 (3.41-3.64) |
| | An idle machine | 3.52 (3.46-3.54) | 3.49 (3.43-3.57) |

Two of these gain nothing in the target's benchmark, and matter more than it in production:

- **A paced link costs five times as much as an uncapped one**, at both ends and with the shaper's own CPU, because
  the receiver woke for every few packets. A mark of 1 MiB saved another 15% in two runs, but unread bytes occupy the
  receive window, which is about 3 MB at default settings.
- **The first use of a page in a VM costs 2.5-3 CPU-s/GB**, inside `pwrite`, and the other writers of that file spun
  meanwhile. The lock was once removed as a wrong guess (81737c9), because the benchmark touches memory first. That
  touch does not always work: with fragmented memory, some runs, and all with 4 MiB blocks, cost 5-7.6.

## What did not help

Zen 3, `GOMAXPROCS=32`, at 40fde9c.

| Variant | CPU-s/GB | GB/s a worker |
| --- | --- | --- |
| Unchanged | 3.01 (2.98-3.24) | 1.27 |
| Forward from a permanent `mmap`, which saves the read's copy | 2.95 (2.91-3.16) | 1.26 |
| 256 KiB segments and batches instead of 128 | 2.97 (2.95-2.99) | 1.26 |
| Two blocks in flight for each source | 2.71 (2.69-2.83) | 0.67 |
| One connection for each local source instead of four | 2.60 (2.56-2.62) | 0.65 |

The last two improve the ratio by using fewer cores, and halve the throughput, so they were rejected. Not tried: kernel
TLS, which the Zen 5's kernel lacks; forwarding from the received buffer, which saves the same copy as the mapping; and
`O_DIRECT`, which would make forwarding and the engine read from the disk.

## What remains

The target is still missed with `GOMAXPROCS=32`: 3.03 against 1.78, or 1.70x, where b8cea79 measured 2.09x in
alternating runs. The ratio is noisy, because the TLS roofline alone ranges from 1.19 to 1.53. The excess of 1.25 is:

| Cause | CPU-s/GB | Evidence |
| --- | --- | --- |
| A CPU second does less when 10 cores are busy | 0.44 | The same rooflines sum to 2.22 on as many cores as the transfer used. Shared physical cores are the likely reason. |
| The read for forwarding, which has no roofline | 0.17 | One profile at 40fde9c, as are the next two rows |
| Copies of data that is not in this core's cache | 0.14 | Socket copies cost 0.26 against 0.16, and the copy into the block 0.08 against about 0.04. |
| Samples outside cryptography, copies, I/O calls and Go's scheduler | 0.19 | 0.29 against 0.10. Not broken down further. |
| Not attributed | 0.3 | Part of it is the copy into the page cache, 0.12 in all. |

With one thread the cost falls to 2.16, but the TLS roofline falls too, so that is still 1.37x.

## One-core workers

One-core VMs saturated at 29 MB/s while they served requests, which is 34 CPU-s/GB. Moving the bytes cannot explain
that: 60 workers with 256 KiB blocks cost 4.1 on the Zen 5 before these changes, handshakes included, and the scheduler
0.05 of it. Wake-ups on a paced link and untouched memory are the larger costs, but their share on those VMs was not
measured.
