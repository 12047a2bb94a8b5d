# Each mutation removes one safety rule from the production code. Paths are
# relative to internal/, and each `old` text must occur exactly once in its file, inside a function.

# Leases.
- name: grant-before-commit
  rule: A renewal is answered only after it commits.
  edits:
    - file: control/leader/renewals.go
      old: "batch.Renewals = append("
      new: "renewal.reply(s.newRenewResponse(renewal, 0, ttl), nil); batch.Renewals = append("
- name: holders-keyed-by-name
  rule: Holders are keyed by process incarnation.
  edits:
    - file: control/state/leases.go
      old: " && holder.GetRenewal().GetIncarnation() == incarnation"
      new: ""
- name: response-of-other-incarnation
  rule: A router accepts only the grants of its own incarnation.
  edits:
    - file: lease/holder.go
      old: " || response.GetIncarnation() != uint64(h.incarnation)"
      new: ""
- name: no-sequence-numbers
  rule: A sequence number matches a grant to its request.
  edits:
    - file: lease/holder.go
      old: "isPending := h.pendingRequests[response.GetSequence()]"
      new: "isPending := h.pendingRequests[h.sequence]"
- name: expiry-from-receipt
  rule: Expiry counts from when the request was sent.
  edits:
    - file: lease/holder.go
      old: "applyGrant(request.sentAt, now, grant)"
      new: "applyGrant(now, now, grant)"
- name: not-before-from-send
  rule: Not-before counts from when the response was received.
  edits:
    - file: lease/lease.go
      old: "receivedAt.Boot.Add("
      new: "sentAt.Boot.Add("
- name: no-expiry-margin
  rule: An expiry is shortened by the clock rate error.
  edits:
    - file: control/leader/config.go
      old: " / c.getRateRatio()"
      new: ""
- name: no-not-before-margin
  rule: A not-before time is lengthened by the clock rate error.
  edits:
    - file: control/leader/config.go
      old: " * c.getRateRatio()"
      new: ""
- name: no-check-at-admission
  rule: The lease is checked at every admission.
  edits:
    - file: lease/lease.go
      old: "case l.GetRemaining(now) == 0:"
      new: "case false:"
    - file: lease/lease.go
      old: "case l.getUsableRemaining(now) == 0:"
      new: "case false:"
  # The last edit removes a second guard: the check of the site lease also reads the expiry.
- name: no-wall-clock
  rule: A forward jump of the wall clock counts as expiry.
  edits:
    - file: core/clock/deadline.go
      old: "now.Wall.Sub(d.Start.Wall)"
      new: "0"
- name: no-boot-clock
  rule: Deadlines use the boot clock, which never steps backward.
  rare: true
  unit_test: {package: lease, name: TestWallClockStepNeverExtendsLease}
  edits:
    - file: core/clock/deadline.go
      old: "now.Boot.Sub(d.Start.Boot)"
      new: "0"
- name: no-append-time-bound
  rule: A control node bounds a lease by when it appended the grant.
  edits:
    - file: control/leader/coordinator.go
      old: "if holder.GetGrantIndex() == committed.Index {"
      new: "if holder.GetGrantIndex() == committed.Index && c.leader != nil {"
- name: no-start-time-bound
  rule: After a restart or a snapshot, the node's own start time is the bound.
  faults: [whole group restart, isolation]
  edits:
    - file: control/consensus/snapshot.go
      old: ", AppendedAt: r.readClock()"
      new: ""
- name: expiry-names-no-grant
  rule: An expiry names the grant that it expires.
  edits:
    - file: control/state/leases.go
      old: "holder.GetGrantIndex() != expiry.GetGrantIndex()"
      new: "false"
- name: no-expiry-grace-period
  rule: A new leader expires nobody for two renewal periods.
  edits:
    - file: control/leader/renewals.go
      old: "s.now.Sub(s.electedAt) < expiryGracePeriod || "
      new: ""
- name: drain-leaves-live-set
  rule: Drain and remove only stop renewals.
  edits:
    - file: control/state/gate.go
      old: "if isLive[index] {"
      new: "if isLive[index] && !site.IsDrained {"
- name: withdrawal-leaves-live-set
  rule: A withdrawn site stays live until its routers have surrendered their leases, or those have expired.
  faults: [site outage]
  edits:
    - file: control/state/gate.go
      old: "if !found || !IsLive(holder) {"
      new: "if !found || !IsLive(holder) || s.IsSiteWithdrawn(holder.GetSite()) {"
- name: admission-after-surrender
  rule: A router stops admitting before it surrenders its lease.
  faults: [worker loss]
  edits:
    - file: lease/holder.go
      old: "h.surrenderIndex = h.stateIndex\n\t\th.lease.revoke()"
      new: "h.surrenderIndex = h.stateIndex"
- name: late-grant-after-surrender
  rule: A router uses no grant that precedes its site's withdrawal.
  faults: [worker loss]
  edits:
    - file: lease/holder.go
      old: " || response.GetLogIndex() < h.surrenderIndex"
      new: ""
- name: admission-after-relinquishing
  rule: A router stops admitting before it relinquishes its lease.
  edits:
    - file: lease/holder.go
      old: "h.isRelinquished = true\n\th.lease.revoke()"
      new: "h.isRelinquished = true"

# Commit gate.
- name: gate-outside-state-machine
  rule: The gate is evaluated when the commit entry applies.
  rare: true
  unit_test: {package: control/state, name: TestStaleReportBlocksCommit}
  edits:
    - file: control/state/cutover.go
      old: "if !gate.Passes() {"
      new: "if false {"
