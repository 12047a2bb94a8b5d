package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

// reportLifetime is the documented age limit of a report at a commit's proposal,
// on the leader's clock.
const reportLifetime = 3 * time.Second

// checker sees every node at once, in true time.
type checker struct {
	world *world

	entries      map[historyCursor]consensus.Entry
	highestIndex uint64
	proposals    map[consensus.Position]proposalRecord
	leaders      map[generationKey[uint64]]processID
	// controlFreezeDuration is time that a leader's clock may not have counted toward reportLifetime.
	controlFreezeDuration time.Duration

	committedEpoch core.Epoch
	// visibleEpoch is the highest epoch whose first byte a router can have sent.
	visibleEpoch core.Epoch
	// cohortEpochs is visibleEpoch for each cohort.
	cohortEpochs    [clientCohortCount]core.Epoch
	visibleVersions map[core.Epoch]core.VersionName

	// lastWaveIndex is the log index of the last wave or the end of the last recovery.
	lastWaveIndex uint64
	// lastVersions has the versions that a recovery may give each cohort.
	lastVersions [clientCohortCount][]string
	// isQuorumLost is true from the loss until the end of its recovery.
	isQuorumLost bool
	// Logs up to abandonedGeneration were replaced by older copies, so only what routers admit is checked for them.
	abandonedGeneration uint64

	// restrictedRouters is describeRestrictedRouters for the newest state. restrictionIndexes has the entry with which each command changed it.
	restrictedRouters  string
	restrictionIndexes map[generationKey[string]]uint64
	restrictions       []restriction
	// renewalAnsweredAt is when any leader last answered a renewal.
	renewalAnsweredAt time.Duration

	rolloutIDsByKey map[generationKey[string]]uint64
	// isAbortedByRollout has each rollout that is aborted or committed.
	isAbortedByRollout map[generationKey[uint64]]bool
}

// generationKey scopes a key to a generation, because an override may lose entries.
type generationKey[Key comparable] struct {
	generation uint64
	key        Key
}

type processID struct {
	name        core.NodeName
	incarnation core.Incarnation
}

func newChecker(w *world) *checker {
	return &checker{
		world:              w,
		entries:            map[historyCursor]consensus.Entry{},
		proposals:          map[consensus.Position]proposalRecord{},
		leaders:            map[generationKey[uint64]]processID{},
		visibleVersions:    map[core.Epoch]core.VersionName{},
		restrictionIndexes: map[generationKey[string]]uint64{},
		rolloutIDsByKey:    map[generationKey[string]]uint64{},
		isAbortedByRollout: map[generationKey[uint64]]bool{},
	}
}

// recordOnce stores value under key unless the key exists, and returns the stored value.
func recordOnce[Key comparable, Value any](values map[Key]Value, key Key, value Value) (first Value, isNew bool) {
	if first, exists := values[key]; exists {
		return first, false
	}
	values[key] = value
	return value, true
}

// checkEntry reports whether entry is newer than all that were applied before. A
// leader that was paused across an override can be the first to apply an older one.
func (c *checker) checkEntry(node *controlNode, cursor historyCursor, entry consensus.Entry) bool {
	first, _ := recordOnce(c.entries, cursor, entry)
	if first.Position != entry.Position || !bytes.Equal(first.Data, entry.Data) {
		reportViolation(InvariantLogAgreement, "%s applied entry %+v where another member applied %+v", node.Name, entry.Position, first.Position)
	}
	isNewest := entry.Index > c.highestIndex
	c.highestIndex = max(c.highestIndex, entry.Index)
	return isNewest
}

func (c *checker) checkLeader(node *controlNode, generation, term uint64) {
	if generation <= c.abandonedGeneration {
		return
	}
	leader := processID{node.Name, node.incarnation}
	first, isNew := recordOnce(c.leaders, generationKey[uint64]{generation, term}, leader)
	if first != leader {
		reportViolation(InvariantSingleLeader, "%v and %v both lead term %d", first, leader, term)
	}
	if isNew {
		c.world.recordEvent("election", "node", node.Name, "term", term)
	}
}

