# B297: After `model remove DIGEST`, origins never replicate a later push of that content

- **Status:** fixed
- **Found by:** independent testing of fcc7758
- **Tests:** `TestOriginsReplicateVersionThatWasPushedAgainAfterADiscard` in `internal/origin`
- **Changelog:** none: no release replicated unregistered versions.
- **Upgrade step:** none
- **Cost:** none

## Symptom

An operator removed an unregistered copy, pushed the same content again, and restored an older backup. An origin with a new disk then never refilled, and its error advised deleting the only copy.

## Cause

An origin ignores a discarded digest, so that a peer's late deletion cannot bring it back. It did so until its process ended, and so neither fetched nor served the later push.

## Fix

A discard records its log index. A push to that origin ends it, and so does any origin's copy that was pushed or registered at a later index.

## Verification

The test fails without the fix. `B297_discarded_digest_is_never_replicated` and its control pass.
