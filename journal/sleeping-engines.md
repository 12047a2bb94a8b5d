# Sleeping engines on a worker

## Problem

At 4536d6f7 a single-resident worker stopped its engine for every release that could not swap. With 180 s starts at 65% load and no client IDs, such a release stalled,
and so did its rollback. That included a 25-byte template fix. An engine upgrade first needed a restart of every worker, only to learn the command.

## How a worker is told to prepare

| Option | Verdict |
| --- | --- |
| An assignment "start this version asleep", after which the worker returns to the old engine by itself | The first plan, and not built. It needs a replicated field and rules for each of its interruptions, and the last round would sleep and wake twice for nothing. |
| No new instruction: an engine that leaves service sleeps if its version is still named, and a planned version wakes its sleeper | Chosen. Preparation is an ordinary assignment that begins and ends. An abort, a lost site and a rollback are all "assign the other version", which aborts a start. It costs one round trip to the leader for each round. |

The machine gained three states and two actions. Its memory rule needed one change: an engine does not count from the end of its sleep until its wake.

Times from a desired state until the version is ready, in virtual time, with a simulated 20 s start, 3 s sleep and 5 s wake (`internal/worker/sleep_test.go`):

| Change | Without sleep | With sleep |
| --- | --- | --- |
| First load of the new version | 20.3 s | 23.3 s |
| Cutover or rollback after it | 20.3 s | 8.0 s |
| Rollback during the start | 20 s, calculated | 5.0 s |
| A wake that runs out of memory | | 28 s, once for each worker process |

## Decisions

- **A wake is compared with the engine's own fingerprint**, and then with the reference table as a serving engine is. Level 1 restores the engine's own bytes, so it needs no independent load.
  The fingerprint is taken after the start or the swap, never before a sleep, where clients would wait for it.
- **One doubt ends the worker's sleeps**, whatever the version. The causes that are known, such as a driver, missing memory or a missing flag, belong to the machine. A sleeper from before the doubt
  still wakes: its wake is checked, and stopping it would turn a failed cutover on that worker into a start in each direction.
- **The freed memory must exceed half**, and the remainder must fit beside an engine of the same size. A bound relative to the files' size would be wrong for weights that are quantized during the load.
- **The old engine has no timeout.** A timer would save only host memory that nothing else claims, and would turn a late rollback from seconds into a stall. The next rollout evicts it instead.
- **Sleepers share `host_memory_limit` with locked files**, and come first. A second limit would let their sum exceed the machine.
- **A failed start evicts the sleeper only for a committed version.** The sleeper's remainder may be the cause, but for a target the cause is usually the release, and the old engine must be able to return.
- **A reference engine does not sleep beside a serving one.** The [standby](reference-standby.md) is the reverse.

The first version put every drained engine to sleep under `swap_timeout`. The release that is rolled back is the one most likely to hang, so a rollback could have waited five minutes for a sleep, where
a stop takes at most 10 s. A stalled engine now stops, and later copies are limited to four times the worker's longest sleep ([B601](bugs/B601-hung-first-sleep-delays-a-rollback.md)). The health monitor's last check could also reach SGLang
after its release, which crashes it. Checks now count as requests of the instance.

## Templates and generation defaults

They no longer count toward the profile of an engine whose swap applies them. That changes every such profile's digest, which would have lifted stored bans as in
[B460](bugs/B460-upgrade-lifts-a-swap-ban.md). A worker therefore copies a ban from the digest with those files to the digest without them.
A swap that changes them is followed by the chat probe, which swaps had omitted. A rejected chat is the release's fault, so the engine swaps back and does not restart.

`scenarios/cutover/template-fix.yaml` has 6 sites of 10 workers at 65% load, with simulated 180 s starts, 4 s swaps and 15 s loads of a reference. Three runs on three shared cores took
19.2 s, 27.0 s and 19.2 s, and their rollbacks 8.9 s, 10.1 s and 8.5 s. No client's request failed. The reference's load is 15 s of that. The cores were saturated, and in the second run two elections
canceled the early activation, which cost 9 s. The previous release was not run, because its lab cannot give a version a template.

## Engine upgrades

| Option | Verdict |
| --- | --- |
| The release file or the control group names the program | Rejected. Whoever may push a version, or start a rollout, could then run any program on every worker. |
| A directory with a file for each engine | Not built. It is a second place for settings, which `gulmora init` and the settings' hash do not know. |
| The worker reads its configuration file again | Chosen. The authority is unchanged, because whoever writes that file chooses the program at the next restart anyway. |

A name is never redefined while the worker runs. An engine is inspected after its start, so a command that changed meanwhile would give it the profile of a program that it does not run.
Content is applied only after two equal reads, because a truncated list of arguments can be valid, and would then keep its name.

The first trial as a user, with the deploy scripts, found no fault in the worker, but two in the steps. `node update`, which the deployment guide teaches for any setting, restarts every worker for the new command.
And the documented loop over `install-node` ran one SSH session at a time, and returned before a worker had read the file.

| Option | Verdict |
| --- | --- |
| `node update` detects settings that need no restart | Rejected. It would have to tell the activation not to restart, and a user's own `--activate-command` that ignored this would restart 16 workers at once, whatever the load. |
| `node update --no-restart` | Chosen. It waits for each worker's hash of its settings, and names those that need a restart after all. Three workers took 3 s. |

`TestEngineUpgradeAndItsRollbackRestartNoWorker` follows the steps under traffic, with a mock of SGLang that sleeps. No process of the fleet restarts, and the rollback starts no engine.

## The random test

The model of [the life cycle](engine-lifecycle.md) now also sleeps, and changes the planned version among those that may be asleep. Without that second step, 1,000 seeds had only 22 wakes.

| Rule removed | Failing seeds |
| --- | --- |
| No sleep after a failed one | 155 |
| Only a validated engine without a stall sleeps | 154 |
| A start waits for the exit of a stopped sleeper | 69 |
| Sleepers fit in host memory | 45 |
| One sleeper beside the awake engine | 15 |
| The table's rejection stops a sleeper | 12 |
| A version with a sleeper takes no other engine for a swap | 12 |
| A wake waits for the end of the sleep | 11 |
