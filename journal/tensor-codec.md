# The tensor codec

Rollouts ran at 1.04x of size / bandwidth, so only fewer bytes could make them faster. No 64 KiB chunk of a fine-tune is
unchanged. The codec had to reach 41% on a heavy fine-tune and 9% on a short run of training, at 0.7 GB/s a core to encode
and 1.5 to decode, with every block decodable alone.

## Options

The first five rows are earlier prototypes, on the whole of RoBERTa-base and on another VM. The last is this codec, on
every 64th row of the same models, where short tensors make tables cost more. Sizes are % of raw.

| Codec | Fine-tune | 100 steps | One step | Encode; decode, GB/s |
| --- | --- | --- | --- | --- |
| `xdelta3` | 82 | 46 | 1.2 | |
| XOR, byte planes, zstd | 31.7 | 11.8 | 0.81 | 0.2; 0.7 |
| Difference, exponent contexts, Huffman | 22.0 | 8.1 | 6.3 | 0.5; 0.8 |
| The same with tANS | 21.6 | 4.6 | 0.27 | 0.3; 0.4 |
| Sparse, Huffman | 27.9 | 6.3 | 0.39 | 1.2-3.6; 2.9-8.4 |
| Interleaved rANS with contexts, or a list of changed bytes | 22.0 | 5.7 | 1.25 | 0.9; 1.9 |

Huffman needs a bit for each weight, and a library coder needs the weights sorted by context and then unsorted. So the
codec has its own rANS, in which the context only selects a part of one table. Three choices keep it to one kernel:

- Uncoded low bits go through the rANS state. With 10 bits of precision and at most 6 uncoded bits, one 16-bit refill
  suffices, and there is no second bit stream.
- A symbol is a level and 10 high bits, which covers every 16-bit difference. A sign change needs no escape code.
- Coding without a base is a difference from zero. F32 is two planes, and FP8 and quantized types are widened bytes.

The heavy fine-tune takes 38.9%, against an entropy of 38.7%.

## Decoding speed

One 1 MiB plane of the heavy fine-tune, in cache, on a 3 GHz Zen 5 thread of a busy host. GB/s, as the median and the 99th
percentile of 300 calls, in two runs.

| Kernel | Median | 99th percentile |
| --- | --- | --- |
| AVX2, 32 lanes in registers, `VPGATHERDD` | 1.61, 2.18 | 1.86, 2.23 |
| Scalar loads instead of the gather | 1.67, 1.36 | 2.00, 1.92 |
| AVX-512 with the gather | 2.14, 1.65 | 2.44, 2.34 |
| AVX-512 with scalar loads | 2.22, 1.98 | 2.34, 2.40 |
| AVX2, 128 lanes in memory, three passes (chosen) | 2.16, 2.17 | 3.18, 2.35 |
| The same, with the table loads in a fourth pass | 2.06, 2.46 | 2.19, 2.81 |
| The same, with that pass scalar | 2.69, 1.85 | 2.74, 2.58 |

The first guess, that the gather was the limit, was wrong for decoding, although scalar loads raised encoding's best rate from
0.90-1.26 to 1.42-1.47 GB/s. Wider vectors gained little too. A state's dependency chain is an estimated 65 cycles, so 32 lanes
cannot pass 3 GB/s. The last three rows are within the noise of each other, and the simplest stayed. Scaling the lane count with the
plane also cut 16 KiB blocks from 40.9% to 40.4%.

## What remains

- A release with 30% of its weights changed (7.7% of raw) uses the dense coder, and decodes at 1.6-1.9 GB/s. A sparse
  Huffman coder would be about twice as fast and a third larger, which would miss the size target.
- The list of changed bytes is not entropy-coded. That costs under one percentage point, and it decodes at 6-12 GB/s.
- One-byte types code twice as many words for each byte, and are widened in portable Go: 0.3-0.6 GB/s to decode.
- Tables are rebuilt for each block. At 32 KiB, the block size of a 256 MB model, that more than halves the speed.

## A buffer overrun

A worker once exited with `fatal error: fault` during the emulated main job, and its log was lost. The codec has the project's only
assembly, so it was read again. `classifyVectors` processes 16 words at a time, but planes of up to 4,096 words have 8 lanes, and
passed it a multiple of 8. It then read 16 bytes past its inputs, and wrote 16 past its keys.

The fuzzers compare outputs, which were right, and the race detector does not see assembly. `TestKernelsStayInsideTheirBuffers` puts the
planes between inaccessible pages, and faulted on the old code at 8 words. That this caused the worker's crash is probable, not proven.
