# B307: Responses in parts hide a spill link's congestion

- **Status:** fixed
- **Found by:** independent testing of 1b39c13
- **Tests:** `TestBacklogOfLargeResponsesCongestsASpillLink` in `internal/router`
- **Changelog:** none: the fix of B300 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** While one large response waits behind another, the link takes no new requests, as before B300.

## Symptom

A site spilled five responses of 5 MB a second. The link from the nearer site carried 10 MB/s, and a third site was idle. Requests took up to 18 s after 30 s, and still rose.

## Cause

A late answer to a probe is the only sign of congestion, and since [B300](B300-large-response-blocks-a-spill-link.md) those answers overtook all large responses.

## Fix

An answer waits for all large responses that precede it, except the last. One alone still blocks nothing, and tokens overtake them all.

Offering no slots instead was rejected: an offer applies to all links of a path, so each answer on another link would replace it. A canceled request's response is still sent, as in earlier releases.

## Verification

The test fails without the fix. In the run above, the longest request took 2.7 s, against 1.5 s before B300. B300's run still serves 12 of 12 short requests.