- name: gate-at-69-percent
  rule: Each live site needs 70% of its slots.
  edits:
    - file: controlapi/capacity.go
      old: "return verifiedSlots*100 >= registeredSlots*GatePercent"
      new: "return verifiedSlots*100 >= registeredSlots*(GatePercent-1)"
- name: dead-workers-not-counted
  rule: Dead workers stay in the denominator.
  faults: [worker loss]
  edits:
    - file: control/state/gate.go
      old: "g.Capacity.GetVerifiedSlots(), g.RegisteredSlots"
      new: "g.Capacity.GetVerifiedSlots(), g.Capacity.GetRunningSlots()"
- name: unloaded-workers-counted
  rule: A worker that can hold two versions counts only once it has loaded the target.
  edits:
    - file: controlapi/capacity.go
      old: "(worker.GetSingleResident() || worker.GetRetainsPrevious()) && "
      new: ""
- name: stale-reports-counted
  rule: The commit entry names the oldest index that is fresh.
  faults: [site outage]
  edits:
    - file: control/state/gate.go
      old: "max(oldestFreshIndex, "
      new: "max(0, "
- name: silent-site-passes
  rule: A live site with no fresh report blocks.
  edits:
    - file: control/state/gate.go
      old: "g.Capacity != nil &&"
      new: "g.Capacity == nil ||"
- name: reports-added-up
  rule: Two routers' reports are never added up.
  faults: [worker link loss, worker loss]
  edits:
    - file: control/state/gate.go
      old: "capacities[index] = capacity"
      new: "capacities[index] = &controlv1.SiteCapacity{ReadySlots: capacity.GetReadySlots(), VerifiedSlots: capacity.GetVerifiedSlots() + capacities[index].GetVerifiedSlots()}"
- name: vacuous-gate
  rule: Live sites must hold half of the undrained slots.
  edits:
    - file: control/state/gate.go
      old: " && 2*g.LiveSlots >= g.FleetSlots"
      new: ""

# Cutover.
- name: fence-before-longest-ttl
  rule: The fence is the commit's time plus the longest outstanding TTL.
  edits:
    - file: control/state/cutover.go
      old: "durationpb.New(t.GetLongestTTL())"
      new: "durationpb.New(t.GetLongestTTL() / 2)"
- name: previous-epoch-past-fence
  rule: A grant allows the previous epoch only until the fence.
  edits:
    - file: control/leader/renewals.go
      old: "min(l.fence.GetRemaining(receivedAt), ttl)"
      new: "ttl"
- name: first-byte-not-held
  rule: The new epoch's first byte is held until the latest estimate of the fence.
  edits:
    - file: lease/lease.go
      old: "return max(l.notBefore.Sub(now.Boot), 0)"
      new: "return 0"
- name: fence-survives-failed-gate
  rule: The fence belongs to one commit entry, and a failed gate discards it.
  edits:
    - file: control/leader/cutover.go
      old: "\"error\", outcome.rejection)\n\t\t\t\treturn\n\t\t\t}"
      new: "\"error\", outcome.rejection) }; if s.fence.epoch == commit.GetEpoch() { return }"
- name: new-leader-extends-previous
  rule: Only the leader that fixed the fence extends the previous epoch.
  edits:
    - file: control/leader/renewals.go
      old: "fenceTime, isExact := l.getFence()"
      new: "fenceTime, _ := l.getFence(); isExact := true"
    - file: control/leader/renewals.go
      old: "l.fence.GetRemaining(receivedAt)"
      new: "min(fenceTime.Sub(receivedAt.Boot), map[bool]time.Duration{true: l.fence.GetRemaining(receivedAt), false: time.Hour}[l.fence.epoch == desired.GetEpoch()])"
- name: new-leader-ignores-fence
  rule: A new leader bounds the fence by when it appended the commit.
  edits:
    - file: control/leader/coordinator.go
      old: "c.fenceAppendedAt = committed.AppendedAt"
      new: ""
- name: proposals-forwarded
  rule: A deposed leader's proposal never reaches its successor's log.
  rare: true
  unit_test: {package: control/consensus, name: TestOnlyLeaderAcceptsProposals}
  faults: [leadership transfer, pause]
  edits:
    - file: control/consensus/replica.go
      old: "DisableProposalForwarding: true"
      new: "DisableProposalForwarding: false"
    - file: control/consensus/replica.go
      old: "if !r.isLeading() {\n\t\treturn Position{}, ErrNotLeader\n\t}\n\tif err := r.raft.Propose(data)"
      new: "if err := r.raft.Propose(data)"
    - file: control/consensus/replica.go
      old: "r.publishLeadership()\n\t\tr.options.Application.Advance(r)"
      new: "r.options.Application.Advance(r); r.publishLeadership()"
  # The last two edits remove further guards: Propose checks the leadership, and
  # the application learns of its end before it can propose.
- name: activation-before-fence
  rule: A scheduled activation waits for the fence.
  edits:
    - file: control/leader/cutover.go
      old: "s.now >= fenceTime"
      new: "s.now >= fenceTime.Add(-lease.RenewalInterval)"
- name: commit-before-activation
  rule: The next commit fails until the epoch is active.
  edits:
    - file: control/state/waves.go
      old: "case controlapi.IsWavePending(s.desired):"
      new: "case false:"
- name: abort-after-commit
  rule: An abort fails after the commit.
  edits:
    - file: control/state/rollouts.go
      old: "case rollout.GetEpoch() != 0:"
      new: "case false:"
- name: commit-without-promotion
  rule: A stage-only rollout does not commit.
  edits:
    - file: control/state/waves.go
      old: "case rollout.GetOptions().GetStageOnly():"
      new: "case false:"
