package consensus

import (
	"cmp"
	"errors"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
)

// ErrNotLeader reports that a proposal was not appended, because this member is
// not the leader or is transferring leadership.
var ErrNotLeader = errors.New("control node is not the leader")

// Position identifies one log entry.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders the last positions of two logs as a Raft election does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Entry is a committed log entry, or a snapshot of all entries up to Position.
type Entry struct {
	Position
	Data []byte
	// AppendedAt is the local time at which this process appended the entry,
	// loaded it from disk or installed the snapshot. It is never earlier than
	// the moment at which the leader proposed the entry.
	AppendedAt clock.Instant
}

// Leadership is one member's view of who leads the group.
type Leadership struct {
	Term uint64 `json:"term"`
	// Leader is empty while no leader is known.
	Leader core.NodeName `json:"leader"`
	// IsLeader is true once this member leads Term and has applied every entry
	// of earlier terms. A deposed leader may not know yet, so only a committed
	// entry proves leadership.
	IsLeader bool `json:"is_leader"`
	// Requester started the generation. It is zero in the first one.
	Requester Requester `json:"-"`
}

// HistorySummary describes the applied state, for the comparison with other members' logs.
type HistorySummary struct {
	// GroupID is random for each fleet, or 0.
	GroupID uint64
	// PredatesGroupIDs means that the state's format has no group ID.
	PredatesGroupIDs bool
	// IsRecovering is true from ApplyRecovery until the application serves again.
	IsRecovering bool
	// ChangeIndex and ChangedAt are the log index of the latest confirmed command, and the leader's time then.
	ChangeIndex uint64
	ChangedAt   time.Time
}

// Log accepts proposals.
type Log interface {
	// Propose appends non-empty data to the leader's log and never forwards it.
	// Either Apply later receives the returned Position, or SetLeadership
	// reports the end of the term first and the outcome is unknown.
	Propose(data []byte) (Position, error)
}

// Application is the replicated state machine together with its leader logic.
// One goroutine makes all calls. An error from any method stops the member.
type Application interface {
	// Apply receives each committed proposal in order. Indexes have gaps.
	Apply(entry Entry) error
	// ApplyRecovery records that an override or a restore from backup may have
	// discarded committed entries. entry has no Data. Its effect must be part
	// of the next snapshot, which is how the other members learn of it.
	ApplyRecovery(entry Entry) error
	// EncodeSnapshot returns the replicated state.
	EncodeSnapshot() ([]byte, error)
	// RestoreSnapshot replaces the replicated state with snapshot.Data.
	RestoreSnapshot(snapshot Entry) error
	// ListControlMembers returns the registered control nodes in a
	// deterministic order. The leader changes the Raft membership to match.
	ListControlMembers() []core.Member
	// RecordBinary reports the binary of a control node that has just answered a poll.
	RecordBinary(control core.NodeName, binary core.Binary)
	// EncodeRecoveryRecord returns the part of the state that a recovery must not
	// lose. A joining member reports it until a snapshot replaces its old log.
	EncodeRecoveryRecord() []byte
	// MergeRecoveryRecord follows each answer to a poll. record is empty unless control is joining, or recovers in a later generation.
	MergeRecoveryRecord(control core.NodeName, record []byte)
	// AcceptsOverride reports whether this member leads a log that other nodes refuse,
	// so that an override or a restore is needed although the group has a quorum.
	AcceptsOverride(isRestore bool) bool
	// IsHistoryConfirmed reports whether this member leads a log that a running router continues, or that has no router.
	IsHistoryConfirmed() bool
	// IsRevoked reports whether the applied state has revoked requester. This member then joins no generation of requester.
	IsRevoked(requester Requester) bool
	// SummarizeHistory runs for each message.
	SummarizeHistory() HistorySummary
	// GetServedGroupID returns the group ID whose epochs most routers have served, or 0. It needs no leader.
	GetServedGroupID() uint64
	// GetHighestReportedIndex returns the highest log index that a router or a worker has reported, from any log. It needs no leader.
	GetHighestReportedIndex() uint64
	// SetVoters reports the Raft membership, which follows the registered control nodes with a delay.
	SetVoters(voters []core.NodeName)
	// SetLeadership reports each change, before any entry of a later term applies.
	SetLeadership(leadership Leadership)
	// IsFailoverUrgent reports whether clients wait for the leader now. Followers
	// then suspect it after two missed heartbeats, not an election timeout.
	IsFailoverUrgent() bool
	// EncodeFailoverEntry returns the proposal that ends that wait. The winner of an
	// urgent failover commits it with the first entry of its term, so it must be
	// safe after any entries that this member has not applied yet.
	EncodeFailoverEntry() ([]byte, error)
	// Advance lets the application propose. It is called on every member after
	// each batch of inputs or applied entries, and at least once for each tick.
	Advance(log Log)
}
