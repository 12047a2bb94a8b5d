package leader

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/recovery"
	"github.com/gulmora/gulmora/internal/control/swapcheck"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

const (
	// reportLifetime is how long after it was sampled a report can pass the gate.
	reportLifetime = 3 * time.Second
	// scanInterval separates the checks that read every holder, unless an entry or a reporter's renewal arrives.
	// Each of the other renewals and of the messages of consensus would otherwise cost as much as the fleet is large.
	scanInterval = consensus.TickInterval / 2
	// maxPendingCount limits the queued requests and uncommitted proposals.
	maxPendingCount = 4096
)

// ErrOverloaded reports that a request was not queued. The caller may retry.
var ErrOverloaded = errors.New("the leader has too many uncommitted requests")

// leader is the state of one term's leadership.
type leader struct {
	*Coordinator
	// electedAt is postponed by starvation. ranAt is the latest reading of the clock.
	electedAt, ranAt clock.Instant
	// hasNewInput means that the gate or the state may have changed since scannedAt.
	hasNewInput bool
	scannedAt   clock.Instant

	queuedRenewals  []queuedRenewal
	queuedCommands  []proposal
	lastBatchAt     clock.Instant
	pending         []proposal // Proposed and not applied, in log order.
	recentProposals []proposalTime

	routers map[string]*routerView // By name. Only registered routers.
	// siteWorkers is by site name.
	siteWorkers map[string]siteWorkerList
	// persistedLimitIndexes has, by node name, the log index of the TTL limit on its disk.
	persistedLimitIndexes map[string]uint64
	records               *recovery.Collector
	// proposedRecord is the last epoch record that this leader appended to the log.
	proposedRecord *controlv1.EpochRecord
	recoverySeal   recoverySeal
	// fence is valid only for its wave, and only if this leader proposed that commit.
	fence fence
	// releaseDeadline is when this leader's attempt at early activation is canceled.
	// It is zero for an attempt of an earlier leader, which is canceled at once.
	releaseDeadline   clock.Instant
	isReleaseExtended bool
	sealing           sealTracker
	progress          *rolloutProgress
	// bakeReview is nil unless a rollout is baking.
	bakeReview *bakeReview

	identities  identityTracker
	nextRaiseAt clock.Instant

	swapJob   swapcheck.Job
	estimates estimateCache
	// assignedPlan is the latest plan that was compared with the assignments.
	assignedPlan *capacityPlan

	demand                                   fleetDemand
	plan                                     *capacityPlan
	reviewedAt, lastAssignmentAt, lastJoinAt clock.Instant
}

// proposal is an entry and what to do with its outcome.
type proposal struct {
	entry *controlv1.Entry
	// onApplied, if set, runs right after the entry applies or is rejected.
	onApplied func(outcome)
	// onFailed, if set, runs instead if this leader will not learn the outcome.
	onFailed func(error)
	position consensus.Position
}

type outcome struct {
	index     uint64
	rollout   *controlv1.Rollout
	rejection error
}

type proposalTime struct {
	index      uint64
	proposedAt clock.Reading
}

// step is one call of Advance.
type step struct {
	*leader
	log consensus.Log
	// now is after the receipt of every queued request, and before every proposal of the step.
	now clock.Instant
}

func newLeader(coordinator *Coordinator) *leader {
	return &leader{
		identities:            newIdentityTracker(),
		Coordinator:           coordinator,
		electedAt:             coordinator.readClock(),
		ranAt:                 coordinator.readClock(),
		routers:               map[string]*routerView{},
		siteWorkers:           map[string]siteWorkerList{},
		persistedLimitIndexes: map[string]uint64{},
		records:               recovery.NewCollector(coordinator.options.Name, coordinator.GetState, coordinator.options.Logger),
		sealing:               sealTracker{stoppedAt: map[string]clock.Instant{}},
	}
}

