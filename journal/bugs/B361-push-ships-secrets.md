# B361: A push ships hidden files and the targets of outside links

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestScanLeavesOutHiddenFiles`, `TestLinkToAFileThatIsNotVisibleInTheModelIsRefused` and `TestLinksInsideTheModelOrToItsBlobsAreFollowed` in `internal/model/manifest`; `TestHiddenObjectsAreLeftOut` in `internal/model/objectstore`; `TestStoredVersionWithHiddenFilesOrOutsideLinksStaysRepairableAndABase` in `internal/origin`
- **Changelog:** A push leaves out and lists every hidden file, also in a bucket. It refuses a link to a hidden or outside file, except from a Hugging Face snapshot to its blobs.
- **Upgrade step:** Rename hidden files that an engine needs, and replace outside links with hard links or copies (`cp -rL`). If an earlier push had a secret, rotate it and `model remove` that version.
- **Cost:** none

## Symptom

A `.env`, and the target of a link out of the directory, reached every origin and worker without a warning.

## Cause

The scan left out a list of names, and followed every link for the sake of Hugging Face snapshots.

## Fix

Every name that starts with a period is left out. A link's final target must be visible under the directory, or in the snapshot's `blobs`, or in the cache's shared `blobs`, which huggingface_hub marks with `.huggingface-shared-blobs`.

Nearly every downloaded model has a `.gitattributes`, so the new rule changes its digest. A stored version could then be neither repaired nor used as a base. For those two purposes the push also tries the
earlier selection, and uses it only if it matches the registered version.

## Verification

At 4536d6f7 the scan includes `.env` and follows each of the links that the tests refuse.
