package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/traffic"
)

// These minimums keep single requests at an almost idle site from being a problem.
const (
	// minFailureRate is between 2 and 3 requests in a window, whose length varies.
	minFailureRate        = 2.5 * float64(time.Second) / float64(traffic.Window)
	minLatencySampleCount = 5
	minStalledStreamCount = 3
)

// noLeaseCode is the API's error code at a router without a lease.
const noLeaseCode = "no_lease"

// maxStalledPercent allows for some long prefills.
const maxStalledPercent = 20

func (d *diagnosis) checkTraffic() {
	d.checkFailures(errorRateHigh, "are refused or fail", d.limits.ErrorShare, (*controlv1.Traffic).GetErrorRates)
	d.checkFailures(rejectionRateHigh, "get a 4xx status", d.limits.RejectionShare, (*controlv1.Traffic).GetRejectionRates)
	d.checkLatency(firstTokenSlow, "to the first token", d.limits.FirstTokenP95, func(site *controlv1.SiteStatus) *controlv1.Latency {
		if d.expectsQueue(site) {
			return nil
		}
		return site.GetTraffic().GetFirstToken()
	})
	d.checkLatency(interTokenSlow, "between tokens", d.limits.InterTokenP95, func(site *controlv1.SiteStatus) *controlv1.Latency {
		return site.GetTraffic().GetInterToken()
	})
	// A request that hangs is in no rate and no latency until it ends.
	d.addSiteProblem(streamsStalled, fmt.Sprintf("Open streams have waited over %v for a token", traffic.StallThreshold), func(site *controlv1.SiteStatus) (string, bool) {
		stalledCount, streamCount := site.GetStalledStreamCount(), max(site.GetActiveStreams(), site.GetStalledStreamCount())
		return fmt.Sprintf("%d of %d", stalledCount, streamCount), stalledCount >= minStalledStreamCount && 100*stalledCount > maxStalledPercent*streamCount
	})
	d.checkClientCertificates()
	d.addSiteProblem(usageDiskFilling, "Routers' disks will be full within hours, and their oldest usage records are then deleted", func(site *controlv1.SiteStatus) (string, bool) {
		return "", site.GetTraffic().GetUsageDiskFilling()
	})
	d.addSiteProblem(usageRecordsLost, "Routers cannot write their usage records", func(site *controlv1.SiteStatus) (string, bool) {
		return "", site.GetTraffic().GetLostUsageRecordCount() > 0 || site.GetTraffic().GetDelayedUsageRecordCount() > 0
	})
}

func (d *diagnosis) checkClientCertificates() {
	addProblem := func(code Code, summary, suffix string, isExpired bool) {
		d.addSiteProblem(code, summary, func(site *controlv1.SiteStatus) (string, bool) {
			remaining := site.GetTraffic().GetClientCertificateRemaining()
			return humanize.RelTime(time.Time{}, time.Time{}.Add(remaining.AsDuration()), suffix, suffix), remaining != nil && isExpired == (remaining.AsDuration() < 0)
		})
	}
	addProblem(clientCertificateExpired, "Clients cannot connect, because a router's certificate has expired", "ago", true)
	addProblem(clientCertificateExpiring, "The certificate that a router shows to clients expires soon", "left", false)
}

func (d *diagnosis) checkFailures(code Code, predicate string, limit units.Share, getRates func(*controlv1.Traffic) map[string]float64) {
	d.addSiteProblem(code, fmt.Sprintf("Over %v of requests %s", limit, predicate), func(site *controlv1.SiteStatus) (string, bool) {
		rates, failureRate := maps.Clone(getRates(site.GetTraffic())), 0.0
		if site.GetDrained() || site.GetWithdrawn() {
			delete(rates, noLeaseCode) // The operator has asked for these refusals.
		}
		for _, rate := range rates {
			failureRate += rate
		}
		share := failureRate / site.GetTraffic().GetRequestRate()
		if failureRate < minFailureRate || share <= float64(limit) {
			return "", false
		}
		mostFrequent := slices.MaxFunc(slices.Sorted(maps.Keys(rates)), func(a, b string) int { return cmp.Compare(rates[a], rates[b]) })
		return fmt.Sprintf("%.3g%%, most often %s", 100*share, mostFrequent), true
	})
}

func (d *diagnosis) checkLatency(code Code, name string, limit time.Duration, getLatency func(*controlv1.SiteStatus) *controlv1.Latency) {
	d.addSiteProblem(code, fmt.Sprintf("The p95 of the time %s is over %v", name, limit), func(site *controlv1.SiteStatus) (string, bool) {
		latency := getLatency(site)
		return FormatSeconds(latency.GetP95Seconds()), latency.GetSampleCount() >= minLatencySampleCount && latency.GetP95Seconds() > limit.Seconds()
	})
}

// FormatSeconds rounds a latency to milliseconds.
func FormatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond).String()
}
