# Migration and queueing in a cutover

## Problem

A one-step cutover packs about every open stream once, and each move is a prefill. The router withheld a stream's tokens for 400 ms while
the target started. With one prefill at a time and prompts of 1,150 tokens, a prompt takes 150 ms and waits behind others, so most targets
were late, and each miss wasted a prefill. Queued requests were refused after 3 s, and each site served only its own queue.

## Hiding the prefill

Both engines decode at the same rate, so a target that starts late never catches up with a source that keeps serving.

| Option | Prefills | Needs | Verdict |
| --- | --- | --- | --- |
| Withhold until the target answers | 1 | A prefill under 400 ms | The old design |
| Warm the target's cache, then start again | 2 | A prefix cache, and an idle engine at the second start | Kept for prefills above 2 s on engines that report cached tokens |
| Slow the client until the target's tokens match the source's | 1 | Greedy decoding | Not built: most clients sample. |
| Cancel the source once the target has a slot | 1 | Nothing | Not built: a drain would take 0.4 s, but a target that cannot resume would cut the stream. |
| Let the source run ahead, and pace that reserve over the prefill | 1 | An estimate of the prefill | Built |

A pause of 300 ms at 20 tokens/s yields six tokens, which cover 2.1 s. What is left of the reserve goes to the client at the switch, so a
large one adds no delay to the response. It only delays the drain, by a fifth of its coverage. The cost is that the client gets about 3 tokens/s
during the prefill.

The first version reserved a slot while the reserve filled. That was dropped before it ran: other routers cannot see such a slot. A full reserve
passes tokens at the source's rate, so a stream can wait for a target at no further cost.

## The first drain

A rollback ends when the slowest site has swapped one worker, so that drain matters most. A simulation in virtual time had two real dispatchers
and ten engines at 65% utilization and 30% prefill, and drained three at once. The figures are the median and the 90th percentile of 50 to 100 seeds, which
vary by about 0.1 s.

| Change, alone | First worker | Second |
| --- | --- | --- |
| None: fewest streams first, 200 ms of backlog for all | 1.67; 2.11 s | 2.14; 3.05 s |
| Later workers wait while an earlier one has a stream to start | 1.20; 1.71 | 1.99; 2.69 |
| They use only idle engines instead (kept) | 1.32; 1.85 | 2.07; 2.69 |
| The worker with the shortest prompts first (kept) | 1.44; 1.89 | 1.96; 3.04 |
| No backlog limit for the first worker (kept, as 600 ms) | 1.48; 2.03 | 2.17; 2.80 |
| Requests in prefill restart at once (kept; 2% fewer prefills) | 1.59; 2.01 | 2.17; 2.84 |
| A reserve for 3 queued prompts, not 6 (5 kept; overruns 0.1% to 0.6%) | 1.46; 2.05 | 2.15; 3.15 |
| Longest prompts first | 1.62; 2.24 | 2.33; 3.26 |
| Least backlog in place of name order | 1.58; 2.16 | 2.20; 2.70 |
| All that were kept | 1.08; 1.38 | 1.78; 2.64 |

The third worker takes 2.6-2.9 s in every variant, against 2.3 s for the prefill alone.

Two guesses failed. Giving the 600 ms to whichever worker led a pass, not only to the first, let the second worker overtake the other router's last
stream (1.53 s). Sizing the reserve by the size-weighted mean prompt cut overruns from 0.8% to 0.2% with heavy tails, but cost the first drain 0.1-0.3 s,
and one huge prompt inflated every reserve for the next 256 requests.

## Queueing for prefill

The first run of `cutover/one-step.yaml` on six sites had a longest first token of 7.9 s. The first new workers had free slots, so each took 32 requests, which is 5 s of
prefill, while workers that were ready a second later idled. Requests now wait at the router while every engine has 300 ms of its prefill.

| One run each, on an overloaded host | p99 first token | Longest | Migrations for each open stream | Overruns | Longest gap |
| --- | --- | --- | --- | --- | --- |
| Queueing for slots only | 4.9 s | 7.9 s | 0.95 | 0 of 2,295 | 362 ms |
| Also for prefill | 2.9 s | 4.3 s | 0.9 | 0 of 2,174 | 382 ms |

A worker still gets one request every 2 s, because the backlog of a version that hangs never falls, and its bake needs samples.

## One order across sites

A site with a queue offered no slots, so a site without the new version starved. Offering each freed slot to the site with the oldest request would idle it for a
round trip. An old request therefore joins the other router's queue, with its age.

A simulation in virtual time had six sites of two real dispatchers, and engines that became ready as after a commit. The figures are means over 8 seeds.

| Transfers | 50th longest first token | Longest |
| --- | --- | --- |
| None | 3.87 s | 5.64 s |
| Up to 2 s at the other router | 3.08 s | 4.36 s |
| Up to 0.6 s | 3.07 s | 4.34 s |
| The same, to a random peer weighted by gain | 3.08 s | 4.29 s |
| The same, with half the threshold and 2.7 times the rate | 3.10 s | 4.50 s |

On twelve real sites, a few requests waited 2-3 s longer than the rest and were then served locally, which is what an expired transfer would cause. The simulation did not
reproduce that with twelve sites either (4.56 s at 2 s, 4.47 s at 0.7 s). The limit is 0.7 s because that costs nothing and bounds such a loss.

## Streams that cannot migrate

Only the engine's adapter knows whether a request can resume. A copy of its rules in the router's parser would drift, and could not know the engine. A restart after
the first output would repeat the prefill. The router instead marks requests for workers outside the first pool, and the adapter refuses before
the prefill, for one round trip in the site.

The fake engine drew `resumable_fraction` for each attempt, so a refused stream would have had a second draw, and 9% instead of 30% would have been unmovable. The draw now
follows the response's ID.
