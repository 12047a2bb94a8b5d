# B21: YAML drops a pattern or a document of a release file

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestDroppedPatternOrCheckIsRefusedOnlyAtAPush` in `internal/model/release`, `TestLoadErrorsNameFileAndCause` in `internal/file/yamlfile`
- **Changelog:** `model push` refuses a release file in which a pattern or a list item has no value, and every YAML file with content after an empty second document is an error.
- **Upgrade step:** Merge the documents of a YAML file that has content after an empty one, which was ignored. A stored version whose check was dropped keeps running without it, so push it again.
- **Cost:** none

## Symptom

A release that fails its check was pushed and served if the check had `expect:` without a value, or an unquoted `NULL` or `#### 42`, beside another
pattern, or if it followed an empty YAML document.

## Cause

The push looked for null values only among the top-level keys. `yamlfile.Decode` looked only at the second document, so it ignored a third one, in
every YAML file.

## Fix

The push refuses a null anywhere outside a `request`, and names its path. `Decode` reads all documents. A version that is already stored cannot be
edited, so workers read its file by the earlier rules, with `DecodeStored`.

## Verification

Without the fix the files of both tests were accepted. `dependencies/release_check_pattern_dropped` and its control pass.
