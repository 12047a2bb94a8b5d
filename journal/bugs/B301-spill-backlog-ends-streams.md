# B301: Output that exceeds a spill link's rate ends its streams

- **Status:** open
- **Found by:** a review of fcc7758
- **Tests:** `TestBacklogOfASpillLinkEndsNoStream` in `internal/router` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** Once 64 MiB of stream output waits for a link between two sites, the link closes, and its streams that cannot resume end with `not_resumable`.

## Symptom

A site spilled 64 streams with four choices each, at 500 tokens a second, over a link of 16 Mbit/s. After 4 s all ended with `not_resumable`, although congestion should end no stream. On a fast link all completed.

## Cause

The serving router queues all output, and closes a link whose queue reaches 64 MiB. Streams that have caused none of the backlog end too.

## Fix

None was built. A higher limit only postpones the end, and without one the router runs out of memory. Ending only the fastest streams still ends streams.

A fix needs flow control for each stream, on the spill link and on the worker's link, and engines that stop generating for a reader that pauses. Not reading a worker's link would stop its streams for the site's own clients too.

## Verification

The symptom and its control are from real processes. With 50 MiB of output instead of 80 MiB, the test's stream completes.
