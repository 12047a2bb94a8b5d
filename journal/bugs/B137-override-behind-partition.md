# B137: An override while the majority runs behind a partition makes two groups

- **Status:** partly fixed
- **Found by:** the design of the override (docs/recovery.md)
- **Tests:** `TestOverrideIsRefusedWhileARouterGetsLeases`, `TestOverrideIsRefusedWhileARouterThatOnlyTheOperatorReachesGetsLeases`, `TestRestoreOnAClockBehindAnEarlierRestore` in `internal/control`; `TestRecoveryWithoutTheOnlyRecordOfTheLastEpochStillExceedsIt`, `TestRecoveryWaitsForAnExcludedRouterThatStillAnswers`, `TestRouterThatMissedALostWaveGetsNoLeaseOnceAnotherSiteReportsIt` in `internal/control/leader`; `TestOverrideBehindAPartitionLeavesOneLeader` in `internal/control/consensus` (expected to fail)
- **Changelog:** An override is refused while a reachable router gets leases, and works on a clock that is behind an earlier one. No epoch repeats or falls if the only node with the last epoch is drained or reverted. A group grants no lease while a site reports a wave that it has lost.
- **Upgrade step:** Store epochs as 64-bit integers: after an override or a restore, they continue from the Unix time in seconds.
- **Cost:** Such epochs have ten digits. An override within 3 s of the loss waits 4 s for the routers, which overlaps its 6 s delay, and a silent router adds up to 4 s. One running router with a later wave of the same group stops every site, until an override or until it is stopped.
- **Known issue:** If a partition hides a running control majority and its sites from both the operator and the overriding node, `quorum override` followed by a drain of those sites makes two groups, and clients that reach both see epochs out of order.

## Symptom

1. The operator overrides on a node that is cut off, while the others still run. If the operator also drains the other side's sites, both sides grant leases.
2. The operator drains the only site that knows the last epoch, or every record is an older copy. The recovery commits an epoch that clients have already seen, or a lower one.
3. An override on a clock that is behind an earlier one gets lower log indexes. Running routers ignore it, so the recovery never ends.

## Cause

1. The override asked only control nodes whether a leader exists, and a drain ended the wait for a router that the leader could see running. The old group kept granting leases even when a router showed it a later wave.
2. The new epoch exceeded only the reported ones.
3. Only the wall clock and the surviving log bounded the lost log's indexes.

## Fix

1. The command and the overriding node each ask every router for the age of its last grant, and refuse if one keeps getting them. No drain or removal ends the wait for a router that answers the leader and has not
   seen the recovery. A leader grants nothing while a router of its fleet, or most workers of a site, report a wave that its log lacks. That also stops a running router that missed the last wave from serving a reverted group's epoch.
2. The new epoch exceeds the override's Unix time in seconds; B219 removed an exception. journal/epoch-recovery.md rejected that as a replacement for reading the
   records, because it would serve an old version. As an addition it costs only the digits. Skipping a fixed number fails if the lost log had such a recovery too. Seconds keep epochs within 32 bits until 2038.
3. Every control node keeps the highest log index that a router or a worker has reported, and an override starts above it. If those nodes start only afterward, `status` reports `control_state_lost`, and the next override succeeds.

## What no protocol can fix

Split the nodes into A, with a control majority and some sites, and B, with a control minority, the other sites and the operator. No message crosses.
A cannot tell this from B's loss of power, in which it must keep serving and rolling out. B cannot tell it from A's destruction, in which the override and the drains must end the recovery.
So both serve, and neither knows the other's epochs. A quorum of routers for each grant and each recovery would prevent that, but it only moves the line: A would stop when most sites fail, and B could never recover from the loss of most sites.
Waiting longer changes nothing, because a partition can outlast any wait. The epochs of the two sides no longer collide, so each still names one version.

If no running node knows an earlier override and the clock is behind it, the run is identical to one without that override, so no rule can exceed its numbers. A node that returns with them refuses the group.
The version of an epoch that no node reports cannot be known either: clients get the last reported version, under a higher epoch.

## Verification

Each test fails without its rule. The expected failure shows two leaders behind a complete partition.
