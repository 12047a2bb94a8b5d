# Block hash: BLAKE3 or SHA-256

## Problem

A worker hashes each byte when it receives it, and again when the engine reads it. At 1.25 GB/s each pass of SHA-256
takes most of a core.

## Measurements

Medians and ranges of three runs on an idle 32-core EPYC VM with SHA extensions and AVX2: `BenchmarkBlockHash` in
`internal/model/manifest`, and `BenchmarkTransfer` in `internal/lab/intake` with three workers and 1 MiB blocks.

| | SHA-256 | BLAKE3 |
| --- | --- | --- |
| 16 KiB blocks, GB/s a core | 1.55 (1.51-1.56) | 2.72 (2.34-2.97) |
| 32 KiB | 1.53 (1.53-1.56) | 3.22 (3.19-3.41) |
| 256 KiB | 1.57 (1.56-1.58) | 3.45 (2.39-3.63) |
| 1 MiB | 1.56 (1.54-1.58) | 3.28 (2.70-3.32) |
| Whole transfer, CPU-s/GB | 3.59 (3.56-3.74) | 3.49 (3.43-3.57) |

The hashes alone predict a saving of 0.35 CPU-s/GB. The transfer shows 0.10, and the ranges touch. In profiles BLAKE3
takes 1.6 times as long on a block that has just been received as on one that it hashes repeatedly.

## The library

Those figures are for `zeebo/blake3`, which has only AVX2 assembly. `lukechampine.com/blake3` v1.5.2 adds AVX-512 and
arm64, and replaced it. CPU-s/GB on 1 MiB blocks:

| | `zeebo` | `lukechampine` |
| --- | --- | --- |
| Zen 5 with AVX-512, busy; three runs | 0.44 (0.41-0.50) | 0.19 (0.17-0.25) |
| Zen 3 with AVX2, idle; three runs | 0.27 (0.27-0.27) | 0.28 (0.27-0.32) |

It starts goroutines for inputs above 48 KiB, and its state is 19 KB. So `manifest` writes 16 KiB at a time and pools
the hashers: without the pool, 16 KiB blocks ran at 1.2 GB/s instead of 5.3.

## Decision

BLAKE3 is the default: it is twice as fast alone, and no slower in a transfer. SHA-256 stays behind
`model push --hash sha256` for fleets that need a FIPS-approved hash.
Neither was measured on arm64. The manifest records the choice, and its own digest is always
SHA-256.
