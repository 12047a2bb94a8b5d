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

None was built. That worker's slots become free only by cutting its streams, and the queue would otherwise shrink only by refusing requests. A leader that stalled the rollout
after the loss would avoid the queue, but not once the wave has committed, and it would leave a degraded fleet unable to change its version.

## Verification

The five cases failed on ecccb42, and the histories of three were read for their open streams and queues.
