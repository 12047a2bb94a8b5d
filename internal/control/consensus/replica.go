package consensus

import (
	"errors"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

const (
	maxAppendBytes          = 1 << 20
	maxInflightMessageCount = 512
	maxUncommittedBytes     = 64 << 20
)

// ReplicaOptions connects a Replica to its environment.
type ReplicaOptions struct {
	Name core.NodeName
	// Seeds are the control nodes of the local configuration. Their addresses
	// take precedence over replicated ones, which a backup may have made stale.
	Seeds       []core.Member
	Config      Config
	Application Application
	Storage     Storage
	Markers     MarkerStore
	Clock       clock.Clock
	Logger      *slog.Logger
	// Send transmits message without blocking and without calling the Replica.
	Send func(recipient core.Member, message Message)
	// GenerateRandom returns 64 random bits.
	GenerateRandom func() uint64
	// OnGenerationChange, unless nil, is called before the log of another generation replaces the application's state. It must not block.
	OnGenerationChange func()
}

// Replica is one member's protocol state. It is not safe for concurrent use.
type Replica struct {
	options     ReplicaOptions
	incarnation uint64
	startedAt   clock.Instant
	tickCount   int
	tickedAt    clock.Instant

	// identity is always durable. Its RaftID is 0 exactly while joining.
	identity Identity
	// writeID is that of the latest write to disk.
	writeID uint64
	// isDiskVerified is true if the marker matched the disk at start-up.
	isDiskVerified bool
	// raftID is identity.RaftID, or while joining a new ID that is not yet durable.
	raftID uint64
	// raft is nil exactly while polling.
	raft *raft.RawNode
	// log mirrors the disk, except that it is empty while joining and that its
	// commit index may be ahead.
	log *raft.MemoryStorage
	// lastPosition is the last entry on disk.
	lastPosition LogPosition
	// appendTimes has the local append time of each entry after applied.
	appendTimes   []clock.Instant
	applied       Position
	snapshotIndex uint64
	// membership is the configuration at applied. It is nil while joining.
	membership *consensusv1.Membership

	leadership   Leadership
	leaderSeenAt clock.Instant
	// proposedIndex is the last index of the log, while leadership.IsLeader.
	proposedIndex uint64
	// membershipChangeIndex is the last change proposed, while leadership.IsLeader.
	membershipChangeIndex uint64

	// otherControls are sorted by name. loggedControls are those that the log has, with its addresses.
	otherControls, loggedControls []core.Member
	// reports has each other control node's latest unexpired report in this generation.
	reports map[core.NodeName]*consensusv1.Report
	// controlIncarnations has the process that last answered for each other control node.
	controlIncarnations map[core.NodeName]uint64
	// binaryRefusals has the error of core.CheckBinarySupported for each control node that last reported an outdated binary.
	binaryRefusals map[core.NodeName]error
	// earliestPollTime is when a poll must be sent to count. It is after the poll
	// delay, and after each of controlIncarnations started. Otherwise an entry could
	// escape the poll, by moving from a control node that then loses its disk to a control node that
	// has already answered.
	earliestPollTime clock.Instant
	floor            voteFloor
	election         electionTimer
	override         *pendingOverride
	slowSaves        slowSaves
	// refusedGeneration is the latest one that this member has logged a refusal of, and abandonedGeneration the latest that it has left.
	refusedGeneration, abandonedGeneration uint64
	// firstRefusedAt is when this member began to refuse refusedGeneration.
	firstRefusedAt clock.Instant
	// isLogAbandoned is true from abandonLog until a snapshot replaces the log.
	isLogAbandoned bool
	// isLastWriteLost is DurableState.MayLackLastWrite, if that made this process retire its Raft ID.
	isLastWriteLost bool
	foreignPolls    map[core.NodeName]foreignPoll
	conflict        generationConflict
}

// NewReplica loads options.Storage into options.Application. The member starts
// by polling the other control nodes, or by joining if the disk holds no Raft ID.
func NewReplica(options ReplicaOptions) (*Replica, error) {
	state, err := options.Storage.Load()
	if err != nil {
		return nil, err
	}
	now := options.Clock.Now().Boot
	r := &Replica{
		options:             options,
		incarnation:         options.GenerateRandom(),
		earliestPollTime:    now.Add(options.Config.getPollDelay()),
		controlIncarnations: map[core.NodeName]uint64{},
		binaryRefusals:      map[core.NodeName]error{},
		foreignPolls:        map[core.NodeName]foreignPoll{},
		leaderSeenAt:        now,
		tickedAt:            now,
		startedAt:           now,
		identity:            state.Identity,
		reports:             map[core.NodeName]*consensusv1.Report{},
	}
	if err := r.verifyDisk(state.WriteID); err != nil {
		return nil, err
	}
	if state.Snapshot != nil {
		if err := r.loadState(state); err != nil {
			return nil, err
		}
	}
	if r.isJoining() {
		return r, r.rejoin("the data directory holds no Raft ID")
	}
	if owner := findMemberByID(r.membership, r.raftID); owner != nil && owner.GetName() != string(options.Name) {
		return r, r.rejoin(fmt.Sprintf("%s is a copy of that of %s", databaseFileName, owner.GetName()))
	}
	if state.MayLackLastWrite && !r.isDiskVerified {
		r.isLastWriteLost = true
		return r, r.rejoin(lostWriteCause)
	}
	return r, nil
}

// loadState makes state current, applies its committed entries and starts polling.
func (r *Replica) loadState(state DurableState) error {
	r.identity, r.raftID = state.Identity, state.Identity.RaftID
	r.raft, r.log = nil, raft.NewMemoryStorage()
	if err := r.installSnapshot(state.Snapshot); err != nil {
		return err
	}
	if err := errors.Join(r.log.SetHardState(state.HardState), r.appendEntries(state.Entries)); err != nil {
		return err
	}
	return r.applyEntries(state.Entries[:state.HardState.GetCommit()-r.applied.Index])
}

// startRaft creates the Raft state machine from r.log.
func (r *Replica) startRaft(appliedIndex uint64) error {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        r.raftID,
		ElectionTick:              countTicks(r.options.Config.ElectionTimeout),
		HeartbeatTick:             countTicks(r.options.Config.HeartbeatInterval),
		Storage:                   r.log,
		Applied:                   appliedIndex,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightMessageCount,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(r.options.Logger),
	})
	if err != nil {
		return fmt.Errorf("start Raft ID %x: %w", r.raftID, err)
	}
	r.raft, r.election = rawNode, electionTimer{}
	return nil
}

