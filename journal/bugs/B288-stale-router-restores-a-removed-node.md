# B288: A stale router makes a restore register a removed node again

- **Status:** fixed
- **Found by:** independent testing of 7b112ea6
- **Tests:** `TestStaleRouterRestoresNoNodeThatANewerRegistryLacks`, `TestNewerRegistryDropsNoOriginThatItCannotKnow` in `internal/control/leader`
- **Changelog:** An override or a restore no longer waits for a removed origin, router or worker that only an outdated router had recorded.
- **Upgrade step:** none
- **Cost:** A recovery stores the names that it has restored, from cluster version 5.

## Symptom

An origin was added after the backup, and removed while one router was down. After a power loss that router reported to the restore first. The recovery registered the origin and waited for it, and no site served until `node remove`.

## Cause

Each newer registry added its nodes, but none took back what an older one had added. The result depended on the order of the reports. B228 had extended this from routers and workers to origins.

## Fix

The recovery keeps the names that only a router's record has registered, and a newer registry that lacks one drops it. That records no removal, so both orders give the same registry.
A node stays if it has registered itself or an operator has added it since. A registry of an earlier release drops nothing, because it lists no origins.

Waiting for every router before restoring anything was rejected: the routers that only the lost log had report later still.

## Verification

The first test fails without the fix, and the second guards the two exceptions. With real processes the recovery had not ended after 45 s before the fix, and every site served after 5 s with it. The run without the trigger passes on the earlier build.
