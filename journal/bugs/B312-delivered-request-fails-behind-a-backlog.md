# B312: A spilled request that a worker is generating gets 503 after 20 s of congestion

- **Status:** fixed
- **Found by:** independent testing of d380d19
- **Tests:** `TestDeliveredRequestOutlastsABacklogOfLargeResponses` in `internal/router`
- **Changelog:** A request that another site has received no longer gets `no_capacity` because large responses occupy the link for 20 s.
- **Upgrade step:** none
- **Cost:** A router confirms each spilled request with about 6 bytes in its next frame, if both routers support cluster version 5.

## Symptom

A link of 16 Mbit/s carried a response of 50 MB, with another large one behind it. Six unstreamed requests that the other site's worker was generating got `no_capacity` after 20 s.

## Cause

Only the answer to a probe confirmed that a request had arrived, and that answer waits behind a backlog of large responses ([B307](B307-split-responses-hide-congestion.md)).

## Fix

Routers confirm requests with the receipts that workers use, which overtake large responses. A late receipt restarts nothing there, because a congested link has its own limits.

## Verification

The test fails without the fix. In the run above, all 22 requests that were sent before the link counted as congested then completed.