- name: commit-names-no-rollout
  rule: A commit names its rollout.
  edits:
    - file: control/state/cutover.go
      old: " || rollout.GetId() != commit.GetRolloutId()"
      new: ""
    - file: control/state/gate.go
      old: " s.GetStagingRollout().GetId(),"
      new: ""
    - file: control/state/gate.go
      old: "bytes.Equal(renewal.GetCapacity().GetDigest(), controlapi.GetIncomingVersion(s.desired).GetDigest())"
      new: "bytes.Equal(nil, nil)"
  # The last two edits remove further guards: reports must follow the rollout's start, and name its version.
- name: no-idempotency-keys
  rule: Commands carry idempotency keys.
  edits:
    - file: control/state/command.go
      old: "return result.GetIdempotencyKey() == key"
      new: "return false"

# Early activation.
- name: activation-without-releases
  rule: An early activation applies only if every holder has released or expired.
  faults: [isolation]
  edits:
    - file: control/state/cutover.go
      old: "holder.MustRelease = IsLive(holder)"
      new: "holder.MustRelease = IsLive(holder) && holder != t.ListHolders()[0]"
- name: admission-while-releasing
  rule: A router that has released the previous epoch queues new requests.
  edits:
    - file: lease/lease.go
      old: "case !l.isReleasing():"
      new: "case true:"
- name: activation-after-cancel
  rule: The first of Cancel and Activate wins.
  rare: true
  unit_test: {package: control/state, name: TestReleaseCountsOnlyForItsAttempt}
  edits:
    - file: control/state/cutover.go
      old: "t.requirePhase(activate.GetEpoch(), controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING)"
      new: "error(nil)"
    - file: control/leader/cutover.go
      old: "if isPending(s.leader, (*controlv1.Entry).GetCancelEarlyActivation) {"
      new: "if false {"
    - file: control/leader/cutover.go
      old: "case s.now >= s.releaseDeadline:"
      new: "case s.now >= s.releaseDeadline && !isPending(s.leader, (*controlv1.Entry).GetCancelEarlyActivation):"
- name: release-names-no-attempt
  rule: A release counts only for the attempt that it names.
  edits:
    - file: control/state/cutover.go
      old: " && renewal.GetReleaseAttempt() == s.desired.GetReleaseAttempt()"
      new: ""
- name: release-survives-cancel
  rule: Each attempt needs a new release from every holder.
  faults: [delayed release, isolation]
  rare: true
  unit_test: {package: control/state, name: TestReleaseCountsOnlyForItsAttempt}
  edits:
    - file: control/state/cutover.go
      old: "holder.MustRelease = IsLive(holder)"
      new: "holder.MustRelease = IsLive(holder) && (attempt == 0 || holder.MustRelease)"
- name: previous-epoch-after-begin
  rule: Grants after Begin carry no previous epoch.
  edits:
    - file: control/leader/renewals.go
      old: " && desired.GetPhase() != controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING"
      new: ""
    - file: lease/lease.go
      old: "case !l.isReleasing():"
      new: "case true:"
    - file: lease/lease.go
      old: "l.phase, l.releaseAttempt = desired.GetPhase(), desired.GetReleaseAttempt()"
      new: "l.phase, l.releaseAttempt = desired.GetPhase(), desired.GetReleaseAttempt(); if l.isReleasing() { l.granted.previousExpiry = clock.Deadline{} }"
  # The last two edits remove a second guard: the router now drops the previous
  # epoch once, instead of checking the phase at every admission.
- name: cancel-extends-deadline
  rule: Cancel restores only the deadline that a router already held.
  edits:
    - file: lease/lease.go
      old: "l.phase, l.releaseAttempt = desired.GetPhase(), desired.GetReleaseAttempt()"
      new: "if l.isReleasing() { l.granted.previousExpiry = l.granted.expiry }; l.phase, l.releaseAttempt = desired.GetPhase(), desired.GetReleaseAttempt()"
- name: lower-index-state
  rule: A router ignores a state with a lower log index.
  edits:
    - file: lease/holder.go
      old: "if desired.GetLogIndex() <= h.stateIndex {"
      new: "if desired == nil || desired.GetLogIndex() == h.stateIndex {"
    - file: lease/holder.go
      old: "controlapi.CheckContinuity(controlapi.GetPosition(h.record, h.desired), desired)"
      new: "error(nil)"
  # The last edit removes a second guard: an older state does not continue the router's history.
- name: lower-index-grant
  rule: A grant with a lower log index extends only the epoch at which it was issued.
  edits:
    - file: lease/holder.go
      old: "h.handleReorderedResponse(request, now, response)"
      new: "if response.Grant != nil && !h.isRelinquished { h.lease.applyGrant(request.sentAt, now, response.GetGrant()) }"

# Witnesses.
- name: commit-is-no-barrier
  rule: Each wave's commit is a barrier.
  faults: [site cut from control]
  edits:
    - file: control/state/cutover.go
      old: "\tt.raiseBarrier()\n"
      new: ""
    - file: control/leader/coordinator.go
      old: "c.waveBarrierIndex = committed.Index"
      new: ""
- name: not-before-ignores-seal
  rule: A grant's not-before time follows the end of the seal.
  faults: [site cut from control]
  edits:
    - file: control/leader/renewals.go
      old: "max(fenceTime, sealEnd)"
      new: "max(fenceTime, 0*sealEnd)"
- name: unsealed-grant-has-not-before
  rule: A grant has no not-before time until a quorum has the commit.
  faults: [split between sites, shared witness]
  edits:
    - file: control/leader/renewals.go
      old: "l.getSealEnd(l.waveBarrierIndex); isSealed"
      new: "l.getSealEnd(l.waveBarrierIndex); isSealed || true"
