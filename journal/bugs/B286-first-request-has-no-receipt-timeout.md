# B286: The first requests on a worker's link wait 35 s if the worker receives nothing

- **Status:** fixed
- **Found by:** a review of fcc7758
- **Tests:** `TestFirstRequestOfALinkLeavesAWorkerThatReceivesNothing` in `internal/router`, `TestFirstRequestAwaitsAReceiptThatIsNotOverdueWhileItArrives` in `internal/net/streamlink`
- **Changelog:** none: it completes the fix of B206, which no release had.
- **Upgrade step:** none
- **Cost:** One more event of 4 bytes on each link to a worker of cluster version 5.

## Symptom

A proxy stopped the bytes from a router to a worker that another router kept busy. If that link had not yet carried a request, new ones waited 35 s instead of 3 s.

## Cause

A worker of cluster version 4 sends no receipts, so the router expected them only after the first had arrived ([B206](B206-one-way-cut-to-worker.md)).

## Fix

The router enables receipts when the worker's status shows cluster version 5, which precedes any request. It tells the worker so at once. Otherwise the worker would
send none while it reads a large first request, and [B224](B224-slow-body-is-restarted.md) would return for that request.

## Verification

Both tests fail without the fix. On real processes the longest of 20 requests fell from 34.6 s to 3.5 s. Without the fix it was 3.4 s if the link had carried requests before.
