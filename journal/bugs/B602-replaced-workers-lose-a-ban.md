# B602: Workers that an upgrade replaces lose a ban of 4536d6f7

- **Status:** fixed
- **Found by:** an upgrade of a banned fleet of vLLM, in which one worker lost `swap-mismatches.json`
- **Tests:** `TestBanOfAProfileWithItsTemplateStillApplies` in `internal/worker`
- **Changelog:** none: no release had it.
- **Cost:** none

## Symptom

The upgraded worker reported that it would swap, until the worker with the file was upgraded too. A fleet whose workers all get empty disks would have lost the ban, as in [B460](B460-upgrade-lifts-a-swap-ban.md).

## Cause

A profile no longer covers the chat template, and only a worker can relate the two digests. It did so for the bans in its file and in the reference table. The control group keeps those of 4536d6f7 in another list.

## Fix

A worker also stores the bans of that list.

## Verification

The test's case with that list fails without the fix.
