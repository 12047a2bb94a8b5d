package traffic_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/traffic"
)

func TestRatesAreExactOrUnknownThroughAStartAndAPause(t *testing.T) {
	now := time.Unix(1e9, 0)
	meter, waitingCount, unknownSeconds := traffic.NewMeter(now), 0, []int{}
	for second := 1; second <= 60; second++ {
		now, waitingCount = now.Add(time.Second), waitingCount+20
		if second > 20 && second <= 25 {
			continue
		}
		// The first report after the pause precedes the requests that waited.
		for ; second != 26 && waitingCount > 0; waitingCount-- {
			meter.CountRequest([]traffic.Outcome{traffic.OutcomeFailed, traffic.OutcomeRejected, traffic.OutcomeRejected, traffic.OutcomeServed}[waitingCount%4], "code")
		}
		report := meter.SampleReport(now, map[string]int64{"east": int64(second) * 1000})
		sum := traffic.SumReports([]*controlv1.TrafficReport{report, report, nil})
		if sum.RequestRate == nil {
			unknownSeconds = append(unknownSeconds, second)
			continue
		}
		require.Equal(t, []float64{40, 10, 20}, []float64{sum.GetRequestRate(), sum.GetErrorRate(), sum.GetRejectionRate()}, "second %d", second)
		require.Equal(t, []int64{2, 3}, []int64{sum.GetReportingRouterCount(), sum.GetRouterCount()})
		require.Equal(t, map[string]float64{"east": 1000}, traffic.ComputeTransferRates(report))
	}
	require.Equal(t, []int{1, 2, 26, 27}, unknownSeconds)
}

func TestLatenciesLeaveTheWindow(t *testing.T) {
	now := time.Unix(1e9, 0)
	meter := traffic.NewMeter(now)
	for index := range 1000 {
		meter.ObserveFirstToken(time.Duration(index) * time.Millisecond)
	}
	meter.ObserveInterToken(time.Hour)
	sampleFor := func(duration time.Duration) (sum *controlv1.Traffic) {
		for range duration / time.Second {
			now = now.Add(time.Second)
			sum = traffic.SumReports([]*controlv1.TrafficReport{meter.SampleReport(now, nil)})
		}
		return sum
	}
	sum := sampleFor(3 * time.Second)
	require.InEpsilon(t, 0.5, sum.GetFirstToken().GetP50Seconds(), 0.03)
	require.InEpsilon(t, 0.95, sum.GetFirstToken().GetP95Seconds(), 0.03)
	require.Greater(t, sum.GetInterToken().GetP50Seconds(), 100.0)
	require.Nil(t, sampleFor(traffic.Window).GetFirstToken())
}

func TestSumHasTheFirstClientCertificateToExpire(t *testing.T) {
	var reports []*controlv1.TrafficReport
	for _, remaining := range []*durationpb.Duration{nil, durationpb.New(time.Hour), durationpb.New(time.Minute), nil, durationpb.New(time.Hour)} {
		reports = append(reports, &controlv1.TrafficReport{Window: durationpb.New(traffic.Window), ClientCertificateRemaining: remaining})
	}
	require.Nil(t, traffic.SumReports(reports[:1]).GetClientCertificateRemaining())
	require.Equal(t, time.Minute, traffic.SumReports(reports).GetClientCertificateRemaining().AsDuration())
}
