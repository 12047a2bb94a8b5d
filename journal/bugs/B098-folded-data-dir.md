# B98: `install-node` misplaces the founding state if `data_dir` is long and has spaces

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestStageNodeReadsAFoldedOrQuotedDataDirectory` in `test/deployment`
- **Changelog:** `install-node` and `join-node` accept a `data_dir` of any length, with spaces or quotes.
- **Upgrade step:** none
- **Cost:** none

## Symptom

`raft.db` went to the directory named by the first line of a folded `data_dir`, and no control group formed.

## Cause

`stage-node` and `join-node` read one line of YAML with `sed`.

## Fix

Both use `read_data_directory` in `deploy/config.sh`. It joins folded lines, removes single quotes, and refuses the forms that YAML needs for
unprintable characters. It needs no binary, so it also serves the files and binaries of earlier releases.

## Verification

Without the fix the test found no `raft.db`. `operator/long_data_dir_misplaces_founding_state` and its control pass.
