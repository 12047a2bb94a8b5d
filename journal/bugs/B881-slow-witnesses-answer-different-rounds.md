# B881: Slow witnesses answer different rounds, so none has a quorum

- **Status:** fixed
- **Found by:** independent testing of 34051e0e
- **Tests:** `TestWitnessesThatAnswerDifferentRoundsExtendTheLease`, `TestWitnessesThatAnswerDifferentPollsMakeAWitnessReady` and `TestVoteCountsInNoLaterRound` in `internal/lease`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A slow witness still gets only one call at a time, so round trips of about 4 s can interrupt a lease, which 7cf20d5c kept.

## Symptom

Three of five sites ran during a control outage, with round trips of 1.8-4.2 s between their routers. All three refused requests with `no_lease`, although every vote arrived well within the 10 s of a round.
With half of those round trips, none refused.

## Cause

A router repeats no call to a witness while one is open, but starts a round twice a second. Each slow witness thus gets only some rounds, and no round has the votes of a majority. Polls had the same flaw.

## Fix

A vote also counts in the earlier open rounds of the same barrier and length, and a poll's answer in the earlier open polls. Their requests are equal, so to the models the earlier request has arrived late.
An extension still counts from the earlier request. No vote counts in a later round, which `VOTES_OF_EARLIER_ROUND` shows to be unsafe.

## Verification

Refused requests on real processes, one run each. Two of the three routers were then paused twice for about 8 s, and requests count again from about 9 s after each pause.

| Round trips | 7cf20d5c: steady; after the pauses | Before the fix | With the fix |
| --- | --- | --- | --- |
| 1.3-3.1 s | Not run | 33; 385 | 0; 0 |
| 1.8-4.2 s | 0; 0 | 663; over 166 | 0; 137 |
