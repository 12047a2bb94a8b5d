# B631: The wave of a returning leader drains every worker at once

- **Status:** fixed
- **Found by:** independent testing of failed early activations, before the release of witnesses
- **Tests:** `TestWaveOfAReturningLeaderKeepsItsAssignments` in `internal/lease`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A site that learns of a wave during an outage moves its workers no sooner than 2 s later.

## Symptom

Three sites of six workers were at 65% utilization, and all control nodes were paused for 25 s when the leader proposed a rollback's commit. After their return
no request got a first token for 20 s, and 573 were refused.

## Cause

The commit applied on their return, and the leader pushed the wave before it had confirmed a renewal. Routers still took the control group for lost, so they treated the wave as one that
they must finish, and overrode the leader's assignments until the next wave. With every worker draining, no stream had a target, and each reload waited for its worker's longest stream.

## Fix

A router leaves a new wave to the leader for 2 s, which covers the renewal that the wave causes.

## Verification

In one run, the same case refused none, and its slowest first token took 5.5 s. A pause of 40 s from 150 ms after the commit refused none either, with 10.4 s.