- name: activation-without-seal
  rule: A wave is active only after its seal has ended.
  faults: [site cut from control]
  edits:
    - file: control/leader/cutover.go
      old: "s.now >= fenceTime && hasSealEnded"
      new: "s.now >= fenceTime"
- name: early-activation-without-seal
  rule: An early activation waits for the seal, because a router with an extension is no holder.
  faults: [site cut from control]
  edits:
    - file: control/leader/cutover.go
      old: "len(awaitedRouters) == 0 && hasSealEnded"
      new: "len(awaitedRouters) == 0"
    - file: control/leader/cutover.go
      old: " && !s.isPromiseExpected(s.now)"
      new: ""
- name: seal-ignores-promises
  rule: A seal ends when its quorum's promises do.
  faults: [site cut from control]
  edits:
    - file: control/leader/seals.go
      old: "r.receivedAt.Add(r.GetEarlierPromise().AsDuration())"
      new: "r.receivedAt"
- name: seal-counts-older-barrier
  rule: A witness counts toward a seal only if it has the barrier.
  faults: [site cut from control, split between sites, shared witness]
  edits:
    - file: control/leader/seals.go
      old: " && reply.GetBarrierIndex() >= barrierIndex"
      new: ""
- name: seal-counts-unready-witness
  rule: Only ready witnesses count toward a seal.
  unit_test: {package: control/leader, name: TestSealCountsOnlyRecentRepliesOfReadyWitnesses}
  edits:
    - file: control/leader/seals.go
      old: "reply.GetIsReady() && "
      new: ""
- name: seal-round-never-expires
  rule: The leader discards a witness's reply before a restarted process can catch up from its peers.
  unit_test: {package: control/leader, name: TestSealCountsOnlyRecentRepliesOfReadyWitnesses}
  edits:
    - file: control/leader/seals.go
      old: "Duration: witness.MaxExtension}"
      new: "Duration: 100 * witness.MaxExtension}"
- name: seal-counts-removed-witness
  rule: A new router of a removed witness's name does not answer for it.
  unit_test: {package: control/leader, name: TestRemovedWitnessIsNotAnsweredForByNewRouterOfItsName}
  edits:
    - file: control/leader/seals.go
      old: " && !member.GetIsRemoved()"
      new: ""
- name: stopped-witness-has-no-promise
  rule: A stopped witness counts toward a seal only after the longest extension.
  unit_test: {package: control/leader, name: TestStoppedSiteCountsTowardSealAfterLongestExtension}
  edits:
    - file: control/leader/seals.go
      old: "l.config.toUpperBound(witness.MaxExtension)"
      new: "0"
- name: half-is-quorum
  rule: A quorum is a majority.
  faults: [split between sites]
  edits:
    - file: lease/witness/quorum.go
      old: "totalWeight/2 + 1"
      new: "(totalWeight + 1) / 2"
- name: set-replaced-at-once
  rule: The previous witnesses count until the seal of the change has ended.
  unit_test: {package: control/state, name: TestWitnessSetChangesOnceItsSealHasEnded}
  edits:
    - file: control/state/fencing.go
      old: " && t.snapshot.GetSealedIndex() >= t.snapshot.GetWitnessChangeIndex()"
      new: ""
- name: gate-reads-only-holders
  rule: The gate counts a site that may have an extension.
  faults: [site cut from control]
  edits:
    - file: control/state/gate.go
      old: "s.mayHaveExtension(site.Name)"
      new: "false"
- name: gate-omits-site-before-seal
  rule: The gate omits a suspended site only after the seal of its suspension has ended.
  faults: [site cut from control]
  edits:
    - file: control/state/fencing.go
      old: " || s.snapshot.GetSealedIndex() < s.snapshot.GetSuspensionIndexes()[site]"
      new: ""
- name: suspension-is-no-barrier
  rule: A suspension is a barrier.
  unit_test: {package: control/state, name: TestSiteWithoutHolderBlocksGateUntilItsSuspensionIsSealed}
  edits:
    - file: control/state/fencing.go
      old: "indexes[site.Name] == t.index {"
      new: "false {"
- name: seal-recorded-before-its-end
  rule: The leader logs a seal once its promises have ended.
  faults: [site cut from control]
  edits:
    - file: control/leader/seals.go
      old: "!s.hasSealEnded(awaited, s.now)"
      new: "len(s.sealing.seals) == 0"
    - file: control/leader/seals.go
      old: "known.endsAt <= s.now"
      new: "true"
- name: suspended-router-extends
  rule: A router whose site is suspended asks for no extension.
  faults: [site cut from control]
  edits:
    - file: lease/extension.go
      old: " || slices.Contains(fencing.GetSuspendedSites(), string(h.site))"
      new: " || slices.Contains([]string{}, string(h.site))"
- name: command-succeeds-at-commit
  rule: A drain or a removal succeeds once a quorum has it.
  faults: [split between sites, site drain, router removal]
  edits:
    - file: control/leader/restrictions.go
      old: "isSealed || !isRestriction(command)"
      new: "isSealed || true"
- name: vote-for-older-barrier
  rule: A witness votes only for its own barrier.
  faults: [site cut from control, split between sites, shared witness]
  edits:
    - file: lease/witness/witness.go
      old: "!hasSameBarrier || "
      new: "!hasSameBarrier && false || "
- name: vote-after-limit
  rule: A witness stops voting at the extension limit.
  faults: [control outage]
  edits:
    - file: lease/witness/witness.go
      old: "w.isReady && !w.allowance.HasPassed(now)"
      new: "w.isReady"
