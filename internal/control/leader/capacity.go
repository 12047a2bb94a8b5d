package leader

import (
	"fmt"
	"math"
	"slices"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// isLoadAware reports whether the rollout may wait for more than the gate's minimum.
func (a assessment) isLoadAware() bool {
	return !a.rollout.GetOptions().GetUrgent() && a.state.GetDesiredState().GetEpoch() != 0
}

func (a assessment) isRollback() bool {
	return a.rollout.GetKind() == controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK
}

// lacksReport is true after a failover, until the leader knows whether site's workers are single-resident.
func (a assessment) lacksReport(site state.SiteGate) bool {
	return site.Capacity == nil || a.getSiteView(site.Site, a.now).workersHash == 0
}

// addSlack returns the slots that streamCount open streams should have.
func (c Config) addSlack(streamCount int64) int64 {
	return streamCount + int64(math.Ceil(float64(streamCount)*c.CapacitySlack))
}

// listCapacityBlockers returns why a commit now would shed load. It requires that the gate passes.
func (a assessment) listCapacityBlockers() []blocker {
	if !a.isLoadAware() {
		return nil
	}
	if slices.ContainsFunc(a.gate.Sites, a.lacksReport) {
		return []blocker{{since: a.now, reason: "waiting for the workers' reports"}}
	}
	if fleet := a.measureFleet(); fleet.singleResidentSlots > 0 {
		return a.listPreloadBlockers(fleet)
	}
	if a.isRollback() {
		return nil
	}
	var blockers []blocker
	for _, site := range a.gate.Sites {
		streamCount := a.getSiteView(site.Site, a.now).report.GetActiveStreams()
		neededSlots := min(a.config.addSlack(streamCount), site.Capacity.GetRunningSlots())
		grownAt := a.getSiteProgress(site.Name).grownAt
		if site.Capacity.GetReadySlots() < neededSlots && a.now.Sub(grownAt) < a.config.CapacityGrowthTimeout {
			reason := fmt.Sprintf("site %s has loaded %d of the %d slots that its %d open streams need",
				site.Name, site.Capacity.GetReadySlots(), neededSlots, streamCount)
			blockers = append(blockers, blocker{sites: []string{site.Name}, since: grownAt, reason: reason, remedy: "`gulmora rollout promote --urgent` commits now"})
		}
	}
	return blockers
}
