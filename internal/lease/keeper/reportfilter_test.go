package keeper

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestWorkerReportsAreSentOnlyWhenTheLeaderLacksThem(t *testing.T) {
	var filter reportFilter
	now := time.Now()
	sendAfter := func(delay time.Duration, workerNames ...string) *controlv1.RenewRequest {
		request := &controlv1.RenewRequest{Report: &controlv1.SiteReport{}}
		for _, name := range workerNames {
			request.Report.Workers = append(request.Report.Workers, &controlv1.WorkerReport{Name: name})
		}
		now = now.Add(delay)
		filter.omitKnownWorkers(request, now)
		return request
	}
	require.Len(t, sendAfter(0, "a", "b").GetReport().GetWorkers(), 2)
	require.Empty(t, sendAfter(time.Millisecond, "a", "b").GetReport().GetWorkers(), "second renewal of a burst")
	unacknowledged := sendAfter(time.Second, "a", "b")
	require.Len(t, unacknowledged.GetReport().GetWorkers(), 2)

	filter.leaderHash = unacknowledged.GetWorkersHash()
	require.Empty(t, sendAfter(time.Second, "b", "a").GetReport().GetWorkers())
	require.NotZero(t, sendAfter(time.Second).GetWorkersHash(), "an empty list differs from an omitted one")
}

func TestWorkersAreSentAtOnceWhenTheSiteBeginsToPassTheGate(t *testing.T) {
	var filter reportFilter
	now := time.Now()
	for index, step := range []struct{ permitsCommit, isSent bool }{{false, true}, {false, false}, {true, true}, {true, false}} {
		request := &controlv1.RenewRequest{Report: &controlv1.SiteReport{Workers: []*controlv1.WorkerReport{{HighestEpoch: uint64(index)}}}}
		filter.recordGate(step.permitsCommit)
		filter.omitKnownWorkers(request, now)
		require.Equal(t, step.isSent, request.GetWorkersHash() != 0, "request %d", index)
	}
}
