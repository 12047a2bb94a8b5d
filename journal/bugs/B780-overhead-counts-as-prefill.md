# B780: The network's delay counts as prefill, so a large fleet preloads only 20% of its workers

- **Status:** fixed
- **Found by:** [the run on 720 workers](../time-table-2.md)
- **Tests:** `TestNetworkAndQueuesDoNotCountAsPrefill` and `TestNoisyLatenciesDoNotMakePrefillLookFree` in `internal/router/prefill`
- **Changelog:** Cutovers of workers that take many requests a second queue half as many requests, or fewer.
- **Upgrade step:** none
- **Cost:** none

## Symptom

At 65% utilization, every cutover queued about 128,000 requests, and the p99 first token was 4.1-5.0 s.

## Cause

Routers reported first-token latency, less one token interval, as the engines' prefill load.

## Fix

They report the prompts' bytes times the measured time for each byte. [prefill-load.md](../prefill-load.md) has the options and the figures.
