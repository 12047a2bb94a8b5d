package planner

import (
	"math"
	"time"
)

const (
	// minSlackShare covers the slots that migrations hold twice, and those that routers cannot find in time.
	minSlackShare = 0.03
	// maxIdleShareForSlack leaves most of the idle slots to the workers that reload, which set the pace of a rollout.
	maxIdleShareForSlack = 0.2
	// deviationCount is the margin for random arrivals, in standard deviations of a Poisson count.
	deviationCount = 3
	// maxPrefillUtilization is how busy prefill may keep the workers of one version. The rest is for migrations.
	maxPrefillUtilization = 0.75
	// routineDelay is the wait that ordinary changes of the load may cause.
	routineDelay = 500 * time.Millisecond
	// siteLossDetectionTime is how long a lost site's leases block the next wave.
	siteLossDetectionTime = 10 * time.Second
	// holdDuration stands for the unknown time for which a bake, a pause or a stall keeps the workers divided.
	holdDuration = time.Minute
)

// margin converts between the streams of one version and the slots that they need.
//
// A shortage of slots lasts until more workers have reloaded, and meanwhile requests queue. Each
// part of the margin is therefore reduced by what the queue absorbs within a tolerated delay. With
// swaps of seconds, little remains.
type margin struct {
	// minRatio is the least ratio of slots to streams.
	minRatio float64
	// absorbedShare is the share of the streams that arrives within the tolerated delay.
	absorbedShare float64
	// maxNoiseRatio limits the ratio that random arrivals need, so that a small fleet can still reload.
	maxNoiseRatio float64
	// fleetRatio is the ratio of the whole fleet. No version can expect more.
	fleetRatio float64
}

// newMinimalMargin covers random arrivals, which may wait for toleratedDelay, and prefill.
func (p *planner) newMinimalMargin(toleratedDelay time.Duration) margin {
	fleetRatio := p.sumSlots(matchAll) / max(p.totalStreams, minDemand)
	return margin{
		minRatio:      max(1+min(minSlackShare, p.SlackShare), p.PrefillSlots/maxPrefillUtilization/max(p.totalStreams, 1)),
		absorbedShare: toleratedDelay.Seconds() / p.meanDuration,
		maxNoiseRatio: (1 + fleetRatio) / 2,
		fleetRatio:    fleetRatio,
	}
}

// newFallbackMargin lets random arrivals use half of the routers' queue.
func (p *planner) newFallbackMargin() margin { return p.newMinimalMargin(p.getQueueLimit() / 2) }

// getEarlyReleaseSlots returns the least slots that an early release takes from Outgoing. They carry a wave that is not negligible.
func (p *planner) getEarlyReleaseSlots() float64 { return max(1.5*minWaveShare*p.totalStreams, 1) }

// newPreferredMargin adds the configured slack, and enough for no request to fail after the loss of a site.
func (p *planner) newPreferredMargin() margin {
	result := p.newMinimalMargin(routineDelay)
	slackRatio := 1 + min(p.SlackShare, maxIdleShareForSlack*(result.fleetRatio-1))
	// Slots elsewhere do not help a regional request, whose region has its own margin.
	siteLossRatio := 1 + (1/(1-p.getSurvivableSiteShare())-1)*(1-p.getRegionalShare())
	result.minRatio = max(result.minRatio,
		slackRatio*getSufficientShare(p.getDividedDuration(), routineDelay),
		siteLossRatio*getSufficientShare(p.reloadTime+siteLossDetectionTime.Seconds(), p.getQueueLimit()))
	return result
}

// getSufficientShare returns the share of its demand that a version must serve during a shortage of
// some seconds, for no request to wait longer than delay.
func getSufficientShare(seconds float64, delay time.Duration) float64 {
	return seconds / (seconds + delay.Seconds())
}

// getDividedDuration returns the seconds for which a shortage of Outgoing's slots would last.
func (p *planner) getDividedDuration() float64 {
	if p.IsHeld || p.IsBlocked || p.CanaryShare > 0 && p.isFirstWave() {
		return p.reloadTime + holdDuration.Seconds()
	}
	return p.reloadTime
}

// getSurvivableSiteShare returns the largest site's share of the slots, among the sites without which the others carry the load.
func (p *planner) getSurvivableSiteShare() (share float64) {
	totalSlots := p.sumSlots(matchAll)
	for _, siteSlots := range p.sumSlotsBySite(matchAll) {
		if totalSlots-siteSlots > p.totalStreams {
			share = max(share, siteSlots/totalSlots)
		}
	}
	return share
}

// getSlots is at least 1, because idle clients can send a request at any time.
func (m margin) getSlots(streamCount float64) float64 {
	noiseSlots := min((1-m.absorbedShare)*streamCount+deviationCount*math.Sqrt(streamCount), m.maxNoiseRatio*streamCount)
	return max(min(max(m.minRatio*streamCount, noiseSlots), m.fleetRatio*streamCount), 1)
}

// getSlotsForOpenStreams also leaves room for the open streams of cohorts that have left the version.
func (m margin) getSlotsForOpenStreams(demand, openStreamCount float64) float64 {
	return max(m.getSlots(demand), openStreamCount*(1+minSlackShare))
}

// getStreamLimit is the inverse of getSlots. It is 0 without a slot.
func (m margin) getStreamLimit(slots float64) float64 {
	if slots < 1 {
		return 0
	}
	limit := slots / m.minRatio
	if discriminant := deviationCount*deviationCount + 4*(1-m.absorbedShare)*slots; discriminant >= 0 {
		root := 2 * slots / (deviationCount + math.Sqrt(discriminant))
		if m.getSlots(limit) > slots {
			limit = min(limit, max(root*root, slots/m.maxNoiseRatio))
		}
	}
	return max(limit, slots/m.fleetRatio)
}
