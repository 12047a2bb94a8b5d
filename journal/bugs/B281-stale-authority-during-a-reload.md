# B281: A node accepts a dropped authority while another connection reloads its files

- **Status:** fixed
- **Found by:** an intermittent failure of `TestEphemeralWorkerThatMissesARotationSaysWhyAndJoinsAgain`
- **Tests:** `TestGetWaitsForAConcurrentReloadUnlessItHangs` in `internal/file/reload`
- **Changelog:** A replaced certificate or authority also applies to connections that arrive together.
- **Upgrade step:** none
- **Cost:** If the disk hangs, connections wait once for up to 1 s.

## Symptom

Two seconds after `rotate-ca finish`, a worker with a certificate of the dropped authority registered, in 3 of about 25 runs of its package.

## Cause

Files are reloaded by the first use after a second. A concurrent use did not wait for that reload, and took the previous content, however old. The test starts two workers together.

## Fix

A concurrent use waits for the reload, for at most a second from its start.

## Verification

The new test fails without the fix. The failing test is unchanged. Only one of its three failures was read in full; the logs of the other two have the same timing.
