# B131: A repeated `node add` drops `--data-dir`

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRepeatedAddKeepsTheEarlierFlags` in `test/access`
- **Changelog:** A repeated `node add` keeps the node's earlier flags and settings.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Without the flag, the repetition moved the node to the default `data_dir`.

## Cause

It replaced the whole entry in `provisioned.yaml`, including `settings` and `network`.

## Fix

It changes only the values for which it has a flag.

## Verification

The test failed without the fix.
