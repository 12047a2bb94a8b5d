# B65: On busy cores, each new leader retries the early activation

- **Status:** fixed
- **Found by:** a run of `scenarios/waves/high-utilization.yaml` on 7 cores
- **Tests:** `TestEarlyActivationIsSuspendedAfterTwoElectionsInterruptIt` in `internal/control/leader`
- **Changelog:** After two elections interrupt early activations within a minute, waves wait for their fences for a minute, so busy cores cannot cause a series of elections.
- **Upgrade step:** none
- **Cost:** After two such elections, each wave of the next minute takes one lease TTL longer (from the design).

## Symptom

On 7 cores that were 87% busy, five leaders were elected in 17 s, leases lapsed, and six requests were refused.

## Cause

During an early activation, followers replace a leader after two missed heartbeats. Each new leader tried again, up to three times in each wave, and was deposed in turn.

## Fix

Every member counts the changes of leader that it sees during an attempt. The second within a minute suspends early activation for a minute.
Neither of the two fixes that had been proposed was taken. Without any retry after an election, a plain crash misses the 7 s of `scenarios/faults/early-release.yaml`. A leader's own starvation says nothing about the next leader's.

## Verification

Without the suspension the test fails. The test elects a new leader at each attempt.
`scenarios/waves/high-utilization.yaml` then passed once on 7 cores, with no failure in 124,320 responses. It failed only in some runs before, so that does not show that the two remaining elections keep every lease.
