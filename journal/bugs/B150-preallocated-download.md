# B150: A push accepts a download that stopped in a preallocated file

- **Status:** fixed
- **Found by:** a lead of the independent review of B25's fix
- **Tests:** `TestDownloadThatStoppedInAPreallocatedFileIsRefused` and `TestPaddingAndZeroInitializedLayersPass` in `internal/model/integrity`
- **Changelog:** `model push` refuses a safetensors or GGUF file that has only zeros from the middle of a matrix's row to its end.
- **Upgrade step:** Download the file that a refused push names again.
- **Cost:** A push reads the last 64 KiB of each tensor file once more, and any zeros before them.

## Symptom

A tensor file of the right size, with a valid header and zeros in place of its later part, was pushed. An engine loads it without an error, and answers wrongly.

## Cause

The check refused only a file whose data was all zeros. A tail of zeros had been accepted on purpose: padded embeddings and zero-initialized layers are legitimate, and no flag overrules a refusal.

## Fix

Legitimate zeros are whole rows or whole columns, whereas a download stops at any byte. The push refuses zeros that begin at least 64 bytes before the end of a row
whose predecessor does not end with zeros, and that cover a further row. That misses a download which stopped within 64 bytes of a row's end (under 1% for rows of 8 KiB), in a matrix's first row or in a vector.

Holes in the middle of a file are not searched for, because that would read every byte twice. The tools that download ranges concurrently leave a file name that the push refuses.

## Verification

The first test fails on the code before the fix. The second holds the legitimate cases.