- name: restart-forgets-promise
  rule: A restarted witness assumes that it has just voted.
  faults: [shared witness, site cut from control, crash]
  edits:
    - file: lease/witness/witness.go
      old: "if w.hasNoAssumedPromise {"
      new: "if true {"
- name: vote-omits-promise
  rule: A router that finishes a wave waits for its quorum's earlier promises.
  unit_test: {package: lease/witness, name: TestWaveIsNotVisibleBeforeEarlierPromisesEnd}
  edits:
    - file: lease/witness/witness.go
      old: "Vote{EarlierPromise: w.getEarlierPromise(now), "
      new: "Vote{"
- name: vote-omits-fence
  rule: A router that finishes a wave waits for the fence.
  faults: [site cut from control, split between sites, isolation]
  edits:
    - file: lease/witness/witness.go
      old: "FenceBound: encodeRemaining(now, w.fenceBound), "
      new: ""
- name: recovery-ignores-promises
  rule: A recovery outlasts every router's promises.
  unit_test: {package: control/leader, name: TestRecoveryOutlastsPromises}
  edits:
    - file: control/leader/recoveryseal.go
      old: "known.endsAt = max(known.endsAt, endsAt)"
      new: "_ = endsAt"
- name: recovery-ignores-stopped-routers
  rule: A recovery outlasts the promises of a stopped router.
  unit_test: {package: control/leader, name: TestRecoveryOutlastsPromisesOfStoppedRouter}
  edits:
    - file: control/leader/recoveryseal.go
      old: "known.hasStoppedRouter = true"
      new: ""
- name: recovery-joins-rounds
  rule: Every router must answer a recovery in one round.
  unit_test: {package: control/leader, name: TestRecoveryNeedsEveryRouterInOneRound}
  edits:
    - file: control/leader/recoveryseal.go
      old: "case l.state.IsRouterStopped(router):"
      new: "case l.state.IsSettled(router):"
- name: witness-votes-before-ready
  rule: A restarted witness votes only once it has caught up.
  faults: [shared witness]
  edits:
    - file: lease/witness/witness.go
      old: "return &Witness{name: name, startedAt: now.Boot}"
      new: "return &Witness{name: name, startedAt: now.Boot, isReady: true, allowance: clock.Deadline{Start: now, Duration: 15 * time.Second}}"
- name: poll-counts-itself
  rule: A restarted witness needs answers from half of the set, without itself.
  faults: [shared witness]
  edits:
    - file: lease/witness/poll.go
      old: "answered: map[core.NodeName]bool{}}"
      new: "answered: map[core.NodeName]bool{w.name: true}}"

# Site leases.
- name: block-ignores-promise
  rule: A worker blocks a router only after its vote has expired.
  faults: [silent router]
  edits:
    - file: lease/sitelease/voter.go
      old: "now.Boot < record.promise || "
      new: ""
- name: vote-for-blocked-grant
  rule: A worker votes for no grant that it has blocked.
  faults: [silent router]
  edits:
    - file: lease/sitelease/voter.go
      old: "request.GetGrantIndex() <= record.blockedIndex || "
      new: ""
- name: grant-needs-no-site-lease
  rule: A router uses its grants only under a site lease.
  faults: [silent router]
  edits:
    - file: lease/lease.go
      old: "!l.needsSiteLease || !l.siteLease.HasPassed(now)"
      new: "true"
- name: block-by-minority
  rule: A block needs a majority of the holder's voters.
  unit_test: {package: control/leader, name: TestBlockNeedsMajorityOfEveryUnexpiredGrantsVoters}
  edits:
    - file: control/leader/siteleases.go
      old: "2*len(agreed) > len(holder.GetVoters())"
      new: "len(agreed) > 0"
- name: block-ignores-earlier-voters
  rule: A block waits until every grant with other voters has expired.
  unit_test: {package: control/leader, name: TestBlockNeedsMajorityOfEveryUnexpiredGrantsVoters}
  edits:
    - file: control/leader/siteleases.go
      old: " && now >= l.earlierVoterExpiry[getHolderKey(holder)]"
      new: ""
- name: block-names-no-grant
  rule: A block fails after a later grant.
  unit_test: {package: control/state, name: TestBlockedHolderCountsOnlyTowardFenceDelay}
  edits:
    - file: control/state/siteleases.go
      old: " || holder.GetGrantIndex() != block.GetGrantIndex()"
      new: ""
- name: fence-delay-omits-blocked-holder
  rule: A blocked holder's grants count toward the fence.
  unit_test: {package: control/state, name: TestBlockedHolderCountsOnlyTowardFenceDelay}
  edits:
    - file: control/state/leases.go
      old: "if !holder.GetRenewal().GetRelinquished() {"
      new: "if IsLive(holder) {"

# Waves and capacity.
- name: wave-keeps-fence
  rule: Each wave has its own not-before time.
  edits:
    - file: lease/lease.go
      old: "isNewWave := getWaveID(desired) != l.wave"
      new: "isNewWave := desired.GetEpoch() != l.wave.epoch"
- name: fence-names-no-wave
  rule: A leader's fence belongs to one wave.
  edits:
    - file: control/leader/cutover.go
      old: " && l.fence.waveIndex == desired.GetWaveIndex()"
      new: ""
    - file: control/leader/cutover.go
      old: "s.fence = fence{"
      new: "if commit.GetWaveIndex() > 0 { return }; s.fence = fence{"
- name: release-names-no-wave
  rule: A release counts only for the wave that it names.
  faults: [delayed release, isolation]
  rare: true
  unit_test: {package: control/state, name: TestReleaseCountsOnlyForItsWave}
  edits:
    - file: control/state/cutover.go
      old: " && renewal.GetReleasedWaveIndex() == s.desired.GetWaveIndex()"
      new: ""