// Tick advances the timers by TickInterval.
func (r *Replica) Tick() error {
	r.discountStarvation()
	if r.leadership.Leader != "" {
		r.leaderSeenAt = r.readClock()
	}
	if err := r.tickPoll(); err != nil {
		return err
	}
	r.tickCount++
	if r.override != nil {
		return r.completeOverride()
	}
	if r.raft == nil {
		return nil
	}
	if err := r.tickElection(); err != nil {
		return err
	}
	return r.reconcileMembership()
}

// Step processes a message from a control node.
func (r *Replica) Step(message Message) error {
	if !r.acceptSenderBinary(message) {
		return nil
	}
	if r.isForeign(message) {
		return r.handleForeignMessage(message)
	}
	// The log may also be this fleet's own, but the majority then has each of its committed entries.
	if message.GroupID != 0 && r.isUnidentified() && r.isCurrentReport(message.Report) && r.recordForeignPoll(message) {
		return r.abandonLog(message, fmt.Sprintf("%s has no group ID, and most control nodes have group %016x", databaseFileName, message.GroupID))
	}
	if message.Generation > r.identity.Generation {
		if err := r.checkLaterGeneration(message); err != nil {
			r.refuseGeneration(message, err)
			return nil
		}
		if err := r.joinGeneration(message.Generation, message.Requester, fmt.Sprintf("%s is in a later generation", message.From)); err != nil {
			return err
		}
	}
	switch {
	case message.Poll != nil:
		report := r.buildReport(message.Poll)
		if message.Generation < r.identity.Generation && r.isRecovering() {
			report.RecoveryRecord = r.options.Application.EncodeRecoveryRecord()
		}
		r.sendMessage(message.From, Message{Report: report})
		return nil
	case message.Generation < r.identity.Generation:
		return r.leaveIfRefused(message)
	case message.Report != nil:
		return r.recordReport(message.From, message.Report)
	default:
		return r.stepRaft(message.Raft)
	}
}

