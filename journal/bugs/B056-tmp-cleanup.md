# B56: The clean-up of /tmp restarts every {socket} engine

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestPrivateDirectoryIsLockedAndNeverOld` in `internal/worker/engine/openai`
- **Changelog:** The periodic clean-up of /tmp no longer deletes a running engine's socket and plugin.
- **Upgrade step:** none
- **Cost:** none

## Symptom

`systemd-tmpfiles` deleted the socket of every engine that was older than its age limit, and the worker restarted them.

## Cause

The engine's private directory is in /tmp, and nothing marked it as in use. Under `PrivateTmp` the cleaner does not recognize the socket's path as
bound.

## Fix

The worker holds a `flock` on the directory, which `systemd-tmpfiles` honours, and renews the files' times each hour for cleaners that do not. The
data directory is no alternative: a socket's path is limited to 108 bytes, and a worker starts engines on a read-only disk.

## Verification

Without the fix the test could lock the directory. `dependencies/tmp_cleanup_stops_all_engines` and its control pass.
