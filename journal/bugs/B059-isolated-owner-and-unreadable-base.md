# B59: One worker without a wide-area link, or with an unreadable base, stalls its site

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestOwnerWithoutWideAreaLinkIsReplaced` and `TestUnreadableBaseFileIsRepaired` in `internal/model/relay`, `TestExtentThatCannotBeReadBecomesMissing` in `internal/model/store`
- **Changelog:** A worker that cannot reach other sites, or cannot read its base version, no longer stalls the transfer to its site.
- **Upgrade step:** none
- **Cost:** In a site that is cut off, the roles move to another worker every 3 s. The limits of the relay simulations still hold.

## Symptom

All workers of a site stayed at 0% or 99%. In the second case the owner fetched the same coded blocks without end.

## Cause

An owner with no reachable source stayed healthy. The store treated only three errors as corruption, so a base with another error stayed on offer.

## Fix

An owner that gains no block for 3 s and reaches no origin's site reports `HealthFailed` for 30 s. `HealthLagging` would not do: after a restart every worker lags, and a tie keeps
the default owner. Every read error now makes the block missing, unless the process lacks descriptors or memory.

## Verification

The tests failed without the fix. `storage/site_stalls_when_one_worker_lacks_wan` (also `--small-update`), `storage/unreadable_base_refetched_without_end` and their controls pass.
