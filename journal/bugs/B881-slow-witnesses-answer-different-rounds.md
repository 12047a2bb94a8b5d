# B881: Slow witnesses answer different rounds, so none has a quorum

- **Status:** fixed
- **Found by:** independent testing of 34051e0e
- **Tests:** `TestWitnessesThatAnswerDifferentRoundsExtendTheLease`, `TestWitnessesThatAnswerDifferentPollsMakeAWitnessReady` and `TestVoteCountsInNoLaterRound` in `internal/lease`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

Three of five sites ran during a control outage, with round trips of 1.8-4.2 s between their routers. All three refused requests with `no_lease`, although every vote arrived well within the 10 s of a round.
With half of those round trips, none refused.

## Cause

A router repeats no call to a witness while one is open, but starts a round twice a second. Each slow witness thus gets only some rounds, and no round has the votes of a majority. Polls had the same flaw.

## Fix

A vote also counts in the earlier open rounds of the same barrier and length, and a poll's answer in the earlier open polls. Their requests are equal, so to the models the earlier request has arrived late.
An extension still counts from the earlier request. No vote counts in a later round, which `VOTES_OF_EARLIER_ROUND` shows to be unsafe.
