# B62: A push uploads without end, and ignores its stall timeout

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRemovalDuringUploadDoesNotRepeatIt` and `TestPushReplacesOriginThatFreezesDuringUpload` in `internal/origin`
- **Changelog:** A push survives a `model remove` of the same content, and `--stall-timeout` applies to an origin that freezes during the upload.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After a removal of the same content, origins deleted the partial copy every second. A frozen origin held a push for a minute with `--stall-timeout 3s`.

## Cause

Every `BeginPush` repeated the log index from before the hashing, and a fall of the verified bytes counted as progress. Nothing checked the timeout during a pass.

## Fix

The position is read after the hashing, and again whenever an origin has dropped the copy. Only a rise counts as progress. A pass ends once no block has been sent or verified for the timeout.

## Verification

Without the fix the first test timed out, and the second took 66 s of virtual time against a limit of 6 s. `storage/push_livelock_after_remove`, `storage/push_stall_timeout_ignored` and their controls pass.
