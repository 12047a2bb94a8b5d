package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// deathDetectionTime is how long a worker can have been dead before a check finds it absent from its routers' reports.
const deathDetectionTime = 3 * time.Second

// loss is an ephemeral worker that has died, or has left the gate in a clean stop.
type loss struct {
	worker *controlv1.Member
	lostAt clock.Instant
}

// listReplacedWorkers pairs each ephemeral worker of joiningNames with the latest loss of its site that has no more slots,
// and returns the dead workers among those. So a site's total in the gate does not fall: the successor of a worker that
// stopped cleanly takes no earlier death, and a scale-down does not keep a later death registered.
func (s step) listReplacedWorkers(joiningNames []string) (names []string) {
	if s.state.GetClusterVersion() < core.ClusterVersion6 {
		return nil
	}
	for _, name := range joiningNames {
		joining := controlapi.FindMember(s.getRegistry(), name)
		if !joining.GetEphemeral() || joining.GetLeaving() {
			continue
		}
		losses := slices.DeleteFunc(s.listLosses(joining.GetSite()), func(candidate loss) bool {
			return candidate.worker.GetSlots() > joining.GetSlots() || slices.Contains(names, candidate.worker.GetName())
		})
		if len(losses) == 0 {
			continue
		}
		latest := slices.MaxFunc(losses, compareLosses).worker.GetName()
		if _, isDeparture := s.identities.departures[latest]; isDeparture {
			delete(s.identities.departures, latest)
		} else {
			names = append(names, latest)
		}
	}
	return names
}

// compareLosses orders by time, and then by name, so that the order of a map does not decide.
func compareLosses(a, b loss) int {
	return cmp.Or(cmp.Compare(a.lostAt, b.lostAt), cmp.Compare(a.worker.GetName(), b.worker.GetName()))
}

// listLosses returns the clean departures of site, and its workers that await a replacement and are in no router's report.
func (s step) listLosses(site string) (losses []loss) {
	for _, departure := range s.identities.departures {
		if departure.worker.GetSite() == site {
			losses = append(losses, departure)
		}
	}
	reported := s.indexReportedWorkers(site, s.now)
	for _, worker := range s.getRegistry().GetMembers() {
		if worker.GetSite() != site || reported == nil || reported[worker.GetName()] || !s.awaitsReplacement(worker) {
			continue
		}
		absentSince, isTracked := s.identities.deaths[worker.GetName()]
		if !isTracked {
			absentSince = s.now
		}
		losses = append(losses, loss{worker, absentSince.Add(-deathDetectionTime)})
	}
	return losses
}

// awaitsReplacement reports whether worker is ephemeral, and would stay registered after its death until another enters the gate.
// Before the first epoch no worker is joining, so none would replace it.
func (l *leader) awaitsReplacement(worker *controlv1.Member) bool {
	return worker.GetEphemeral() && !worker.GetJoining() && !worker.GetLeaving() &&
		l.state.GetDesiredState().GetEpoch() > 0 && l.state.GetClusterVersion() >= core.ClusterVersion6
}

// trackDeparture notes an accepted registration that takes existing out of the gate, or returns it there.
func (l *leader) trackDeparture(register *controlv1.RegisterNode, existing *controlv1.Member) {
	isStopping := register.GetLeave() || register.GetMember().GetLeaving()
	if isStopping && l.awaitsReplacement(existing) {
		l.identities.departures[existing.GetName()] = loss{existing, l.readClock()}
	} else if !isStopping && existing.GetLeaving() {
		delete(l.identities.departures, existing.GetName())
	}
}

// forgetDepartures drops the departures that precede every death, and so can no longer decide a pairing.
func (t identityTracker) forgetDepartures(now clock.Instant) {
	earliestAbsence := now
	for _, absentSince := range t.deaths {
		earliestAbsence = min(earliestAbsence, absentSince)
	}
	maps.DeleteFunc(t.departures, func(_ string, departure loss) bool { return earliestAbsence.Sub(departure.lostAt) > deathDetectionTime })
}
