# Staging a version during its push

## Problem

At 4536d6f7 a rollout could start only after the push had registered its version. With 8 GB, the push took 4.2-4.9 s and the staging 5.5-5.8 s,
one after the other. The client read and hashed each byte three times: for the manifest, before sending it, and to find a write through a memory mapping.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| What a rollout stages | Register first; an `uploading` flag in the registry; a target that is not registered | The last. An early registration binds the name to content that may never arrive, or that a changing file has torn. A flag would need a rule in every reader of the registry, including origins' readiness and recovery. Nodes already take the target from the desired state, so workers and routers needed no change. |
| What holds the commit | A check beside the gate; the gate itself | The gate, and the wave's own check. The planner then treats the rollout as blocked without knowing why, so it drains no worker for a commit that cannot come. |
| How a killed push is noticed | Logged heartbeats; the leader polls the origins; renewals in the leader's memory | Renewals, once a second, with a timeout of 15 s that restarts with each leader. Logged ones would fill the audit log. Origins cannot tell a dead client from a slow bucket. |
| Finding a changed file | Hash again; trust the times; compare a checksum | A CRC-32 of each block, taken while it is hashed. The upload's read is the second read, and only the blocks that no upload needs are read for the comparison alone. The origin still verifies the hash. |
| Encoding while hashing, to read once | | Not built. The second read is what finds a torn checkpoint, and a fine-tune's coded blocks would need 55 GB of memory. |
| Staging before the digest is known | | Not built. It needs another identity for manifests, and would save the hashing: 0.5 s of 7 s below. |

One origin can finish long before the other and then be lost. That was harmless while the push confirmed its copies before it returned. Now a commit can follow
the registration at once, so the push also checks both copies, and the registry's origins, directly before it. That costs one round trip.

## Measurements

8 GB of BF16 weights with 1 MiB blocks, from the start of the command until the worker counts toward the gate. The client, one origin and one worker have 10 cores each
of a 32-core EPYC VM, with all files on tmpfs and no link delays. The new code is fb09bfcb, before staging in memory, so the table has only this change.

| Seconds, two rounds | Fine-tune | Urgent fix | Client's CPU-s/GB, fine-tune; fix |
| --- | --- | --- | --- |
| 4536d6f7 | 10.2, 10.7 | 9.6, 10.3 | 3.3, 3.7; 3.1, 3.4 |
| Fewer passes, push and then rollout | 10.2, 11.2 | 9.6, 10.6 | 2.6, 2.7; 2.1, 2.5 |
| `--push` | 7.1, 6.9 | 7.4, 6.6 | 2.6, 2.9; 2.4, 2.3 |

Old and new alternated for three rounds. In the first, the host withheld the VM's processors for 426 s and 142 s in total: the old binary's run exceeded its 200 s, and the new one took
64 s and 15 s in sequence, and 14.7 s and 8.1 s with `--push`.

- The overlap gains 23-39%. What remains is the worker's intake of 2 GB/s, through one file's lock.
- Fewer passes save 21-33% of the client's CPU, and no time here, because the origin's writes limit the upload.
- The client's remaining CPU, in a profile of the hashing and encoding alone: rANS 53%, the three reads (two of the checkpoint, one of the base) 31%, BLAKE3 7%, both checksums 3%.

In virtual time, with the operator beside one origin, and the other origin and two workers behind a link of 1 MiB/s and 160 ms, 40 MiB of random bytes commit after 42.1 s, against 49.1 s in sequence and 40 s for the link alone.

## Wrong guesses

- Hashing looked like the client's main cost, because it ran three times. Removing two of those passes saved only about a quarter; the encoder costs most.
- The far origin and its site's workers were expected to fetch separate copies over one link. They share one, and `TestFarSiteStagesWithinOneTransferOfTheVersion` keeps it so.
- The history identified content by its name. An aborted upload's name can get other content later, so such a rollout keeps its digest, and `--force` applies to that.
