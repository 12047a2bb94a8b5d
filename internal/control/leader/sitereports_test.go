package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// newReportingFleet has 3 sites of 10 workers. The first 3 routers are those of s0, and the first one reports its workers.
func newReportingFleet(t *testing.T) *scaledFleet { return newScaledFleet(t, 3, 10, 3) }

// listReporters returns the indexes of the routers of s0 that send worker reports while run runs.
func (f *scaledFleet) listReporters(run func()) (indexes []int) {
	for _, router := range f.routers {
		router.hasSentWorkers = false
	}
	run()
	for index, router := range f.routers[:3] {
		if router.hasSentWorkers {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// requireRunningWorkers checks the status of s0 at each step of duration.
func (f *scaledFleet) requireRunningWorkers(duration time.Duration, minCount int64) {
	for range duration / modelInterval {
		f.exchangeFor(modelInterval)
		require.GreaterOrEqual(f.t, f.getStatus().GetSites()[0].GetRunningWorkerCount(), minCount)
	}
}

func TestOneRouterOfEachSiteReportsItsWorkers(t *testing.T) {
	f := newReportingFleet(t)
	require.Empty(t, f.listReporters(func() { f.exchangeFor(3 * time.Second) }))
	require.Equal(t, []int{0}, f.listReporters(func() { require.Less(t, f.runCutover(startV2), 15*time.Second) }))
	status, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeNodes: true})
	require.NoError(t, err)
	for _, node := range status.GetNodes() {
		require.Equal(t, node.GetRole() == string(core.RoleWorker), node.InterTokenSeconds != nil, node.GetName())
	}
}

func TestAnotherRouterReplacesADeadReporterWithoutAGap(t *testing.T) {
	f := newReportingFleet(t)
	f.routers[0].isStopped = true
	f.crashWorker(f.workers[9], time.Hour)
	require.Len(t, f.listReporters(func() { f.requireRunningWorkers(3*time.Second, 9) }), 1)
	require.EqualValues(t, 9, f.getStatus().GetSites()[0].GetRunningWorkerCount())
}

func TestRouterThatReachesMoreWorkersReplacesTheReporter(t *testing.T) {
	f := newReportingFleet(t)
	f.routers[0].hiddenCount = 6
	f.exchangeFor(3 * time.Second)
	f.requireRunningWorkers(time.Second, 10)
	reporters := f.listReporters(func() { f.runCutover(startV2) })
	require.Len(t, reporters, 1)
	require.NotZero(t, reporters[0])
}

func TestGateIgnoresTheLastReportOfADeadReporter(t *testing.T) {
	f := newReportingFleet(t)
	f.submitCommand(`start_rollout {version: "v2" options {stage_only: true urgent: true}}`)
	f.exchangeFor(10 * time.Second)
	require.True(t, f.getStatus().GetRollout().GetStaged())
	f.routers[0].isStopped, f.routers[1].hiddenCount, f.routers[2].hiddenCount = true, 4, 4
	f.exchangeFor(3100 * time.Millisecond)
	f.submitCommand("promote_rollout {}")
	f.exchangeFor(20 * time.Second)
	require.Equal(t, "stalled", f.getRolloutState())
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "s0 has verified 24 of 40 slots")
}

func TestRenewalDoesNotConfirmWorkersWhoseChangesWereLost(t *testing.T) {
	f := newScaledFleet(t, 3, 10, 1)
	f.routers[0].losesWorkers = true
	f.crashWorker(f.workers[9], time.Hour)
	exchangeBursts := func(duration time.Duration) {
		for range duration / modelInterval {
			f.routers[0].RequestRenewal() // Most of these follow a delta too soon to carry another.
			f.exchangeFor(modelInterval)
		}
	}
	exchangeBursts(4 * time.Second)
	f.submitCommand(startV2)
	exchangeBursts(20 * time.Second)
	require.EqualValues(t, 1, f.GetState().GetDesiredState().GetEpoch(), "a wave was planned from a stale list")

	f.routers[0].losesWorkers = false
	f.exchangeFor(20 * time.Second)
	require.EqualValues(t, 2, f.GetState().GetDesiredState().GetEpoch())
}

func TestNewLeaderGetsOneReportForEachSite(t *testing.T) {
	for _, isAnnounced := range []bool{true, false} {
		f := newReportingFleet(t)
		f.electLeader()
		timeout := 2500 * time.Millisecond
		if isAnnounced {
			timeout = modelInterval
			for _, router := range f.routers {
				router.HandleNewLeader()
			}
		}
		f.exchangeFor(timeout)
		f.requireRunningWorkers(3*time.Second, 10)
		require.Len(t, f.listReporters(func() { f.runCutover(startV2) }), 1)
	}
}

func TestDeltaNeverAppliesToAnotherIncarnationsList(t *testing.T) {
	f := newFleet(t, true)
	f.sites[0].isPartitioned = true
	renew := func(incarnation uint64, request *controlv1.RenewRequest) (confirmedID uint64) {
		request.Renewal = &controlv1.Renewal{Router: "s0-router", Incarnation: incarnation, Sequence: 1, ClusterVersion: core.LatestClusterVersion}
		f.Renew(request, func(response *controlv1.RenewResponse, _ error) { confirmedID = response.GetWorkersId() })
		f.runFor(time.Second)
		return confirmedID
	}
	require.EqualValues(t, 7, renew(2, &controlv1.RenewRequest{WorkersId: 7, Report: f.sites[0].sampleReport()}))
	require.Zero(t, renew(3, &controlv1.RenewRequest{WorkerDelta: &controlv1.WorkerDelta{Id: 8, BaseId: 7}}))
}
