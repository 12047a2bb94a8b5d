# B5: A push exits 0 with no copy

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRemovalBeforeRegistrationLosesNothing`, `TestPushIsConfirmedOnOriginsThatRemain`, `TestRemovalAfterRegistrationFailsThePush` and `TestOriginWithOlderRegistryDiscardsNothing` in `internal/origin`
- **Changelog:** `model push` confirms its copies after the registration, so a concurrent `model remove` or a replaced origin cannot leave it without one.
- **Upgrade step:** none
- **Cost:** A push makes about five more round trips, and sends the manifest to each origin twice. An origin of an earlier release also rehashes its copy once more (by design).

## Symptom

A `model remove` just before the registration, or the replacement of an origin during the upload, left a registered version with no copy.

## Cause

The push looked for a tombstone that its own registration had deleted, and took the origins from the state before the hashing. That state could also come from a lagging follower.

## Fix

After the registration the push reads a state that has every confirmed change (`GetLatestDesiredState`), and runs its upload again on the origins of that state, without a rehash.
That also gives the origins the position of the registration. `DiscardCopy` trusted a stale registry too: it now refuses while the origin's state precedes the last push.
A removal after the registration is reported as such, and no longer as an unavailable control group.

## Verification

Each test failed without the fix. `storage/confirmed_push_deleted_by_earlier_remove` (also `--digest`), `storage/push_confirmed_on_removed_origin` and their controls pass.
