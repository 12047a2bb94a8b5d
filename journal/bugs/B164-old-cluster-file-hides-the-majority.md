# B164: A cluster file from before a replacement hides the running majority from `quorum` commands

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestQuorumCommandsAskTheControlNodesThatTheClusterFileLacks` in `internal/control`
- **Changelog:** `quorum status`, `backup`, `override` and `restore` also ask the control nodes that the cluster file lacks, so an old credential cannot override a running majority.
- **Upgrade step:** none
- **Cost:** A member's status has one new field. Nodes of earlier releases name no others.

## Symptom

Two control nodes were replaced after an admin had received a credential. With the third cut off, that admin's `quorum status` had no row for the running two and advised an override. It succeeded, and a confirmed push was lost.

## Cause

The commands asked only the control nodes of the cluster file, which is written once.

## Fix

Each node's status names the control nodes of its configuration, registry and membership, with their addresses, and the client asks those too.
Entries that no node names stay listed as `unreachable`: the answering node may be the one with the old view.

## Verification

The test fails without the further requests. `recovery/personal_credential_overrides_running_majority` passes.
