# B61: Damage stalls a rollout or a rollback

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestBlockRestoredBetweenPollsIsAnnouncedAgain` in `internal/model/relay`; `TestExtentThatCannotBeReadBecomesMissing` and `TestReadFileFindsAllCorruptBlocks` in `internal/model/store`
- **Changelog:** A repaired block is offered again, a deleted shard is fetched again, and a corrupt small file is repaired at once.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A rollout stayed at 99.7% although the origin had repaired its file. A rollback stalled on a deleted shard, or healed one block in 2 s.

## Cause

A subscriber forgets a block that it was refused, and the source announced it again only if a poll had seen it missing. `ReadExtent` recorded no corruption, and `ReadFile`
stopped at the first corrupt block.

## Fix

The source announces a block again after every failed upload. `ReadExtent` verifies the blocks of a failed read, and `ReadFile` checks the whole file.

## Verification

The tests failed without the fix. `storage/repaired_block_never_announced` (also `--corrupt` and `--worker`), `storage/deleted_shard_never_repaired`,
`storage/corrupt_file_repaired_one_block_at_a_time` and their controls pass.
