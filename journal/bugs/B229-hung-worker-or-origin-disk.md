# B229: A hung disk of a worker or an origin is not reported

- **Status:** fixed
- **Found by:** a developer's test of ecccb42, on a lead from independent testing of 141606f
- **Tests:** `TestDiskMonitorReportsAHungWriteUntilItEnds` in `internal/node/diskmonitor`; `TestOriginWithAHungDiskIsNotReady` in `internal/origin`; `TestStalledTransferIsAttributedToTheWorkersDisk` in `internal/control/leader`
- **Changelog:** `status` names a worker or an origin whose disk hangs. Such an origin is not ready, nor is one whose disk has errors.
- **Upgrade step:** none
- **Cost:** Every origin writes one byte every 5 s, and every worker and origin fsyncs it every 20 s.

## Symptom

With `fsfreeze` on the XFS data directories of a site's workers, `status` showed no health problem. The next rollout stalled, and advised checking the origins
and the links. A frozen origin stayed ready until the next push, and then reported that no node had sent the manifest.

## Cause

A worker's write probe reported only errors, and a hung write returns none. Origins had no probe.

## Fix

The probe also fails after 10 s, and origins run it too. A full disk leaves an origin ready, because its copies are intact. A stall's message quotes the disk's error.

## Verification

Each test fails without its part of the fix. On real nodes with frozen XFS images, `status`, `model list` and the stall name the disks, and the origin's report cleared after the thaw.
In the same set-up, six simultaneous power cuts of every node (`xfs_io -c shutdown`, directly after a push or a key's revocation) lost nothing.
