package state

import (
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// HasChangedEngine reports whether worker has an engine build that the current epoch began without.
func (s *State) HasChangedEngine(worker *controlv1.Member) bool {
	baseline, epoch := s.snapshot.GetEngineBaseline(), s.desired.GetEpoch()
	return epoch > 0 && baseline.GetEpoch() == epoch && worker.GetEngineBuild() != "" && !slices.Contains(baseline.GetBuilds(), worker.GetEngineBuild())
}

// recordEngineBaseline must precede each registration. Only those change a build, so an epoch's first one finds
// the builds with which the epoch began. If no worker has a build, the first newBuild is the baseline.
func (t transition) recordEngineBaseline(newBuild string) {
	if baseline := t.snapshot.GetEngineBaseline(); t.GetClusterVersion() < core.ClusterVersion6 || baseline != nil && baseline.GetEpoch() == t.desired.GetEpoch() {
		return
	}
	var builds []string
	for _, member := range t.desired.GetRegistry().GetMembers() {
		if build := member.GetEngineBuild(); build != "" {
			builds = insertSorted(builds, build)
		}
	}
	if len(builds) == 0 && newBuild != "" {
		builds = []string{newBuild}
	}
	if len(builds) > 0 {
		t.snapshot.EngineBaseline = &controlv1.EngineBaseline{Epoch: t.desired.GetEpoch(), Builds: builds}
	}
}
