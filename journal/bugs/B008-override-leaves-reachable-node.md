# B8: An override leaves a reachable node in the old generation

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestOverrideIsRefusedWhileAReachableControlIsSilent` in `internal/control/consensus`
- **Changelog:** `quorum override` is refused if a running control node that the future leader cannot reach could keep the old group running.
- **Upgrade step:** none
- **Cost:** The operator must repair the link or stop the node first.

## Symptom

Two nodes answered the operator but not each other. After the override the stopped third node returned, two leaders ran, and a confirmed drain was lost.

## Cause

The override waited only for the nodes that the chosen node heard.

## Fix

The command sends the names of the nodes that answered it. The chosen node refuses if one of them is silent, and the silent nodes are a majority of its voters or of all known control nodes.
Refusing for any silent node was tried first. It blocked a restore while one site of three was cut off, although that node alone can elect nobody.

## Verification

Without the check the test fails. `recovery/override_leaves_reachable_node_in_old_generation` passes.
The control runs pass too.
