package leader

import (
	"cmp"
	"slices"

	"github.com/gulmora/gulmora/internal/control/history"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/workerdelta"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// workerView is what the leader knows of the workers that one router reaches. One router of each site, its
// reporter, sends their reports. The others name only the workers that they do not reach, and share the reporter's
// list. A router that reaches a worker which no reporter does is a reporter too.
type workerView struct {
	// workers is replaced, never modified. It can be from an earlier request than the rest of the router's view.
	workers      []*controlv1.WorkerReport
	knowsWorkers bool
	// recordCheck is replaced with workers.
	recordCheck *history.WorkerCheck
	// workersSeenIndex is the SeenIndex of the latest renewal that confirmed workers, from the router that sent them.
	workersSeenIndex  uint64
	workersReceivedAt clock.Instant
	// lists are those that the router's next deltas may refer to, oldest first. It is empty if workers is another router's.
	lists []workerdelta.List
	// coverage is nil for a router of cluster version 5, which always reports.
	coverage *controlv1.WorkerCoverage
	// isReporter is also true from the response that asks for the reports until the router sends them.
	isReporter bool
}

// updateWorkerView requires that request is the latest of view's router. It returns the reports that request has changed.
func (l *leader) updateWorkerView(view *routerView, request *controlv1.RenewRequest) (changed []*controlv1.WorkerReport) {
	view.coverage = request.GetCoverage()
	if view.coverage.GetOmitsWorkers() {
		view.lists = nil
		if reporter := l.findReporter(view, view.receivedAt, (*routerView).hasOwnWorkers); reporter != nil {
			view.shareWorkers(reporter)
		}
		return nil
	}
	view.isReporter, l.hasNewInput = true, true
	switch delta := request.GetWorkerDelta(); {
	case request.GetWorkersId() != 0:
		changed = request.GetReport().GetWorkers()
		view.addList(workerdelta.List{ID: request.GetWorkersId(), Workers: changed})
	case delta != nil:
		list, err := workerdelta.Apply(view.lists, delta)
		if err != nil {
			l.options.Logger.Debug("worker delta ignored", "router", view.renewal.GetRouter(), "error", err)
			view.lists = nil // The response makes the router send a whole list.
			return nil
		}
		view.lists, changed = view.lists[workerdelta.FindList(view.lists, delta.GetBaseId()):], list.Workers
		view.addList(list)
	}
	if view.hasOwnWorkers() && (view.coverage == nil || view.coverage.GetLatestWorkersId() == view.lists[len(view.lists)-1].ID) {
		view.workersSeenIndex = view.renewal.GetSeenIndex()
	}
	return changed
}

func (v *routerView) addList(list workerdelta.List) {
	v.lists = workerdelta.AppendList(v.lists, list)
	v.workers, v.knowsWorkers, v.workersReceivedAt = list.Workers, true, v.receivedAt
	v.recordCheck = &history.WorkerCheck{}
}

func (v *routerView) hasOwnWorkers() bool { return len(v.lists) > 0 }

// shareWorkers requires that reporter covers v.
func (v *routerView) shareWorkers(reporter *routerView) {
	v.workers, v.knowsWorkers, v.workersSeenIndex, v.workersReceivedAt = reporter.workers, true, reporter.workersSeenIndex, reporter.workersReceivedAt
	v.recordCheck = reporter.recordCheck
	if unreached := v.coverage.GetUnreachedWorkers(); len(unreached) > len(reporter.coverage.GetUnreachedWorkers()) {
		v.recordCheck = &history.WorkerCheck{}
		v.workers = slices.DeleteFunc(slices.Clone(v.workers), func(worker *controlv1.WorkerReport) bool {
			_, isUnreached := slices.BinarySearch(unreached, worker.GetName())
			return isUnreached
		})
	}
}

// covers reports whether v's router reaches every worker that other's does. The counts differ alone if their registries do.
func (v *routerView) covers(other *routerView) bool {
	isReachedByOther := func(name string) bool {
		_, isUnreached := slices.BinarySearch(other.coverage.GetUnreachedWorkers(), name)
		return !isUnreached
	}
	return v.coverage != nil && v.coverage.GetWorkerCount() >= other.coverage.GetWorkerCount() && !slices.ContainsFunc(v.coverage.GetUnreachedWorkers(), isReachedByOther)
}

// findReporter returns another reporter of view's site that is responsive, covers view and matches, or nil.
func (l *leader) findReporter(view *routerView, now clock.Instant, matches func(*routerView) bool) *routerView {
	site := l.state.FindSite(controlapi.FindMember(l.getRegistry(), view.renewal.GetRouter()).GetSite())
	for _, router := range site.Routers {
		other := l.findRunningView(router, now)
		isResponsive := other != nil && now.Sub(other.receivedAt) <= responsivenessTimeout && other.renewal.GetSeenIndex() >= l.getOldestFreshIndex(now)
		if isResponsive && other != view && other.isReporter && other.covers(view) && matches(other) {
			return other
		}
	}
	return nil
}

// assignReporter tells view's router whether to send its workers. A reporter stops only for one that precedes it in a
// total order, so that two never stop for each other.
func (l *leader) assignReporter(view *routerView, response *controlv1.RenewResponse, now clock.Instant) {
	view.isReporter = view.coverage == nil || l.findReporter(view, now, func(other *routerView) bool {
		order := cmp.Or(cmp.Compare(view.coverage.GetWorkerCount(), other.coverage.GetWorkerCount()), cmp.Compare(other.renewal.GetRouter(), view.renewal.GetRouter()))
		return view.coverage.GetOmitsWorkers() || other.hasOwnWorkers() && order < 0
	}) == nil
	response.OmitWorkers = !view.isReporter
	if view.hasOwnWorkers() && view.renewal.GetIncarnation() == response.GetIncarnation() {
		response.WorkersId = view.lists[len(view.lists)-1].ID
	}
}
