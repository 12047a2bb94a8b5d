# B9: `init` founds an installed fleet again, and cannot be repeated after an interruption

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestInitializeWithoutStoredDescriptionFoundsNoSecondFleet` and `TestFailedFirstInitializeCanBeRepeated` in `internal/provision`
- **Changelog:** `init` keeps a fleet's keys and credentials although `provisioned.yaml` is missing, and an interrupted first `init` can be repeated.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With `provisioned.yaml` moved away, `init` replaced the first API key and the operator's credential, and wrote new founding states. After an
interrupted first run, each repetition failed with "the control database is not empty".

## Cause

The absence of one file, which `init` writes last, meant "new fleet".

## Fix

A first `init` writes the marker `.founding` before anything else, and only into a directory without an authority, an API key or a node's
configuration. While the marker exists, a repetition writes the founding state again and `deploy/stage-node` installs nothing. A directory with
`provisioned.yaml` or `cluster.json` is an existing fleet. Any other is refused with advice. `cluster.json` also keeps its API key if
`operator/api-key` is gone.

## Verification

Without the fix the first test found changed credentials, and the second got the error above. `operator/init_without_description_founds_again`,
`operator/interrupted_init_cannot_be_repeated` and their controls pass.
