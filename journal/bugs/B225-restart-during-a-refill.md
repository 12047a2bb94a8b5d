# B225: One restart makes a refilled origin ready while its peer is cut off

- **Status:** fixed
- **Found by:** independent testing of fcc8335
- **Tests:** `TestEmptyOriginIsNotReadyWhileAnotherHidesItsCopies` in `internal/origin`
- **Changelog:** none: it completes the fix of B221.
- **Upgrade step:** none
- **Cost:** An empty file, `refilling`, in a new origin's data directory.

## Symptom

An origin with a new disk waited for a silent peer, as B221 requires. After a restart it was ready, and the peer's replacement lost an unregistered push.

## Cause

Each start decided anew whether the disk was empty, and the origin had fetched the registered versions by then.

## Fix

A file records the empty start. The origin deletes it once every registered origin has answered, and it has their unregistered copies.

## Verification

The test fails without the fix. `recovery/restarted_empty_origin_is_ready_while_peer_is_cut_off` and its control pass.
