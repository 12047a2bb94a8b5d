# B188: A push of `LINK/../DIRECTORY` takes another directory

- **Status:** fixed
- **Found by:** a lead of the independent testing of dbf114e
- **Tests:** `TestParentOfASymbolicLinkIsThatOfItsTarget` in `internal/model/manifest`
- **Changelog:** `model push` resolves `..` after a symbolic link as other programs do.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With `current` a link to `runs/v1`, a push of `current/../v2` took `v2`, whereas `ls` shows `runs/v2`. If both exist, it registered the wrong weights.

## Cause

`filepath.Join` removes `current/..` from the text of a path.

## Fix

A path with `..` is resolved once, before the scan. Other paths keep their links, so that a link which changes during the push still fails it.

## Verification

Without the fix, the test reads the unrelated file.