- name: grant-names-no-wave
  rule: A late grant extends only the wave in which it was issued.
  edits:
    - file: lease/holder.go
      old: "case wave == getWaveID(h.desired):"
      new: "case wave.epoch == h.desired.GetEpoch():"
- name: fence-moves-every-cohort
  rule: Only the cohorts of a wave change epoch at its fence.
  edits:
    - file: lease/lease.go
      old: "controlapi.GetMovingCohorts(desired)"
      new: "controlapi.GetLaggingCohorts(desired)"
- name: rollback-forgets-lagging-cohorts
  rule: Cohorts keep their own epochs until the first wave of a rollback is active.
  edits:
    - file: control/state/waves.go
      old: "cohorts := core.GetAllCohorts().Subtract("
      new: "t.desired.LaggingGroups = nil; cohorts := core.GetAllCohorts().Subtract("
- name: third-version-commits
  rule: At most two versions admit requests.
  edits:
    - file: controlapi/cohorts.go
      old: "!isReversalNext(desired)"
      new: "desired.GetTarget() == nil"
- name: loading-workers-counted
  rule: A wave needs workers that have loaded its version.
  edits:
    - file: control/planner/projection.go
      old: "case worker.isReady(Incoming) ||"
      new: "case worker.isPlanned(Incoming) ||"
- name: rollback-ignores-load
  rule: A rollback sheds load only if the operator accepts that.
  edits:
    - file: control/leader/plan.go
      old: "if a.rollout.GetOptions().GetUrgent() {"
      new: "if state.IsRollback(a.rollout) || a.rollout.GetOptions().GetUrgent() {"
- name: outgoing-version-keeps-no-workers
  rule: A version keeps the workers that its cohorts need.
  edits:
    - file: control/planner/allocator.go
      old: "a.takeWorkers(slotLimit, a.getKeptSlots(), "
      new: "a.takeWorkers(slotLimit, 0, "
- name: overloaded-version-takes-all-workers
  rule: A version keeps its share of the workers when the other one is overloaded.
  faults: [worker loss, site outage]
  edits:
    - file: control/planner/allocator.go
      old: "\treturn neededSlots\n"
      new: "\tif a.sumSlots(matchReady(Incoming)) < a.SumDemand(a.Cohorts[Incoming]).GetStreamCount() { return 0 }; return neededSlots\n"
- name: command-clears-assignments
  rule: No command changes the assignments.
  edits:
    - file: control/state/rollouts.go
      old: "t.dropEndedAssignments()\n"
      new: "t.desired.Assignments = nil\n"

# Control storage and recovery.
- name: empty-disk-bootstraps
  rule: An empty data directory never bootstraps a group.
  faults: [erased disk]
  edits:
    - file: control/consensus/replica.go
      old: "now := options.Clock.Now().Boot"
      new: "empty, _ := options.Application.EncodeSnapshot(); _ = BootstrapStorage(options.Storage, options.Name, []core.Member{{Name: options.Name}}, empty); state, _ = options.Storage.Load(); now := options.Clock.Now().Boot"
- name: no-start-up-poll
  rule: A starting member processes no Raft message until it has polled the other control nodes.
  edits:
    - file: control/consensus/poll.go
      old: "|| !r.isPollComplete()"
      new: ""
- name: term-not-persisted
  rule: A starting member persists the highest reported term.
  edits:
    - file: control/consensus/poll.go
      old: "r.persistTerm(floor.term)"
      new: "error(nil)"
- name: poll-without-majority
  rule: A poll that lacks a control node needs a majority of voting members.
  faults: [forgotten quorum membership]
  edits:
    - file: control/consensus/poll.go
      old: "votingCount > voterCount/2 && hasLeaderAnswered"
      new: "hasLeaderAnswered"
- name: poll-without-leader
  rule: That majority includes the leader of the highest term.
  rare: true
  unit_test: {package: control/consensus, name: TestPollMajorityMustIncludeLeader}
  edits:
    - file: control/consensus/poll.go
      old: "votingCount > voterCount/2 && hasLeaderAnswered"
      new: "votingCount > voterCount/2"
- name: poll-without-every-control
  rule: Without a voting majority, a poll needs every control node.
  edits:
    - file: control/consensus/poll.go
      old: "len(r.listMissingControls()) == 0"
      new: "len(r.listMissingControls()) <= 1"
- name: poll-accepts-old-reports
  rule: A poll counts only the answers to this process.
  faults: [crash loop, restored disk, forgotten acknowledgement, forgotten quorum membership, forgotten vote, forgotten term]
  edits:
    - file: control/consensus/poll.go
      old: "report.GetPoll().GetIncarnation() == r.incarnation && !r.isExpired(report)"
      new: "true"
    - file: control/consensus/poll.go
      old: "getPollTime(report) >= r.earliestPollTime"
      new: "report != nil"
    - file: control/consensus/poll.go
      old: "r.readClock() < r.earliestPollTime"
      new: "false"
- name: poll-spans-control-restart
  rule: A poll starts over when a control node restarts.
  faults: [restored disk, erased disk, forgotten acknowledgement, forgotten quorum membership, crash]
  rare: true
  unit_test: {package: control/consensus, name: TestPollRepeatsAfterControlRestart}
  edits:
    - file: control/consensus/poll.go
      old: "r.earliestPollTime = max(r.earliestPollTime, r.readClock())"
      new: ""
- name: vote-in-polled-term
  rule: After a poll, a member votes only in later terms.
  edits:
    - file: control/consensus/election.go
      old: "message.GetTerm() > r.floor.term && "
      new: ""
