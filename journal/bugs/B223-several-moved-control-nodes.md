# B223: If several control nodes get new addresses at once, the first to restart never votes

- **Status:** fixed
- **Found by:** independent testing of 0bde4bb
- **Tests:** `TestControlNodesThatAllHaveNewAddressesRestartOneByOne` in `internal/control`
- **Changelog:** Several control nodes can get new addresses in one edit, and restart one by one.
- **Upgrade step:** none
- **Cost:** A control node dials up to three addresses of a node that does not answer.

## Symptom

The first node to restart stayed in `polling`, so the rolling restart could not continue. `status` reported `quorum_lost` and advised an override beside a running majority.

## Cause

A node dialed only the configured and the advertised address of another. The moved node had the future addresses of the others, and they had its old one, so nothing was advertised.

## Fix

A node also dials the address in its log, and names all of these in its status, which `quorum status` follows.

## Verification

Without the fix the test's first node never voted. `recovery/first_of_several_moved_controls_never_votes` passes.
