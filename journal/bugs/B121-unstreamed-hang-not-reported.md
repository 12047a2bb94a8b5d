# B121: `status` shows nothing while only unstreamed requests hang

- **Status:** fixed
- **Found by:** an earlier review of health reporting (journal/health-and-usage.md, "Incidents")
- **Tests:** `TestReportCountsUnstreamedRequestsThatAreOverdue` in `internal/router/dispatch`
- **Changelog:** `streams_stalled` also counts unstreamed requests that take far longer than others.
- **Upgrade step:** none
- **Cost:** none

## Symptom
Unstreamed requests hung on an engine that still answered its probes, and `gulmora status` reported no problem.

## Cause
Routers counted only streamed requests as stalled, because silence is normal for the others.

## Fix
They also count an unstreamed request that is overdue, as defined for B66. A router that has seen fewer than eight unstreamed responses has no measure, and counts none.

## Verification
Without the fix, the test's count stays 0. There is no reproduction script.