func (r *Replica) stepRaft(message *raftpb.Message) error {
	if r.raft == nil || message.GetTo() != r.raftID || !r.isElectionMessageAllowed(message) || r.isPledgedAgainst(message) {
		return nil
	}
	if message.GetType() == raftpb.MsgPreVote {
		r.observePreVote(message)
	}
	if isFromLeader(message) && message.GetTerm() >= r.raft.BasicStatus().GetTerm() {
		if r.hasLostEntries(message) {
			return r.rejoin(fmt.Sprintf("the disk lacks acknowledged entry %d", message.GetIndex()))
		}
		r.election.silentTickCount, r.election.lastLeaderID, r.election.deferredPreVote = 0, message.GetFrom(), nil
	}
	wasCandidate := r.raft.BasicStatus().RaftState == raft.StateCandidate
	if err := r.raft.Step(message); err != nil {
		r.options.Logger.Debug("dropped Raft message", "type", message.GetType(), "error", err)
	}
	if message.GetType() == raftpb.MsgVote && r.raft.BasicStatus().GetVote() == message.GetFrom() {
		r.election.silentTickCount = 0
	}
	if wasCandidate && r.raft.BasicStatus().RaftState == raft.StateLeader {
		return r.proposeFailoverEntry()
	}
	return nil
}

// Propose implements Log.
func (r *Replica) Propose(data []byte) (Position, error) {
	if len(data) == 0 || len(data) > MaxProposalBytes {
		return Position{}, fmt.Errorf("proposal size %d must be between 1 and %d bytes", len(data), MaxProposalBytes)
	}
	if !r.isLeading() {
		return Position{}, ErrNotLeader
	}
	if err := r.raft.Propose(data); err != nil {
		return Position{}, ErrNotLeader
	}
	r.proposedIndex++
	return Position{Term: r.leadership.Term, Index: r.proposedIndex}, nil
}

// Flush lets the application propose, then persists, sends and applies until
// no work remains.
func (r *Replica) Flush() error {
	for {
		r.publishLeadership()
		r.options.Application.Advance(r)
		if r.raft == nil || !r.raft.HasReady() {
			return nil
		}
		if err := r.processReady(); err != nil {
			return err
		}
	}
}

// isLeading reports whether the leadership that the application knows still holds.
func (r *Replica) isLeading() bool {
	return r.leadership.IsLeader && r.computeLeadership() == r.leadership
}

func (r *Replica) computeLeadership() Leadership {
	if r.raft == nil || r.hasConflict() {
		return Leadership{}
	}
	status := r.raft.BasicStatus()
	return Leadership{
		Term:      status.GetTerm(),
		Leader:    core.NodeName(findMemberByID(r.membership, status.Lead).GetName()),
		IsLeader:  status.RaftState == raft.StateLeader && r.applied.Term == status.GetTerm(),
		Requester: r.identity.Requester,
	}
}

func (r *Replica) publishLeadership() {
	leadership := r.computeLeadership()
	if leadership == r.leadership {
		return
	}
	if leadership.Leader != r.leadership.Leader {
		r.options.Logger.Info("control leader changed", "leader", leadership.Leader, "term", leadership.Term)
	}
	if leadership.IsLeader {
		r.proposedIndex, r.membershipChangeIndex = r.lastPosition.Index, 0
		// An earlier leader may already have acted on these reports.
		clear(r.reports)
	}
	r.leadership = leadership
	r.options.Application.SetLeadership(leadership)
}

func (r *Replica) readClock() clock.Instant { return r.options.Clock.Now().Boot }

func (r *Replica) getHardState() *raftpb.HardState {
	hardState, _, _ := r.log.InitialState() // raft.MemoryStorage never fails here.
	return hardState
}
