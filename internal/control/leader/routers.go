package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/history"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/workerdelta"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// routerView is what the leader last received from one router, with the parts that are not logged.
type routerView struct {
	renewal    *controlv1.Renewal
	receivedAt clock.Instant
	report     *controlv1.SiteReport
	diskError  string
	roundTrip  time.Duration
	history    history.Check
	seal       sealReply
	// firstReceivedAt is when this incarnation began to renew without a gap.
	firstReceivedAt clock.Instant
	// tokenIntervals is the latest SiteReport.TokenIntervalMicroseconds. It and report can be from earlier requests than renewal.
	tokenIntervals map[string]uint32
	workerView
}

// siteWorker is a registered worker that a router reports.
type siteWorker struct {
	member *controlv1.Member
	report *controlv1.WorkerReport
	// newest is the worker's state of the target version, otherwise of the current one.
	newest *controlv1.WorkerVersion
}

func (l *leader) updateRouterView(queued queuedRenewal) {
	renewal := queued.request.GetRenewal()
	view := l.routers[renewal.GetRouter()]
	if view == nil {
		// A removed router that still reports can be added again, and its load then counts at once.
		maps.DeleteFunc(l.routers, func(name string, _ *routerView) bool {
			return controlapi.FindMember(l.getRegistry(), name) == nil && l.findRunningView(name, queued.receivedAt.Boot) == nil
		})
		view = &routerView{}
		l.routers[renewal.GetRouter()] = view
	}
	if renewal.GetIncarnation() == view.renewal.GetIncarnation() && renewal.GetSequence() <= view.renewal.GetSequence() {
		return
	}
	if l.findRunningView(renewal.GetRouter(), queued.receivedAt.Boot) == nil {
		l.plan = nil // It lacks this router's load.
		view.history, view.firstReceivedAt = history.Check{}, queued.receivedAt.Boot
	} else if renewal.GetIncarnation() != view.renewal.GetIncarnation() {
		view.firstReceivedAt = queued.receivedAt.Boot
	}
	if renewal.GetIncarnation() != view.renewal.GetIncarnation() {
		view.lists = nil // Their IDs are unique only within an incarnation.
		view.seal = sealReply{}
	}
	view.renewal, view.receivedAt = renewal, queued.receivedAt.Boot
	l.recordSealReply(view, queued)
	if report := queued.request.GetReport(); report != nil {
		view.report = report
		if !queued.request.GetOmitsTokenIntervals() {
			view.tokenIntervals = report.GetTokenIntervalMicroseconds()
		}
	}
	view.roundTrip, view.diskError = queued.request.GetRoundTrip().AsDuration(), queued.request.GetDiskError()
	l.recordPersistedLimits(queued.request, l.updateWorkerView(view, queued.request))
}

// findHolderView returns the view of holder's incarnation, or nil.
func (l *leader) findHolderView(holder *controlv1.Holder) *routerView {
	key := getHolderKey(holder)
	if view := l.routers[key.router]; view != nil && view.renewal.GetIncarnation() == key.incarnation {
		return view
	}
	return nil
}

// getLatestRenewal returns holder's latest renewal, which precedes the next proposal in the log.
func (l *leader) getLatestRenewal(holder *controlv1.Holder) *controlv1.Renewal {
	if view := l.findHolderView(holder); view != nil && view.renewal.GetSequence() >= holder.GetRenewal().GetSequence() {
		return view.renewal
	}
	return holder.GetRenewal()
}

// findRunningView returns the view of a router that is renewing, or nil.
func (l *leader) findRunningView(router string, now clock.Instant) *routerView {
	if view := l.routers[router]; view != nil && view.isRunning(now) {
		return view
	}
	return nil
}

func (v *routerView) isRunning(now clock.Instant) bool {
	return now.Sub(v.receivedAt) <= reportLifetime && !v.renewal.GetRelinquished()
}

func (l *leader) getLongestRoundTrip(now clock.Instant) time.Duration {
	var longest time.Duration
	for router := range l.routers {
		if view := l.findRunningView(router, now); view != nil {
			longest = max(longest, view.roundTrip)
		}
	}
	return longest
}

// getSiteView returns the view of one of the site's running routers, or an empty view. It
// prefers a fresh one, then the one that reaches the most workers, then a reporter, then the last to report them.
func (l *leader) getSiteView(site state.Site, now clock.Instant) *routerView {
	best := &routerView{}
	for _, router := range site.Routers {
		view := l.findRunningView(router, now)
		if view == nil {
			continue
		}
		isBetter := cmp.Or(cmp.Compare(len(view.workers), len(best.workers)), cmp.Compare(min(len(view.lists), 1), min(len(best.lists), 1)),
			cmp.Compare(view.workersReceivedAt, best.workersReceivedAt)) >= 0
		if isFresh := l.hasFreshWorkers(view, now); isFresh != l.hasFreshWorkers(best, now) {
			isBetter = isFresh
		}
		if isBetter {
			best = view
		}
	}
	return best
}

// hasFreshWorkers reports whether view has worker reports, and its request was not delayed beyond reportLifetime.
func (l *leader) hasFreshWorkers(view *routerView, now clock.Instant) bool {
	return view.knowsWorkers && view.workersSeenIndex >= l.getOldestFreshIndex(now)
}

// siteWorkerList is a result of listSiteWorkers, and the arguments that determine it.
type siteWorkerList struct {
	workers  []siteWorker
	reports  []*controlv1.WorkerReport
	registry *controlv1.Registry
	version  *controlv1.Version
}

// listSiteWorkers returns the site's running workers, sorted by name. The result is shared, and must not be modified.
func (l *leader) listSiteWorkers(site state.Site, now clock.Instant) []siteWorker {
	list := siteWorkerList{reports: l.getSiteView(site, now).workers, registry: l.getRegistry(), version: controlapi.GetNewestVersion(l.state.GetDesiredState())}
	known := l.siteWorkers[site.Name]
	if known.registry == list.registry && known.version == list.version && slices.Equal(known.reports, list.reports) {
		return known.workers
	}
	for _, report := range list.reports {
		if member := controlapi.FindMember(list.registry, report.GetName()); member.GetSite() == site.Name {
			list.workers = append(list.workers, siteWorker{member, report, controlapi.FindWorkerVersion(report, list.version.GetDigest())})
		}
	}
	slices.SortFunc(list.workers, func(first, second siteWorker) int { return workerdelta.Compare(first.report, second.report) })
	list.workers = slices.Clip(list.workers)
	l.siteWorkers[site.Name] = list
	return list.workers
}

// indexReports returns the reports of workers by name.
func indexReports(workers []siteWorker) map[string]*controlv1.WorkerReport {
	reports := make(map[string]*controlv1.WorkerReport, len(workers))
	for _, worker := range workers {
		reports[worker.member.GetName()] = worker.report
	}
	return reports
}
