# Bugs

One file for each bug: who found it, how it showed, its cause, its fix, its cost and its tests. A bug with parts in several areas has a file for each.
Names such as `storage/push_livelock_after_remove` are the testers' reproduction scripts, which run real nodes and are not part of this repository.
A bug that is not fixed has a test that is [expected to fail](../../docs/testing.md#open-bugs), and a line in the [known issues](../../docs/known-issues.md).

## Upgrades

| Bug | Title | Status |
| --- | --- | --- |
| [B1](B001-refused-pause-splits-state.md) | A refused pause splits the control state during an upgrade | fixed |
| [B2](B002-refused-commands-apply-on-replay.md) | Refused commands take effect when a later release replays the log | fixed |
| [B30](B030-epoch-falls-between-keys.md) | During an upgrade from d2754fa, a client ID's epoch can fall between keys | fixed |
| [B51](B051-upgrade-stops-routers.md) | A priority key or a restore during an upgrade stops every router, and an open bake cannot pass | fixed |
| [B129](B129-large-state-blocks-raise.md) | With a state above 8 MiB, an upgrade never reaches cluster version 5 | fixed |
| [B263](B263-earlier-router-serves-a-reverted-group.md) | A restarted router of an earlier release serves a reverted group's epoch | fixed |
| [B319](B319-earlier-release-relays-a-refused-override.md) | A control node of 141606f relays a refused override, and the group loses confirmed changes | fixed |
| [B861](B861-earlier-router-forwards-regional-suspects.md) | A router of v0.5.0 passes regional suspect updates to other regions | fixed |
| [B862](B862-downgrade-removes-a-keys-region.md) | After a return to v0.5.0, every site accepts a regional key | fixed |

## Control group and recovery

| Bug | Title | Status |
| --- | --- | --- |
| [B6](B006-foreign-record-makes-group-lost.md) | One record of another fleet makes a healthy group "lost" | fixed |
| [B7](B007-backup-of-lost-history.md) | A backup of a lost history replaces the good backup | fixed |
| [B8](B008-override-leaves-reachable-node.md) | An override leaves a reachable node in the old generation | fixed |
| [B12](B012-recovery-forgets-state.md) | A recovery forgets a rollback, a pause, a replacement or an ephemeral flag | fixed |
| [B14](B014-corrupt-meta-page.md) | A corrupt meta page of raft.db silently undoes the last write | fixed |
| [B27](B027-override-commits-aborted-rollout.md) | An override commits a rollout whose abort was confirmed | fixed |
| [B28](B028-empty-router-serves-reverted-group.md) | A router with an empty disk serves a reverted group's epoch | fixed |
| [B29](B029-override-repeats-epoch.md) | An override lowers the epoch if every record is an older copy | fixed |
| [B49](B049-moved-control-node.md) | A control node at a new address stops every site, or does not vote | fixed |
| [B50](B050-removed-leader.md) | Removing the leader stops every site, and an unstarted node disables the guard | fixed |
| [B52](B052-routers-ignore-grants.md) | Routers ignore every grant after an interrupted recovery | fixed |
| [B53](B053-hung-control-disk.md) | A control node with a hung disk stays ready | fixed |
| [B54](B054-recovery-exceeds-message-limit.md) | A recovery at the documented limits never ends | fixed |
| [B64](B064-corrupt-database-panics.md) | A corrupt raft.db panics the node | fixed |
| [B65](B065-early-release-elections.md) | On busy cores, each new leader retries the early activation | fixed |
| [B88](B088-history-lacks-lagging-epoch.md) | After a restore between waves, `rollout history` lacks an epoch | fixed |
| [B92](B092-restore-of-another-fleets-backup.md) | A restore accepts another fleet's backup | fixed |
| [B93](B093-backup-of-lagging-node.md) | A backup without a quorum replaces a newer backup | fixed |
| [B104](B104-foreign-control-disk.md) | One control node with another fleet's disk takes over the fleet | fixed |
| [B105](B105-returning-override-node.md) | A node that crashed after an override returns, and discards confirmed changes | fixed |
| [B107](B107-copied-control-database.md) | A control node on a copy of another node's raft.db never rejoins | fixed |
| [B114](B114-log-of-764dad2-replays-differently.md) | A log of 764dad2 replays with other results | fixed |
| [B122](B122-empty-records-outvote-fleet.md) | Records without an epoch outvote the fleet | fixed |
| [B124](B124-recovery-reverts-own-replacement.md) | A recovery reverts a worker's replacement that it confirmed itself | fixed |
| [B128](B128-empty-node-relays-generation.md) | An empty control node relays another fleet's generation | fixed |
| [B132](B132-last-origin.md) | Removing the last origin needs no confirmation | fixed |
| [B135](B135-late-revocation-report.md) | Leases resume before a slow node reports its revocations | fixed |
| [B136](B136-reboot-with-one-node-down.md) | A reboot of one control node while another is down needs an operator | fixed |
| [B137](B137-override-behind-partition.md) | An override while the majority runs behind a partition makes two groups | partly fixed |
| [B145](B145-restore-after-new-key.md) | After `rotate-ca`, a restore locks a stopped ephemeral worker out | fixed |
| [B147](B147-restore-of-an-earlier-backup-looks-foreign.md) | A restore of d2754fa's backup is abandoned when an old member returns | fixed |
| [B148](B148-override-abandoned-after-a-reversion.md) | An override is abandoned after every control disk was reverted | fixed |
| [B158](B158-earlier-machine-takes-departure.md) | After a restore, a replaced machine takes a stopped ephemeral worker's name | fixed |
| [B159](B159-recovery-waits-for-a-worker-with-old-controls.md) | A recovery never ends if a restarted worker's configuration lacks the leading control node | fixed |
| [B160](B160-restore-reverts-slots-and-addresses.md) | After a restore, running nodes keep the backup's slots and address | fixed |
| [B164](B164-old-cluster-file-hides-the-majority.md) | A cluster file from before a replacement hides the running majority from `quorum` commands | fixed |
| [B167](B167-restore-drops-a-running-origin.md) | A restore drops an origin that was added after the backup, and a disk replacement then loses a push | fixed |
| [B171](B171-recovery-undoes-a-site-removal.md) | A recovery undoes a site removal that it confirmed itself | fixed |
| [B181](B181-name-takes-other-content.md) | A version name can take other content after a recovery, or after 8,192 removals | fixed |
| [B182](B182-foreign-disk-without-a-group-id.md) | Another fleet's control disk from before group IDs takes over the fleet | fixed |
| [B184](B184-override-ignores-an-outrun-registry.md) | After reverted control disks, one registration makes the override ignore the routers' registry | fixed |
| [B208](B208-reverted-group-drops-a-running-origin.md) | An override of a reverted group drops a running origin | fixed |
| [B209](B209-override-reverts-slots-of-a-reverted-group.md) | An override reverts the slots that a worker registered in a reverted group | fixed |
| [B210](B210-removed-site-returns-through-a-later-router.md) | A site that was removed during a recovery returns through a router that only the lost log had | fixed |
| [B211](B211-second-restore-frees-a-version-name.md) | After a second restore of one backup, a served version's name accepts other content | fixed |
| [B219](B219-restore-repeats-the-epoch-of-an-unknown-router.md) | After a restore, the epoch falls if every known router was cut off before a new one served | fixed |
| [B220](B220-override-refused-beside-an-old-disk.md) | An override is refused while a control node polls with a disk from before group IDs | fixed |
| [B223](B223-several-moved-control-nodes.md) | If several control nodes get new addresses at once, the first to restart never votes | fixed |
| [B227](B227-override-beside-a-group-without-an-epoch.md) | An override stays undecided beside a group that is still recovering | fixed |
| [B228](B228-restore-drops-an-origin-added-again.md) | A restore drops an origin that was added again under its name | fixed |
| [B240](B240-restore-takes-the-reverted-registry.md) | A restore takes the registry of the reverted group that it replaces | fixed |
| [B241](B241-older-registry-after-an-election.md) | After an election or a second override, a recovery applies an older registry | fixed |
| [B242](B242-refused-registration-keeps-old-slots.md) | A refused registration keeps the backup's slots and address | fixed |
| [B245](B245-override-drops-the-default-key.md) | An override after a new `init` drops the clients' `default` key | fixed |
| [B248](B248-removed-control-still-votes.md) | Stopping removed control nodes as documented loses the quorum | fixed |
| [B264](B264-restore-waits-for-a-departed-worker.md) | A restore waits for an ephemeral worker that has left since the backup | fixed |
| [B265](B265-restoring-control-node-stays-unregistered.md) | A control node that restores a backup from before its addition stays unregistered | fixed |
| [B272](B272-restore-renames-the-backups-key.md) | A restore renames the backup's key, and its revocation leaves it valid | fixed |
| [B287](B287-erased-reverted-group-wins-a-restore.md) | The registry of a reverted group wins a restore if its disks were erased first | fixed |
| [B288](B288-stale-router-restores-a-removed-node.md) | A stale router makes a restore register a removed node again | fixed |
| [B290](B290-site-removed-after-a-restore-returns.md) | A control node of a site that was removed after a restore becomes a voter | fixed |
| [B306](B306-stale-router-restores-a-drain.md) | A stale router makes a restore drain a worker that was undrained | fixed |
| [B310](B310-join-inherits-a-drain-after-a-restore.md) | After a restore, a new machine inherits the drain of a stopped ephemeral worker | fixed |
| [B311](B311-earlier-router-hides-the-origins.md) | A router of 141606f hides the upgraded routers' origins from a restore | fixed |
| [B315](B315-voters-share-a-campaign-slot.md) | Voters that disagree on a promotion share a campaign slot, and elect no leader | fixed |
| [B316](B316-restore-yields-to-a-leader-without-a-quorum.md) | A restore yields to a paused leader that has lost its quorum | fixed |
| [B430](B430-unknown-workers-count-as-absent.md) | A new leader unregisters the ephemeral workers of a site whose list it lacks | fixed |
| [B431](B431-textual-dnqualifier-stops-a-node.md) | A node does not start if its certificate's dnQualifier is no number | fixed |
| [B610](B610-stale-worker-list-counts-as-fresh.md) | A wave is planned from a site's stale list of workers after a partition | fixed |
| [B611](B611-two-lost-witnesses-block-rollbacks.md) | Two lost routers block every rollback until a healthy site is removed | fixed |
| [B880](B880-later-command-undoes-a-sites-changes.md) | One command in a recovery undoes the lost log's changes to its whole site | fixed |
| [B881](B881-slow-witnesses-answer-different-rounds.md) | Slow witnesses answer different rounds, so none has a quorum | fixed |
| [B882](B882-recovery-misses-a-worker-that-backs-off.md) | A recovery misses an unregistered worker that backs off | fixed |
| [B800](B800-extension-outlasts-a-lowered-ttl.md) | An extension outlasts a lowered TTL | fixed |

## Access

| Bug | Title | Status |
| --- | --- | --- |
| [B37](B037-revoked-admin-overrides.md) | A revoked admin overrides a healthy group through a cut-off control node | fixed |
| [B38](B038-revoked-admin-in-reverted-group.md) | A revoked admin acts in a reverted or empty control group | fixed |
| [B39](B039-revocation-in-reverted-group.md) | Revocations that a reverted group confirms have no effect | fixed |
| [B40](B040-restore-evicts-newest-revocation.md) | With 10,000 revoked keys, a restore erases the newest revocation | fixed |
| [B41](B041-rotation-and-joined-workers.md) | `rotate-ca` signs a joined worker's leaked key again, and skips its wait without a quorum | fixed |
| [B42](B042-releaser-removes-by-digest.md) | A releaser deletes a confirmed push from every origin | fixed |
| [B43](B043-removed-nodes-return.md) | Removed nodes fetch new weights, and a removed site returns | fixed |
| [B94](B094-external-authority.md) | `init` overwrites keys from the operator's own authority, and a chain is refused | fixed |
| [B97](B097-key-revoked-during-recovery.md) | A key that is revoked during a recovery returns | fixed |
| [B108](B108-unprintable-address.md) | A join puts control characters into `node list` | fixed |
| [B109](B109-dashboard-secret-in-arguments.md) | The dashboard's secret URL is in the arguments of `xdg-open` | fixed |
| [B115](B115-worker-named-operator.md) | A worker named `operator` blocks the revocation of that credential | fixed |
| [B119](B119-prompts-in-the-debug-log.md) | A worker's debug log can hold prompts | fixed |
| [B123](B123-foreign-revocations.md) | Another fleet's revocations revoke this fleet's admin in a recovery | fixed |
| [B146](B146-rotation-and-stopped-ephemeral-worker.md) | `rotate-ca` cuts off a stopped ephemeral worker | fixed |
| [B151](B151-revocation-in-a-new-fleet-has-no-effect.md) | In a new fleet on the same machines, a revocation has no effect, and revoked admins work again | fixed |
| [B155](B155-default-role.md) | A credential without `--role` is an admin | fixed |
| [B157](B157-new-fleet-on-earlier-disks.md) | A new fleet on the disks of an earlier release locks its admin out | fixed |
| [B231](B231-expiry-ignores-the-authority.md) | No alert precedes the expiry of an authority or an intermediate | fixed |
| [B232](B232-certificate-not-yet-valid.md) | A node never uses a certificate that was installed before its validity began | fixed |
| [B233](B233-certificate-unusable-for-a-server.md) | A node replaces a good certificate with one that no peer accepts | fixed |
| [B239](B239-revoked-tokens-fill-the-limit.md) | Revoked join tokens fill the credential limit, and `node token` fails for good | fixed |
| [B262](B262-removal-of-an-unregistered-node.md) | `node remove` confirms the removal of an unregistered node, which then registers and gets weights | fixed |
| [B281](B281-stale-authority-during-a-reload.md) | A node accepts a dropped authority while another connection reloads its files | fixed |
| [B284](B284-revocation-matches-a-truncated-name.md) | `key revoke` also revokes a renamed key whose name only shares 54 bytes | fixed |
| [B289](B289-restore-refuses-worker-stopped-at-the-backup.md) | After `rotate-ca`, a restore locks out an ephemeral worker that was stopped at the backup | fixed |
| [B309](B309-rotation-omits-a-worker-that-stops.md) | `rotate-ca` does not name an ephemeral worker that stops during its wait | fixed |
| [B318](B318-reordered-first-grant.md) | A router whose first grant arrives after a newer state answers a revoked key with `no_lease` | fixed |
| [B390](B390-removed-node-keeps-its-certificate.md) | A removed node's certificate stays valid | fixed |
| [B391](B391-reclaimed-spot-workers-stay-registered.md) | Reclaimed spot workers stay registered, and stall a rollback | fixed |
| [B650](B650-expiry-undoes-a-removal.md) | The expiry of a certificate undoes a removal | fixed |
| [B651](B651-restart-takes-a-dead-workers-entry.md) | A restarted worker takes a dead worker's entry | fixed |
| [B652](B652-moved-witnesses-are-unreachable.md) | Witnesses that move during a control outage are unreachable | fixed |
| [B901](B901-removed-worker-served-before-the-raise.md) | During an upgrade, workers serve weights to a removed worker of a large site | fixed |
| [B902](B902-successor-takes-an-earlier-death.md) | After a gap in the reports or a slow commit, a successor takes a dead worker's entry | fixed |
| [B903](B903-new-leader-forgets-clean-stops.md) | A new leader pairs a successor with a dead worker | open |

## Rollouts

| Bug | Title | Status |
| --- | --- | --- |
| [B19](B019-rollback-deadline.md) | A rollback aborts at its deadline, and the undone version reaches every client | fixed |
| [B20](B020-canary-skipped.md) | `--canary` moves every client | fixed |
| [B21](B021-dropped-release-check.md) | YAML drops a pattern or a document of a release file | fixed |
| [B21](B021-undo-skips-checks.md) | `undo --to` serves a version that failed its checks | fixed |
| [B22](B022-bake-fast-failures.md) | A bake rolls a fix back to a version that fails every request | fixed |
| [B31](B031-damaged-target.md) | The gate counts a worker with a dead engine or deleted files | fixed |
| [B31](B031-replacement-lowers-gate-capacity.md) | A replacement lowers the capacity that the gate requires | fixed |
| [B46](B046-rollback-loads-nowhere.md) | A rollback commits a version that loads nowhere | fixed |
| [B47](B047-hung-release-blocks-rollback.md) | A release that hangs or is slow blocks its own rollback | fixed |
| [B58](B058-rollback-stays-stalled.md) | A rollback stays stalled after a start failure, or stalls without showing it | partly fixed |
| [B59](B059-one-faulty-worker.md) | One faulty worker blocks a rollout | fixed |
| [B60](B060-shedding-livelock.md) | `--accept-shedding` and `--urgent` livelock | fixed |
| [B67](B067-hold-takes-workers.md) | A canary or a pause takes workers that the old version needs | fixed |
| [B68](B068-light-load-shedding.md) | A rollout sheds a light load | fixed |
| [B78](B078-queued-version-captures-commands.md) | A queued version captures `undo` and `promote` | fixed |
| [B79](B079-rollout-exit-statuses.md) | Rollout commands report the wrong outcome | fixed |
| [B79](B079-rollout-start-after-override.md) | `rollout start` reports a rollback after an override | fixed |
| [B83](B083-restart-resets-bake.md) | Restarting the control nodes resets the time baked | fixed |
| [B87](B087-misleading-shares-and-alarms.md) | The status overstates a hanging canary, and raises false alarms | fixed |
| [B96](B096-bake-request-order.md) | A bake's verdict depends on the order of each client's requests | fixed |
| [B100](B100-version-fails-in-some-sites.md) | A version that fails in some sites takes their workers | fixed |
| [B101](B101-joining-workers-get-no-target.md) | No rollout reaches a fleet of joining workers | fixed |
| [B102](B102-three-clients-three-sites.md) | Three failing clients at three sites do not fail a bake | fixed |
| [B103](B103-queued-rollout-deadline.md) | A queued rollout spends its deadline while it waits | fixed |
| [B112](B112-retry-hides-errors.md) | A retry hides engine errors from the bake | fixed |
| [B113](B113-failed-check-after-commit.md) | A worker serves a release whose check it has failed | fixed |
| [B138](B138-longer-answers-shed.md) | A rollback refuses requests if answers have become longer | fixed |
| [B141](B141-client-timeouts-shed.md) | Clients with a short timeout make a rollout shed | fixed |
| [B142](B142-untried-sites.md) | A version commits although it fails in sites where no worker has tried it | fixed |
| [B149](B149-rollback-wave-without-loaded-worker.md) | A rollback's wave commits with no loaded worker | fixed |
| [B153](B153-key-changes-block-commits.md) | A job that creates API keys blocks every commit | fixed |
| [B161](B161-short-bake-passes-failing-version.md) | A short bake passes a version that fails half of its requests | fixed |
| [B163](B163-concurrent-prefill-stalls-rollouts.md) | A first token of 400 ms stalls rollouts at 15% utilization | fixed |
| [B170](B170-paused-router-reports-silent-workers.md) | After a router's pause, the gate counts workers that have been silent for over 5 s | fixed |
| [B177](B177-rolled-back-content-under-another-name.md) | Content that serves again under another name still counts as rolled back | fixed |
| [B183](B183-queued-rollback-captures-undo.md) | A queued rollback captures `undo` and `promote` | fixed |
| [B196](B196-queue-ends-before-reloads.md) | The rollout's queue ends while workers still restart | fixed |
| [B203](B203-queue-hides-demand.md) | A wave overloads the new version while the old one has a queue | fixed |
| [B204](B204-standing-queue-between-waves.md) | A rollout stalls between two waves while the new version refuses requests | partly fixed |
| [B205](B205-one-failure-holds-bake.md) | One invalid request holds a bake until its deadline | fixed |
| [B213](B213-longer-prompts-shed.md) | Longer unstreamed prompts make a rollback refuse requests | fixed |
| [B218](B218-slow-check-after-commit.md) | A slow check makes a swapping fleet refuse requests | fixed |
| [B222](B222-commands-defer-deadline.md) | Unrelated commands defer a rollout's abort at its deadline | fixed |
| [B226](B226-undo-directly-after-a-cutover.md) | An undo directly after a cutover moves clients to too few loaded workers | fixed |
| [B244](B244-canary-cancels-its-loads.md) | At high utilization a canary cancels its own loads, and neither commits nor stalls | fixed |
| [B250](B250-standing-queue-after-a-site-loss.md) | After the loss of a large site in a cutover, a queue stands for over a minute | open |
| [B256](B256-drain-of-the-last-worker-of-a-version.md) | A drain of a version's only worker refuses that version's clients | fixed |
| [B257](B257-new-site-skips-checks.md) | A site that is added after a commit serves the version without its checks | fixed |
| [B258](B258-next-leader-forgets-reload-times.md) | A new leader forgets that a version loads more slowly than forecast | fixed |
| [B259](B259-stuck-load-keeps-assignments.md) | One stuck load keeps a small fleet in its rollout's mode | fixed |
| [B260](B260-trial-waits-for-a-restarting-worker.md) | A site's trial waits for a restarting worker although the others swap | fixed |
| [B261](B261-rollout-at-its-limit-reloads-back-and-forth.md) | A rollout at the limit of its load reloads workers back and forth | fixed |
| [B276](B276-new-site-serves-the-previous-version-unchecked.md) | A site that is added later serves the previous version without its checks | fixed |
| [B277](B277-drain-of-the-last-worker-in-a-bake.md) | A drain of the current version's only worker during a bake refuses every request | fixed |
| [B294](B294-site-added-again-skips-checks.md) | A site that is removed and added again serves the version without its checks | fixed |
| [B295](B295-urgent-start-ends-a-paused-bake.md) | `rollout start --urgent` ends a paused bake | fixed |
| [B296](B296-queued-rollout-cannot-be-paused.md) | A queued rollout cannot be paused during the last wave of the one before it | fixed |
| [B500](B500-load-outruns-a-returning-reference.md) | A fast rise of the load outruns the return of a reference worker | partly fixed |

## Swaps

| Bug | Title | Status |
| --- | --- | --- |
| [B26](B026-unconfirmed-swaps.md) | Clients get a swapped engine's tokens before a fresh start has confirmed the version | fixed |
| [B125](B125-fresh-starts-never-compared.md) | Fresh starts of one version with different parameters go unnoticed | partly fixed |
| [B126](B126-lost-swap-mismatch.md) | A restore, or 16 later scopes, make the fleet forget a swap mismatch | fixed |
| [B127](B127-top-level-adapter.md) | A release that changes a top-level adapter swaps, and keeps the old adapter | fixed |
| [B180](B180-hung-confirmation-blocks-rollout.md) | An engine that hangs while it confirms a swap blocks the rollout | fixed |
| [B251](B251-nan-in-the-kv-cache.md) | A swap leaves the earlier version's NaN in the KV cache | fixed |
| [B274](B274-nan-logprobs-skip-the-comparison.md) | An engine whose corrupt parameter gives NaN logprobs is never compared | fixed |
| [B314](B314-tie-break-restarts-the-only-undrained-worker.md) | A tie-break restarts the only worker that takes requests | fixed |
| [B317](B317-tie-break-ignores-a-drained-router.md) | A tie-break restarts the only reachable worker if the other's routers are drained | fixed |
| [B320](B320-cutover-aborts-starts.md) | A cutover aborts every engine start in progress | fixed |
| [B450](B450-reference-blocks-the-gate.md) | Beside a reference engine, one faulty worker blocks the gate of a site of four | fixed |
| [B451](B451-one-worker-confirms-without-end.md) | One worker repeats the confirmation of a stale swap without end | fixed |
| [B452](B452-stale-swap-fails-a-good-release.md) | A stale swap that fails a release check blocks a good release | partly fixed |
| [B460](B460-upgrade-lifts-a-swap-ban.md) | An upgrade from 4536d6f7 lifts vLLM's bans of swaps | fixed |
| [B461](B461-small-release-hides-stale-state.md) | Without a reference engine, a small release hides stale state that is in no tensor of the model | fixed |
| [B600](B600-swap-keeps-a-configured-template.md) | A swap keeps the template that a wrapper script has named | fixed |
| [B601](B601-hung-first-sleep-delays-a-rollback.md) | A new engine whose first sleep hangs delays its rollback by five minutes | fixed |
| [B602](B602-replaced-workers-lose-a-ban.md) | Workers that an upgrade replaces lose a ban of 4536d6f7 | fixed |
| [B603](B603-embedding-engine-claims-to-swap.md) | An engine that serves only embeddings claims that it can swap | fixed |

## Requests

| Bug | Title | Status |
| --- | --- | --- |
| [B16](B016-haproxy-ends-cut-stream.md) | Behind HAProxy, a router's crash ends HTTP/2 streams as if they were complete | fixed |
| [B18](B018-error-under-next-epoch.md) | One version's tokens or error go out under the next epoch's headers | fixed |
| [B33](B033-null-n-predict.md) | A null n_predict removes the client's max_tokens | fixed |
| [B34](B034-harmless-requests-quarantined.md) | Harmless requests are quarantined | fixed |
| [B35](B035-retracted-quarantine-returns.md) | A partition brings a retracted quarantine back | fixed |
| [B44](B044-content-parts.md) | One small compressed request grows a worker to over 2 GB | fixed |
| [B44](B044-unread-responses.md) | One key's unread responses escape every memory and stream limit | fixed |
| [B48](B048-rollout-throttles-fleet.md) | A rollout throttles engines whose first token takes a few hundred milliseconds | fixed |
| [B66](B066-rollback-restarts-unstreamed.md) | A rollback restarts healthy unstreamed requests, and then refuses new ones | fixed |
| [B69](B069-canary-behind-cut-link.md) | One cut link between live sites refuses a site's canary clients | fixed |
| [B70](B070-spilled-request-not-retried.md) | A spilled request is not retried after its worker's loss or its engine's error | fixed |
| [B71](B071-large-body-blocks-queue.md) | One key's large bodies block the queue for every key | fixed |
| [B72](B072-response-in-transfer-is-cut.md) | A shutdown, or HTTP/2's timer, cuts a response that the client is reading | fixed |
| [B73](B073-large-events-and-responses.md) | Events and responses within the documented limits fail | fixed |
| [B74](B074-paused-router-drops-requests.md) | A paused router closes connections that hold complete requests | fixed |
| [B75](B075-lapsed-lease-answers-401.md) | A router whose lease has lapsed answers a valid key with 401 | fixed |
| [B82](B082-usage-records.md) | Usage records count one choice, omit a 404, and take a canceled upload for an invalid request | fixed |
| [B84](B084-long-hold-and-late-keep-alive.md) | A restarted router holds first bytes for 8 s, and each resumption postpones the keep-alive | fixed |
| [B89](B089-responses-token-limit.md) | max_completion_tokens in /v1/responses bypasses the token limit | fixed |
| [B121](B121-unstreamed-hang-not-reported.md) | `status` shows nothing while only unstreamed requests hang | fixed |
| [B133](B133-crash-blamed-on-harmless-trial.md) | A crash is blamed on a harmless suspect, which clears the real cause | fixed |
| [B134](B134-unread-responses-refuse-other-keys.md) | One key's unread responses make a router refuse every key | fixed |
| [B152](B152-usage-records-lost.md) | A crash, or a disk that is full for a moment, loses usage records | fixed |
| [B162](B162-crashing-variants.md) | One client stops the fleet with crashing bodies that differ | fixed |
| [B166](B166-node-ends-cut-stream.md) | On Node 22 and 24, a stream that a withdrawn router's crash cuts ends as if it were complete | fixed |
| [B172](B172-goaway-cuts-python-streams.md) | A drain or SIGTERM cuts every open HTTP/2 stream of the Python SDK | fixed |
| [B176](B176-evictions-fail-a-request.md) | A rollout fails a request with a long prefill after four drains | fixed |
| [B178](B178-answered-body-never-quarantined.md) | A body that was answered once is never quarantined | fixed |
| [B179](B179-responses-stream-pauses-in-migration.md) | A stream of `/v1/responses` on vLLM is silent for its whole migration | fixed |
| [B185](B185-stream-crashes-every-engine.md) | A stream that crashes each engine some tokens after it resumes is never quarantined | fixed |
| [B194](B194-haproxy-skips-retry.md) | `deploy/haproxy.cfg` does not retry a request whose body arrives after its headers | fixed |
| [B195](B195-prompt-counts-block-each-other.md) | Counts of canceled prompts can block each other until they time out | fixed |
| [B201](B201-rotated-key-refused.md) | After a key rotation, one user's two crashing bodies make routers refuse the only key | fixed |
| [B206](B206-one-way-cut-to-worker.md) | Requests wait 40 s on a busy worker that receives nothing from their router | fixed |
| [B207](B207-engines-that-die-together.md) | Engines that die together quarantine a harmless body that has had answers | fixed |
| [B215](B215-collected-usage-file.md) | After a collector moves or deletes the usage file, later records are lost | fixed |
| [B217](B217-blocked-usage-file.md) | A router whose usage file blocks does not exit | fixed |
| [B224](B224-slow-body-is-restarted.md) | A request that takes over 3 s to reach its worker always fails | fixed |
| [B237](B237-failed-usage-fsync.md) | A failed fsync of usage records is only logged | fixed |
| [B238](B238-haproxy-repeats-the-wait.md) | Behind HAProxy, a request waits three times `rollout_queue_timeout` | fixed |
| [B249](B249-queue-timeout-that-a-rollout-does-not-raise.md) | A rollout refuses requests unless `rollout_queue_timeout` exceeds `queue_timeout` | fixed |
| [B253](B253-canceled-batch-counts-one-prompt.md) | The usage record of a canceled llama-server batch counts one prompt | fixed |
| [B254](B254-canceled-stream-counts-events.md) | The usage record of a canceled vLLM stream counts events | fixed |
| [B255](B255-site-without-assignments-does-not-wait.md) | In mid-rollout, a site whose workers do not reload refuses requests after `queue_timeout` | fixed |
| [B267](B267-cut-off-site-ends-spilled-streams.md) | A site that is cut off ends its spilled streams, although its own workers could finish them | fixed |
| [B268](B268-haproxy-waits-for-a-dead-machine.md) | Behind HAProxy, the requests of a router that loses power wait for 61 minutes | fixed |
| [B270](B270-large-response-delays-receipts.md) | While a large response crosses a slow worker link, other requests restart and get 503 | fixed |
| [B275](B275-canceled-vllm-streams-miscount.md) | Some canceled vLLM streams still count events, or one prompt of a batch | partly fixed |
| [B286](B286-first-request-has-no-receipt-timeout.md) | The first requests on a worker's link wait 35 s if the worker receives nothing | fixed |
| [B298](B298-trial-reaches-a-dead-engine.md) | A site whose engines die together quarantines harmless streams | fixed |
| [B300](B300-large-response-blocks-a-spill-link.md) | One large response blocks a spill link, and other requests get 503 | fixed |
| [B301](B301-spill-backlog-ends-streams.md) | Output that exceeds a spill link's rate ends its streams | fixed |
| [B307](B307-split-responses-hide-congestion.md) | Responses in parts hide a spill link's congestion | fixed |
| [B312](B312-delivered-request-fails-behind-a-backlog.md) | A spilled request that a worker is generating gets 503 after 20 s of congestion | fixed |
| [B400](B400-long-prompt-ejects-a-healthy-worker.md) | A long prompt ejects a healthy worker, and that cascades | fixed |
| [B440](B440-busy-slow-worker-is-never-ejected.md) | A slow worker with a high request rate is never ejected | fixed |
| [B441](B441-warning-after-a-healthy-cutover.md) | A healthy cutover raises a warning after its last reload | fixed |
| [B401](B401-usage-records-rotate-away.md) | The default rotation deletes usage records after 25 minutes | fixed |
| [B402](B402-unknown-cache-hits-are-zero.md) | Usage records give 0 for unknown cache hits | fixed |
| [B410](B410-unanswering-nameserver.md) | A nameserver that does not answer stops every new connection | fixed |
| [B411](B411-haproxy-keeps-addresses.md) | `deploy/haproxy.cfg` resolves each name only at its start | fixed |
| [B412](B412-http10-cut-stream.md) | Behind nginx, a stream that a crash cuts looks complete | fixed |
| [B413](B413-client-certificate-expiry.md) | Nothing reports the expiry of the certificate that clients see | fixed |
| [B414](B414-full-kv-cache.md) | A full KV cache makes queued requests fail | fixed |
| [B415](B415-llama-responses-default-limit.md) | `/v1/responses` ignores llama-server's default token limit | fixed |
| [B510](B510-routers-race-for-idle-slots.md) | Routers race for the idle slots of low priority | fixed |
| [B570](B570-idle-connections-to-a-stopping-router.md) | Behind a TCP load balancer, idle connections bring requests to a stopping router | fixed |
| [B620](B620-connected-peers-without-an-offer.md) | A router cannot spill while its two peers are connected but unusable | fixed |
| [B621](B621-quarantine-from-a-site-without-workers.md) | A quarantine from a site without workers reaches two routers of each other site | fixed |
| [B560](B560-backlog-refuses-spilled-requests.md) | A site whose engines have a backlog refuses other sites' requests beside free slots | fixed |
| [B630](B630-low-priority-fills-kv-memory.md) | Low priority fills the KV memory, and other requests spill and wait | fixed |
| [B631](B631-returning-leaders-wave-drains-every-worker.md) | The wave of a returning leader drains every worker at once | fixed |
| [B820](B820-starts-during-a-pause.md) | Requests that start during an early activation wait or fail needlessly | fixed |
| [B900](B900-silent-sites-fill-the-handshake-window.md) | Silent sites delay the handshakes with healthy ones | fixed |
| [B860](B860-quarantine-clear-leaves-the-region.md) | `quarantine clear` sends the hash of a regional request to every region | fixed |

## Engines and workers

| Bug | Title | Status |
| --- | --- | --- |
| [B15](B015-tokens-without-events.md) | A resumed llama-server chat continues from another context | fixed |
| [B17](B017-default-limit-of-chats.md) | Newer vLLM truncates migrated chats | fixed |
| [B24](B024-hash-after-the-load.md) | Bytes that change between the worker's hash and the engine's read are served | fixed |
| [B25](B025-missing-tensor-in-vllm.md) | vLLM serves a checkpoint that lacks a tensor | partly fixed |
| [B32](B032-resumed-stream-details.md) | A resumed stream shows special tokens, ends early, exceeds a reasoning budget or has wrong usage | fixed |
| [B45](B045-hung-engine.md) | An engine that hangs under unstreamed requests never restarts | fixed |
| [B45](B045-suspect-copies.md) | Copies of a known suspect run at once | fixed |
| [B54](B054-long-check-error.md) | A failed check with a long pattern stops a site | fixed |
| [B55](B055-blocked-log.md) | A blocked log hangs a router's requests | fixed |
| [B56](B056-tmp-cleanup.md) | The clean-up of /tmp restarts every {socket} engine | fixed |
| [B76](B076-healthy-engine-restarted.md) | Load alone restarts a healthy engine, and EngineCore outlives its reaper | fixed |
| [B77](B077-port-range.md) | Some SGLang releases refuse every {port} | fixed |
| [B90](B090-prompt-with-another-date.md) | A resumed chat continues from a prompt with another date | fixed |
| [B99](B099-canceled-llama-requests.md) | A canceled unstreamed request keeps its llama-server slot | partly fixed |
| [B110](B110-llama-default-cache.md) | A resumed stream can differ with llama-server's default cache | fixed |
| [B111](B111-transient-listener.md) | A listener that joins an engine's port briefly can get a request | fixed |
| [B116](B116-fingerprint-crash.md) | An engine that its fingerprint has crashed is reported ready | fixed |
| [B165](B165-continuation-bypasses-chat-parser.md) | A resumed llama-server chat bypasses the chat parser | fixed |
| [B168](B168-llama-usage-of-one-choice.md) | An unstreamed llama-server response has the usage of only one choice | fixed |
| [B169](B169-preemption-frees-no-llama-slot.md) | Preempting an unstreamed llama-server request frees no slot | fixed |
| [B174](B174-responses-with-several-choices.md) | `/v1/responses` with `n` above 1 fails on llama-server | fixed |
| [B200](B200-regeneration-stops-at-control-token.md) | A resumed quantized llama-server chat differs after a control token | fixed |
| [B202](B202-reparse-renders-another-date.md) | A resumed llama-server chat that reaches a marker after midnight gets another prompt | fixed |
| [B216](B216-preemption-beside-short-requests.md) | Beside short unstreamed requests, a preemption frees no llama-server slot | fixed |
| [B235](B235-closing-tag-of-several-tokens.md) | A resumed llama-server chat shows a closing tag of several tokens | fixed |
| [B236](B236-context-shift-keeps-the-response.md) | A resumed llama-server stream keeps its response at a context shift | fixed |
| [B246](B246-control-token-of-a-speculative-step.md) | With a draft model, a migrated llama-server chat fails at a control token | fixed |
| [B247](B247-end-token-with-special.md) | With `--special`, a resumed llama-server chat lacks its end token | fixed |
| [B252](B252-parser-outside-the-command.md) | vLLM without the plugin continues chats whose reasoning parser is not in the command | fixed |
| [B285](B285-canceled-batch-omits-final-tokens.md) | The usage record of a canceled vLLM stream omits the last tokens of finished choices | fixed |
| [B299](B299-overlapping-stop-sequences.md) | A resumed stream ends at another stop sequence than the engine's if one token completes two | fixed |
| [B302](B302-migrated-llama-chat-pauses-at-a-marker.md) | A migrated llama-server chat pauses for over 300 ms at a marker | open |
| [B303](B303-resumed-stream-drops-zero-penalty.md) | A resumed llama-server stream drops a penalty of 0 | fixed |
| [B304](B304-canceled-llama-stream-counts-events.md) | The usage record of a canceled llama-server stream that cannot resume counts events | fixed |
| [B340](B340-start-shares-a-compile-cache.md) | A fresh start reuses code that was compiled for other weights | fixed |
| [B341](B341-fingerprint-misses-stale-state.md) | A fingerprint misses a stale tensor, a permutation or an error in decoding | fixed |
| [B342](B342-engine-listens-on-every-address.md) | A worker accepts an engine that listens on every address | fixed |
| [B343](B343-client-controls-the-engine.md) | A client's `chat_template` reaches the engine | fixed |
| [B344](B344-seeded-stream-changes.md) | A stream with a `seed` changes when it migrates or resumes | fixed |
| [B520](B520-empty-engine-controls-refused.md) | Empty or null engine controls get a 400 | fixed |
| [B521](B521-second-port-unchecked.md) | An engine's other ports are not examined | fixed |
| [B522](B522-time-wait-prevents-the-port-filter.md) | A connection in TIME_WAIT leaves an engine's port without its filter | fixed |
| [B700](B700-wakes-that-fail-after-the-commit.md) | Wakes that all fail after the commit refuse requests | partly fixed |
| [B780](B780-overhead-counts-as-prefill.md) | The network's delay counts as prefill, so a large fleet preloads only 20% of its workers | fixed |
| [B781](B781-large-fleet-returns-its-references.md) | A large fleet gives up its reference engines for 0.3% of its slots | fixed |
| [B782](B782-starting-workers-take-a-sites-preload.md) | In a rollback, workers that are starting take their site's whole preload | fixed |
| [B840](B840-reverted-settings-stay-installed.md) | Reverted settings stay installed after `node update --no-restart` | fixed |

## Models and storage

| Bug | Title | Status |
| --- | --- | --- |
| [B3](B003-tombstones-of-another-fleet.md) | Origins delete a confirmed push by another fleet's tombstones | fixed |
| [B4](B004-tombstone-of-a-backup.md) | A restored backup's tombstone deletes a version that was pushed again | fixed |
| [B5](B005-push-confirmed-without-copy.md) | A push exits 0 with no copy | fixed |
| [B23](B023-tensor-in-two-files.md) | A tensor in two files gives two answers at one epoch | fixed |
| [B25](B025-damaged-files-in-a-push.md) | A push accepts damaged files | fixed |
| [B59](B059-isolated-owner-and-unreadable-base.md) | One worker without a wide-area link, or with an unreadable base, stalls its site | fixed |
| [B61](B061-damage-stalls-a-transfer.md) | Damage stalls a rollout or a rollback | fixed |
| [B62](B062-push-without-end.md) | A push uploads without end, and ignores its stall timeout | fixed |
| [B63](B063-staging-order.md) | An empty node stages its versions in any order | fixed |
| [B85](B085-scrub-postpones-expiry.md) | Each scrub restarts `incomplete_push_timeout` | fixed |
| [B86](B086-s3-listings-and-throttling.md) | An S3 push fails on an empty page, on throttling and on a directory marker | fixed |
| [B91](B091-init-shared-data-directory.md) | `init` accepts two nodes of one machine with one `data_dir` | fixed |
| [B91](B091-shared-data-directory.md) | A worker in an origin's `data_dir` deletes confirmed pushes | fixed |
| [B95](B095-failed-fsync-after-restart.md) | One failed fsync after a restart loses an intact version | fixed |
| [B106](B106-origin-replacement-after-restore.md) | Replacing the origins after a restore loses a confirmed push | fixed |
| [B139](B139-repair-push-refused.md) | The new checks of a push refuse the repair of a registered version | fixed |
| [B140](B140-earlier-origin-hides-its-copies.md) | Beside an origin of 141606f, replacing the origins after a restore loses a push | fixed |
| [B143](B143-leftover-named-like-a-rank.md) | A leftover that is named like a rank's file gives two answers at one epoch | fixed |
| [B150](B150-preallocated-download.md) | A push accepts a download that stopped in a preallocated file | fixed |
| [B154](B154-overwrite-with-equal-times.md) | A push registers a mix of two checkpoints if a file is overwritten with its size and time | fixed |
| [B188](B188-parent-of-a-symbolic-link.md) | A push of `LINK/../DIRECTORY` takes another directory | fixed |
| [B189](B189-failed-push-ends-replication.md) | After a restore, a failed push ends a version's replication | fixed |
| [B190](B190-origins-of-a-reverted-group.md) | Origins of a reverted control group are ready without the versions that it lost | fixed |
| [B191](B191-write-through-a-mapping.md) | A push registers a mix of two checkpoints if a file is written through a memory mapping | fixed |
| [B192](B192-stopped-download-with-short-rows.md) | A push accepts a stopped download of block-quantized weights | fixed |
| [B197](B197-unreadable-manifest.md) | One failed read of a manifest makes an origin delete an intact version | fixed |
| [B198](B198-owner-reaches-only-an-empty-origin.md) | A worker that reaches only an empty origin stalls its site's transfer | fixed |
| [B199](B199-cut-link-loses-sharing.md) | A cut link during an origin's refill loses the sharing of files | fixed |
| [B221](B221-empty-origin-and-silent-peer.md) | An empty origin is ready while its peer is cut off, and the next replacement loses a push | fixed |
| [B225](B225-restart-during-a-refill.md) | One restart makes a refilled origin ready while its peer is cut off | fixed |
| [B229](B229-hung-worker-or-origin-disk.md) | A hung disk of a worker or an origin is not reported | fixed |
| [B243](B243-empty-origin-trusts-a-reverted-registry.md) | An empty origin trusts a reverted or stale registry while its peer is silent | fixed |
| [B266](B266-origin-ready-while-peer-verifies.md) | An empty origin is ready while its peer verifies the only copy of an unregistered version | fixed |
| [B269](B269-hung-block-device.md) | A hung block device of a worker or an origin is not reported | fixed |
| [B271](B271-refill-marker-cleared-early.md) | A restarted origin that lacks an unregistered version is ready while its peer is silent | fixed |
| [B273](B273-empty-origin-ready-under-lost-history.md) | An empty origin stays ready beside a silent peer although the history is lost | fixed |
| [B278](B278-advised-origin-removal-is-refused.md) | An unready origin advises a removal that is refused | fixed |
| [B279](B279-older-origin-disk-under-lost-history.md) | An origin with an older disk is ready beside a silent peer although the history is lost | fixed |
| [B280](B280-origin-trusts-answers-from-before-a-restore.md) | An origin that missed a push is ready after a restore, from its peers' earlier answers | fixed |
| [B282](B282-empty-origin-trusts-a-failed-status-call.md) | Below cluster version 5, an empty origin takes a failed status call for a confirmation | fixed |
| [B283](B283-origin-without-a-route-to-itself.md) | In a recovered fleet, an origin that cannot dial its own address is never ready | fixed |
| [B292](B292-origin-ignores-a-restore-of-an-earlier-release.md) | After a restore under d2754fa and an upgrade, replacing the origins loses a push | fixed |
| [B297](B297-discarded-digest-is-never-replicated.md) | After `model remove DIGEST`, origins never replicate a later push of that content | fixed |
| [B305](B305-origin-unready-behind-an-upgraded-follower.md) | Under a leader of an earlier release, an upgraded origin is unready while a peer is down | fixed |
| [B360](B360-guess-stops-a-stored-version.md) | An upgrade stops a fleet that serves DeepSeek-V4 | fixed |
| [B361](B361-push-ships-secrets.md) | A push ships hidden files and the targets of outside links | fixed |
| [B362](B362-expert-without-a-scale.md) | A push accepts an NVFP4 expert without a scale | fixed |
| [B363](B363-architecture-without-weights.md) | A push registers an architecture that has no weights yet | fixed |
| [B420](B420-engine-directory-becomes-empty.md) | An engine's directory becomes empty after the write-back | fixed |
| [B421](B421-coded-log-is-replayed-once.md) | An origin does not restore a version from its coded log after the base is repaired | fixed |
| [B422](B422-earlier-origin-ignores-a-coded-log.md) | An origin that returns to the earlier binary lacks a confirmed push | fixed |
| [B640](B640-write-back-misses-lost-writes.md) | An origin deletes its coded log although the write-back has lost blocks | fixed |
| [B641](B641-failed-fsync-loses-later-writes.md) | A failed fsync loses the blocks that are written while it runs | fixed |
| [B642](B642-single-file-log-is-ignored.md) | A coded log of 2f6c0630 is not replayed | fixed |
| [B643](B643-modified-disk-copy-replaces-memory-copy.md) | A modified file on the disk replaces the intact copy in memory | fixed |
| [B644](B644-write-during-the-write-back.md) | A write to a file during its write-back is found only at the next load or scrub | fixed |
| [B760](B760-locking-exhausts-memory.md) | A worker that lacks the memory for a copy locks the files instead, and is killed | fixed |
| [B841](B841-silent-bucket-response-fails-a-push.md) | One silent response of a bucket fails a push | fixed |

## Operator tools

| Bug | Title | Status |
| --- | --- | --- |
| [B9](B009-init-founds-again.md) | `init` founds an installed fleet again, and cannot be repeated after an interruption | fixed |
| [B10](B010-install-node-after-failed-ssh.md) | A failed SSH call makes `install-node` overwrite a private key or keep a truncated raft.db | fixed |
| [B11](B011-copied-fleet-directory.md) | A copy of the fleet directory acts on the original | fixed |
| [B13](B013-ephemeral-worker-loses-drain.md) | An ephemeral worker's restart loses its drain | fixed |
| [B36](B036-empty-setting.md) | An empty key in a node's settings discards the role's section | fixed |
| [B57](B057-node-update-limits.md) | `node update` ignores its limits after a pause, in a repetition and during a bake | fixed |
| [B80](B080-drain-wait.md) | `node drain --wait` returns while a router still admits requests | fixed |
| [B80](B080-formerly-joined-machine.md) | `install-node` exits 0 without installing on a machine that once joined | fixed |
| [B80](B080-update-misses-argument.md) | `node update` misses a changed engine argument | fixed |
| [B80](B080-wait-at-old-address.md) | `update-node` waits at a worker's old address | fixed |
| [B81](B081-certificate-list-after-restore.md) | After a restore, `certificate list` shows a working admin as revoked | fixed |
| [B81](B081-join-advice.md) | A refusal advises removing a running worker | fixed |
| [B81](B081-lookup-of-waiting-requests.md) | `rollout lookup` names the wrong version for a request that waited | fixed |
| [B98](B098-folded-data-dir.md) | `install-node` misplaces the founding state if `data_dir` is long and has spaces | fixed |
| [B117](B117-finish-without-rotation.md) | `rotate-ca finish` succeeds without a rotation | fixed |
| [B118](B118-pem-byte-order-mark.md) | A PEM file with a byte order mark is refused without the cause | fixed |
| [B120](B120-checker-hashes-excluded-files.md) | `lab check --weights` reports wrong tokens for a Git clone | fixed |
| [B130](B130-wait-after-join.md) | `node wait` says "not registered" directly after a join | fixed |
| [B131](B131-repeated-node-add.md) | A repeated `node add` drops `--data-dir` | fixed |
| [B144](B144-update-restarts-removed-worker.md) | `node update` restarts a removed ephemeral worker | fixed |
| [B156](B156-login-shell-output.md) | `stage-node` takes a login shell's output for a command's | fixed |
| [B173](B173-backup-replaces-link.md) | `quorum backup` replaces a dangling link or a named pipe | fixed |
| [B186](B186-unstarted-origin-disables-guard.md) | An unstarted origin disables the guard of the last origin | fixed |
| [B187](B187-ephemeral-worker-and-replaced-controls.md) | After every control node was replaced, an ephemeral worker that restarts never returns | fixed |
| [B193](B193-drain-wait-and-cut-off-router.md) | `node drain --wait` returns while a cut-off router still uses the worker | fixed |
| [B212](B212-late-registration-after-outage.md) | A node that started during a control outage registers up to a minute after it | fixed |
| [B214](B214-expiry-alert-for-renewed-certificates.md) | The alert on expiring certificates fires for good if joined workers' lifetime is under 30 days | fixed |
| [B230](B230-drain-waits-for-a-dead-router.md) | `node drain --timeout` fails beside a router that has long been dead | fixed |
| [B234](B234-grafana-epoch-axis.md) | Grafana's epoch panel is one flat line after a recovery | fixed |
| [B291](B291-status-advice-after-lost-disks.md) | `status` blames the network when most control disks are empty | fixed |
| [B293](B293-drain-wait-ignores-an-unreachable-router.md) | `node drain --wait` returns while an unreachable router holds a lease | fixed |
| [B308](B308-update-waits-for-a-drained-router.md) | `update-node` fails after 30 minutes for a drained router | fixed |
| [B313](B313-status-advice-with-half-the-disks-empty.md) | `status` blames the network when exactly half of the control disks are empty | fixed |
| [B863](B863-residency-passes-without-logs.md) | The residency check passes if the other regions log nothing | fixed |
