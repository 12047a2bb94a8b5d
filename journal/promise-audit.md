# Promise audit

The lab's checker shares authors and code with the system, so both could have the same mistake. A model that wrote
none of the code checked the promises with its own client, recorder and checker: a Python program, kept outside the
repository, that uses only the public commands, the client API and the data directories named in `cluster.json`.

It found no violation of the five promises, and seven smaller defects.

## Promises and checks

| Promise | Check |
| --- | --- |
| 1. A response has one epoch, and is labelled | The header and every chunk agree. Every token is recomputed from the original files. |
| 2. Epochs never go back | No request that starts after a first byte of N, or after the exit of N's rollout command, returns less. Each new epoch triggers a probe of every router. |
| 3. Only verified weights are served | Tokens stay correct with corrupt and truncated files. A version that is corrupt on both origins stalls. |
| 3. Commits survive a minority's crash; epochs never repeat | Each served epoch is in `rollout history` with the same version, also after restarts. None is reused after an override or a restore. |
| 4. A commit needs 70% of each live site | 60%, 62.5% and 66.7% stall or abort; 70% and 75% commit. A stall names its site. Every stored share is checked. |
| 5. A request finishes or fails explicitly | It ends with `finish_reason` and `[DONE]`, one error event, or a 503 with `Retry-After`. A reset needs a kill of that router. |
| 5. A site without a lease refuses | Cut-off and drained sites, and all sites without a control majority, return 503 and fail `/readyz`. |
| A name never changes its content; a push needs two origins | Both refusals. Erased origins recover from each other and from workers. |
| A second `lab up` resumes; signals stop every process | After SIGINT, SIGTERM and SIGKILL |
| Streams survive cutovers and worker crashes | No failed request in `streams`, or in the sequential part of `cycles` |
| A repeated `undo` never restores the bad version | Also after an override |
| Commands, flags, exit statuses, JSON fields, headers | Used as an outside program would |

In every scenario with traffic, the checker must also reject four mutated records: a wrong token, a wrong label, a
missing terminator and a stale epoch.

## Scenarios

Each has its own cluster of 1 to 5 sites, with versions of 2 to 12 MB. All but `tools` run under open-loop traffic of
10 to 170 requests/s.

| Name | Events |
| --- | --- |
| `release`, `fence` | Random kills, pauses and partitions during staging, commit and cutover, with and without early release |
| `stale` | The leader's site misses a cutover, and gets requests as it returns |
| `cycles`, `streams` | Rapid rollouts and rollbacks; three concurrent operators; 90 s streams across five cutovers |
| `gate` | Dead, paused, drained and removed workers; aborts and deadlines; a drained and a cut-off site |
| `disks`, `origins`, `controls` | Erased, restored, corrupt and truncated data directories of every role |
| `restart` | Whole-cluster restarts while idle, staging and around a commit |
| `quorum` | A lost majority; a majority that has forgotten a commit; override; restore from a backup |
| `single` | Workers that hold one version; overload |
| `interfaces`, `tools` | `--empty`, one site, one control node, `node add`, `init`, `demo`, `lab load`, `lab check`, `lab run` |

## Record

| Count | First round: 16 runs, at cda67a3 and 33fd4ba | After the fixes: all 14 scenarios pass at 1128daf |
| --- | --- | --- |
| Requests | 47,527 | 40,973 |
| Completed | 41,836 | 36,836 |
| Refused with 503 | 4,747 | 3,620 |
| Error events | 2 | 0 |
| Reset by a router's kill | 152 | 72 |
| Connection refused | 790 | 445 |
| Tokens recomputed | 608,025 | 569,366 |
| Epochs served | 134 | 139 |
| Kills, pauses and partitions | 139 | 145 |
| Damaged data directories | 77 | 77 |
| Violations of the five promises | 0 | 0 |

## Findings

| Finding | Fix |
| --- | --- |
| `node add` failed on every lab cluster, because it looked for the fleet beside `cluster.json`. | 1b69079 |
| A request just after the first `rollout start` exited got 503 `no_version`. | eb50e26: it waits in the queue |
| The documented `rollout undo --urgent` did not exist. | 1b69079 |
| After a rollback and then an override, `undo` would restore the bad version. Found by reading the code. | 94cbe16: it requires `--to` |
| Stalls advised removing healthy workers that lacked a source or waited for streams to end. | 94cbe16 |
| Progress showed "0% verified" just before a commit whose stored shares passed the gate. | 94cbe16 |
| With a C compiler installed, a plain `go build` links libc dynamically. | Unchanged. The README and `scripts/release` use `CGO_ENABLED=0`. |

Four failures were the audit's own, and its checks were corrected: a race on `cluster.json`, a `lab check` without
a required flag, a repeated push with another chunk size, and the expectation that two erased origins recover a version
that is neither current nor previous.

An erased control node twice took 17 and 22 s to rejoin, at a host load average of about 400. Six later rejoins took
1.6 to 2.8 s. Slow writes reproduce such times ([control-disk.md](control-disk.md#a-slow-rejoin)).

Reading the state machine, coordinator, lease holder, router and worker found no way to break the five promises.

## Not covered

Clock faults, power loss, one-way partitions, 429 responses, HTTP/2 clients and real engines. Faults are timed from
commands, so they land near a protocol step, not exactly on it. At these request rates, an ordering error of a few
milliseconds could be missed.
