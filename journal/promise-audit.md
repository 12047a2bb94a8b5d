# Promise audit

The lab's checker shares authors and code with the system, so both could have the same mistake. Two models that had
written none of the code checked the promises in turn, with a separate client, recorder and checker: a Python program,
kept outside the repository, that uses the commands, the client API, the logs and the data directories. Its clients are
Python's `http.client`, python-hyper's `h2` and curl.

Neither audit found a violation of the five promises. The first found seven smaller defects, and the second four.
A [third audit](#third-audit) covers waves, canaries, migration, coded transfer, a real engine and upgrades.
A [fourth](#fourth-audit) adds the HTTP/1.1 server, spill over several connections and a site's loss between waves.
A [fifth](#fifth-audit) repeats it after changes to spill, migration and the planner.
A [sixth](#sixth-audit) covers swaps, one-step cutovers, overload and recovery in each phase.
A [seventh](#seventh-audit) follows the changes since b0f0dc2, such as compressed spill and the collection of revocations.
An [eighth](#eighth-audit) follows those from 32857ec to 4c7904c, such as the deferred checkpoint.

## Promises and checks

| Promise | Check |
| --- | --- |
| 1. A response has one epoch, and is labelled | The header and every chunk agree. Every token is recomputed from the original files. |
| 2. Epochs never go back | No request that starts after a first byte of N, or after the exit of N's rollout command, returns less. Each new epoch triggers a probe of every router. |
| 3. Only verified weights are served | Tokens stay correct with corrupt and truncated files, and a restarted worker that is ready has exact files. A version that is corrupt on both origins stalls. |
| 3. Commits survive a minority's crash; epochs never repeat | Each served epoch is in `rollout history` with the same version, also after restarts. None is reused after an override or a restore. |
| 4. A commit needs 70% of each live site | 60%, 62.5% and 66.7% stall or abort; 70% and 75% commit. A stall names its site. Every stored share is checked. |
| 5. A request finishes or fails explicitly | It ends with `finish_reason` and `[DONE]`, one error event, or a 503 with `Retry-After`. A reset needs a kill of that router, or the end of the lab. |
| 5. A site without a lease refuses | Cut-off and drained sites, and all sites without a control majority, return 503 and fail `/readyz`. |
| A name never changes its content; a push needs two origins | Both refusals. Erased origins recover from each other and from workers. |
| A second `lab up` resumes; signals stop every process | After SIGINT, SIGTERM and SIGKILL |
| Responses survive cutovers, worker failures and slow control disks | No failed request in `streams`, `saturation`, `slowdisk`, the sequential part of `cycles`, or at the ingress site of `batches` |
| Cancellation frees a slot; a slow client delays no other; shutdown lets streams finish | The workers' metrics, the neighboring streams and the error codes |
| A repeated `undo` never restores the bad version | Also after an override |
| Commands, flags, exit statuses, JSON fields, headers | Used as an outside program would. No node's log may contain a panic. |

## The checks can fail

In every scenario with traffic, the checker must reject eight mutated records, such as a wrong or missing token, a stale
epoch and an unexplained reset. Three deliberately broken binaries were also run, once each:

| Defect | Scenario | Result |
| --- | --- | --- |
| A release survives the cancellation of its attempt | `attempts` | 252 responses at a stale epoch |
| A batch of tokens counts as one | `batches` | 227 wrong texts |
| Block digests are not compared | `hashes` | 443 wrong texts |

## Scenarios

Each has its own cluster of 1 to 5 sites on tmpfs, with versions of 2 to 12 MB. Most run under open-loop traffic of 10 to
170 requests/s, over HTTP/2 and over new and reused HTTP/1.1 connections.

| Name | Events |
| --- | --- |
| `release`, `fence` | Random kills, pauses and partitions during staging, commit and cutover, with and without early release |
| `attempts`, with three seeds | Each attempt at early release triggers a leader's kill, pause or partition, or a router's pause or partition. Every router is probed every 40 ms. |
| `stale` | The leader's site misses a cutover, and gets requests as it returns |
| `slowdisk` | The leader's fsync takes 0.16 to 6 s during a rollback; then every control node's takes 0.7 s |
| `cycles`, `streams` | Rapid rollouts and rollbacks; three concurrent operators; 90 s streams across five cutovers |
| `gate` | Dead, paused, drained and removed workers; aborts and deadlines; a drained and a cut-off site |
| `disks`, `origins`, `controls` | Erased, restored, corrupt and truncated data directories of every role |
| `hashes` | One inverted bit in each file, mostly at the boundary of a hash segment, with five block sizes and both algorithms |
| `stripes` | A site of 50 workers, of which 20 restart, freeze or lose data during each transfer |
| `restart` | Whole-cluster restarts while idle, staging and around a commit |
| `upgrade` | Data directories that b8cea79 left while idle, staging and in a cutover; its backup; its digests |
| `quorum` | A lost majority; a majority that has forgotten a commit; override; restore from a backup |
| `h2c`, `h2tls` | HTTP/2 errors and limits, a 7-byte window, resets, slow readers, worker failures and shutdown |
| `batches` | Mostly unstreamed responses, local and spilled, while workers and serving routers die and freeze |
| `saturation` | 3,000 responses on a one-thread router that must merge tokens, while one worker dies and one freezes |
| `single`, `refusal` | Workers that hold one version; overload; a frozen worker that refuses late |
| `interfaces`, `tools` | `--empty`, one site, one control node, `node add`, `init`, `demo`, `lab load`, `lab check`, `lab run` |

## Record

| Count | First audit: all 14 runs pass at 1128daf | Second audit: all 26 runs pass at 08e6659 |
| --- | --- | --- |
| Requests | 40,973 | 107,870, of which 74,784 over HTTP/2 |
| Completed | 36,836 | 104,163 |
| Refused with 503 | 3,620 | 3,077 |
| Error events | 0 | 34, all provoked by `h2c` and `h2tls` |
| Reset by a router's kill or the lab's end | 72 | 88 |
| Connection refused | 445 | 508 |
| Tokens recomputed | 569,366 | 4,109,171 |
| Epochs served | 139 | 245 |
| Kills, pauses and partitions | 145 | 448 |
| Of those, at the first, second and third attempt at early release | | 44, 34 and 20 |
| Damaged data directories | 77 | 158 |
| Violations of the five promises | 0 | 0 |

Runs at earlier commits found no violation either. `h2c` and `batches` also passed with the race detector, at 3477643.

## Findings of the second audit

The auditor wrote the last two fixes, so the audit is not independent of those.

| Finding | Fix |
| --- | --- |
| `rollout undo` once exited with "not in the history" after the rollback had been accepted. By the code, a deposed leader had answered. | ff437d1: the client retries |
| A `raft.db` that had lost only free pages to truncation was loaded, and bbolt panicked at a later write. | 2338745: it is reported as corrupt |
| A full worker that froze for 0.85 s and then refused a request used up `queue_timeout`. The request got `no_capacity` although another site had free slots. | 2db9a0c: `refusal` went from 20 failed requests of 40 to none |
| Once the engine type was required, `lab up` could not resume a directory that b8cea79 had written. | 08e6659. A real fleet without `engine.type` must add it, and run `init` again. |

Three failures were the audit's own. A run of 21 clusters on six shared cores starved their control groups, and was
stopped. One client reused a connection whose idle timeout passed while the router was frozen. Another left complete
responses unread for longer than `write_timeout`.

## Review of changed tests

The auditor read the changes to existing tests, scenarios and Spin models from b8cea79 to 08e6659, except those of the
router and intake benchmarks. These raised a limit or shortened a fault:

| Change | Judgment |
| --- | --- |
| The fault of `control-disk/all-slow` ends after 30 s, instead of after the rollout. | Accepted. The first version demanded a commit that the gate's 3 s freshness rule forbids, and no request may fail for three TTLs. It asserted nothing about the rollout during the fault, so 04ffa34 added `named/control-disks-slow`, which requires the visible stall. |
| The limit of `TestSlowSitesDelayOriginSiteByABoundedFactor` rose from 2 to 5.3 times the floor. | Reported. It is now 1.3. |
| A worker may have 27 sources instead of 19. | Accepted: the relay group of a large site grew by exactly 8. |
| The upload limits in `offload_test.go` rose from 2.1 to 2.4 and from 1.15 to 1.3 stripes. | Accepted: a stripe is half as large, so both are lower in bytes. |

## Findings of the first audit

| Finding | Fix |
| --- | --- |
| `node add` failed on every lab cluster, and the documented `rollout undo --urgent` did not exist. | 1b69079 |
| A request just after the first `rollout start` exited got 503 `no_version`. | eb50e26: it waits in the queue |
| After a rollback and then an override, `undo` would restore the bad version. | 94cbe16: it requires `--to` |
| Stalls advised removing healthy workers, and progress showed "0% verified" just before a commit. | 94cbe16 |
| With a C compiler installed, a plain `go build` links libc dynamically. | Unchanged. The README and `scripts/release` use `CGO_ENABLED=0`. |

An erased control node twice took 17 and 22 s to rejoin on an overloaded host. Slow writes reproduce such times
([control-disk.md](control-disk.md#a-slow-rejoin)).

## Not covered by the first two audits

Clock faults, power loss, one-way partitions, 429 responses, malformed HTTP/2 frames, real engines, fleets that mix two
binaries, and hashing on processors without AVX-512. The relay's times and traffic are not measured, only its results.
Faults land near a protocol step, not exactly on it. At these request rates, an ordering error of a few milliseconds could
be missed.

## Third audit

A model that had written none of the code wrote a new recorder and checker in Python, outside the repository. It found no
violation of the five promises, and four defects where two features meet. It wrote their fixes, so it is not independent of those.

Most runs have 3 sites of 5 workers that hold one version, at about 60% utilization, under open-loop HTTP/1.1 traffic on two
keys with client IDs and two without. The checker recomputes every token, and orders epochs for each client ID and among all
other traffic. Probes follow a new epoch to every router. It also checks labels, usage, stream endings, the history, the gate's
stored shares, refusals in a cut-off site, revoked keys and a canary's exposure.

| Scenario (runs) | Events |
| --- | --- |
| `chaos` (3), `commands` (2), `restart` | Random `start`, `undo`, `abort` and `promote`; in `chaos` also drains, and kills, pauses and partitions of leaders, routers, workers and sites |
| `canary` (3), `failedbake` (2) | All five kinds of bad release; a leader's crash in a bake; loss of the control group before the rollback commits |
| `resume`, `llama` | Streams that migrate and resume during rollouts, on the fake engine and on llama-server |
| `coding` (2) | Fine-tunes with corrupt, truncated and deleted bases; killed, corrupt and erased origins; a site below the gate |
| `restore` (4), `override` (6), `reboot`, `access` | Recovery between waves, with stale logs, lowered TTLs, erased disks, a cut-off site and revoked keys |
| `upgrade` (2), `oldbackup` | Node by node from 23dfd9f, with a rollout halfway through each role; a restore of that release's backup |

| Count, in 30 runs at 79a082f | |
| --- | --- |
| Requests | 404,674 |
| Completed | 370,100 |
| 503 `no_lease`; 503 `no_capacity` | 19,943; 657 |
| 401, all for revoked keys | 11,615 |
| Errors of bad releases; error events | 305; 6 |
| Reset or refused by a killed router | 2,048 |
| Tokens checked | 7,149,735 |
| Epochs; waves | 171; 507 |
| Kills, pauses and partitions; damaged data directories | 305; 110 |
| Failed requests during upgrades | 0 of 45,823 |
| Violations of the five promises | 0 |

29 runs passed. `resume` allows no failure, and one stream got the error event: two rollouts had packed its version onto
one worker, which was then killed. Promise 1 permits that, but packing keeps no spare worker for a retired version.

### Defects

| Finding | Fix |
| --- | --- |
| Epoch records took a version as soon as its bake failed. A restore before the rollback committed gave it to every client: 6,209 errors. | The records omit a version whose rollback is staging between waves: 58 errors. |
| An override aborted a staging rollback, and continued the waves toward the rejected version. Found by reading. | Recovery stages that rollback again. |
| `rollout start` during a rollback became a rollback itself. It ignored `--canary`, `--bake` and `--stage-only`, and the next `undo` exited 0 without leaving the version. | It stays a rollout, and with those flags waits for the rollback. |
| Requests on a release that hangs stayed open after its rollback, and kept workers from reloading. 64 reached the client's 90 s timeout, and the next rollout took 105 s. | Routers restart them at the new epoch: no timeout, and 33 s. |

### Checks of the checker, and wrong guesses

The checker rejects seven mutated records in every run. A binary that drops a spilled request's cohort gave 159 stale epochs,
and one that does not hold the first byte gave 10.

- 11 of 24 llama-server streams with the longest gaps differed from a replay. Each took the second-best token at a log-probability
  gap under 0.004. The bare server also diverged in 5 of 8 continuations, so the check now accepts only such ties.
- llama-server sends usage in a streamed text completion without being asked. The bare server does too.
- The first runs starved the recorder, whose bursts then caused 503s. The first upgrade used SIGKILL, and cut one stream.

### Open after the third audit

- An override ends a bake without a verdict if every client already has the version.
- With one resident version, a request just after a fleet's first rollout can get `no_capacity`.
- Not covered: HTTP/2, vLLM, stop sequences, `/v1/responses`, release checks, previews, clock faults and power loss.

## Fourth audit

Another model that had written none of the code extended the third audit's recorder and checker. It found no violation of the
five promises, no panic, and no response that reached the wrong request. It wrote no fix.

That recorder had used a new connection for each request, and most of the checker's rules had never been shown to fail. Traffic now mixes
new, reused and pipelined HTTP/1.1 connections, HTTP/1.0, HTTP/2, chunked and compressed bodies, and cancellations. In every run,
each of the 28 rules must reject a mutated record. The checks also caught a binary that ignores lease expiry, commits at 50%,
recovers without the control nodes' records and reuses a connection with an unread body.

| New scenario (runs) | Events |
| --- | --- |
| `wire` (2) | 4,842 random pipelines of valid, refused and malformed requests, with and without TLS; half-closed, stalled and slow clients |
| `spill` (2) | A site with 8 slots takes all the load during waves and faults; bursts of 60 MB on 8 Mbit/s links |
| `siteloss` (2) | The largest of four uneven sites and the leader fail after the first wave. The site returns during the rollback. |
| `fullbake` (2), `lastrecord` | An override during a bake of all clients; only a control node that missed the override has the last epoch |
| `gate` | 69% of a site stalls, and 70% commits |

| Count, in those 10 runs and 13 of the earlier scenarios, at e6e1046 | |
| --- | --- |
| Requests; completed | 189,398; 165,498 |
| Canceled or half-closed by the client | 3,461 |
| 503 `no_lease`; `no_capacity`; `worker_failed` | 13,672; 212; 82 |
| 401, all for revoked keys | 3,893 |
| Errors of bad releases; error events | 840; 12 |
| Reset or refused by a killed router | 1,728 |
| Tokens checked | 2,912,267 |
| Epochs; waves | 108; 219 |
| Kills, pauses and partitions; damaged data directories | 233; 93 |
| Failed requests during the upgrade from 23dfd9f | 0 of 19,731 |
| Violations of the five promises | 0 |

22 runs passed. `gate` failed because the recorder stopped without waiting for its own last request. The host was overloaded during
`upgrade`: the recorder lagged by up to 14 s, and no rollout needed a second wave. With the corrected recorder, both and `coding` (2)
passed at f04287c, where the upgrade had 18 waves and 0 failures in 27,273 requests. One `wire` and one `spill` run at ea4efea had the
race detector, which reported nothing.

| Finding | State |
| --- | --- |
| A connection closed right after its last stream, so later input reset it. Of about 3,500 pipelines, two saw that, and one lost its response. | Fixed in c414b54 |
| Closing a spill connection for its backlog of prompts also interrupts the streams whose tokens it still delivers. Their resumptions queue behind the same burst. | Fixed in 453c9d2. Before, 3, 11 and 3 streams got the error event in three runs, of 3,000 to 5,900 spilled requests each. |

Three earlier failures were the audit's own: it pipelined past the documented 256 KiB, closed connections under its last requests, and expected
leases in the first 0.2 s after a recovery.

Not covered: vLLM, stop sequences, `/v1/responses`, packet loss, clock faults, power loss, and a base that is large enough to be
evicted from the page cache. A race in the HTTP/1.1 server that ea4efea fixed did not occur in 1,760 large requests before that fix,
so errors with such short windows can be missed.

All 23 runs were repeated at df395d3, after the last fix. They passed, with 194,050 requests, 121 epochs and 240 waves.

## Fifth audit

Another model read the product's changes since 1567484, and repeated the 23 runs unchanged at 1a07e29. It found no violation of
the five promises. It wrote the fix in 1a07e29, so it is not independent of that commit.

| Count | |
| --- | --- |
| Requests; completed | 181,276; 157,635 |
| Canceled or half-closed by the client | 3,364 |
| 503 `no_lease`; `no_capacity` | 13,138; 795 |
| 401, all for revoked keys | 3,828 |
| Errors of bad releases; error events | 879; 11 |
| Reset or refused by a killed router | 1,626 |
| Tokens checked | 2,836,374 |
| Epochs; waves | 111; 218 |
| Kills, pauses and partitions; damaged data directories | 224; 93 |
| Failed requests during the upgrade from 23dfd9f | 0 of 17,337 |
| Violations of the five promises | 0 |

Eight error events followed a site's partition, and three went to deliberately slow clients.

22 runs passed. `llama` failed, and was not repeated: token 2,449 of one stream differed from its replay at a log-probability
gap of 0.031, and the check allows 0.02. A bare llama-server that prefills the same prefix picks the token that the client got, so the
cause is the engine's rounding with its default cache types.

The host was overloaded during `upgrade`, whose recorder lagged by up to 72 s. At 85d4e5f, just before the fix, it lagged by 0.9 s, and
had 15 waves and 0 failures in 27,043 requests. Seven other runs there also passed, `llama` among them.

| Finding | State |
| --- | --- |
| Closing a backlogged spill connection cut healthy streams. | No longer so: the connection stays open, and no stream got the error event in two runs with bursts. |
| The router that takes those bursts now refuses more requests, most of them small. | Open: 552 and 726 responses with status 503, against 96 in one run at e6e1046 |
| Requests that had left a backlog waited for up to 20 s in the queue of resumptions. A stream whose worker then failed timed out behind them, although a slot became free. | Found by reading, reproduced in a test, and fixed in 1a07e29 |
| A slow worker that is alone on its version in its site is never ejected. | Open; found by reading |

## Sixth audit

A model that had written none of the code wrote a new recorder and checker. It wrote the two fixes below, so it is not independent
of those. An earlier audit of the same features lost its records, and is not counted here.

| Promise | Rule |
| --- | --- |
| 1, 3 | Header and chunks have one epoch, and an epoch has one version, also across recoveries. Every token is recomputed: for vLLM, by the auditor's own Llama in NumPy. |
| 2 | For each client ID on any key, and for all other traffic, no request returns less than an earlier first byte or a finished rollout command. |
| 4 | No client gets a version that is stalled at the gate or aborted. Every stored share is at least 70%. |
| 5 | A request ends with `[DONE]`, one error event, or 429 or 503 with `Retry-After`. A reset needs a killed or flooded router. No site answers one TTL after it loses the control group, or for a re-created group. |
| Recovery keeps each client's version | No client moves against the direction of the rollout or rollback, or at all during a pause or a bake. A rolled-back version still needs `--force`. |
| Cutovers, upgrades and updates fail no request; low priority displaces no other | No failure in those windows. `--max-streams` holds, and no lease lapses under overload. |
| `rollout lookup` and usage records | Both agree with what the client got. |

Each of the 12 rules must reject a mutated record in every run. A binary that ignores lease expiry, the hold and the pause of an early release
failed both of its runs, with 36 epochs out of order and 155 responses without a lease.

Fleets have 2 to 4 uneven sites and 4 to 11 workers, mostly at 55-65% utilization, under open-loop HTTP/1.1 traffic.

| Scenario | Events |
| --- | --- |
| `onestep` | A killed leader, worker or router, a frozen worker or a partition, at three offsets in a rollout with swaps and in a late rollback |
| `chaos` | Random `start`, `undo`, `abort`, `pause`, `promote`, canaries and bad releases every 0.2-7 s, over two profiles, with random faults |
| `swaps` | Four vLLM workers with shared prefixes: 30 rapid commands, a killed worker and leader, a skipped tensor, a rollout during an audit, a restore during a rollback |
| `stale` | vLLM starts to keep a stale tensor only after its first check has passed. |
| `overload` | A rollout, a rollback and two kills during a flood of low priority, of normal priority, or of gzip bodies |
| `recovery` | An override, a restore of a current and of an early backup, and a re-created group, in each of 12 phases; control disks from snapshots; a restart of every router and worker |
| `upgrade` | From d2754fa, in the guide's order and in reverse, with a rollout and a rollback halfway through each role; then a restore of the old backup |
| `walk` | [The operator's tasks](#the-operators-tasks) |

| Count | 8f0e406 with the leader's announcement | Repeated at 4f3cee1 |
| --- | --- | --- |
| Runs; failed | 72; 9 | 30; 3 |
| Requests; completed; canceled | 210,537; 181,701; 3,411 | 110,108; 88,196; 1,875 |
| 503 `no_lease`; other refusals | 14,090; 8,340 | 4,990; 13,798 |
| Errors of bad releases; error events | 700; 82 | 112; 23 |
| Reset or refused by a killed router | 2,213 | 1,114 |
| Tokens checked | 4,781,628 | 2,443,753 |
| Epochs; swaps; faults | 394; 972; 367 | 177; 503; 187 |
| Wrong responses, all from faults injected into vLLM | 183 | 27 |
| Other violations of the five promises | 0 | 0 |

In the first column, eight of the nine failures are the first three findings below. The other was the audit's own: it ran a plain `undo` after an override, which
requires `--to`. The docs now say so.

| Finding | State |
| --- | --- |
| In `stale`, 183 responses had wrong tokens in the 34 s until the audit's verdict. | Open, and documented: an audit bounds such a fault of the engine, and does not prevent it. The run had a `swap_audit_delay` of 5 s and a spare worker. The default is 2 min, and a busy fleet waits longer. |
| After a restore of an early backup, `rollout lookup` named a wrong version without its warning, in six runs. A resumed rollout keeps its kind, which had been the only mark of a recovery. A lost rollback also overwrote the period before it. | Fixed in c4eb59e |
| Under a flood of normal priority, a high-priority request was refused, and one router starved beside its sibling. | The routers are even since 0c4a10a. At 4f3cee1 one high-priority request still got `no_capacity` without waiting, which failed that run: open. |
| In that run, requests waited up to 40 s, because a second cutover restarted the 20 s limit. | Fixed in 1feea32: 20.1 s |
| A router that missed the replacement of every control node never found the group. | Fixed in f136c51: the leader announces itself to routers and origins. A worker without any router still depends on its `controls`. |
| A mismatched audit stops every swapped engine at once. In `stale` that refused 40 requests over 22 s. | Kept. Those engines were giving wrong answers, and a rolling restart would prolong that by several starts. The cost is that one faulty machine can cause such an outage, once for each profile. |
| A 10% canary that started on an idle fleet took seven of eight workers. When traffic then began, first tokens took up to 7 s, with 3 s loads. None failed. | Open. With long loads, such a step in traffic would be refused. |

The other two failures at 4f3cee1 were not repeated, and their findings are open:

| Finding | Evidence |
| --- | --- |
| A rollback during an audit can wait for a whole engine start. | In `swaps`, `undo` came 3 s after an audit began, and took 67 s. The leader assigned one worker, and no other until the audited one had restarted. The other three then swapped in under 0.3 s each. |
| A fresh start is trusted. | In that run, the audit's restart met the skipped tensor that was meant for a swap. vLLM started anyway, and gave 27 wrong responses in 12 s. In the earlier run a swap met it, and was rejected. |
| A version without clients can be left on one worker. | In `onestep`, a stream got the error event when its worker was killed 14 s after the rollback. Promise 1 permits that. |

Not covered: HTTP/2, TLS to clients, clock faults, power loss, GPUs, and commits after 4f3cee1. Up to 14 fleets shared six cores, and the
recorder lagged by up to 5.1 s, so these runs measure no latency.

### The operator's tasks

One fleet from `gulmora init`, installed with `deploy/` and the tests' stand-ins for SSH and systemd, under load. Each step follows the docs.

| Task | Result |
| --- | --- |
| Judge a canary | Works. Headless Chromium's first screen at 1280 x 800 shows the shares, a bake without evidence, a healthy and a failing one, and the rollback's cause. |
| Find a user's version | Works, and the pseudonym selects that user's usage records. It was wrong after a restore; see above. |
| Find a worker at half speed | Works in `node list`, `status`, the dashboard and the metrics. |
| Pause and resume | Works across the leader's crash. No client moved, and six of eight workers kept the old version. |
| Update workers | Works for settings and binaries, with a joined worker. A broken binary stopped it after one worker, and a repetition repaired that one. |
| Update 120 workers within 5 engine loads | **Missed**: 5.40 loads in one run of `PREFILL_PERCENT=30 scripts/time-update`, with no failure in 44,215 requests. Clients held a median of 65.6% of the slots, but workers reported 68.3% at the start. After a first batch of 18, three more would need 34 spare workers. The scheduler found fewer, and used four of up to 26. |
| Replace a worker; ephemeral workers | Works. A running worker's name and fewer slots are refused. The replacement ended a stall at 60%. |
| Remove a version | Works: every running worker and origin deleted it. Before that, `model list` counted 0 workers for a retained version. |

## Seventh audit

A model that had written none of the code wrote a new recorder and checker in Python, outside the repository. It found no violation of the
five promises, and wrote no fix.

| Promise | Rule |
| --- | --- |
| 1, 3 | Header, chunks, fingerprint and history agree on one epoch and version. Every token is recomputed: for vLLM, by the auditor's own Llama in NumPy, which must rank it within 0.002 of the best logit. |
| 2 | For each client ID, and for all other traffic, no request returns less than an earlier first byte or a finished rollout command. Probes follow each new epoch. |
| 4 | Every stored share is at least 70%, and no client gets a version that is stalled at 69%. |
| 5 | A request ends with `[DONE]`, one error event, or 429 or 503 with `Retry-After`. A reset needs a killed or paused router. No site answers one TTL after it loses the control group. |
| A revocation holds | The key gets no response from 2 s after the command, also across a recovery. |
| Recovery keeps each client's version | No client moves against the rollout's direction, or at all in a pause or a bake. |
| Cutovers and upgrades fail no request; priorities and `--max-streams` hold | No failure in those windows, and none of high priority during a flood. |
| Usage | A request has at most one record, which agrees with the response. A canceled request's `prompt_tokens` is exact or `null`. |

Each of the 15 rules must reject mutated records, 22 in all, in every run. Fleets have 2 to 4 sites and 4 to 12 workers, except the one worker of `http2`.
Load is open-loop, over HTTP/1.1 and HTTP/2, with compressible and random prompts of up to 3 MB. Their sizes cluster at the limits of compression.

| Scenario (runs) | Events |
| --- | --- |
| `onestep` (17) | Two rollouts with swaps and their rollbacks, each with a killed leader, worker, router or site, a paused worker or router, or a partition; once without faults |
| `back` (6), `full` (2) | Eight consecutive releases and rollbacks; a rollout and a rollback at 80% and 90% utilization |
| `chaos` (12) | Random commands every 0.1-4 s, mostly with random faults and erased disks |
| `spill` (5) | A site with 6 slots takes all the load during rollouts, drains and kills, also on 30 Mbit/s links |
| `overload` (7), `http2` (1), `backlog` (2) | Floods of low priority, normal priority and large bodies; the loss of a third of the fleet in a cutover |
| `recovery` (18) | An override, also from a stale log, and a restore of an early backup, in seven phases. No, one or all routers have erased disks. In four runs only workers have the revocations. |
| `upgrade` (3) | From d2754fa, in the guide's order and in reverse. Old and new routers spill to each other in both directions. |
| `vllm` (2) | Four vLLM workers: swaps, rapid commands, a killed leader and a killed worker |
| `gate` (1), `restarting` (2) | 69% stalls and 70% commits; a rollout while engines restart |

A change to the queue landed during the audit, so the later runs use it.

| Count | db6969a | 128e823 |
| --- | --- | --- |
| Runs; failed | 29; 0 | 49; 0 |
| Requests; completed; canceled | 63,235; 25,387; 1,436 | 107,263; 55,386; 2,528 |
| 503 `no_lease`; 401 for revoked or lost keys | 17,371; 12,433 | 22,431; 14,708 |
| Other refusals; error events, all `preempted` | 5,850; 30 | 10,571; 31 |
| Reset or refused by a killed router | 728 | 1,608 |
| Tokens checked | 843,259 | 1,981,050 |
| Epochs; swaps; migrations; faults | 163; 623; 1,972; 101 | 273; 1,234; 4,901; 200 |
| Spilled bodies under 512 B; under 16 KiB; under 2 MiB; larger | 2,174; 2,022; 265; 29 | 4,455; 4,088; 456; 39 |
| Canceled before any output; those with a prompt count, all exact | 975; 439 | 1,728; 796 |
| Violations of the five promises | 0 | 0 |

The upgrades failed none of 4,453 requests. One further run ended before its traffic began: the recorder expected a first rollout to swap on
workers that hold two versions. Trial runs on starved cores, with a recorder lag of up to 98 s, had timeouts and refusals, and are not counted.

| Finding | State |
| --- | --- |
| On vLLM, one rollout took 76 s instead of about 1 s after a worker was killed. No request failed. | Its logs were not kept. An audit had probably restarted a second worker. With the fake engine and 25 s starts, a rollout took 4.5 s with one of four workers restarting, and 29 s with two. |
| The sixth audit's refusal of a high-priority request under a flood of normal priority | Not seen in three runs |
| `recovery` also passed three times on b0f0dc2, which could briefly serve a revoked key. | The scenario misses that race, even at 190 requests a second. It is no evidence for 07bb26b, only against a regression. |

Not covered: TLS to clients, floods of connections, `/v1/responses`, bad releases, faults inside vLLM, llama-server, clock faults, power loss and GPUs.
`vllm`, `gate`, `http2` and the flood of large bodies ran only at db6969a. Up to nine fleets shared six cores, and the recorder lagged by up to 5.9 s,
so these runs measure no latency.

## Eighth audit

A model that had written none of the code read the changes from 32857ec to 4c7904c, and wrote a new recorder and checker outside the
repository. It found no violation of the five promises, and wrote no fix.

The 12 rules cover text, labels, usage, epoch order after a first byte and after a command, the history, unique epochs, stored shares, a stall at 50%,
stream endings, refusals and a cut-off site. Each rejects a mutated record. Load is open-loop, and half of it uses HTTP/2.

| | Fake engine, 3 sites of 4 workers, three runs | llama-server, 2 sites of 4 workers, one run |
| --- | --- | --- |
| Events | Swaps, canaries and rollbacks; killed, paused, drained and corrupt workers; a killed leader; a paused router; a partition, once of the leader's site | A rollout and a rollback; 19 kills, 16 pauses and 16 drains of workers |
| Requests; completed; canceled | 19,337; 18,545; 418 | 271; 264; 7 |
| 503 `no_lease` at the cut-off site; at the paused router | 205; 168 | 0; 0 |
| Error events | 1 | 0 |
| Tokens checked | 1,610,873 | 73,280 |
| Epochs; swaps | 29; 166 | 3; 0 |
| Attempts that continued a response; migrations | 1,242; 773 | 184; 35 |

**The fake engine cannot reveal a wrong checkpoint**, because it resumes from the token count alone. The evidence for 8cfd624 is therefore the
llama-server run, in which a proxy paced the tokens, and each text had to equal a bare server's. With a binary whose checkpoint omits the pending
text, 17 of 57 responses were wrong. `TestPromptOfAnyLengthMigratesWithOnePrefillAndNoGap` also fails with that defect.
`Sink.Prefetch` (269ab1b) reads only atomics and fields that are constant after dispatch. The race detector reported nothing in 482 further requests.

| Observation | Assessment |
| --- | --- |
| The error event was `worker_failed`, after a kill of the last worker with that stream's retired version. | Promise 1 permits it, as in the third audit. |
| `--canary 20%` reached 27 to 41 of 60 client IDs, and 30-39% of all requests, in four canaries. | The documented limit is on cohorts, and the one whose cohorts were counted moved 41 of 256. With few IDs, exposure can far exceed the flag's value. |

Not covered: overload, so the changes to admission were only read; also vLLM, TLS, router crashes, recovery, bad releases, clock faults and power loss.
