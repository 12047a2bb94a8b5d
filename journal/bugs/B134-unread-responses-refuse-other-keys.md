# B134: One key's unread responses make a router refuse every key

- **Status:** fixed
- **Found by:** independent testing of 89b7e36
- **Tests:** `TestUnreadResponseBeyondTheMemoryLimitRefusesNoOtherKey` in `internal/router`; `TestMemoryBeyondAKeysShareRefusesOnlyThatKey` in `internal/core/memorybudget`
- **Changelog:** none: the fix of B44 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** by design: a router can exceed `request_memory` by an eighth, and by one response for each key.

## Symptom
One key held 2,229 of 2,048 MiB in unread responses of 1 MB. All small requests of a key with high priority got 503 `router_overloaded`.

## Cause
A response below 1 MiB, and a key's first, was reserved even beyond the key's share. No memory was then free, and every key's share is a multiple of the free memory.

## Fix
What a key holds beyond its share counts against that key alone. Once such memory reaches an eighth of the limit, smaller responses beyond a share are refused too.

## Verification
Without the fix, the other key gets 503 in the first test. `api/unread_responses_refuse_other_keys` exits 0, also with `--small`, `--one-response` and `--control`.
