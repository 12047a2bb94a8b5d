# What an operator sees of a release and of a worker

## Problem

A trial with real engines found that the dashboard showed the same timer for a healthy and a failing canary, that nothing said which
version a complaining user had had, and that a worker at half speed was visible only as its site's p95. Routers eject only at 2.5 times the median.

## Which version a user got

| Option | Result |
| --- | --- |
| Search the usage records | They are on 24 machines, and a router keeps about 25 minutes of them at 1,700 requests/s. Kept for the exact answer inside a wave. |
| Log each wave's commit, activation and lagging cohorts | Chosen. One bitmap of at most 33 bytes and two times for each wave. |

The fence is on a monotonic clock and routers move at different instants, so the answer inside a wave is "either". On three local sites a wave
lasted 11-16 ms. A test compares the history with a lease's real admissions through a rollout, an undo and another rollout.

The pseudonym is keyed with the API key's digest. The existing hash of the client ID was rejected, because anyone with the records could test
e-mail addresses against it, and a new fleet-wide secret would have needed distribution, backup and rotation.

## A slow worker

Routers already measure each worker's token interval for ejection, in windows of at least 16 tokens. The reported figure is the median of 15
windows, so one pause does not count. Workers are compared within a site and a version, because hardware differs between sites and speed
between versions. The lower median makes the slower of two workers stand out. A worker with 50 ms between tokens, beside three with 25 ms, read 0.501.

The first-token latency is not compared: its mean depends more on the prompts than on the worker.

## Pausing

A pause reuses the plan of a bake: the new version keeps only the workers that its clients need, or that the old one could spare. A paused bake
must not pass, because with no wave left that would end the rollout and unload the old version.

## The dashboard

The first layout had every health problem above the versions. At 390 px, three problems pushed the bake's evidence off the first screen, so the
list now has a height limit and a count. An address that survives a restart was rejected: another local user could bind the port meanwhile,
and learn the secret path from an open tab.

## The estimate during a bake

On 12 workers at 64%, one of six walks saw the dashboard estimate 4, 5, 8, 6, 4 and 3 waves in consecutive seconds. Each was one plan's forecast, which follows
a rise of the load at once. The earlier test had 60 workers, whose load is too steady to show it. During a bake or a pause, the status now has the mean of about 30 s of forecasts.
