package leader

import (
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
	for _, member := range s.ListControlMembers() {
		report := s.binaries[member.Name]
		isUnreachable := member.Name != s.options.Name && s.now.Sub(report.receivedAt) > reportLifetime
		switch {
		case !isUnreachable:
			version = min(version, report.ClusterVersion)
		case !s.state.IsRecovering():
			return
		}
	}
	if version > s.state.GetClusterVersion() {
		raise := &controlv1.RaiseClusterVersion{Version: version}
		s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_RaiseClusterVersion{RaiseClusterVersion: raise}}})
	}
}
