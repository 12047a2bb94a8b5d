# B71: One key's large bodies block the queue for every key

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestBodyThatWaitsForMemoryDelaysNoOtherRequest` in `internal/router/dispatch`
- **Changelog:** A request that waits for its key's share of the workers' memory no longer delays or fails other requests.
- **Upgrade step:** none
- **Cost:** none

## Symptom
One key had filled its share of the workers' `request_memory`. A fifth of another key's small requests got 503 on an almost idle fleet.

## Cause
The queue assumes that no request can start if its first cannot. A body that waited for memory headed it, and its age made the router refuse newcomers.

## Fix
Such a body, also of a retry or a resumption, waits in a queue of its key, which precedes no other request. A worker's refusal also kept every
key's large bodies from that worker for 500 ms, and now applies to the refused key alone.

## Verification
Without the fix, the other key's request does not start in the test. `requests/large_body_blocks_wait_queue`, `api/large_bodies_block_other_keys` and their controls exit 0.
