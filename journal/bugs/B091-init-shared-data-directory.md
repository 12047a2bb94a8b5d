# B91: `init` accepts two nodes of one machine with one `data_dir`

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestNodesOfOneHostCannotShareADataDirectory` in `internal/provision`
- **Changelog:** `init` and `node add` refuse two nodes with one host and one `data_dir`.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A worker and an origin with one `data_dir` were provisioned without an error.

## Cause

No check compared the nodes' directories.

## Fix

The check compares absolute directories for each host name, and counts every loopback address as one host. A stored description that fails it still
permits `node remove`. Two names for one machine are left to the check at a node's start.

## Verification

Without the fix the test got no error.
