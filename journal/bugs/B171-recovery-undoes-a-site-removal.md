# B171: A recovery undoes a site removal that it confirmed itself

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestLateRegistryRestoresNeitherARemovedSiteNorALongListOfRemovedNodes` in `internal/control/leader`; `TestRemovalOfANodeThatARecoveryMayStillRegisterFails` in `test/access`
- **Changelog:** A `site remove`, or a `node remove` of many nodes, during a recovery stays in force. Removing a node that the recovery has not registered yet fails, and no longer exits 0 without effect.
- **Upgrade step:** none
- **Cost:** A recovery stores the names of removed nodes, from cluster version 5.

## Symptom

The operator drained and removed a site during a restore. A router with a newer registry then reported, and the site was registered again, undrained, and served.

## Cause

B124's fix read removals from the audit log. It omitted `remove_site`, and the log truncates arguments at 1,024 characters. The command line also skipped a node that only the fleet directory had.

## Fix

The state records every node that leaves the registry during a recovery. A removed site's name also excludes the nodes that only the lost log had. During a recovery the command line sends every name.

## Verification

Each test fails without its rule. `recovery/recovery_undoes_site_removal` passes.
