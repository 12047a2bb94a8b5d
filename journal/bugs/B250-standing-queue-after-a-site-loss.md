# B250: After the loss of a large site in a cutover, a queue stands for over a minute

- **Status:** open
- **Found by:** a review of ecccb42
- **Tests:** `TestQueueEndsAfterTheLossOfTheLargestSiteInACutover` in `internal/control/leader` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If the loss of a site during a one-step cutover leaves the others at about 85% utilization, first tokens can take 5-13 s for over a minute.

## Symptom

Five of the ten `largest-site` cases with swaps in `scenarios/cutover/faults.yaml` end with requests that have waited over 5 s. None is refused.

## Cause

It is not the host: the load model shows it in virtual time. The survivors have 336 slots for about 290 streams, and the reloads leave a queue of 180-260 requests.
The old version's longest stream then keeps one worker for up to 90 s. The other 312 slots are nearly all busy, and shorten the queue by one or two requests a second.

## Fix

Five changes were built in the queueing model, and none ended the queue. Each ran 30 cases: the test's six seeds, with the loss 1, 4, 7, 9 and 19 s after the start.

| Change | Cases with a delay of 5 s or more, 65-75 s after the loss | Cost |
| --- | --- | --- |
| None | 5 | |
| Drains start 2.4 s before there is room for their streams, instead of 0.8 s | 5 | The mean of the longest delays rose from 4.8 to 5.5 s. |
| Drains start 0.2 s before | 8 | |
| The old version keeps no reserve | 5 | Its streams may have no worker to resume on. |
| A plan may use only 25% of the queue timeout | 4 | Three rollouts had not completed. |
| The old version's streams are cut while over 40 requests wait and it has at most half of the workers | 2 | 1,135 streams were cut. |

Most of the queue is the reloads themselves. Each of the 14 workers serves nothing for at least 4.6 s, which is the work of about 147 requests, or 5.4 s of arrivals, and only 14% of the slots are idle.
Without client IDs, all clients move at once, so the reloads cannot be spread over a longer time. A stall avoids the queue only before the wave has committed, and leaves a degraded fleet unable to change its version.

No plan avoids it without ending streams. The reloads (1,550 slot-seconds), the last old worker (24 slots for 60 s, or 1,440) and the 170 requests that queue while the lost site's leases expire (1,790)
need 104 s of the 46 idle slots. Drains that [start earlier](../cutover-queue.md) change only the first term, by a tenth.

The third term has one alternative: the preloaded workers swap back while the gate is blocked, and later forward again. For five workers that costs 1,100 slot-seconds, so the least sum is 4,090, or 89 s.
The test asks for a short queue after 65-75 s in six seeds. By then random arrivals and lengths have added a standard deviation of 2.6 s of delay.
Giving the queue [the workers that old streams do not fill](../cutover-tuning.md) does not help, because only one is left. The worst seed still has 7.7 s.

## Verification

The five cases failed on ecccb42, and the histories of three were read for their open streams and queues. The five changes ran only in the model, and none refused a request.
