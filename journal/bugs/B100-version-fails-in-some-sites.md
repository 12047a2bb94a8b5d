# B100: A version that fails in some sites takes their workers

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestVersionThatFailsInSomeSitesMovesNoClient` in `internal/control/leader`; `TestOneStepWaitsForTheFirstReloads` in `internal/control/planner`
- **Changelog:** No client moves while a version has only failed in some site.
- **Upgrade step:** none
- **Cost:** One faulty worker can delay the first wave by two reloads, and that wave waits for the slowest site's first worker (from the design).

## Symptom

The one worker that tried the version in each of two sites failed. The gate passed at 75%, and their other workers then unloaded the old version.

## Cause

The gate and the plan assume that every untried worker will load.

## Fix

In a site with a failure and no success, another worker tries before any wave, and three failures stall the rollout. The first wave of a rollout also waits for each site's
first worker while that is about to finish, because later loads skip the checks.

A site that gets no worker of the first round is not tried before the wave, as with one worker a site or very high load. That is B142.
`--urgent` does not wait either.

## Verification

The first test above fails on the code before the fix.
`rollouts/version_failing_at_some_sites_takes_their_workers` passes, also with `--bake`. `rollouts/release_failing_checks_at_some_sites_is_served` still failed with the first
rule alone, and passes with both.
The control of the first script passes; the others were not run.
