# B760: A worker that lacks the memory for a copy locks the files instead, and is killed

- **Status:** fixed
- **Found by:** a worker in a real memory cgroup of 1.5 GB, with versions of 1 GB and a `host_memory_limit` above that cgroup's
- **Tests:** `TestLockingEndsWhenTheFreeMemoryReachesTheReserve` in `internal/worker/hostmemory`
- **Changelog:** A worker locks no weights once the machine or its cgroup is short of memory.
- **Upgrade step:** none
- **Cost:** One read of the memory statistics for each 16 MiB that is locked.

## Symptom

The worker logs that it stages the version on the disk, and the kernel then kills it, or an engine. The rollout stalls.
The default limit has the same fault if engines use more than half of the memory.

## Cause

Only shared memory was checked against the free memory. The fallback locked the same bytes in the page cache, within `host_memory_limit` alone.

## Fix

Locking leaves the same reserve. Otherwise the worker unlocks the version, reports the reason, and hashes the files after each load.
Ranges are locked in multiples of 2 MiB: with 1 MiB, the cgroup's statistics still counted the locked folios as reclaimable, and the check passed.