// checkAdmission returns what admitter would admit now. A paused router counts,
// because its pause could end at any instant.
func (c *checker) checkAdmission(admitter *router, cohort core.Cohort) (admission lease.Admission, isAdmitted bool) {
	if admitter.holder == nil {
		return admission, false
	}
	admission, err := admitter.holder.GetLease().Admit(admitter.Now(), cohort)
	// A router starts requests during an early activation, and holds their responses.
	isAdmitted = err == nil || admission.IsHeld
	if isAdmitted && admission.Epoch < c.cohortEpochs[cohort] {
		reportViolation(InvariantEpochOrder, "%s admits epoch %d after a client of cohort %d saw epoch %d", admitter.Name, admission.Epoch, cohort, c.cohortEpochs[cohort])
	}
	return admission, isAdmitted
}

func (c *checker) checkFirstByte(sender *router, cohort core.Cohort, admission lease.Admission) {
	first, isNew := recordOnce(c.visibleVersions, admission.Epoch, admission.Version)
	if first != admission.Version {
		reportViolation(InvariantUniqueEpoch, "%s serves %s as epoch %d, which was %s", sender.Name, admission.Version, admission.Epoch, first)
	}
	if isNew {
		c.world.recordEvent("epoch visible", "epoch", admission.Epoch, "node", sender.Name)
	}
	if admission.Epoch <= c.cohortEpochs[cohort] {
		return
	}
	c.visibleEpoch, c.cohortEpochs[cohort] = max(c.visibleEpoch, admission.Epoch), admission.Epoch
	for _, other := range c.world.routers {
		c.checkAdmission(other, cohort)
	}
}

// checkLiveSet requires that state has applied the newest committed entry.
func (c *checker) checkLiveSet(state *state.State) {
	for _, checked := range c.world.routers {
		isListed := func(holder *controlv1.Holder) bool {
			renewal := holder.GetRenewal()
			return renewal.GetRouter() == string(checked.Name) && renewal.GetIncarnation() == uint64(checked.incarnation) && !renewal.GetRelinquished() && !holder.GetIsBlocked()
		}
		if state.IsRecovering() || slices.ContainsFunc(state.ListHolders(), isListed) || !checked.hasLease() {
			continue
		}
		if isBlocked := checked.isBlocked(state); isBlocked && !checked.admitsRequests() {
			continue
		} else if !checked.isExtended() && (!isBlocked || !checked.holder.GetLease().HasExtension(checked.Now())) {
			reportViolation(InvariantLiveSet, "%s has a lease but is not a live holder", checked.Name)
		}
		if gate, site := state.EvaluateGate(0, (*controlv1.Holder).GetRenewal), string(checked.Site); !gate.IsSiteLive(site) && !slices.Contains(gate.ExtendedSites, site) {
			reportViolation(InvariantLiveSet, "%s has an extension, but the gate omits its site", checked.Name)
		}
	}
}

// checkCommit requires that an entry has just changed the epoch of state.
func (c *checker) checkCommit(state *state.State, generation uint64) {
	committed := core.Epoch(state.GetDesiredState().GetEpoch())
	index := slices.IndexFunc(state.ListRollouts(), func(listed *controlv1.Rollout) bool { return core.Epoch(listed.GetEpoch()) == committed })
	if index < 0 {
		reportViolation(InvariantCommands, "epoch %d is committed without a rollout", committed)
	}
	rollout := state.ListRollouts()[index]
	c.world.recordEvent("commit: "+controlapi.FormatEnum(rollout.GetKind()), "epoch", committed)
	c.committedEpoch = max(c.committedEpoch, committed)
	if committed <= c.visibleEpoch {
		reportViolation(InvariantUniqueEpoch, "epoch %d is committed after a client saw epoch %d", committed, c.visibleEpoch)
	}
	if rollout.GetOptions().GetStageOnly() {
		reportViolation(InvariantCommands, "rollout %d is committed without a promotion", rollout.GetId())
	}
	c.checkRolloutOutcome(generation, rollout, false)
}

