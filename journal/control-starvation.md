# Starvation, slow router disks and the urgent failover

## A leader that could not run

After a pause of 30 s, a leader's first step expired every lease, and showed every router as unreachable, although their renewals were
waiting in its sockets. A pause of 1.5 s canceled an early release that every router had acknowledged.

| Option | Result |
| --- | --- |
| Treat a stall like an election | Under writes that always take 2 s, the grace period never ends, and a dead site blocks the gate for ever. |
| Stop the clock for expiries | The same writes stretch a TTL of 10 s to 90 s. |
| Postpone each timeout by the stall, but leave a holder at most 2 s of running time | Chosen. A dead router expires within 28 s under those writes. |

Fences, grants and report freshness keep strict time. Election timers already counted ticks. The Raft link's idle timeout, the wait before
an override, the prober and a router's pause timeout now discount their own starvation too.

## A router's slow disk

A router waited for its epoch record without a bound whenever it was two epochs ahead of the disk. With an fsync of 40 s, a rollout and an undo made
its lease lapse. A *failed* write had never stopped it, since every other router and worker has the record, so a slow one is now treated alike after 1 s.
Queueing requests until the write ends was rejected: it turns one bad disk into an outage.

## The urgent failover

A leader's silent crash during an early release delayed first tokens by 1.56 s, against a limit of 1.5. Detection, a margin of two
ticks, the pre-vote, the vote and the cancellation's commit ran one after another.

| Option | Result |
| --- | --- |
| Skip the pre-vote | Not built: one follower's lost packet would depose a healthy leader in mid-release. |
| Suspect the leader after one heartbeat | Not built: the same, for a leader that is 50 ms late. |
| Request pre-votes after one missed heartbeat, and let each follower answer when its own timeout ends | Chosen. The margin is then unnecessary too. |

From the crash until the cancellation commits, in virtual time with round trips of 250 ms, 100 seeds
(`go test ./internal/control/simulation -v -run TestUrgentFailoverTime`):

| | Median, s | Maximum, s |
| --- | --- | --- |
| Before | 1.27 | 1.34 |
| After | 1.05 | 1.12 |

On real processes, `gulmora lab run scenarios/faults/early-release.yaml --case released/silent-crash` in alternating runs on a busy
32-core host delayed the slowest first token by 1.49, 1.49 and 1.47 s before, and by 1.18, 1.27 and 1.23 s after.

## A leader that is slow, not dead

`leader/cutover/slow-machine` once refused 142 requests, because a throttled leader was replaced only after the routers' 3 s. A leader that
returns between a pre-vote and the vote wins its followers back, and then loses its term to a candidate that cannot win. Nobody campaigns
again for a whole election timeout. A member that supports a candidate in an urgent failover now ignores the old leader for one campaign slot (375 ms).
The starvation discount was suspected first; it now extends a release only once, by at most 250 ms.

Time until a release has an outcome, with a leader that stops for 0.2-0.8 s at a time, 600 seeds
(`go test ./internal/control/simulation -v -run Throttled -seeds 1200`):

| | Median, s | p99, s | Maximum, s |
| --- | --- | --- | --- |
| Before early pre-votes | 1.04 | 5.50 | 5.77 |
| Early pre-votes | 0.86 | 4.95 | 5.47 |
| Both | 0.82 | 1.58 | 2.40 |

The same race later refused 10 requests in `leader/staging/slow-machine`, where no failover is urgent. The group had no leader for 5.4 s: the two voters with the
longest logs had the last slots, and their first pre-votes only taught them the new term. The rule now applies to every election. With a leader that stops for
1.4-2.2 s at a time, the longest time without a leader fell from 6.0 s to 0.14 s (`TestThrottledLeaderIsReplacedInOneElection`).
