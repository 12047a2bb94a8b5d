package lease

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/workerdelta"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// minReportInterval keeps a burst of renewals small. It is below the interval of the regular renewals in a rollout, which
	// all carry a report. Reports are for display and planning; the gate reads only the renewal's capacity.
	minReportInterval = 450 * time.Millisecond
	// tokenIntervalPeriod is how often a router sends its measurement of each worker, which only `status` shows.
	tokenIntervalPeriod = 5 * time.Second
)

// reportEncoder makes a site's control traffic follow the changes of its workers, whatever the number of its routers.
type reportEncoder struct {
	// omitsWorkers means that the leader gets this router's workers from another router.
	omitsWorkers bool
	// sentLists are the lists that the leader may have, oldest first. It has confirmed the first one if hasBase.
	sentLists []workerdelta.List
	hasBase   bool
	// responseSequence is that of the latest response.
	responseSequence uint64
	permittedCommit  bool

	nextWorkers, nextMeasurements, nextTokenIntervals clock.Deadline
}

// CompressReport removes from the result of NewRequest what the leader has, or does not need yet. It may modify request's report.
func (h *Holder) CompressReport(now clock.Reading, request *controlv1.RenewRequest) {
	encoder, workers := &h.reports, request.GetReport().GetWorkers()
	if !slices.IsSortedFunc(workers, workerdelta.Compare) {
		workers = slices.SortedFunc(slices.Values(workers), workerdelta.Compare)
	}
	// The leader selects workers as soon as the gate passes, and would otherwise find none in this site.
	permitsCommit := h.permitsCommit(h.reportedCapacity)
	if permitsCommit && !encoder.permittedCommit || !h.hasHeldLease {
		encoder.nextWorkers = clock.Deadline{}
	}
	encoder.permittedCommit, request.Report.Workers = permitsCommit, nil
	// A recovering leader collects the workers' records from every router. Any leader may be of an earlier release below cluster version 6.
	isCompressible := !h.isRecovering && h.desired.GetClusterVersion() >= core.ClusterVersion6
	if isCompressible {
		request.Coverage = h.newCoverage(workers)
	}
	if !request.GetCoverage().GetOmitsWorkers() && (h.isRecovering || encoder.nextWorkers.HasPassed(now)) {
		h.addWorkers(now, request, workers, isCompressible)
	}
	if isCompressible && len(encoder.sentLists) > 0 {
		request.Coverage.LatestWorkersId = encoder.sentLists[len(encoder.sentLists)-1].ID
	}
	if isCompressible && h.hasHeldLease {
		h.omitRecentMeasurements(now, request)
	}
	if request.GetCoverage().GetOmitsWorkers() && request.GetReport() != nil {
		omitReceivedBytes(request.GetReport())
	}
}

// omitReceivedBytes removes the workers' transfer counters, which the leader reads from the router that reports the workers.
func omitReceivedBytes(report *controlv1.SiteReport) {
	report.ReceivedBytes = nil
	if len(report.GetTraffic().GetReceivedBytes()) > 0 {
		report.Traffic = controlapi.CloneShallow(report.GetTraffic()) // Successive reports share it.
		report.Traffic.ReceivedBytes = nil
	}
}

func (h *Holder) newCoverage(workers []*controlv1.WorkerReport) *controlv1.WorkerCoverage {
	// The leader grants a first lease only after it has seen the records of the router's own workers.
	coverage := &controlv1.WorkerCoverage{WorkerCount: uint32(len(workers)), OmitsWorkers: h.reports.omitsWorkers && h.hasHeldLease}
	for _, worker := range workers {
		coverage.HighestLogIndex = max(coverage.HighestLogIndex, controlapi.GetPosition(worker.GetEpochRecord(), nil).GetLogIndex())
	}
	for _, name := range h.siteWorkers {
		if _, isReached := workerdelta.Search(workers, name); !isReached {
			coverage.UnreachedWorkers = append(coverage.UnreachedWorkers, name)
		}
	}
	return coverage
}

// addWorkers sends the changes since the list that the leader has confirmed, so that any request may be lost.
func (h *Holder) addWorkers(now clock.Reading, request *controlv1.RenewRequest, workers []*controlv1.WorkerReport, isCompressible bool) {
	encoder := &h.reports
	// A leader of cluster version 5 also confirms an earlier incarnation's ID, which the random offset keeps distinct.
	list := workerdelta.List{ID: max(uint64(h.incarnation)+h.sequence, 1), Workers: workers}
	var delta *controlv1.WorkerDelta
	if encoder.hasBase && !h.isRecovering {
		if delta = workerdelta.Compute(encoder.sentLists[0], list); workerdelta.IsEmpty(delta) && len(encoder.sentLists) == 1 {
			return
		}
	}
	if delta != nil && isCompressible {
		request.WorkerDelta = delta
	} else {
		request.WorkersId, request.Report.Workers = list.ID, workers
	}
	encoder.sentLists = workerdelta.AppendList(encoder.sentLists, list)
	encoder.nextWorkers = clock.Deadline{Start: now, Duration: minReportInterval}
}

// omitRecentMeasurements leaves the next regular renewal due when it was, so that a burst does not delay the measurements.
func (h *Holder) omitRecentMeasurements(now clock.Reading, request *controlv1.RenewRequest) {
	encoder := &h.reports
	remaining := clock.Deadline{Start: encoder.nextMeasurements.Start, Duration: h.nextRenewal.Duration}.GetRemaining(now)
	if remaining > 0 && !encoder.nextMeasurements.HasPassed(now) && request.GetWorkersId() == 0 {
		request.Report, h.nextRenewal.Duration = nil, remaining
		return
	}
	encoder.nextMeasurements = clock.Deadline{Start: now, Duration: minReportInterval}
	if request.OmitsTokenIntervals = !encoder.nextTokenIntervals.HasPassed(now); request.GetOmitsTokenIntervals() {
		request.Report.TokenIntervalMicroseconds = nil
	} else if len(request.GetReport().GetTokenIntervalMicroseconds()) > 0 {
		encoder.nextTokenIntervals = clock.Deadline{Start: now, Duration: tokenIntervalPeriod}
	}
}

// handleReportResponse records what the leader has of this router's reports, and whether it needs them.
func (h *Holder) handleReportResponse(response *controlv1.RenewResponse) {
	encoder := &h.reports
	if response.GetSequence() < encoder.responseSequence {
		return
	}
	if encoder.omitsWorkers && !response.GetOmitWorkers() {
		encoder.nextWorkers = clock.Deadline{}
		h.RequestRenewal()
	}
	encoder.responseSequence, encoder.omitsWorkers = response.GetSequence(), response.GetOmitWorkers()
	index := workerdelta.FindList(encoder.sentLists, response.GetWorkersId())
	encoder.sentLists, encoder.hasBase = encoder.sentLists[max(index, 0):], index >= 0
}

// HandleNewLeader makes a renewal due, with the parts of the report that an earlier leader had.
func (h *Holder) HandleNewLeader() {
	h.reports = reportEncoder{omitsWorkers: h.reports.omitsWorkers, responseSequence: h.sequence + 1}
	h.RequestRenewal()
}
