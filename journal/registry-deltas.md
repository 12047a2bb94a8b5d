# Registry deltas

## Problem

Each router encoded the whole registry for each of its workers while it held the dispatch lock, and each control node did so for each router.
With 6,000 entries and 200 workers, a change each second raised the p99 first token from 59 ms to 4.9 s. The target is a rise of 20 ms.

## Options

| Option | For one changed entry | Result |
| --- | --- | --- |
| Encode once, outside the lock | 444 kB for each worker from each router, and 4.8 ms at the router | Kept for workers of 4536d6f7. Each still decodes one copy for each router. |
| **Deltas** | 170 bytes, and 3.5 ms at the router if it must compare every entry | Chosen, also from control nodes to routers and origins |
| Only the local site and the remote relay groups | A quarter of the entries (calculated) | [Built later](#a-view-for-each-site). The objections were that the relay admits any registered node, and searches all workers for a version that the origins have lost. |
| One registry on a worker, with deltas from any router | | Wrong. Routers skip different changes, and a delta from 5 to 7 omits an entry that changed at 6 and changed back. Each link has its own base, and links at the same state share it. |

The first two rows are `go test ./internal/router/statefeed -run '^$' -bench Publish`.

A control node keeps its last 16 registries, so that a renewal which crosses a change gets a delta too. It forgets them at a recovery or a snapshot, after which an index can name other content.

## Measurements

```sh
go test ./test/scale -run '^$' -bench RegistryChanges -benchtime 1x -workers 20 -routers 2 -phase 14s -executable BINARY
```

One site of 20 workers and 2 routers runs in a registry of 5,800 more, with 3 control nodes and 500 requests/s. **All 27 nodes share 3 cores** of an AMD EPYC VM.
The first token's 50 ms are simulated. Old and new ran alternately. No request failed, and no promise was broken. The figures are the p99 first token in ms.

| Binary | Runs | No change | A drain or undrain each second | An addition or removal each second |
| --- | --- | --- | --- | --- |
| 4536d6f7 | 5 | 58-61 | 295-415 | 373-504 |
| Deltas alone | 3 | 58-60 | 115-130 | 169-198 |
| Deltas, and less work on each node | 2 | 58-61 | 96-99 | 137-138 |

The rise is 38 ms for drains and 76-80 ms for additions and removals, so **this setup misses the target**.

The benchmark's default, 200 workers and 10 routers, ran three times alternately on 30 cores of an AMD EPYC VM. Another fleet's start and first transfer, without requests, shared 18 of them.
No request failed, and no promise was broken.

| Binary | No change | A drain or undrain each second | An addition or removal each second |
| --- | --- | --- | --- |
| 4536d6f7 | 100, 61, 57 | 5,121, 1,976, 1,771 | 4,401, 5,970, 1,768 |
| 14234647 | 62, 60, 58 | 113, 110, 90 | 155, 179, 127 |

The rise fell from 1.7-5.9 s to 32-52 ms for drains and 69-119 ms for additions and removals, which **still misses the target**. The whole benchmark's CPU time fell from 1,039-1,102 s to 393-458 s.

## Wrong guesses

- **That the lock was the whole cost.** With deltas alone, each worker still decoded, copied and indexed all members at every desired state, and sorted every site with two hashes for each comparison.
  The leader scanned the registry at each Raft tick. `controlapi.MemberCache` now compares pointers, which deltas preserve.
- **That log index 0 names no registry.** An empty control node had recorded one under it, and sent a delta to a router that had none. Two existing tests found that.

## A view for each site

The third option was then built. Only an origin searches all workers, and a worker's topology depends only on the first 48 workers of each other site, by rank. So a worker gets those, its own site, the control nodes and the origins:
1,610 of 6,307 entries. A smaller view would need a field for each site's size, which 4536d6f7 ignores. Every source applies the same selection, because links share the base of their deltas.

A profile of real workers also showed that each router's copy of a state counted as a revision, so that ten routers caused ten reconciliations. A worker now decodes equal bytes once.

The default benchmark, with phases of 12 s, ran three times alternately on 30 cores. It measures both changes together.

| Binary | No change | A drain or undrain each second | An addition or removal each second |
| --- | --- | --- | --- |
| 7cf20d5c | 58, 57, 58 | 89, 92, 97 | 156, 176, 194 |
| fb5f196a | 57, 58, 56 | 83, 80, 84 | 136, 142, 156 |

The rise fell from 31-39 to **22-28 ms** for drains, and from 98-136 to **78-100 ms** for additions and removals. Both still miss the target. With [a site's routers on machines of their own](six-thousand-workers.md), drains caused no rise above the noise.

## What remains

The guess that the topology's rebuilding made most of the rise for additions and removals was wrong: three in four no longer cause one. A removal also revokes a certificate, for which each of the 200 workers writes four files
to the one disk. That is the next suspect, and is untested. A router still needs about 10 ms for each change, mostly for its epoch record, and a control node 13 ms.
