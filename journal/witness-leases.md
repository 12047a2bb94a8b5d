# Witness leases

This protocol was modelled in Spin, then run in the simulation, and is now the product's. [docs/promises.md](../docs/promises.md#leases-and-witnesses) describes its use. The rules below name their
Spin variants, and [What was built](#what-was-built) has the decisions and measurements that followed. One part is only modelled: the recovery by a quorum, with its snapshot.

## Problem

Every grant is a Raft write. Before witnesses, with 3 of 5 control nodes down for 60 s, all 12 sites refused every request from 9.3 s on. A longer TTL
only moves the cost: with 75 s, a rollback with one dead router took 77.5 s. A dead router also delays each cutover by up to a TTL,
because early activation needs every holder. A control node in each site survives lost machines, but not a bad upgrade or full disks on all of them.

The design adds two leases to [today's](lease-fencing.md). A majority of *witnesses* can extend a router's lease without the control group.
A *site lease* from a router's own workers lets the leader stop waiting for a dead router. Promise 2 outranks availability in every case.

## Terms

| Term | Meaning |
| --- | --- |
| Witness | One router of each site, named in the log. Its entry is marked once the router is removed, so a new router of that name does not answer for it. Every router runs the witness code; only those who count votes read the set. |
| Quorum | A majority of `witnesses`, and also of `previous_witnesses` if there are any, in the state of the node that counts |
| Barrier | A log entry after which no older state may be extended |
| Promise | The time until which an extension that has this witness's vote can last |
| Seal | A quorum has the barrier. The seal *ends* when the promises that its members made before the barrier have ended. |
| E | 10 s: the longest extension and the longest round. It is a constant, because a witness with an empty disk must know it. |
| upper(d) | `Config.toUpperBound`. The rate ratio must then be known to routers and workers. |

A seal and an extension share a witness, which either refused the extension or reported its promise. So once a seal has ended,
no router has an extension for an older state, or ever gets one. Everything below uses that one fact.

## State

| Owner | Field | Meaning |
| --- | --- | --- |
| Log, and `DesiredState.fencing` | `barrier_index` | The latest barrier |
| | `witnesses`, `previous_witnesses` | The second is empty except during a change |
| | `suspended_sites` | Sites without extensions, which still get grants |
| | `fence_delay` | The longest TTL at the latest commit |
| | `extension_limit` | 6 h by default, so that an outage of 4 h is survived |
| Log only | `sealed_index` | The latest barrier whose seal has ended |
| | `suspension_index`, for each site | The entry since which the site has been suspended, withdrawn or drained without a gap |
| | `Holder.voters`, `Holder.is_blocked` | [Site leases](#site-leases) |
| Witness, in memory | `is_ready`, `state`, `barrier_index` | `state` is the newest one, with the assignments of all sites. In a recovery the barrier is above it. |
| | `promise`, `earlier_promise` | The second is a copy of the first, taken whenever the barrier rises |
| | `fence_bound` | upper(`fence_delay`) from when it first saw the state's wave |
| | `allowance` | The end of extensions |
| Router, in memory | A second `expiry` and `previousExpiry` | Those of extensions, apart from those of grants |

**Only the log is durable.** A witness trusts nothing on its disk, so an old disk, an empty one and an intact one are one case, and no vote waits for an fsync.
The state in a router's `epoch.json` only tells it whom to ask first.

These entries are barriers: each wave's commit, a revocation, a drain or removal of a router or site, a suspension, a withdrawal, each change of the set,
and the start and end of a recovery. So is any other entry after which `CheckGrant` refuses a router that it accepted, or that narrows what a key may do.

## Messages

| Message | Request | Reply |
| --- | --- | --- |
| `Extend`, router to every witness | Incarnation, round number, length = min(TTL, E), and its barrier's position | A vote with the remaining `earlier_promise` and `fence_bound`, or a refusal |
| `Seal`, leader to witness | None: the barrier arrives with the state | `SealReport` in each renewal: `is_ready`, `barrier_index`, the remaining `earlier_promise` |
| `Poll`, unready witness to its peers | A round number | Only if ready: its barrier and the remaining `allowance` |

No message carries a state, which has 6,000 workers at the next size. Each has its sender's log index, and a node that sees a higher one fetches that state once. So a vote needs an equal
barrier of the same history, and a poll's answer counts only once the poller has its barrier. To the models, that is a delay.

A router renews at once after each new state, so the seal's reply is part of the renewal that also acknowledges a release. Its round starts when the
leader proposed the entry `SeenIndex`, as the gate's freshness does. Replies whose rounds are all open form one round.

## Rules

Each rule is followed by the `BROKEN_` variants that fail without it.

### Witness (`witness_seal.pml`, `witness_limit.pml`)

1. It adopts each newer committed state from any node, if `CheckContinuity` accepts it, and each recovery that `enterRecovery` accepts.
   When the barrier rises, it copies `promise` to `earlier_promise`. `EARLIER_PROMISE_SET_ONCE`
2. It votes only if it is ready, the request's barrier is at least its own, and `allowance` remains. It first adopts the request's state, and extends
   `promise` to upper(length). `PROMISE_WITHOUT_MARGIN`, `VOTE_AFTER_LIMIT`
3. It starts unready, with both promises at upper(E). Only the replies of ready witnesses count in a quorum.
   `READY_FROM_DISK`, `RESTART_FORGETS_PROMISE`, `RESTART_WITHOUT_MARGIN`
4. It becomes ready with the state in the response to a renewal that *this process* sent. A pushed state does not count, and neither does a
   recovering group's response. Each such response sets `allowance` to `extension_limit`, from the request. `READY_FROM_PUSHED_STATE`, `READY_FROM_RECOVERING_GROUP`
   If that state names it in neither set, it drops the promises of its start. `PREVIOUS_WITNESS_DROPS_PROMISE`
5. Or it becomes ready by a poll that it *sends* upper(E) or more after its start. Ready peers that are at least half of each set must answer: 2 of 3, or 6 of 12.
   It takes their highest barrier and longest allowance, counted from the request. If an answer has other sets, it polls again with those. Without a set it cannot poll.
   `POLL_BEFORE_WAIT`, `POLL_COUNTS_ITSELF`, `POLL_COUNTS_UNREADY_PEER`, `POLL_KEEPS_ITS_SET`, `POLL_WITHOUT_SET`, `RESTART_RENEWS_ALLOWANCE`, `ALLOWANCE_FROM_RECEIPT`
6. Whoever counts replies discards a round E after its request, and never joins two rounds. The wait for a seal is the longest promise
   of any one quorum, counted from each reply's receipt. `SEAL_ROUND_NEVER_EXPIRES`, `VOTES_OF_EARLIER_ROUND`, `SEAL_BY_MINORITY`, `HALF_IS_QUORUM`, `SEAL_IGNORES_PROMISES`

Rules 5 and 6 make a catch-up from peers safe. When the poll is sent, every round that counted the earlier process is complete or discarded.
If it is complete, the rest of its majority has the barrier, and the poll reaches one of them.

### Router (`witness_cutover.pml`, `witness_gate.pml`)

1. It asks only if its own state names witnesses, and would give it a grant, and does not suspend its site. The witness compares only barriers.
   `EXTENSION_BEFORE_SET_IS_LOGGED`, `SUSPENDED_ROUTER_EXTENDS`, `WITHDRAWN_ROUTER_EXTENDS`
2. A quorum extends `expiry` by the length, counted from the request. It never extends `previousExpiry`. A new wave copies `expiry`
   to `previousExpiry` as today, and discards the open rounds. `EXTENSION_FROM_RECEIPT`, `EXTENSION_COVERS_PREVIOUS`, `ROUND_NAMES_NO_WAVE`
3. A quorum also finishes a pending wave. `notBefore` falls to the later of the quorum's longest `earlier_promise` and any one voter's `fence_bound`,
   both counted from receipt. The log stays in its phase, and the next leader activates the wave. `VOTE_OMITS_PROMISE`, `VOTE_OMITS_FENCE`

A restarted router has no lease. It takes the state from a refusal, asks again, and serves; it need not be ready as a witness for that.
When to ask is free. Asking once half of the TTL is left keeps a healthy fleet, and an election of 2 s, without promises. Any promise delays early activation.
A vote also counts in the earlier open rounds, as if their equal request had arrived late ([B881](bugs/B881-slow-witnesses-answer-different-rounds.md)).

### The fence and early activation (`witness_cutover.pml`)

| Today | Change | Variants |
| --- | --- | --- |
| `commit` | It is a barrier, also for a later wave of one epoch. A seal from before it does not count. | `BARRIER_ONLY_FOR_EPOCH`, `SEAL_BEFORE_COMMIT` |
| `newGrant`: `NotBefore` is the fence | The later of the fence and the seal's end. Without a quorum it is 100 years, and never absent: `applyGrant` of cluster version 5 reads that as 0. | `NOT_BEFORE_IGNORES_SEAL`, `UNSEALED_GRANT_OMITS_NOT_BEFORE` |
| `newGrant`: `PreviousExpiry` ends at the fence | None, even if the seal is late. Routers may be finishing the wave without the leader. | `PREVIOUS_GRANTED_UNTIL_SEAL` |
| `advanceCutover` activates at the fence | The seal must have ended too. A new leader seals again. | `ACTIVATE_WITHOUT_SEAL` |
| `advanceEarlyActivation` needs every holder | The seal must have ended too, because a router with an extension is no holder. | `EARLY_ACTIVATION_WITHOUT_SEAL`, `EARLY_ACTIVATION_IGNORES_PROMISES` |

For availability, the leader commits only while a quorum has answered recently, and otherwise stalls visibly. It begins no early activation that a promise would
outlast. A router that can be extended has [no pause timeout](control-outage.md#when-to-ask). A request that is held without a known `notBefore` needs a timeout and an explicit error.

### The gate, withdrawal and commands (`witness_gate.pml`)

1. `EvaluateGate` counts a site as live if it has a live holder, **or** if it has no `suspension_index`, **or** if `sealed_index` is below that.
   A withdrawal and a surrender skip none of this. `GATE_READS_ONLY_HOLDERS`, `GATE_OMITS_BEFORE_SEAL`, `GATE_OMITS_WITHDRAWN_SITE`,
   `SUSPENSION_IS_NO_BARRIER`, `WITHDRAWAL_IS_NO_BARRIER`, `DRAIN_IS_NO_BARRIER`
2. The leader logs `Sealed` with the barrier's index once that seal has ended. `SEALED_BEFORE_PROMISES_END`, `SEALED_NAMES_NO_INDEX`
3. A revocation, a drain or a removal succeeds once a quorum has it. It need not wait for the promises, which end within one TTL.
   `COMMAND_SUCCEEDS_AT_COMMIT`, `REVOCATION_IS_NO_BARRIER`

Suspension and readmission are safe at any time. The leader should suspend a site that has no live holder as soon as a rollout is incoming, and readmit it at its next grant
or when the rollout ends. A site that stayed suspended could not return during an outage. A dead site then costs one more entry, and a site
that reaches only witnesses costs up to E, both while the version stages.
That suspension needs no `--withdraw-sites`. The site has no report in the log, so it could never pass the gate, and today its lease would have lapsed.

### The witness set and the upgrade (`witness_sets.pml`)

1. One entry sets `witnesses` and moves the old set to `previous_witnesses`. A second clears that, once the seal of the first has ended.
   No other change starts in between. `SET_REPLACED_BEFORE_SEAL`, `SEAL_BY_NEW_SET_ALONE`, `EXTENSION_BY_NEW_SET_ALONE`
2. A fleet of under three sites has an empty `witnesses`. That permits no extension, even while `previous_witnesses` remains. With both empty, every seal
   has ended at once, which is today's protocol. `EXTENSION_WHILE_SET_ENDS`
3. The upgrade is the first change, from the empty set. It needs a new cluster version, so every leader seals. Routers of cluster version 5 keep their grants,
   never ask, and are not named as witnesses.
4. Without a quorum, `site remove` or `node remove --stopped` is the operator's statement that a site or a router is stopped, and stays so until the command ends. Its witness then counts as sealed,
   with a promise of upper(E) from the statement. A drain states nothing. `DRAINED_WITNESS_COUNTS_AS_SEALED`, `STOPPED_WITNESS_HAS_NO_PROMISE`

A false statement breaks promise 2. The leader therefore logs it only if the responsive witnesses are no quorum without that site, and refuses it while a router of the site
renews, or appears in another's `SealReport.heard_sites`.

`endClientIDFence` also waits only for holders. The first set must therefore wait until `ClientIdsOnAnyKey` is true and that fence has ended.
No supported router can change it back. This is not modelled.

### Override and restore (`witness_sets.pml -DOVERRIDE`)

`advanceRecovery` keeps `getLeaseWait`, which covers grants. Before `FinishRecovery` it also needs one of these seals of the recovery's index to have ended.
`RECOVERY_WITHOUT_SEAL`, `RECOVERY_IGNORES_PROMISES`

| Seal | Rule | Variants |
| --- | --- | --- |
| By a quorum | The leader takes the newest state among its own and the replies. Ready witnesses must form a quorum of *that* state, which must name a set. No stopped witness counts. | `RECOVERY_KEEPS_ITS_SET`, `RECOVERY_WITHOUT_SET_SEALS_NOTHING`, `RECOVERY_COUNTS_UNREADY_WITNESS` |
| By all routers | Each one answers, ready or not, **in one round**, or is drained or removed during the recovery as a statement that it is stopped. The leader then waits upper(E). Today's `SettledNodes` never expires, so it is not enough. | `RECOVERY_REPORTS_NEVER_EXPIRE` |

Only the second is built, with each router's reported promise in place of upper(E), as in the model. The first gives the snapshot: that state has every wave that was visible and every revocation that succeeded, unless the fleet had since lost its witnesses by shrinking.
The second is for a backup without a set, and for a fleet that has lost power everywhere. It guarantees no snapshot, so it still needs the epoch records.
After the second, no earlier state is ever extended, so the recovered group starts from the empty set. A restored backup of cluster version 5 must seal too, so the binary decides that, and not the cluster version.

### Site leases

`site_lease.pml`, and `witness_cutover.pml -DSITE_LEASE`. S is 2 s.

1. A renewal names *voters*, which are some of the site's workers, or none. The log stores them in the holder. A router that is about to lose their majority names
   none or others, or asks the witnesses, so a degraded site loses only the shortcut.
2. A router uses its grants only while a majority of its highest grant's voters has voted for a request that it sent in the last S. A request names that grant's index and TTL.
   An extension needs no site lease, and does not replace one for a grant's deadlines. `ONE_VOTE_IS_SITE_LEASE`, `EXTENSION_WAIVES_SITE_LEASE`
3. A worker keeps a promise of upper(S) for each router incarnation. The leader asks it, through another router, to *block* a silent holder's latest grant. It agrees
   only if that promise has ended, and then votes for no grant up to that index. `BLOCK_IGNORES_PROMISE`, `VOTE_FOR_BLOCKED_GRANT`
4. A restarted worker assumes a promise to every router, and votes only once it has run for upper(the request's TTL). It stores nothing.
   `RESTARTED_WORKER_FORGETS_PROMISE`, `RESTARTED_WORKER_WAITS_ONE_SITE_TTL`
5. The leader logs `BlockHolder` once a majority of the holder's voters agrees, and every grant with other voters has expired. Like `ExpireLease`, the entry names the grant, and fails after a later one.
   `BLOCK_BY_MINORITY`, `BLOCK_BY_OTHER_VOTERS`, `BLOCK_IGNORES_EARLIER_VOTERS`, `BLOCK_NAMES_NO_GRANT`
6. A blocked holder is not live for the gate or for early activation, and its `MustRelease` is cleared. **It still counts in `GetLongestTTL`** until it expires.
   Its next grant unblocks it. `FENCE_DELAY_OMITS_BLOCKED_HOLDER`

A dead router then delays a cutover by S and two round trips after its death (calculated). A router that is only cut off from the leader keeps its votes, and is not blocked.

## What was built

| Decision | Why | Rejected |
| --- | --- | --- |
| A barrier follows from comparing the state before and after an entry | No new command can restrict a router without one. | A list of operations. It is still used for which commands wait. |
| A site without a holder is suspended without `--withdraw-sites` | It has no report in the log, so it could never pass the gate, and its lease lapsed before witnesses. The flag would make every dead site stall every rollout. | Stalling: a site that is cut off from the control sites would block a rollback indefinitely. |
| No suspension while the sites with holders are under half of the fleet, or the leader has no quorum | No wave could commit, and most of the fleet would stop for nothing. | Suspending at once |
| `Gate.ExtendedSites` is apart from `Gate.Sites` | The planner and the withdrawals need a report of each site that they read. | Counting them as live sites without a report |
| A silent witness stays if its site has no other router | It may be cut off only from the control group, where it is its own site's seventh vote of twelve. | Dropping it, which is done only if the rest would be no majority |
| The first set needs most sites | During an upgrade, three early sites would decide every rollout. | Any three |
| A process that no set names drops the promise of its start | Otherwise every cutover in a new fleet's first 11 s waits, and so does the recovery of a fleet without witnesses. | Naming witnesses only after 11 s |
| A recovery seals all routers, and clears the set | It waits for every router anyway. A recovered set of mostly lost sites would need `site remove` before the next rollback. | The seal by a quorum, which only adds the snapshot |
| `node remove` refuses a witness that the quorum needs | Its certificate is revoked, so that set could never be sealed or replaced. | Counting it as a statement, which fails as a drain does |
| `node remove --stopped` is the statement for one witness | In a fleet of three sites, two dead routers stalled every rollback, although each site had another. If they had joined and lost their keys, only the removal of a whole healthy site ended that. | Letting the site's other router answer, which is `TWO_PROCESSES_FOR_ONE_WITNESS` |
| `site remove` of a stopped site succeeds without a quorum | With 7 of 12 sites lost, the first removal cannot give one, and a stopped site has no lease to end. | Failing until the last removal |
| A restriction without a quorum fails after 3.5 s, and says that it is committed | A client otherwise retries for 30 s, and then blames the control group. | Refusing before the commit, which keeps a revocation from the sites that can have it |
| Requests queue until the fence if the control group dies in an early activation | A cancellation may have committed. None fails: 40 seeds crash all five nodes within 0.7 s of the commit. | Resuming the old epoch |

Measured in virtual time, with 5 sites, 5 control nodes, round trips of 80-250 ms and default settings, over 40 seeds (`go test ./internal/control/simulation -v -run 'TestWitnessesAdd|TestDeadRouter'`):

| Case | Without | With |
| --- | --- | --- |
| Healthy cutover, from the commit until every router serves, mean; without and with witnesses | 1.17 s | 1.20 s |
| A router dies as the commit is proposed; without and with site leases | The fence, 10 s (calculated) | Median 3.3 s, maximum 5.3 s |

The default TTL stays 10 s. The same fleet ran 20 seeds for each TTL. In the first column a site's routers die just after the commit. In the others the leader crashes, and 5% of messages are lost, 5% delayed and 5% duplicated for 30 s.

| TTL | Cutover with a dead site | Refusals of each router, with witnesses | Without witnesses | Times that a router fell back on an extension |
| --- | --- | --- | --- | --- |
| 10 s | 10.0 s | 0 | 0 | 2 |
| 5 s | 5.0 s | 0 | 0.37 s | 20 |
| 3 s | 3.0 s | 0 | 1.6 s | 47 |

With witnesses, 5 s halves the wait for a dead site and refuses nothing. But a fleet of two sites, or one in mid-upgrade, would refuse at each failover, and each extension can delay the next early activation.

The simulation found no break of promise 2 in the protocol as modelled. It found two stalls that no model covers. In one seed of 2,400, two removals followed
the proposal of the first set before it had applied, so the leader's check missed them, and that set could never be sealed. The state machine now checks too. And during an outage, a site moves its workers off a version
that has no cohort left. The returning leader still had them assigned to it, took them for reloading, and started no further reload. It now follows such a worker's report.

Clearing the set in a recovery opened another gap, which reasoning found. A recovered state has no barrier, so a witness that restarted after the recovery would have voted for
the lost log's states. Its barrier is now at least the lineage's recovery index.

## Several witnesses in a site

With one witness in each of three sites, two routers that stopped together stalled every rollback (B611). The leader cannot tell them from two that extend each other behind a partition.

| Option | Result |
| --- | --- |
| Another router answers for its site | Unsafe: `ONE_NODE_SEALS_FOR_ITS_SITE` |
| A witness votes only under a site lease, so that its workers can block it | Not built. A block must outlast the workers' restarts, and in an outage no log can replace a dead voter. |
| Every router is a witness, with one vote | A site with three routers outvotes two sites with one. |
| Each site has a weight of 9, which up to three routers share: 9; 5 and 4; or 3 each | Chosen. Only the arithmetic of a quorum changes (`witness_sets.pml -DSHARED_SITE`, `POLL_IGNORES_WEIGHTS`). |

The leader names enough routers of each site for nine witnesses, so a fleet of nine or more sites is unchanged. With three sites:

| Routers in a site | Tolerated together, before | Now |
| --- | --- | --- |
| 2 | One witness | Any two routers; or a site, and one of the other sites' two lighter routers |
| 3 | One witness | Any four routers; or a site and any one router |

No quorum system is better in every case. A site and both lighter routers, or a site and two of six other routers, could leave the two old witnesses running, and are now no majority. Losing the heavier router of all three sites still stalls.
On real processes, an urgent rollback one second after two routers died took 1.6 s (`named/two-routers-lost`). Before, it stalled.
On overloaded cores one run took 10.5 s: one router was not blocked before the fence. A router whose workers miss a vote changes its voters, and cannot be blocked for a TTL after that.
Four more runs took 0.9-1.5 s. With a pause of 1.5 s in three workers of one dead router's site, 3 s before the crash, one took 10.4 s.

## Options that failed

A, B and C are witnesses. Spin rejects each variant. The table tells one counterexample in words, and Spin may print another;
`spec/README.md` shows how.

| Option | Counterexample | Variant |
| --- | --- | --- |
| Keep today's fence | A router has an extension and no grant. The commit sees no holder, so its fence is 0. | `NOT_BEFORE_IGNORES_SEAL` |
| Seal during staging, to save time | The witnesses report no promise. A router is extended after the commit, at the old wave. | `SEAL_BEFORE_COMMIT` |
| Serve the old epoch until the seal | The leader sees no quorum, and extends the old epoch. A router gets a quorum, and shows the new one at the fence. | `PREVIOUS_GRANTED_UNTIL_SEAL` |
| Store the barrier on disk | A and B seal. A restarts on an older copy, and votes with C. | `READY_FROM_DISK` |
| Catch up from all peers at once | A seals, restarts, and polls B and C. Then B seals, and the leader counts A and B. A votes with C. | `POLL_BEFORE_WAIT` |
| Wait before that poll, with no limit on rounds | The same, with a slower leader | `SEAL_ROUND_NEVER_EXPIRES` |
| Poll a majority that includes oneself | A and B seal. A restarts, polls C, and votes with C. | `POLL_COUNTS_ITSELF` |
| Any router speaks for its site | One router of site A seals, and another votes with C. | `TWO_PROCESSES_FOR_ONE_WITNESS` |
| Drain the unreachable majority | They keep extending each other's routers. | `DRAINED_WITNESS_COUNTS_AS_SEALED` |
| Omit a withdrawn site once it has no holder | Its router has an extension, and has not heard of the withdrawal. | `GATE_OMITS_WITHDRAWN_SITE` |
| Joint seals, but extensions by the new set alone | Only the new witnesses learn of the change before the log is lost. The recovery seals the old set. | `EXTENSION_BY_NEW_SET_ALONE` |
| A recovering group makes a witness ready | A wave is sealed. A and B restart empty, and then form the recovery's quorum, so the snapshot lacks that wave. | `READY_FROM_RECOVERING_GROUP` |
| Count each router's report once, as today | A reports, restarts, and catches up from B and C. B does likewise. C reports last, and A and B extend the lost epoch. | `RECOVERY_REPORTS_NEVER_EXPIRE` |
| Override beside a running old group | Restarted witnesses get the lost state from it, and extend that. | `OLD_GROUP_KEEPS_RUNNING` |

Three guesses were wrong, and the first search of each showed it:

- **A blocked holder can simply expire.** The next commit then has a fence of 0. The router wakes, gets a new grant, and has a site lease again. That revives its old
  deadline as `previousExpiry`, past the fence.
- **A quorum is a majority of each set that is not empty.** When the fleet shrinks to two sites, the old set keeps extending the joint state, and nobody seals it again.
- **The wait for a seal needs a margin for clock rate.** Its variant could not be made to fail. With rates from 1 to R, a promise of R x length has at least
  R x (length - t) left after t, and that lasts long enough on any clock. The rule was deleted.

## Costs and limits

| Case | Result |
| --- | --- |
| The control group dies during an early activation | Routers that have released queue the moving cohorts until the fence, for up to a TTL. A cancellation may have committed, so they cannot decide sooner. |
| A leader commits, and then reaches no quorum | Its routers hold the moving cohorts from the fence on, and then refuse them. The other side serves the old epoch. |
| Under half of the witnesses are ready during an outage | No poll completes, and extensions stop until the control group returns. With three sites, a restart needs both other witnesses. |
| A witness's machine is lost during an outage | Its site has no vote until the control group changes the set. Its other routers are still extended. |

The protocol adds these assumptions:

- One process at a time has a witness's key, as for a Raft member. A replacement on another machine gets a new key, which is a change of the set.
- An operator's statement that a site is stopped is true, and the old control majority is stopped before an override.
- The seal by all routers reaches every witness. It misses a majority that only the lost log had registered, if no known router reports them.
- A group that has [lost its history](history-continuity.md) can make an empty witness ready with an old barrier, as it can grant that router a lease today.

## What the models leave out

The models are checked separately, and their composition is argued in their headers. `witness_seal.pml` has real rounds, restarts and clock drift for one barrier.
The others use its result, as one witness or as rounds of one step, with exact clocks. The simulation must run them together.

Not modelled: a second change of the set, a second recovery, a change of the TTL, `Relinquish`, and reloads. A worker refuses any other digest, so reloads cannot break
promise 2. To finish them without a leader, a site needs the assignments in the witnesses' state, and a rule that moves its remaining workers once no cohort has their version.
Cohorts that no committed wave has moved stay where they are.
