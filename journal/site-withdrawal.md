# Withdrawing a degraded site

## Problem

A site keeps its lease with one renewal in 10 s, but the gate needs a report under 3 s old and 70% of its registered slots. A site
between those two conditions blocked every commit. On 12 sites of 5 workers, an urgent rollback took 93 s with 2 of 5 workers
dead in one site, and 84 s with 3 s more on its round trips. Both ended only when the fault did. A healthy one took 5.9 s.

## Options

| Option | Rollback | Verdict |
| --- | --- | --- |
| Omit the site from the gate, and let it serve | 3 s more than healthy | Breaks promise 4. |
| The operator runs `site drain` | 10.2 s, measured | Nobody undrains it, and nothing checks the load. |
| Stop its grants, and wait for their expiry | 3 s + one TTL; 13.7-14.4 s, measured with routers that get no message | Kept, for routers that do not answer or run cluster version 5 |
| The routers also **surrender** their leases | 6.4 s and 8.0 s for the two faults | Chosen |

A surrender is safe because it names a log index. The router drops its lease, ignores every grant of an earlier entry, and then says so. The
state machine removes a holder only if its last grant precedes that index, so a delayed surrender cannot end a later lease.
The simulation catches each of the three mutations of these rules within 10 seeds.

It has a cost. After `site drain`, a router fails `/readyz` for 9 s while it still serves, so a load balancer moves its clients without a refusal.
After a surrender, clients are refused until their balancer notices: 0 and 5 requests in the two runs, at about 4 a second in that site. The flag is for
emergencies, in which 7 s of a bad version on every site cost more.

## Rules, and the wrong guesses behind them

- **The leader computes the whole set at each review**, from the log and the reports. No command has to undo a withdrawal, so an abort, a pause,
  a recovery and a change of leader need no code of their own.
- **Progress means progress toward the gate.** The stall detector counts any worker's change of state. In a rollback the three surviving workers reload,
  which would have postponed the withdrawal for as long as they did.
- **The 3 s count only while half of the fleet passes.** The first version counted from the site's last progress. After a delay of every site, such as a pause of the
  leader, it withdrew the last half to report again (`TestSiteThatLagsAfterAFleetWideDelayIsNotWithdrawn`).
- **A site waits for the others' transfers.** Otherwise one with dead workers would be out of service from the start of a 140 GB rollout.
  Requiring that *all* blocking sites are stuck was rejected on paper: sites that flap out of phase never are at one instant.
- **Readmission does not wait for the site's workers.** A router that knows the new epoch serves it through other sites. A wait for a loaded worker
  would keep a site with none out for ever.
- **Readmission follows the activation by 2 s.** With resident versions the site would be absent for under a second. No client, and so no
  checker, could then tell a withdrawal from a commit that broke promise 4.

## Measurements

One run each, with emulated round trips of 80-250 ms, on 3 shared cores. No request failed at another site.

| Fault | 12 x 5, 4 s swaps, 65% | `scenarios/faults/degraded-site.yaml`: flag; `--urgent`; leader crash |
| --- | --- | --- |
| Two workers dead | 6.4 s | 5.1; 5.1; 11.9 s |
| Slow link | 8.0 s | 8.2; 8.1; 14.8 s |
| Nothing reaches the site | | 13.7; 14.1; 14.4 s |

## Not done

[regions](regions.md) added the same comparison of load and slots in each region.
