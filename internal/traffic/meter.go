// Package traffic measures recent rates and latencies. Each router has a Meter,
// whose report is complete in itself: a lost report, a new leader or a restart
// cannot turn into a wrong rate. SumReports combines the reports of many routers.
package traffic

import (
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// Window is the time that a report covers. It is shorter after a start, and longer after a pause.
	Window = 10 * time.Second
	// StallThreshold is the wait for a token after which a stream counts as stalled.
	StallThreshold = 5 * time.Second

	snapshotInterval = 500 * time.Millisecond
	// pauseThreshold is the time without a call of SampleReport that means that the process was paused.
	pauseThreshold = 2 * time.Second
	// warmUpDuration lets a router receive from its workers, and serve the requests that waited during a pause.
	warmUpDuration = 2 * time.Second
)

// Outcome is the class of an ended request.
type Outcome int

const (
	// OutcomeServed includes a request that its client canceled.
	OutcomeServed Outcome = iota
	// OutcomeRejected is a 4xx status, from the router or the engine.
	OutcomeRejected
	// OutcomeFailed is a 5xx status or an error event.
	OutcomeFailed
	// OutcomeShed is a request of low priority that found no idle capacity, which is no error.
	OutcomeShed
)

// Meter is safe for concurrent use.
type Meter struct {
	mutex  sync.Mutex
	totals counters
	// refusalCounts is since the latest snapshot.
	refusalCounts map[refusalKey]float64
	// snapshots are oldest first. The first one starts the window.
	snapshots               []snapshot
	sampledAt, warmUpEndsAt time.Time
	report                  *controlv1.TrafficReport
}

type counters struct {
	requestCount, lostRecordCount uint64
	delayedRecordCount            uint64
	isUsageDiskFilling            bool
	errorCounts, rejectionCounts  map[string]uint64
	firstToken, interToken        histogram
}

type snapshot struct {
	counters
	takenAt       time.Time
	receivedBytes map[string]int64
	// refusalCounts is since the previous snapshot, so that no key is kept for longer than a window.
	refusalCounts map[refusalKey]float64
}

// NewMeter returns a Meter whose first window starts at now.
func NewMeter(now time.Time) *Meter {
	return &Meter{
		totals:    counters{errorCounts: map[string]uint64{}, rejectionCounts: map[string]uint64{}},
		snapshots: []snapshot{{takenAt: now}},

		refusalCounts: map[refusalKey]float64{},
	}
}

// CountRequest counts an ended request. code must come from a fixed set.
func (m *Meter) CountRequest(outcome Outcome, code string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals.requestCount++
	switch outcome {
	case OutcomeRejected:
		m.totals.rejectionCounts[code]++
	case OutcomeFailed:
		m.totals.errorCounts[code]++
	}
}

// ObserveFirstToken records a request's wait for its first token.
func (m *Meter) ObserveFirstToken(latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals.firstToken.addLatency(latency)
}

// ObserveInterToken records a response's mean time between tokens.
func (m *Meter) ObserveInterToken(latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals.interToken.addLatency(latency)
}

// CountLostRecords counts usage records that were not written.
func (m *Meter) CountLostRecords(recordCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals.lostRecordCount += uint64(recordCount)
}

// SetUsageLogState sets the usage records that wait for a failing or stalled disk, and whether old ones will soon be deleted.
func (m *Meter) SetUsageLogState(delayedCount int, isDiskFilling bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals.delayedRecordCount, m.totals.isUsageDiskFilling = uint64(delayedCount), isDiskFilling
}

// GetTotals returns the requests that have ended since NewMeter, and those with OutcomeFailed.
func (m *Meter) GetTotals() (requestCount, errorCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, count := range m.totals.errorCounts {
		errorCount += count
	}
	return m.totals.requestCount, errorCount
}

// SampleReport must be called at least once a second. It retains receivedBytes,
// whose counters must never decrease. The caller must not modify the result.
func (m *Meter) SampleReport(now time.Time, receivedBytes map[string]int64) *controlv1.TrafficReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.sampledAt) > pauseThreshold {
		m.warmUpEndsAt, m.report = now.Add(warmUpDuration), &controlv1.TrafficReport{}
	}
	m.sampledAt = now
	if now.Before(m.warmUpEndsAt) || now.Sub(m.snapshots[len(m.snapshots)-1].takenAt) < snapshotInterval {
		return m.report
	}
	latest := snapshot{m.totals, now, receivedBytes, m.refusalCounts}
	m.refusalCounts = map[refusalKey]float64{}
	latest.errorCounts, latest.rejectionCounts = maps.Clone(latest.errorCounts), maps.Clone(latest.rejectionCounts)
	m.snapshots = append(m.snapshots, latest)
	for now.Sub(m.snapshots[1].takenAt) >= Window {
		m.snapshots = m.snapshots[1:]
	}
	m.report = latest.encodeIncrease(&m.snapshots[0])
	m.report.Refusals = encodeRefusals(m.snapshots[1:], m.report.GetWindow().AsDuration())
	return m.report
}

func (s *snapshot) encodeIncrease(earlier *snapshot) *controlv1.TrafficReport {
	return &controlv1.TrafficReport{
		Window:               durationpb.New(s.takenAt.Sub(earlier.takenAt)),
		RequestCount:         s.requestCount - earlier.requestCount,
		ErrorCounts:          subtractCounts(s.errorCounts, earlier.errorCounts),
		RejectionCounts:      subtractCounts(s.rejectionCounts, earlier.rejectionCounts),
		FirstTokenCounts:     s.firstToken.encodeIncrease(&earlier.firstToken),
		InterTokenCounts:     s.interToken.encodeIncrease(&earlier.interToken),
		ReceivedBytes:        subtractCounts(s.receivedBytes, earlier.receivedBytes),
		LostUsageRecordCount: s.lostRecordCount - earlier.lostRecordCount,

		DelayedUsageRecordCount: s.delayedRecordCount,
		UsageDiskFilling:        s.isUsageDiskFilling,
	}
}

// subtractCounts omits the keys that have not increased.
func subtractCounts[Count int64 | uint64](later, earlier map[string]Count) map[string]Count {
	increases := map[string]Count{}
	for key, count := range later {
		if count > earlier[key] {
			increases[key] = count - earlier[key]
		}
	}
	return increases
}
