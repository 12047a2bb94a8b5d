# B189: After a restore, a failed push ends a version's replication

- **Status:** fixed
- **Found by:** independent testing of 7157d46
- **Tests:** `TestReplacingEachOriginKeepsAnUnregisteredVersion` in `internal/origin`
- **Changelog:** Origins replicate every complete copy that is neither registered nor removed, so replacing each in turn loses none.
- **Upgrade step:** none
- **Cost:** A push that fails after one complete copy takes space on every origin until `model remove DIGEST`, and a full origin is not ready meanwhile. A starting origin waits up to 3 s for an unreachable one.

## Symptom

A restore lost a version's registration. A second push of it failed, because one origin was down for a new disk. That origin became ready without the version, and the next replacement lost it.

## Cause

B106's fix replicated only copies whose last push preceded the recovery, and the failed push had moved that position.

## Fix

An origin cannot tell a failed push from a confirmed one whose registration is lost, so it replicates both. A copy with pending blocks still counts only if it precedes a recovery, because every push that reuses blocks starts that way.

## Verification

The test fails without the fix. `recovery/failed_push_ends_orphan_replication` and its control pass.
