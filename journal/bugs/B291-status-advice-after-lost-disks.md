# B291: `status` blames the network when most control disks are empty

- **Status:** fixed
- **Found by:** a review of fcc7758
- **Tests:** `TestRecoveryIsAdvisedIfMostControlNodesHaveNoLog` in `internal/health/overview`
- **Changelog:** If at least half of the control nodes run on empty disks, `status` and `quorum status` advise an override or a restore.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With every control node running on an empty data directory, every site refused requests, and `status` said: "Repair the network between them ... Do not override the quorum while they run."
Such a group never elects a leader, and docs/recovery.md prescribes a restore, or an override if a log remains.

## Cause

The diagnosis had one advice for every group whose nodes all answer.

## Fix

If every node answers, none is overriding, and most are joining without a log, the problem says so and names the command. Its code stays `no_leader`.

## Verification

The test fails without the fix. On a lab with three control nodes, `status` advised an override after two disks were erased and a restore after all three, and each command brought the fleet back.
