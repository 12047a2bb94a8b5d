# B208: An override of a reverted group drops a running origin

- **Status:** fixed
- **Found by:** independent testing of 0bde4bb
- **Tests:** `TestRunningOriginRegistersAgainInARevertedGroup` in `internal/control`
- **Changelog:** A running origin also registers itself again after the control disks return to a copy from before it was added.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The control disks returned to a snapshot from before an origin was replaced, a worker registered, and the operator overrode. The new origin stayed unregistered, and a disk replacement lost a confirmed push.

## Cause

B167's fix registers a node again if its entry was current before the recovery. The origin had already applied the reverted group's registry, which lacked it.

## Fix

A state that does not continue the previous one now counts as a loss too, so the origin registers in the reverted group at once.

## Verification

The test fails without the rule. `recovery/override_of_reverted_group_forgets_origin` now stops before its check, because the erased origin is not ready.
That is B221's wait for the replaced origin, which the reverted registry lists again. A copy that first removes that origin passes.
