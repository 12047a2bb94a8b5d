package planner

import (
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
)

const (
	smoothingTimeConstant = 15 * time.Second
	// minAgeShare is the least share of the streams from which their mean duration is estimated.
	minAgeShare = 0.1
)

// ageLimits has each controlapi.GetAgeLimit in seconds.
var ageLimits = func() (limits [controlapi.AgeLimitCount]float64) {
	for index := range limits {
		limits[index] = controlapi.GetAgeLimit(index).Seconds()
	}
	return limits
}()

// Demand is the number of concurrent streams that some clients need.
type Demand struct {
	Current, Smoothed float64
}

// GetStreamCount follows a rise at once, and a fall slowly, so that no plan depends on a dip.
func (d Demand) GetStreamCount() float64 { return max(d.Current, d.Smoothed) }

func (d Demand) add(other Demand) Demand {
	return Demand{Current: d.Current + other.Current, Smoothed: d.Smoothed + other.Smoothed}
}

// LoadSample is the sum of the routers' reports at one instant.
type LoadSample struct {
	// CohortCounts and YoungerCounts count the open requests, including the queued ones.
	CohortCounts  [core.CohortCount]float64
	YoungerCounts [controlapi.AgeLimitCount]float64
	// WaitingCounts shows which cohorts have the QueuedCount requests, as far as routers report that.
	WaitingCounts [core.CohortCount]float64
	QueuedCount   float64
}

// Load is the traffic that the fleet would carry if no request waited. The zero value has no samples.
type Load struct {
	// Demands is indexed by cohort.
	Demands [core.CohortCount]Demand
	// QueuedCount is the number of requests that wait for a slot, and Backlog of those that are open only because they have waited.
	QueuedCount, Backlog float64
	// youngerCounts and openCount are smoothed.
	youngerCounts [controlapi.AgeLimitCount]float64
	openCount     float64
	// recentCohortCounts and recentWaitingCounts follow those of the samples as Backlog follows QueuedCount.
	recentCohortCounts, recentWaitingCounts [core.CohortCount]float64
}

// AddSample records sample, elapsed after the previous one.
func (l *Load) AddSample(sample *LoadSample, elapsed time.Duration) {
	var openCount float64
	for _, count := range sample.CohortCounts {
		openCount += count
	}
	l.QueuedCount = sample.QueuedCount
	l.Backlog = min(advanceBacklog(l.Backlog, sample.QueuedCount, elapsed.Seconds(), l.getMeanDuration()), openCount)
	demandShare := 1 - l.Backlog/max(openCount, 1)
	weight := -math.Expm1(-elapsed.Seconds() / smoothingTimeConstant.Seconds())
	for cohort, count := range l.divideDemand(sample, demandShare*openCount, elapsed) {
		demand := &l.Demands[cohort]
		demand.Current = count
		demand.Smoothed += weight * (demand.Current - demand.Smoothed)
	}
	for index, count := range sample.YoungerCounts {
		l.youngerCounts[index] += weight * (min(count, demandShare*openCount) - l.youngerCounts[index])
	}
	l.openCount += weight * (demandShare*openCount - l.openCount)
}

// divideDemand returns each cohort's part of totalDemand. If only one version has a queue, the open requests overstate the demand of its cohorts.
func (l *Load) divideDemand(sample *LoadSample, totalDemand float64, elapsed time.Duration) (demands [core.CohortCount]float64) {
	weight := -math.Expm1(-elapsed.Seconds() / l.getMeanDuration())
	var sum float64
	for cohort, count := range sample.CohortCounts {
		l.recentCohortCounts[cohort] += weight * (count - l.recentCohortCounts[cohort])
		l.recentWaitingCounts[cohort] += weight * (sample.WaitingCounts[cohort] - l.recentWaitingCounts[cohort])
		demands[cohort] = count * max(1-l.recentWaitingCounts[cohort]/max(l.recentCohortCounts[cohort], minDemand), minDemand)
		sum += demands[cohort]
	}
	for cohort := 0; sum > 0 && cohort < len(demands); cohort++ {
		demands[cohort] *= totalDemand / sum
	}
	return demands
}

// advanceBacklog returns the backlog after some seconds with queuedCount requests waiting. A request
// that waits does not approach its end, so the backlog tends to queuedCount at the rate at which streams end.
func advanceBacklog(backlog, queuedCount, seconds, meanDuration float64) float64 {
	return queuedCount + (backlog-queuedCount)*math.Exp(-seconds/meanDuration)
}

// SumDemand adds up the demands of cohorts.
func (l *Load) SumDemand(cohorts core.CohortSet) Demand {
	var sum Demand
	for cohort := range cohorts.All() {
		sum = sum.add(l.Demands[cohort])
	}
	return sum
}

// getAgeShare returns an age limit in seconds, and the share of the streams that are younger. Without streams it is 1.
func (l *Load) getAgeShare(index int) (limit, share float64) {
	share = 1
	if l.openCount > 0 {
		share = l.youngerCounts[index] / l.openCount
	}
	return ageLimits[index], share
}

// getTurnover returns the share of a steady load's streams that are replaced within some seconds.
// That equals the share that is younger.
func (l *Load) getTurnover(seconds float64) float64 {
	var lowerLimit, lowerShare float64
	for index := range l.youngerCounts {
		limit, share := l.getAgeShare(index)
		if seconds <= limit {
			return lowerShare + (share-lowerShare)*(seconds-lowerLimit)/(limit-lowerLimit)
		}
		lowerLimit, lowerShare = limit, share
	}
	return 1
}

// findAgeLimit returns the first age limit, in seconds, below which are minShare of the streams, and their share.
func (l *Load) findAgeLimit(minShare float64) (limit, share float64) {
	for index := range l.youngerCounts {
		limit, share = l.getAgeShare(index)
		if share >= minShare {
			break
		}
	}
	return limit, share
}

// getMeanDuration returns the seconds for which a mean stream is open.
func (l *Load) getMeanDuration() float64 {
	limit, share := l.findAgeLimit(minAgeShare)
	return -limit / math.Log1p(-min(max(share, minAgeShare), 1-minAgeShare))
}

// getDrainTime returns the seconds until streamCount open streams have probably all ended.
func (l *Load) getDrainTime(streamCount float64) float64 {
	streamCount = min(streamCount, l.openCount)
	if streamCount < 1 {
		return 0
	}
	return l.getTurnoverTime(1 - 0.5/streamCount)
}

// getTurnoverTime is the inverse of getTurnover.
func (l *Load) getTurnoverTime(turnover float64) float64 {
	var lowerLimit, lowerShare float64
	for index := range l.youngerCounts {
		limit, share := l.getAgeShare(index)
		if share >= turnover {
			return lowerLimit + (limit-lowerLimit)*(turnover-lowerShare)/(share-lowerShare)
		}
		lowerLimit, lowerShare = limit, share
	}
	return lowerLimit
}
