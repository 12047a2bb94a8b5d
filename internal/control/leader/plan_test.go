package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

func TestRollbackAfterEveryLeaseHasLapsedWaitsForLoadedWorkers(t *testing.T) {
	slowtest.SkipIfShort(t)
	// The sites return at each step of a plan's lifetime.
	for stepCount := range time.Duration(5) {
		f := newLoadedFleet(t, newLoadOptions(0.28, 1))
		f.runRollout(startV2)
		f.requireSettled("v2")
		f.beforeStep, f.stepInterval = nil, stepInterval
		setPartitioned := func(isPartitioned bool) {
			for _, s := range f.sites {
				s.isPartitioned = isPartitioned
			}
		}
		setPartitioned(true)
		f.runFor(15 * time.Second)
		f.execute(undo)
		f.runFor(time.Second + stepCount*stepInterval)
		setPartitioned(false)
		f.runFor(time.Second)
		require.Equal(t, "v2", f.GetState().GetDesiredState().GetCurrent().GetName(), "no worker has loaded v1")
	}
}

func TestOutdatedSumOfAnotherRouterMakesNoWorkerReady(t *testing.T) {
	f := newLoadedFleet(t, loadOptions{workerCounts: []int{4}, slotCount: 32, utilization: 0.1, loadTime: time.Minute, anonymousShare: 1})
	f.execute(`add_nodes {members {name: "s0-slow" role: "router" site: "s0" address: "host:2"}}`)
	f.execute(startV2)
	f.runUntil(func(*controlv1.Rollout) bool { return f.countWorkers("v2") > 0 })
	f.runFor(5 * time.Second)
	// This router has an old report, from before an abort, of a worker that has since returned to v1.
	outdated := proto.CloneOf(f.reports[0])
	outdated.Load = &controlv1.LoadReport{QueueTimeout: outdated.GetLoad().GetQueueTimeout()}
	outdated.Workers[0].Versions[1].State = ready
	slow := lease.NewHolder("s0-slow", "s0", 1, nil)
	f.beforeStep = func() {
		f.advanceModel()
		if slow.HandleDesiredState(f.NewWatchResponse("s0", 0).GetDesiredState()); slow.IsRenewalDue(f.now) {
			// Without WorkersId, the leader gets only the sums.
			f.Renew(slow.NewRequest(f.now, outdated), func(response *controlv1.RenewResponse, _ error) { slow.HandleResponse(f.now, response) })
		}
	}
	f.runFor(30 * time.Second)
	require.Equal(t, "v1", f.getStatus().GetVersion(), "no worker has loaded v2")
	f.runUntilState("active")
}

// The report that lets the gate pass also shows that the current version's workers have loaded it.
func TestCommitUsesTheReportThatLetsTheGatePass(t *testing.T) {
	// That report arrives at each step of a plan's lifetime.
	for stepCount := range time.Duration(5) {
		f := newFleetWithLayout(t, true, []int{workersPerSite}, []int{slotsPerWorker})
		f.execute(startV2)
		f.runUntilState("active")
		desired, s := f.GetState().GetDesiredState(), f.sites[0]
		currentState, previousState := verified, fetching
		s.streamCount = 3 * slotsPerWorker / 2
		s.sampleReport = func() *controlv1.SiteReport {
			report := s.newStaticReport(workersPerSite)
			for index, worker := range report.GetWorkers() {
				worker.SingleResident = index > 0
				worker.Versions = []*controlv1.WorkerVersion{
					{Digest: desired.GetCurrent().GetDigest(), State: currentState}, {Digest: desired.GetPrevious().GetDigest(), State: previousState},
				}
				if index == 0 {
					worker.Versions[0].State, worker.Versions[1].State = verified, ready
				}
			}
			return report
		}
		f.runFor(time.Second)
		f.execute(undo)
		f.runFor(2*time.Second + stepCount*stepInterval)
		currentState, previousState = ready, verified
		f.runFor(time.Second)
		require.Equal(t, "v2", f.getStatus().GetVersion(), "v1 has one of the two workers that the load needs")
	}
}
