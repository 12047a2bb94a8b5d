# B80: `node drain --wait` returns while a router still admits requests

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestDrainWaitOutlastsARoutersLease` in `test/access`
- **Changelog:** `node drain --wait` returns only once a drained router can start no stream.
- **Upgrade step:** none
- **Cost:** the wait for a router takes up to one lease TTL, by design

## Symptom

The command returned after 2 s, and the router served for 7 s more.

## Cause

It waited for a moment without streams, but a drained router serves for the rest of its lease.

## Fix

It also waits until the router reports that its lease has ended.

## Verification

Without the fix the test's request was served. `operator/drain_wait_returns_while_router_admits` and its control pass.
