package leader

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// raiseRetryDelay limits the cost of a failing raise, each attempt at which encodes the whole state.
const raiseRetryDelay = 3 * time.Second

type binaryReport struct {
	core.Binary
	receivedAt clock.Instant
}

// RecordBinary implements consensus.Application.
func (c *Coordinator) RecordBinary(node core.NodeName, binary core.Binary) {
	c.binaries[node] = binaryReport{binary, c.readClock()}
}

// proposeClusterVersion raises the cluster version to the highest that every
// registered control node has recently reported. An unreachable one may restart
// with an older binary, which would stop at the entry. Recovery does not wait for it: a backup
// can be older than the fleet's features, and the node must join the new generation anyway.
func (s step) proposeClusterVersion() {
	version := core.LatestClusterVersion
	if version == s.state.GetClusterVersion() || s.now < s.nextRaiseAt || isPending(s.leader, (*controlv1.Entry).GetRaiseClusterVersion) {
		return
	}
	controls := slices.Clone(s.voters) // A removed node votes until the others have a majority without it.
	for _, member := range s.ListControlMembers() {
		controls = append(controls, member.Name)
	}
	for _, control := range controls {
		report := s.binaries[control]
		isUnreachable := control != s.options.Name && s.now.Sub(report.receivedAt) > reportLifetime
		switch {
		case !isUnreachable:
			version = min(version, report.ClusterVersion)
		case !s.state.IsRecovering():
			return
		}
	}
	if version <= s.state.GetClusterVersion() || !s.canRaise() {
		return
	}
	s.proposeRenewals()
	handleFailure := func(err error) {
		s.options.Logger.Warn("cluster version not raised", "version", version, "error", err)
		s.nextRaiseAt = s.now.Add(raiseRetryDelay)
	}
	raise, err := s.newRaise(version)
	if err != nil {
		handleFailure(err)
		return
	}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_RaiseClusterVersion{RaiseClusterVersion: raise}}, onFailed: handleFailure})
}

func (s step) canRaise() bool {
	// The raise gives every member this leader's state, so that must continue what the routers have seen.
	return s.state.IsRecovering() || !s.awaitsFirstReports(s.now) && s.getHistory(s.now).GetState() != controlv1.HistoryState_HISTORY_STATE_LOST
}

// newRaise uses the state to which the next proposal applies, if it commits.
func (l *leader) newRaise(version uint32) (*controlv1.RaiseClusterVersion, error) {
	encoded, err := l.state.EncodeSnapshot()
	if err != nil {
		return nil, err
	}
	future, err := state.DecodeSnapshot(encoded)
	if err != nil {
		return nil, err
	}
	for _, pending := range l.pending {
		_, _ = future.Apply(pending.position.Index, proto.CloneOf(pending.entry)) // A rejection is part of the state.
	}
	return future.NewRaise(version)
}

// restoreLeaderState treats the state in raise, which may be nil, as a snapshot if it differs from this member's.
func (c *Coordinator) restoreLeaderState(committed consensus.Entry, raise *controlv1.RaiseClusterVersion) error {
	if raise.GetLeaderState() == nil {
		return nil
	}
	encoded, err := state.ExtractLeaderState(raise)
	if err != nil || c.state.IsEqualTo(encoded) {
		return err
	}
	c.options.Logger.Info("adopting the leader's state, which differs from this member's", "log_index", committed.Index)
	committed.Data = encoded
	return c.RestoreSnapshot(committed)
}
