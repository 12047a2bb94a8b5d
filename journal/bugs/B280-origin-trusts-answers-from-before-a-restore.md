# B280: An origin that missed a push is ready after a restore, from its peers' earlier answers

- **Status:** open
- **Found by:** independent testing of a93535e
- **Tests:** `TestOriginDistrustsAnswersFromBeforeARecovery` in `internal/origin` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** An origin that was paused or cut off during a push whose registration a restore then loses is ready without that version while the other origins are down; replacing their disks then loses it.

## Symptom

One of three origins was paused during a push. The other two went down, a restore lost the registration, and the first resumed. It passed `/readyz`, and the replacement of both peers' disks deleted the last copies.

## Cause

A silent peer's last answer stands for as long as the origin runs, also across a recovery.

## Fix

Not tried. Discarding the answers at a recovery would make every surviving origin unready after the loss of a site that has one, and B186's guard would then refuse the documented removal of that site. The guard has to change with it.

## Verification

`B280_origin_trusts_answers_from_before_a_restore` showed the bug in 2 of 2 runs, and its control passes.
