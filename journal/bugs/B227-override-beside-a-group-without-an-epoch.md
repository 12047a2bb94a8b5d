# B227: An override stays undecided beside a group that is still recovering

- **Status:** fixed
- **Found by:** the simulation of 055b3cb
- **Tests:** `TestLeaderGetsTheRecoveryRecordsOfAGenerationThatItRefuses` in `internal/control/consensus`
- **Changelog:** none: it completes the fix of B148.
- **Upgrade step:** none
- **Cost:** none

## Symptom

In one of 100,000 seeds, an overridden node was still not ready after the faults had ended, and no site had a lease. Three other nodes ran as a group that accepted commands, and never ended an earlier recovery.

## Cause

Each side waited for the other. The three refused the override, because they had confirmed commands that it lacked. Since B148's fix the overridden node then keeps its log until a router
has confirmed the refusing leader's history, and routers check a history only outside a recovery. That leader's recovery needed the epoch record of every control node,
but it dropped every answer from the generation that it refused. That the group had no epoch was incidental.

## Fix

A node whose generation is recovering adds its epoch record to its answer to an earlier generation, and a leader that refuses it for later changes takes that record.
The earlier recovery ends, and the routers decide as B148 describes.

Counting a recovering log as confirmed was rejected: the overridden node would give up its log before any router had compared the other one with its record.

## Verification

The test fails without the fix, and replaces the pinned seed. Seed 2083794 passed with only this change. The bug was not shown on real processes.
