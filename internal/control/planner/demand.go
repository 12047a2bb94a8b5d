package planner

import (
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
)

const (
	smoothingTimeConstant = 15 * time.Second
	// minTurnover applies when a pause in the arrivals has left no young streams.
	minTurnover = 0.05
	// The margins for random arrivals, in standard deviations of a Poisson count. The
	// preferred one also covers the error of a demand that is measured for a few cohorts.
	preferredDeviationCount, requiredDeviationCount = 5, 3
	// minSlackShare covers the free slots that routers cannot find in time, because they are in other sites.
	minSlackShare = 0.05
)

// Demand is the number of concurrent streams that some clients need.
type Demand struct {
	Current, Smoothed float64
}

// Demands is indexed by cohort.
type Demands [core.CohortCount]Demand

// AddSample records the open streams, elapsed after the previous sample. The sum of the smoothed
// demands never lags behind a rise. Workers would otherwise leave a version at each dip of a rising load.
func (d *Demands) AddSample(streamCounts *[core.CohortCount]float64, elapsed time.Duration) {
	weight := -math.Expm1(-elapsed.Seconds() / smoothingTimeConstant.Seconds())
	var sum Demand
	for cohort, streamCount := range streamCounts {
		d[cohort] = Demand{Current: streamCount, Smoothed: d[cohort].Smoothed + weight*(streamCount-d[cohort].Smoothed)}
		sum = sum.add(d[cohort])
	}
	if sum.Current > sum.Smoothed && sum.Smoothed > 0 {
		for cohort := range d {
			d[cohort].Smoothed = d[cohort].Smoothed / sum.Smoothed * sum.Current
		}
	}
}

// GetStreamCount follows a rise at once, and a fall slowly.
func (d Demand) GetStreamCount() float64 { return max(d.Current, d.Smoothed) }

func (d Demand) add(other Demand) Demand {
	return Demand{Current: d.Current + other.Current, Smoothed: d.Smoothed + other.Smoothed}
}

// AgeDistribution has the share of the open streams that are younger than each
// controlapi.GetAgeLimit. It is empty if the ages are unknown.
type AgeDistribution []float64

// getTurnover returns the share of a steady load's streams that are replaced within duration.
func (a AgeDistribution) getTurnover(duration time.Duration) float64 {
	var lowerLimit time.Duration
	var lowerShare float64
	for index, share := range a {
		limit := controlapi.GetAgeLimit(index)
		if duration <= limit {
			return max(lowerShare+(share-lowerShare)*float64(duration-lowerLimit)/float64(limit-lowerLimit), minTurnover)
		}
		lowerLimit, lowerShare = limit, share
	}
	return 1
}

// margin converts between streams and the slots that they need. The spare slots
// are deviationCount standard deviations, kept between two shares of the streams.
type margin struct {
	deviationCount, minShare, maxShare float64
}

// newPreferredMargin has slack for the loss of a site. Reloading uses the slots that are neither
// occupied nor slack, so it covers only the sites whose loss takes at most half of the idle ones.
// Registered slots that are not running consume that slack, instead of the slots that reload.
func newPreferredMargin(fleet *Fleet, streamCount, configuredShare float64) margin {
	runningSlots := fleet.sumSlots(matchAll)
	totalSlots := max(fleet.RegisteredSlots, runningSlots)
	idleShare := (totalSlots - streamCount) / max(streamCount, 1)
	share := max(minSlackShare, min(configuredShare, idleShare/4))
	for _, siteSlots := range fleet.sumSlotsBySite(matchAll) {
		if lossShare := siteSlots / (totalSlots - siteSlots); lossShare <= idleShare/2 {
			share = max(share, lossShare)
		}
	}
	unusedShare := max(1-(totalSlots-runningSlots)/(share*max(streamCount, 1)), 0)
	return margin{
		deviationCount: requiredDeviationCount + unusedShare*(preferredDeviationCount-requiredDeviationCount),
		minShare:       max(unusedShare*share, minSlackShare),
		maxShare:       preferredDeviationCount,
	}
}

// newRequiredMargin applies if no cohort can move with the preferred one.
func newRequiredMargin(configuredShare float64) margin {
	return margin{deviationCount: requiredDeviationCount, minShare: min(minSlackShare, configuredShare), maxShare: configuredShare}
}

// getSlots is at least 1, because idle clients can send a request at any time.
func (m margin) getSlots(streamCount float64) float64 {
	spareSlots := max(m.minShare*streamCount, min(m.deviationCount*math.Sqrt(streamCount), m.maxShare*streamCount))
	return max(streamCount+spareSlots, 1)
}

// getStreamLimit is the inverse of getSlots. It is negative without a slot.
func (m margin) getStreamLimit(slots float64) float64 {
	if slots < 1 {
		return -1
	}
	root := math.Sqrt(slots+m.deviationCount*m.deviationCount/4) - m.deviationCount/2
	return min(slots/(1+m.minShare), max(root*root, slots/(1+m.maxShare)))
}