// checkWave requires that the entry at position has just committed a wave.
func (c *checker) checkWave(state *state.State, position consensus.Position) {
	desired := state.GetDesiredState()
	c.checkGate(state, c.proposals[position].proposedAt)
	c.checkLoadedCapacity(state, c.proposals[position])
	if len(desired.GetWithdrawnSites()) > 0 {
		c.world.recordEvent("wave: without a withdrawn site", "epoch", desired.GetEpoch())
	}
	switch groupCount := len(desired.GetLaggingGroups()); {
	case desired.GetWaveIndex() > 0:
		c.world.recordEvent("wave: later", "epoch", desired.GetEpoch())
	case groupCount > 1:
		c.world.recordEvent("wave: interrupting", "epoch", desired.GetEpoch())
	}
}

// getOldestSample returns the earliest time that a report which is fresh at proposedAt can describe.
func (c *checker) getOldestSample(proposedAt time.Duration) time.Duration {
	slowestClockRate := 1 - c.world.parameters.coordinator.MaxClockRateError
	return proposedAt - c.controlFreezeDuration - time.Duration(float64(reportLifetime)/slowestClockRate)
}

func (c *checker) checkGate(replicated *state.State, proposedAt time.Duration) {
	desired, oldestSample := replicated.GetDesiredState(), c.getOldestSample(proposedAt)
	isLive := func(member *router) bool {
		return member.hasLease() && (!member.isBlocked(replicated) || member.admitsRequests())
	}
	version := desired.GetCurrent().GetName()
	undrainedCount, verifiedCount := 0, 0
	for _, checked := range c.world.sites {
		checked.recordVerifiedVersions()
		verifiedAt, wasVerified := checked.verifiedAt[version]
		isVerified := wasVerified && verifiedAt >= oldestSample
		if !isVerified && slices.ContainsFunc(checked.routers, isLive) {
			reportViolation(InvariantCommitGate, "epoch %d is committed, but live site %s has not had %s on 70%% of its slots since %v",
				desired.GetEpoch(), checked.name, version, oldestSample)
		}
		if !slices.Contains(desired.GetRegistry().GetDrainedSites(), string(checked.name)) {
			undrainedCount++
			if isVerified && checked.renewedAt >= oldestSample {
				verifiedCount++
			}
		}
	}
	if verifiedCount == 0 || 2*verifiedCount < undrainedCount {
		reportViolation(InvariantCommitGate, "epoch %d is committed with %d of %d equal, undrained sites live and verified", desired.GetEpoch(), verifiedCount, undrainedCount)
	}
}

// checkCommandResult checks a definite result. rollout is nil for a rejection.
func (c *checker) checkCommandResult(generation uint64, command *controlv1.Command, rollout *controlv1.Rollout) {
	if generation <= c.abandonedGeneration {
		return
	}
	key := command.GetIdempotencyKey()
	first, _ := recordOnce(c.rolloutIDsByKey, generationKey[string]{generation, key}, rollout.GetId())
	if first != rollout.GetId() {
		reportViolation(InvariantCommands, "%s returned rollout %d, and then rollout %d", key, first, rollout.GetId())
	}
	if command.GetAbortRollout() != nil && rollout != nil {
		c.checkRolloutOutcome(generation, rollout, true)
	}
}

func (c *checker) checkRolloutOutcome(generation uint64, rollout *controlv1.Rollout, isAborted bool) {
	first, _ := recordOnce(c.isAbortedByRollout, generationKey[uint64]{generation, rollout.GetId()}, isAborted)
	if first != isAborted {
		reportViolation(InvariantCommands, "rollout %d is both aborted and committed", rollout.GetId())
	}
}
