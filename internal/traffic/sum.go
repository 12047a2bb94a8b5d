package traffic

import "github.com/gulmora/gulmora/internal/gen/controlv1"

// IsWarmingUp reports whether the router has just started or resumed from a pause.
func IsWarmingUp(report *controlv1.TrafficReport) bool {
	return report != nil && report.GetWindow() == nil
}

// SumReports takes one report for each router, and nil for a router that has none.
func SumReports(reports []*controlv1.TrafficReport) *controlv1.Traffic {
	sum := &controlv1.Traffic{RouterCount: int64(len(reports)), ErrorRates: map[string]float64{}, RejectionRates: map[string]float64{}}
	var firstToken, interToken histogram
	refusalRates := map[refusalKey]float64{}
	for _, report := range reports {
		seconds := report.GetWindow().AsDuration().Seconds()
		if seconds <= 0 {
			continue
		}
		sum.ReportingRouterCount++
		sum.RequestRate = new(sum.GetRequestRate() + float64(report.GetRequestCount())/seconds)
		sum.ErrorRate = new(sum.GetErrorRate() + addRates(sum.ErrorRates, report.GetErrorCounts(), seconds))
		sum.RejectionRate = new(sum.GetRejectionRate() + addRates(sum.RejectionRates, report.GetRejectionCounts(), seconds))
		sum.LostUsageRecordCount += report.GetLostUsageRecordCount()
		sum.DelayedUsageRecordCount += report.GetDelayedUsageRecordCount()
		sum.UsageDiskFilling = sum.GetUsageDiskFilling() || report.GetUsageDiskFilling()
		if remaining, least := report.GetClientCertificateRemaining(), sum.GetClientCertificateRemaining(); remaining != nil && (least == nil || remaining.AsDuration() < least.AsDuration()) {
			sum.ClientCertificateRemaining = remaining
		}
		for _, refusal := range report.GetRefusals() {
			refusalRates[refusalKey{refusal.GetKey(), refusal.GetCode()}] += refusal.GetRate()
		}
		firstToken.addCounts(report.GetFirstTokenCounts())
		interToken.addCounts(report.GetInterTokenCounts())
	}
	sum.FirstToken, sum.InterToken = firstToken.computeLatency(), interToken.computeLatency()
	sum.Refusals = listHighestRates(refusalRates)
	return sum
}

// ComputeTransferRates returns report's received bytes per second, by sending site.
func ComputeTransferRates(report *controlv1.TrafficReport) map[string]float64 {
	rates := map[string]float64{}
	if seconds := report.GetWindow().AsDuration().Seconds(); seconds > 0 {
		addRates(rates, report.GetReceivedBytes(), seconds)
	}
	return rates
}

// addRates adds each count per second to rates, and returns their total.
func addRates[Count int64 | uint64](rates map[string]float64, counts map[string]Count, seconds float64) (total float64) {
	for key, count := range counts {
		rates[key] += float64(count) / seconds
		total += float64(count) / seconds
	}
	return total
}
