# B24: Bytes that change between the worker's hash and the engine's read are served

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestBytesThatChangeDuringAStartAreNeverServed` in `internal/worker/engine/openai`
- **Changelog:** A worker hashes a version's files after its engine has read them, so corruption during a start or a swap is never served.
- **Upgrade step:** none
- **Cost:** By design, each start of a real engine, and each swap of a version that does not fit in `host_memory_limit`, takes longer by one hash of the version, which used to overlap the load. For 140 GB that is 14 s at 10 GB/s from the page cache, and 47 s from a disk of 3 GB/s. Swaps from locked memory are unchanged.

## Symptom

A block changed, with its file's size and modification time kept, while an engine was starting. The engine became ready, and every answer was wrong.

## Cause

The hash began with the engine's process, and could end before the engine's first read. Only inode, size and modification time were compared
afterward.

## Fix

The hash follows the start, and also a swap from files that are not locked in memory. That finds corruption which changes no metadata. A load also
fails if a file's change time has moved, which finds a write that was undone before the hash. Files that versions share by hard links are exempt from
that comparison, because staging and deleting other versions moves their change times.

The monitor of a running engine still compares only the modification time. The documented engines hold their own copy of the weights by then, and a
`chmod` must not restart a fleet. No hash can find a read that returned wrong bytes only once.

## Verification

Without the fix the test's engine loaded. `storage/engine_loads_bytes_changed_after_hash`, `engines/corruption_during_engine_start_is_served` and
their controls pass.
