# B294: A site that is removed and added again serves the version without its checks

- **Status:** fixed
- **Found by:** a review of fcc7758
- **Tests:** `TestSiteThatIsRemovedAndAddedAgainIsUntried` in `internal/control/state`
- **Changelog:** A site that is removed and added again under its name runs the current release's checks, as any new site does.
- **Upgrade step:** none
- **Cost:** As for B257: an outdated check keeps such a site's new workers out of service.

## Symptom

After `site remove`, a new worker of a site with the same name became ready, although it was too slow for the release's check.

## Cause

A site counted as tried if its name was in the gate of the committed epoch (B257).

## Fix

From cluster version 5, a site is listed as untried when its last member leaves the registry. A worker that has kept its disk and has loaded the version runs no checks, as before.

## Verification

The test fails without the fix. On real processes, the slow worker was ready before the fix, and now fails the check. At normal speed it serves.
