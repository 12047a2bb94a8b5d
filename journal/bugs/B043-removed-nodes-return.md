# B43: Removed nodes fetch new weights, and a removed site returns

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRemovedNodeReceivesNoVersion` in `internal/model/relay`; `TestRemovalKeepsAStoppedEphemeralWorkerOut` and `TestWorkerThatLeftAtClusterVersion4ReturnsOnlyToItsSite` in `internal/control/state`
- **Changelog:** A removed node gets no more weights, and `node remove` and `site remove` also keep a stopped ephemeral worker out.
- **Upgrade step:** none
- **Cost:** A peer refuses a new node until it has the registry that lists it. The node then connects again.

## Symptom

A removed origin and worker had a new version within 8 s. A stopped ephemeral worker registered again after `site remove`, and could not be removed.

## Cause

The relay checked a peer's role, but not its registration. The state admitted every key that had left, and had neither its name nor its site.

## Fix

A relay ends the connection of a subscriber that the registry lacks, at its next message. A node that is not registered asks no peer, which also covers peers of earlier releases.
It still receives the desired state, because a recovery needs its record.

At cluster version 5 a removal forgets the departed workers that it names, and those whose site has no node left. One that left at version 4 returns only while its site exists.

## Verification

Without the fixes the removed worker gets the model in both cases, and the ephemeral one registers. `operator/removed_nodes_receive_new_weights`, `operator/removed_site_returns_with_ephemeral_worker` and their controls pass.
