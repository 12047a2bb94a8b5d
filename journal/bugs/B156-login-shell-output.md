# B156: `stage-node` takes a login shell's output for a command's

- **Status:** fixed
- **Found by:** a lead from independent testing, reproduced at dbf114e
- **Tests:** `TestStageNodeIgnoresTheOutputOfALoginShell` in `test/deployment`
- **Changelog:** `install-node`, `update-node` and `node update` work on machines whose shell prints a greeting.
- **Upgrade step:** none
- **Cost:** one more SSH call for each founding control node

## Symptom

If a shell's start-up file printed a line, no worker could be installed or updated. The error said that the machine had "the key of the joined worker Welcome",
and advised deleting `/etc/gulmora/worker`. By the code, the binary was also copied each time, and an installed founding state was reported as unused.

## Cause

Four calls took all of SSH's standard output for a file's content or checksum.

## Fix

`read_remote` in `deploy/remote.sh` prints a random marker before and after the command, and returns what is between them. It fails if one is missing.

## Verification

The test failed without the fix, with the error above.
