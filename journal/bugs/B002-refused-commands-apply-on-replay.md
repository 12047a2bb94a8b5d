# B2: Refused commands take effect when a later release replays the log

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestCommandAtClusterVersion2HasTheResultThatItsProposerGave` in `internal/control/state`; `TestRefusedCommandsStayRefusedThroughEveryRelease` in `test/mixedgroup`
- **Changelog:** A command that d2754fa refused stays refused when its log is replayed.
- **Upgrade step:** If commands were refused during the upgrade to d2754fa, and 141606f has run since, compare `node list`, `key list` and `certificate list` with what you expect once the cluster version is 5, and repeat the removals and revocations that you want.
- **Cost:** At cluster version 2, this release refuses what d2754fa refuses, such as changes of keys, until every control node runs and the version rises.

## Symptom

`node remove` and `certificate revoke` were refused at cluster version 2. After the next upgrade the workers were removed and the credential was revoked, with no audit record.

## Cause

141606f deleted the checks that only a fleet below version 3 needs, although they decide how stored entries apply.

## Fix

[B1](B001-refused-pause-splits-state.md) has the design. The restored checks are those of removals and drains of several nodes, registrations, credentials, keys, grants to routers of version 2,
waves, bakes and preloads.

A misapplied revocation that routers and workers have stored stays in force on those nodes, because they never forget one.

## Verification

Without the checks the first test's commands succeed. The second runs 23dfd9f, d2754fa, 141606f and this release on one log, with a member whose snapshot 141606f has misapplied.
`operator/refused_commands_apply_after_upgrade` and its control pass.
