package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health"
)

// editReports makes the router report 10 requests/s, and applies edit to each report.
func (s *site) editReports(edit func(*controlv1.SiteReport)) {
	s.sampleReport = func() *controlv1.SiteReport {
		report := s.newStaticReport(workersPerSite)
		report.Traffic = &controlv1.TrafficReport{Window: durationpb.New(10 * time.Second), RequestCount: 100}
		edit(report)
		return report
	}
}

func newFleetWithTraffic(t *testing.T) *fleet {
	f := newFleet(t, true)
	for _, s := range f.sites {
		s.editReports(func(*controlv1.SiteReport) {})
	}
	f.runFor(2 * time.Second)
	return f
}

// requireHealth returns the status, which must have exactly the expected problems and counts of worker states.
func (f *fleet) requireHealth(expectedStates map[string]int, expectedCodes ...string) *controlv1.Status {
	f.t.Helper()
	status, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeNodes: true})
	require.NoError(f.t, err)
	var codes []string
	for _, problem := range health.DiagnoseFleet(status, health.DefaultLimits()).GetProblems() {
		// The fixture has one control node.
		if problem.GetCode() != "control_not_redundant" {
			codes = append(codes, problem.GetCode())
		}
	}
	require.Equal(f.t, expectedCodes, codes)
	states := map[string]int{}
	for _, node := range status.GetNodes() {
		if node.GetRole() == "worker" {
			states[controlapi.FormatEnum(node.GetState())]++
		}
	}
	require.Equal(f.t, expectedStates, states)
	return status
}

func TestNewLeaderReportsUnknownUntilRoutersReachIt(t *testing.T) {
	f := newFleetWithTraffic(t)
	f.electLeader()
	status := f.requireHealth(map[string]int{"unknown": 20}, "health_unknown")
	require.Nil(t, status.GetTraffic().RequestRate)
	require.Nil(t, status.GetSites()[0].ActiveStreams)

	f.omitsWorkerReports = true
	f.runFor(time.Second)
	require.Equal(t, 40.0, f.requireHealth(map[string]int{"unknown": 20}, "health_unknown").GetTraffic().GetRequestRate())
	f.omitsWorkerReports = false
	f.runFor(time.Second)
	f.requireHealth(map[string]int{"running": 20})
}

func TestPartitionedSiteIsLostAndUnknownBeforeItsLeaseLapses(t *testing.T) {
	f := newFleetWithTraffic(t)
	f.sites[1].isPartitioned = true
	f.runFor(4 * time.Second)
	status := f.requireHealth(map[string]int{"running": 15, "unknown": 5}, "site_lost")
	require.True(t, status.GetSites()[1].GetLive())
	require.Nil(t, status.GetSites()[1].GetTraffic().ErrorRate)
	require.Equal(t, []int64{3, 4}, []int64{status.GetTraffic().GetReportingRouterCount(), status.GetTraffic().GetRouterCount()})

	f.execute(`drain_site {name: "s1" drained: true}`)
	require.EqualValues(t, 3, f.requireHealth(map[string]int{"running": 15, "unknown": 5}).GetTraffic().GetRouterCount())
}

func TestSiteWithoutAReportIsNotTheSlowest(t *testing.T) {
	f := newFleetWithTraffic(t)
	f.sites[1].editReports(func(report *controlv1.SiteReport) {
		for _, worker := range report.GetWorkers() {
			worker.Versions[1].State, worker.Versions[1].StagedBytes = fetching, 500
		}
	})
	f.sites[2].isPartitioned = true
	f.execute(startV2)
	f.runFor(4 * time.Second)
	staging := f.getStatus().GetRollout().GetStaging()
	require.Equal(t, "s1", staging.GetSlowestSite())
	require.Nil(t, staging.GetTimeLeft())
}

func TestWorkersOfAResumedRouterAreUnknown(t *testing.T) {
	f := newFleetWithTraffic(t)
	f.sites[0].editReports(func(report *controlv1.SiteReport) { report.Workers, report.Traffic.Window = nil, nil })
	f.runFor(2 * time.Second)
	f.requireHealth(map[string]int{"running": 15, "unknown": 5}, "health_unknown")
}

func TestServingSlotsExcludeDeadAndStalledEngines(t *testing.T) {
	f := newFleetWithTraffic(t)
	f.execute(`add_nodes {members {name: "origin" role: "origin" site: "storage" address: "host:1"}}`)
	f.sites[0].editReports(func(report *controlv1.SiteReport) {
		report.Workers = report.Workers[:4]
		report.Workers[0].Versions[0].State = failed
		report.StalledWorkers, report.EjectedWorkers = []string{"s0-w1"}, []string{"s0-w2"}
	})
	f.runFor(2 * time.Second)
	status := f.requireHealth(map[string]int{"running": 16, "failed": 1, "stalled": 1, "ejected": 1, "unreachable": 1},
		"worker_down", "worker_failed", "engine_stalled", "worker_slow", "capacity_low")
	require.EqualValues(t, 2*slotsPerWorker, status.GetSites()[0].GetServingSlots())
}

func TestNoSlotServesBeforeTheFirstRollout(t *testing.T) {
	f := newFleetWithTraffic(t)
	initial, err := state.EncodeInitialSnapshot(controlapi.ListMembers(f.GetState().GetDesiredState().GetRegistry()))
	require.NoError(t, err)
	f.restartControl(10*time.Second, initial)
	for _, s := range f.sites {
		s.restartRouter(nil)
	}
	f.runFor(5 * time.Second)
	site := f.requireHealth(map[string]int{"running": 20}, "no_version").GetSites()[0]
	require.Equal(t, new(int64(0)), site.ServingSlots)
}
