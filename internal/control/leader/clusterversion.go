package leader

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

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
	if version == s.state.GetClusterVersion() || isPending(s.leader, (*controlv1.Entry).GetRaiseClusterVersion) {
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
	if version <= s.state.GetClusterVersion() || !s.canRaiseTo(version) {
		return
	}
	raise := &controlv1.RaiseClusterVersion{Version: version}
	if version >= core.ClusterVersion5 {
		s.proposeRenewals()
		var err error
		if raise.LeaderState, err = s.encodeStateAfterPending(); err != nil {
			s.options.Logger.Error("cluster version not raised", "error", err)
			return
		}
	}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_RaiseClusterVersion{RaiseClusterVersion: raise}}})
}

func (s step) canRaiseTo(version uint32) bool {
	// Cluster version 4 would take the lease of each of these routers.
	if version == core.ClusterVersion4 && s.state.HasKeyLimits() && len(s.state.ListOutdatedHolders(version)) > 0 {
		return false
	}
	// The raise gives every member this leader's state, so that must continue what the routers have seen.
	return s.state.IsRecovering() || !s.awaitsFirstReports(s.now) && !s.assessHistory(s.now).isLost
}

// encodeStateAfterPending returns the state to which the next proposal applies, if it commits.
func (l *leader) encodeStateAfterPending() ([]byte, error) {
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
	return future.EncodeSnapshot()
}
