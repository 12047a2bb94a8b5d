# B293: `node drain --wait` returns while an unreachable router holds a lease

- **Status:** fixed
- **Found by:** independent testing of fcc7758
- **Tests:** `TestDrainWaitOutlastsTheLeaseOfAnUnreachableRouter`, `TestDrainWaitForAWorkerSkipsADeadRouterWithoutALease` in `test/access`
- **Changelog:** `node drain --wait` also waits for the lease of a router that is paused or cut off.
- **Upgrade step:** none
- **Cost:** The drain of a router that has just died waits for up to one lease TTL.

## Symptom

The drain of a paused router exited 0 after 8.5 s, whatever the TTL. With a TTL of 30 s, the resumed router admitted requests for another 21 s.

## Cause

The command read a router's lease only from that router, and skipped one that neither it nor the leader could reach.

## Fix

For such a router it waits until the leader's `has_lease` is false. If the leader omits that field, it waits one lease TTL from the drain.

## Verification

The first test fails without the fix, and the second shows that a lapsed lease delays nothing. The tester's script and its control pass with a TTL of 15 s.
No test has a leader that omits the field.
