# B301: Output that exceeds a spill link's rate ends its streams

- **Status:** fixed
- **Found by:** a review of fcc7758
- **Tests:** `TestBacklogOfASpillLinkEndsNoStream` and `TestStreamThatOutrunsASpillLinkArrivesWholeAndLetsOthersPass` in `internal/router`; `TestStreamKeepsItsSlotUntilItsWindowAdmitsAllOutput` and `TestHeldOutputCountsAgainstRequestMemory` in `internal/worker`
- **Changelog:** Streams that produce more than a link between two sites carries no longer close that link.
- **Upgrade step:** none
- **Cost:** One small message to the worker for each 32 KiB of a spilled stream. Output that waits counts against the worker's `request_memory`.

## Symptom

A site spilled 64 streams with four choices each, at 500 tokens a second, over a link of 16 Mbit/s. After 4 s all ended with `not_resumable`, although congestion should end no stream. On a fast link all completed.

## Cause

The serving router queued all output, and closed a link whose queue reached 64 MiB. Streams that had caused none of the backlog ended too.

## Fix

Each spilled stream has a window of 64 KiB toward its worker, or toward the third site of a relay. The serving router extends it once
the link to the ingress router has written that output, so it queues at most one window for each stream. The site's own streams have no window.

vLLM generates whether or not its response is read, so the pressure ends at the worker. That holds the output, and the stream keeps its slot until
all is sent. If the held output exceeds its key's share of `request_memory`, only that stream loses its worker.

| Rejected | Reason |
| --- | --- |
| Pause and resume messages | At each resumption the worker would send everything that it holds before the next pause arrived. |
| Not reading the engine's socket | It moves the same bytes into the engine, and its silence looks like a hang to the worker's health checks and to ejection. |
| Holding the output at the serving router | A few routers would hold the backlog of all workers, and slots would go to further streams that the link cannot carry. |

## Verification

Without windows, the first test's stream ends with `not_resumable`.
