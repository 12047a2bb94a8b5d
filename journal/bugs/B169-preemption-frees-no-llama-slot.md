# B169: Preempting an unstreamed llama-server request frees no slot

- **Status:** fixed
- **Found by:** a lead from independent testing of 141606f, confirmed by a unit test
- **Tests:** `TestRequestIsPreemptedOnlyIfThatFreesItsEnginesSlot` in `internal/worker`
- **Changelog:** A worker no longer ends an unstreamed llama-server request of low priority if the engine would keep its slot.
- **Upgrade step:** none
- **Cost:** While such a worker has a stream, a request of higher priority goes elsewhere or waits in the router's queue.

## Symptom

A full worker ended its newest low-priority request, although that was unstreamed and an older one was a stream. The engine completes a canceled unstreamed request while
any stream has output (B99), so the new request would wait inside it, and the preempted client had lost its answer for nothing.

## Cause

The choice of the preempted request ignored whether its engine holds the slot.

## Fix

Requests that hold their slot are preempted last, and only while the worker has no open stream. The engine then notices within a second. The count that routers see follows the same rule.

## Verification

Without the fix the test's unstreamed request was preempted first.
