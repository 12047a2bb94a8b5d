# Coded transfer

## Problem

Rollouts ran at 1.04 times size / bandwidth, and a fine-tune changes every block, so only fewer bytes could be faster.
[The codec](tensor-codec.md) shrinks a block. This entry is about where to run it, and how nodes agree on a base.
All weights below are synthetic, and [the measurements](measurements.md#coded-releases) has the methods.

## Decisions

The rejected options in this table were reasoned about, not built.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Who chooses the base? | Each sender, among those that its receiver names, by encoding 32 samples. | A base in the control log: it needs a state machine change, and a special path for each node that lacks it. By hop, an old binary, an empty site and a corrupt base are one case. |
| How is a coded block verified? | It is decoded and compared with the manifest. | A second manifest of coded digests: it exists only after everything is encoded, which forbids the overlap, and is lost with the origin that was encoding. |
| Where do blocks await forwarding? | A ring in an unlinked file, never fsynced. | Memory: 256 MB holds 0.2 s at 10 Gb/s, less than a round trip. A durable copy: 57 GB more on each worker, and a format to recover. |
| What does a push code against? | A directory that was pushed earlier and still matches, otherwise nothing. | Downloading the base costs more than it saves. |
| How does the second origin get it? | Each block goes to one origin. The client sends the rest only if their exchange is slower than it was. | Always through the first origin: an operator with a fast path to both would wait for the slow link between them. |
| What is shared on disk? | Equal blocks by clone, or else equal files by hard link. The file system is asked what is shared. | Cloning the codec's copied ranges: safetensors align to 8 bytes, so a shifted range is 4 KiB-aligned once in 512. |

## Decoding on every worker, or once for each site

One uncapped site of 6 workers and an origin on 32 cores, a 3 GB fine-tune, three alternating runs.

| `relay.coding` | Rollout | The last worker's CPU, its engine's read included | Bytes that it received |
| --- | --- | --- | --- |
| `everywhere` | 2.75 s (2.70-2.76) | 13.0 s (13.0-13.0) | 39% |
| `between_sites` | 2.68 s (2.68-2.82) | 13.5 s (12.8-13.9) | 100% |

I expected decoding once to save CPU. It does not: TLS on the other 61% costs what decoding does. It also needs 26 Gb/s
into each machine to keep up with a 10 Gb/s site, and a contact must encode again, because it gets its blocks plain.
So every worker decodes. The switch remains for disks that cannot read the base as fast as they write.

## Roofline at 10 Gb/s

A fine-tune at 39% arrives at 3.2 GB/s of raw bytes. CPU-s for each raw GB, from the
[intake rooflines](worker-intake.md) and the codec's target speeds:

| Step | Raw | Coded |
| --- | --- | --- |
| TLS, in and out | 1.28 | 0.50 |
| Decoding | | at most 0.67 |
| Hashing | 0.28 | 0.28 |
| Writing, with the cache | 0.22 | 0.31 |
| Sum; cores at the link's rate | 1.78; 2.2 | 1.76; 5.6 |

Reading the base comes on top. A worker that forwards nothing measured 3.4-3.8 coded and 2.6-2.7 raw, both with the fake engine's read and
two hashes. The origin needs up to 4.6 cores to encode, unless the push did. The disk must read 3.2 GB/s of
the base and write as much, which one NVMe drive may not do: on real machines that is the next limit. It was measured only in memory.

## What each change gains alone

| Change | Before | After |
| --- | --- | --- |
| Coding, 12 sites, the same scheduler | 118.8 s with random bytes | 81.3 s without a base, 49.7 s with one |
| Coding, 3 GB at 10 Gb/s, the same scheduler | 3.21 s | 2.43 s and 1.60 s |
| Sending each pushed block to one of two origins, 1 GB of random bytes | 2 GB | 1 GB |
| Coding that push, for a fine-tune | 1 GB | 407 MB |
| 16 candidate bases instead of 4: a fine-tune of the oldest of eight versions, to a third origin, one run | 68% of its size | 26% |
| A worker deletes its oldest version after the download, not before: a fine-tune of that version, one run | 68% | 27% |
| Reserving space in the background, 2 GB on a VM with untouched memory, one run | first block after 9.6 s | 0.08 s |
| Verifying during the load after a restart, the current version first | 49.7 s | 11.3 s |

Encoding ahead on origins, and decoding outside the connection's goroutine, were not measured alone.

## Costs and mistakes

- On loopback a coded push is slower: 3.9 s against 2.4 s for 12 GB. The rollout wins that back.
- The first runs on small VMs took 11 s coded against 3.7 s raw. The largest item of the profile was the kernel's first touch of each page, and decoding
  was a tenth of that. Those VMs return free memory to their host, and the coded run happened to need more. Timed runs now touch memory first.
- The resharded release needs 64 kB, yet takes 4.4 s. At 1/1000 scale its manifest is 0.1% of the model instead of 0.003%, and 11 copies of
  it take 1.2 s to leave the origins' site.
- Five 12-site fleets at once saturated 32 cores, which slowed the urgent fix most, because it decodes fastest.
