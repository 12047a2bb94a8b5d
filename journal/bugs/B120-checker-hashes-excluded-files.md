# B120: `lab check --weights` reports wrong tokens for a Git clone

- **Status:** fixed
- **Found by:** [push-checks](../push-checks.md)
- **Tests:** `TestWeightsDigestLeavesOutWhatAPushDoes` in `internal/lab/checker`
- **Changelog:** `lab check --weights` and `lab digest` leave out the same files as `model push`.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With `.git` or `.cache` in the directory, the checker expected other tokens than the engine produced.

## Cause

The checker may not import the list of names that a push leaves out, and had none of its own.

## Fix

It has its own, written from docs/models.md.

## Verification

The test failed without the fix. The bug had no script.
