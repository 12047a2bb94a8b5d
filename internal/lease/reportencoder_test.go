package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

// reportingRouter has a lease, and its site has one worker, which is fetching the target version.
type reportingRouter struct {
	*lease.Holder
	state        *controlv1.DesiredState
	version      controlv1.VersionState
	stagedBytes  int64
	milliseconds int
}

func newReportingRouter(clusterVersion uint32) *reportingRouter {
	r := &reportingRouter{Holder: newHolder(), state: newState(2, active), version: controlv1.VersionState_VERSION_STATE_FETCHING}
	r.state.ClusterVersion, r.state.Target = clusterVersion, &controlv1.Version{Digest: []byte{1}}
	r.state.Registry = &controlv1.Registry{Members: []*controlv1.Member{{Name: "worker", Role: "worker", Site: "east", Slots: 1}}}
	r.HandleDesiredState(r.state)
	return r
}

func (r *reportingRouter) sampleReport() *controlv1.SiteReport {
	versions := []*controlv1.WorkerVersion{{Digest: []byte{1}, State: r.version, StagedBytes: r.stagedBytes}}
	return &controlv1.SiteReport{Workers: []*controlv1.WorkerReport{{Name: "worker", Versions: versions}}, TokenIntervalMicroseconds: map[string]uint32{"worker": 1}}
}

func (r *reportingRouter) sendAfter(milliseconds int) *controlv1.RenewRequest {
	r.milliseconds += milliseconds
	request := r.NewRequest(readClock(r.milliseconds), r.sampleReport())
	r.CompressReport(readClock(r.milliseconds), request)
	return request
}

func (r *reportingRouter) respond(request *controlv1.RenewRequest, workersID uint64, omitWorkers bool) {
	response := newResponse(request, r.state, 0, 0)
	response.WorkersId, response.OmitWorkers = workersID, omitWorkers
	r.HandleResponse(readClock(r.milliseconds), response)
}

func TestLeaderOfClusterVersion5GetsWholeReports(t *testing.T) {
	r := newReportingRouter(core.ClusterVersion5)
	require.Len(t, r.sendAfter(0).GetReport().GetWorkers(), 1)
	burst := r.sendAfter(1)
	require.Zero(t, burst.GetWorkersId())
	require.NotEmpty(t, burst.GetReport().GetTokenIntervalMicroseconds())
	unacknowledged := r.sendAfter(1000)
	require.Len(t, unacknowledged.GetReport().GetWorkers(), 1)

	r.respond(unacknowledged, unacknowledged.GetWorkersId(), false)
	require.Zero(t, r.sendAfter(1000).GetWorkersId())
	r.stagedBytes++
	require.Len(t, r.sendAfter(1000).GetReport().GetWorkers(), 1)
}

func TestDeltaRefersToTheListThatTheLeaderHasConfirmed(t *testing.T) {
	r := newReportingRouter(core.ClusterVersion6)
	first := r.sendAfter(0)
	r.respond(first, first.GetWorkersId(), false)
	r.stagedBytes = 1
	require.Equal(t, first.GetWorkersId(), r.sendAfter(1000).GetWorkerDelta().GetBaseId())
	r.stagedBytes = 0
	reverted := r.sendAfter(1000)
	require.Equal(t, first.GetWorkersId(), reverted.GetWorkerDelta().GetBaseId(), "the leader may have applied the previous delta")

	r.respond(reverted, 0, false)
	require.Len(t, r.sendAfter(1000).GetReport().GetWorkers(), 1)
}

func TestWorkersAreSentAtOnceWhenTheSiteBeginsToPassTheGate(t *testing.T) {
	r := newReportingRouter(core.ClusterVersion6)
	r.sendAfter(0)
	require.Nil(t, r.sendAfter(1).GetReport())
	r.version = controlv1.VersionState_VERSION_STATE_READY
	require.Len(t, r.sendAfter(1).GetReport().GetWorkers(), 1)
	require.Nil(t, r.sendAfter(400).GetReport())
	require.True(t, r.IsRenewalDue(readClock(502)), "a burst postpones no measurement")
}

func TestAssignmentsHalveTheRenewalIntervalUnlessTheSiteIsFetchingTheTarget(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasTarget            bool
		version              controlv1.VersionState
		expectedMilliseconds int
	}{
		"fetching the target": {true, controlv1.VersionState_VERSION_STATE_FETCHING, 1000},
		"passing the gate":    {true, controlv1.VersionState_VERSION_STATE_READY, 500},
		"after the commit":    {false, controlv1.VersionState_VERSION_STATE_FETCHING, 500},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReportingRouter(core.ClusterVersion6)
			assigned := controlapi.CloneShallow(r.state)
			assigned.LogIndex, assigned.Assignments = r.state.GetLogIndex()+1, map[string]string{"worker": "v1"}
			if !testCase.hasTarget {
				assigned.Target = nil
			}
			r.HandleDesiredState(assigned)
			r.version = testCase.version
			r.sendAfter(0)
			require.False(t, r.IsRenewalDue(readClock(testCase.expectedMilliseconds-1)))
			require.True(t, r.IsRenewalDue(readClock(testCase.expectedMilliseconds)))
		})
	}
}

func TestOnlyTheRouterThatReportsTheWorkersSendsTheirReceivedBytes(t *testing.T) {
	r := newReportingRouter(core.ClusterVersion6)
	receivedBytes := map[string]int64{"west": 5}
	sharedTraffic := &controlv1.TrafficReport{RequestCount: 7, ReceivedBytes: receivedBytes}
	for _, omitsWorkers := range []bool{true, false} {
		r.respond(r.sendAfter(1000), 0, omitsWorkers)
		r.milliseconds += 1000
		request := r.NewRequest(readClock(r.milliseconds), &controlv1.SiteReport{ReceivedBytes: receivedBytes, Traffic: sharedTraffic})
		r.CompressReport(readClock(r.milliseconds), request)
		expected := receivedBytes
		if omitsWorkers {
			expected = nil
		}
		require.Equal(t, expected, request.GetReport().GetReceivedBytes())
		require.Equal(t, expected, request.GetReport().GetTraffic().GetReceivedBytes())
		require.EqualValues(t, 7, request.GetReport().GetTraffic().GetRequestCount())
	}
}

func TestRouterThatOmitsItsWorkersStillReportsALossAtOnce(t *testing.T) {
	r := newReportingRouter(core.ClusterVersion6)
	r.respond(r.sendAfter(0), 0, true)
	r.version = controlv1.VersionState_VERSION_STATE_READY
	r.ObserveReport(r.sampleReport())
	require.False(t, r.IsRenewalDue(readClock(1)))
	regular := r.sendAfter(1000)
	require.Zero(t, regular.GetWorkersId())
	require.EqualValues(t, 1, regular.GetRenewal().GetCapacity().GetVerifiedSlots())

	r.ObserveReport(&controlv1.SiteReport{})
	require.True(t, r.IsRenewalDue(readClock(1001)))
}