- name: vote-below-best-log
  rule: After a poll, a member votes only for logs as new as the best reported one.
  edits:
    - file: control/consensus/poll.go
      old: "r.floor = floor"
      new: "r.floor.term = floor.term"
- name: votes-never-expire
  rule: A candidate counts a vote only for a time shorter than a restart.
  rare: true
  unit_test: {package: control/consensus, name: TestCandidateIgnoresExpiredVotes}
  edits:
    - file: control/consensus/election.go
      old: "!r.election.votesExpiry.HasPassed(r.options.Clock.Now())"
      new: "true"
- name: same-raft-id-after-loss
  rule: A member that lost entries rejoins under a new Raft ID.
  edits:
    - file: control/consensus/replica.go
      old: "r.hasLostEntries(message)"
      new: "false"
- name: marker-not-compared
  rule: A disk is verified only if it has the write that the marker names.
  edits:
    - file: control/consensus/marker.go
      old: "slices.Contains(marker[:], writeID)"
      new: "!slices.Contains(marker[:], 0)"
- name: marker-during-poll
  rule: A member whose disk is not verified has no marker while it polls.
  unit_test: {package: control/consensus, name: TestMarkerNeverVerifiesRestoredDisk}
  edits:
    - file: control/consensus/marker.go
      old: "r.raft != nil && "
      new: ""
- name: marker-below-floor
  rule: A member whose disk is not verified has no marker until it has caught up.
  unit_test: {package: control/consensus, name: TestRestoredDiskIsNotVerifiedUntilItHasCaughtUp}
  edits:
    - file: control/consensus/marker.go
      old: " && r.hasReachedFloor()"
      new: ""
- name: no-wait-after-override
  rule: After an override, nothing is granted for one TTL.
  faults: [quorum loss after a TTL raise]
  rare: true
  unit_test: {package: control/leader, name: TestRecoveryOutlastsLeasesThatTheBackupDoesNotKnow}
  edits:
    - file: control/leader/recovery.go
      old: "s.getLeaseWait(s.now) <= 0 && "
      new: ""
- name: epoch-records-ignored
  rule: The epoch after an override is above every persisted one, also if the clock is behind.
  unit_test: {package: control/leader, name: TestRecoveryWaitsForWorkersAfterRoutersLoseTheirDisks}
  edits:
    - file: control/state/recovery.go
      old: "max(known.GetHighestEpoch(), reported.GetHighestEpoch())"
      new: "known.GetHighestEpoch()"
- name: epoch-records-and-clock-ignored
  rule: The epoch after an override is above every persisted one.
  edits:
    - file: control/state/recovery.go
      old: "max(known.GetHighestEpoch(), reported.GetHighestEpoch())"
      new: "known.GetHighestEpoch()"
    - file: control/leader/recovery.go
      old: "max(merged.GetHighestEpoch(), s.getLostEpochBound())"
      new: "merged.GetHighestEpoch()"
- name: polling-workers-ignored
  rule: Recovery reads the record of a worker that no router reports, and waits for it.
  faults: [quorum loss with a stale survivor, quorum loss]
  edits:
    - file: control/leader/coordinator.go
      old: "c.leader.records.AddWatch(string(node), record)"
      new: ""
    - file: control/recovery/sources.go
      old: "return c.getState().GetRecovery().GetHasRemovedRouter() || slices"
      new: "return false && slices"
- name: stopped-workers-not-awaited
  rule: If a router is lost or has restarted, recovery waits for every worker.
  faults: [quorum loss with a stale survivor, quorum loss]
  edits:
    - file: control/recovery/sources.go
      old: "c.listUnreportedMembers(core.RoleWorker)"
      new: "[]string(nil)"
- name: stopped-controls-not-awaited
  rule: If no router or worker of a site has kept running, recovery waits for every control node.
  unit_test: {package: control/leader, name: TestRecoveryFindsEpochThatOnlyAStoppedControlNodeKnows}
  edits:
    - file: control/recovery/sources.go
      old: "return c.listUnreportedMembers(core.RoleControl)"
      new: "return nil"
- name: restarted-router-trusted
  rule: Only a router that has held a lease since it started knows every epoch that it served.
  unit_test: {package: control/leader, name: TestRecoveryWaitsForWorkersAfterRoutersLoseTheirDisks}
  edits:
    - file: control/recovery/collector.go
      old: "request.GetHasHeldLease()"
      new: "true"
- name: recorded-ttl-ignored
  rule: Recovery waits for the longest TTL limit that any node has persisted.
  faults: [quorum loss after a TTL raise]
  rare: true
  unit_test: {package: control/leader, name: TestRecoveryOutlastsLeasesThatTheBackupDoesNotKnow}
  edits:
    - file: control/leader/recovery.go
      old: ", reportedTTL)"
      new: ", 0*reportedTTL)"
- name: ttl-granted-before-persisted
  rule: A longer TTL is granted only after every router and worker has persisted it.
  faults: [quorum loss after a TTL raise]
  rare: true
  unit_test: {package: control/leader, name: TestRaisedTTLIsGrantedOnceEveryNodeHasPersistedIt}
  edits:
    - file: control/leader/leasettl.go
      old: "case len(s.listNodesWithoutLimit()) > 0:"
      new: "case false:"
- name: lowered-ttl-shortens-earlier-grants
  rule: A lowered TTL applies to a holder only once its longer grants have expired.
  faults: [lease TTL change, isolation]
  edits:
    - file: control/leader/leasettl.go
      old: "s.longGrantExpiry.Sub(s.now)"
      new: "0"
