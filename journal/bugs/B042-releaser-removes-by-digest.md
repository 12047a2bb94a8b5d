# B42: A releaser deletes a confirmed push from every origin

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestReleaserCannotDiscardCopies` in `internal/origin`, `TestRemovalByDigestIsAuditedUnlessTheDigestIsRegistered` in `internal/control/state`
- **Changelog:** `model remove DIGEST` needs the admin role, and enters the audit log.
- **Upgrade step:** Run `model remove DIGEST` with an admin credential.
- **Cost:** none

## Symptom

A releaser removed an unregistered copy by its digest, and the audit log had no record.

## Cause

Origins admitted releasers to their whole service, and the command never reached the control group.

## Fix

`DiscardCopy` admits only admins. From cluster version 5 the command first logs `remove_version` with the digest, which the leader authorizes and checks against the registry.

## Verification

Both tests failed without the fix. `operator/releaser_removes_model_by_digest` and its control pass.
