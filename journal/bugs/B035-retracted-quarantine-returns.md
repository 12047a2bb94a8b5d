# B35: A partition brings a retracted quarantine back

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestTableThatMissedTheEndOfAQuarantineCannotRestoreIt` in `internal/router/suspect`
- **Changelog:** A router that was cut off no longer restores a quarantine that has ended, or that an operator has cleared.
- **Upgrade step:** none
- **Cost:** by design: up to 16,384 tombstones in each router, of which those of ended quarantines are sent on each new link.

## Symptom
A site was cut off for 6 s while a quarantine ended. Afterward every site refused that body for 24 h.

## Cause
The end of a quarantine was sent once, on open links, and left no trace. The router that had missed it sent its record on each reconnection.

## Fix
A recovery, an answer and `quarantine clear` leave a tombstone for each crash ID. A router ignores such a crash, answers it with a retraction, and sends the
retractions of ended quarantines on each new link. The retraction is the existing `KIND_RECOVERED`, which routers of 141606f apply too.

## Verification
The test needs `ListRetractions`, so it does not compile without the fix. `requests/returning_site_restores_retracted_quarantine`,
`api/partition_makes_stall_quarantine_permanent` and their controls exit 0. Since the fix of B34, their load starts no quarantine, so only the test covers the tombstones.