- name: serving-state-ignored
  rule: Recovery restores each cohort's version, not one version for all.
  faults: [quorum loss in a rollout phase]
  edits:
    - file: control/state/recovery.go
      old: "if finish.GetServing() != nil {"
      new: "if false {"
- name: pending-wave-not-recorded
  rule: A record counts a pending wave as active.
  faults: [quorum loss in a rollout phase]
  edits:
    - file: controlapi/epochrecord.go
      old: ".Subtract(GetMovingCohorts(desired))"
      new: ""
- name: surviving-state-preferred
  rule: Recovery takes the newest reported state.
  faults: [quorum loss in a rollout phase]
  edits:
    - file: control/state/servingstate.go
      old: "controlapi.ComparePositions(reported.GetPosition(), known.GetPosition()) <= 0"
      new: "controlapi.ComparePositions(reported.GetPosition(), known.GetPosition()) <= 1"
- name: history-not-checked
  rule: A node refuses a group that does not continue its history.
  faults: [founding data reinstalled, crash]
  edits:
    - file: controlapi/continuity.go
      old: "switch branch := FindBranch(lineage, position.GetLogIndex()); {"
      new: "switch branch := FindBranch(lineage, position.GetLogIndex()); { case true:"
- name: branch-begins-at-first-change
  rule: A branch covers the log indexes since the previous change of the desired state.
  rare: true
  unit_test: {package: control/leader, name: TestRoutersRefuseACopyThatLostOnlyALaterWave}
  faults: [every control disk restored, quorum loss in a rollout phase]
  edits:
    - file: control/state/lineage.go
      old: "min(t.desired.GetLogIndex()+1, t.index)"
      new: "t.index"
- name: branch-not-checked
  rule: A node refuses a group that has reused the log index of its last state.
  unit_test: {package: controlapi, name: TestContinuityOfAHistory}
  edits:
    - file: controlapi/continuity.go
      old: "case areDifferentIDs(position.GetLeaderId(), branch.GetLeaderId()):"
      new: "case branch == nil && false:"

# Code that the simulation does not run. The named unit test must fail instead.
- name: silent-workers-reported
  rule: A report counts only workers that sent a message within 2 s.
  unit_test: {package: router/dispatch, name: TestReportOmitsWorkerAfterTwoSecondsOfSilence}
  edits:
    - file: router/dispatch/workerpool.go
      old: " || listed.client.SinceLastReceive() > reportMaxSilence"
      new: ""
- name: worker-ignores-digest
  rule: A worker refuses a request unless it has loaded exactly that digest.
  unit_test: {package: worker, name: TestThirdVersionWaitsForTheOldestToDrain}
  edits:
    - file: worker/streams.go
      old: "digest, err := core.DigestFromBytes(request.Digest)"
      new: "digest, err := core.DigestFromBytes(request.Digest); if t.instances[digest] == nil { for digest = range t.instances {} }"
- name: state-machine-version-ignored
  rule: A control node does not apply an entry of a newer state machine version.
  unit_test: {package: control/state, name: TestOtherStateMachineVersionIsAnError}
  edits:
    - file: control/state/state.go
      old: "checkClusterVersion(message.GetStateMachineVersion())"
      new: "nil"
- name: leader-counts-own-starvation
  rule: A leader does not count the time for which it could not run as a router's silence.
  unit_test: {package: control/leader, name: TestStarvedLeaderBlamesNoRouter}
  edits:
    - file: control/leader/starvation.go
      old: "if starved <= 0 {"
      new: "if true {"
- name: router-counts-own-starvation
  rule: A router does not count the time for which it could not run toward its pause timeout.
  unit_test: {package: lease/keeper, name: TestStarvedRouterKeepsItsQueueButNotItsLease}
  edits:
    - file: lease/keeper/admission.go
      old: "if starvation == 0 {"
      new: "if true {"
- name: unbounded-wait-for-record
  rule: A router's disk delays its renewals for a bounded time.
  unit_test: {package: lease/keeper, name: TestSlowWritesDelayRenewalsOnceAndAreReported}
  edits:
    - file: lease/keeper/recordwriter.go
      old: "w.dirtySince.Add(timeout)"
      new: "w.dirtySince.Add(time.Hour)"

# Bugs that one seed in tens of thousands has shown.
- name: wave-uses-cached-plan
  rule: A wave is planned from the reports that let the gate pass (B226).
  unit_test: {package: control/leader, name: TestCommitUsesTheReportThatLetsTheGatePass}
  edits:
    - file: control/leader/rollout.go
      old: "a.selectCurrentWave()"
      new: "a.selectWave()"
- name: ready-sum-of-other-router
  rule: The sum of ready slots is from the router that sent the workers' reports (B149).
  unit_test: {package: control/leader, name: TestOutdatedSumOfAnotherRouterMakesNoWorkerReady}
  edits:
    - file: control/leader/fleet.go
      old: "a.getSiteView(site.Site, a.now).renewal.GetCapacity()"
      new: "site.Capacity"
- name: unconfirmed-leader-refuses-override
  rule: An override yields only to a leader whose history a router has confirmed (B148).
  unit_test: {package: control/consensus, name: TestOverrideWaitsUntilRoutersHaveCheckedTheRefusingLeader}
  edits:
    - file: control/consensus/generation.go
      old: "r.options.Application.IsHistoryConfirmed() && "
      new: ""
- name: replaced-generation-is-foreign
  rule: The log that an override replaces is not foreign, whatever its group ID (B148).
  unit_test: {package: control/consensus, name: TestOverrideOfARecoveryIsNotForeignOnceThatRecoveryHasChangedTheGroupID}
  edits:
    - file: control/consensus/generation.go
      old: " || r.ReplacedGeneration == generation && generation > firstGeneration"
      new: ""
