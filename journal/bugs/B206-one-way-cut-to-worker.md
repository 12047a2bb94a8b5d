# B206: Requests wait 40 s on a busy worker that receives nothing from their router

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRequestLeavesAWorkerThatSendsButReceivesNothing` in `internal/router`
- **Changelog:** A router avoids a worker that no longer receives its requests, and restarts those after 3 s.
- **Upgrade step:** none
- **Cost:** A worker confirms each request with about 6 bytes in its next frame. A worker of 141606f does not, and is not checked.

## Symptom

A proxy stopped the bytes from a router to one worker, and passed the other direction. Of 40 new requests, 13 waited over 5 s, and one 39 s.

## Cause

A worker with open streams sends tokens and heartbeats by itself, so it was never silent. Only its own timeout of 30-40 s closed the link.

## Fix

Requests to a worker ask for a receipt. If none arrives for 1.2 s while some are due, the router avoids the worker. After 3 s it restarts the
unconfirmed requests. Any receipt restarts that time, and a worker also sends them while it reads a large body ([B224](B224-slow-body-is-restarted.md)). The link stays open, because its streams still flow.

## Verification

In `requests/one_way_cut_to_busy_worker`, the longest wait fell from 39.2 s to 3.2 s. The test fails without the fix. A cut at the level of packets was not tested.