func (l *leader) advance(log consensus.Log) {
	s := step{leader: l, log: log, now: l.readClock()}
	isScanDue := s.hasNewInput || s.now.Sub(s.scannedAt) >= scanInterval
	if isScanDue {
		s.hasNewInput, s.scannedAt = false, s.now
		s.proposeTTLLimit()
	}
	if s.now.Sub(l.lastBatchAt) >= batchInterval {
		s.proposeRenewals()
	}
	s.proposeClusterVersion()
	s.proposeCommands()
	s.proposeRevocations()
	if l.state.IsRecovering() {
		s.advanceRecovery()
		return
	}
	if isScanDue {
		s.proposeExpiries()
	}
	s.advanceFencing(isScanDue)
	s.advanceCutover()
	if isScanDue {
		s.advanceBake()
		s.advanceRollout()
	}
}

// propose appends the queued renewals first, so that an entry that depends on
// their reports follows them in the log and commits in the same round trip. It
// reports whether the entry was appended.
func (s step) propose(proposal proposal) bool {
	s.proposeRenewals()
	return s.appendToLog(proposal)
}

func (s step) appendToLog(proposal proposal) bool {
	if proposal.entry.Action == nil {
		proposal.entry.Action = s.newAction(string(s.options.Name))
	}
	proposedAt := clock.Reading{Boot: s.now, Wall: s.options.Clock.Now().Wall}
	data, err := s.encodeEntry(proposal.entry)
	if err == nil {
		proposal.position, err = s.log.Propose(data)
	}
	if err != nil {
		proposal.fail(err)
		return false
	}
	s.pending = append(s.pending, proposal)
	s.recentProposals = append(s.listProposalsSince(s.now.Add(-witness.MaxExtension)), proposalTime{proposal.position.Index, proposedAt})
	return true
}

func (p proposal) fail(err error) {
	if p.onFailed != nil {
		p.onFailed(err)
	}
}

// isPending reports whether an entry with getOperation's operation is proposed and not applied.
func isPending[Operation any](l *leader, getOperation func(*controlv1.Entry) *Operation) bool {
	return slices.ContainsFunc(l.pending, func(pending proposal) bool { return getOperation(pending.entry) != nil })
}

func (l *leader) completeProposal(position consensus.Position, outcome outcome) {
	l.hasNewInput = true
	if len(l.pending) == 0 || l.pending[0].position != position {
		return
	}
	completed := l.pending[0]
	l.pending = l.pending[1:]
	if completed.onApplied != nil {
		completed.onApplied(outcome)
	}
}

// checkAcceptsRequests returns why this member cannot queue a request, or nil.
func (c *Coordinator) checkAcceptsRequests() error {
	switch l := c.leader; {
	case l == nil:
		return consensus.ErrNotLeader
	case len(l.queuedRenewals)+len(l.queuedCommands)+len(l.pending)+len(l.sealing.commands) >= maxPendingCount:
		return ErrOverloaded
	default:
		return nil
	}
}

func (l *leader) failRequests() {
	for _, proposal := range slices.Concat(l.pending, l.queuedCommands) {
		proposal.fail(consensus.ErrNotLeader)
	}
	failRenewals(l.queuedRenewals, consensus.ErrNotLeader)
	for _, command := range l.sealing.commands {
		command.reply(consensus.ErrNotLeader)
	}
}

func (l *leader) listProposalsSince(start clock.Instant) []proposalTime {
	index, _ := slices.BinarySearchFunc(l.recentProposals, start, func(proposed proposalTime, start clock.Instant) int {
		return cmp.Compare(proposed.proposedAt.Boot, start)
	})
	return l.recentProposals[index:]
}

// findProposalTime returns a time before which no node can have seen the entry at logIndex, unless that is older than every recent proposal.
func (l *leader) findProposalTime(logIndex uint64) (proposedAt clock.Reading, isKnown bool) {
	for _, proposed := range slices.Backward(l.recentProposals) {
		if proposed.index <= logIndex {
			return proposed.proposedAt, true
		}
	}
	return clock.Reading{}, false
}

// getOldestFreshIndex returns the lowest index that no router can have seen
// more than reportLifetime ago. Only the proposer of an entry knows that.
func (l *leader) getOldestFreshIndex(now clock.Instant) uint64 {
	if fresh := l.listProposalsSince(now.Add(-reportLifetime)); len(fresh) > 0 {
		return fresh[0].index
	}
	return math.MaxUint64
}
