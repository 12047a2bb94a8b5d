package lease_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

const (
	tickMilliseconds = 100
	extensionLimit   = 6 * time.Hour
)

// fleet has sites s0, s1, ..., each with a worker, the witness sN-a and the router sN-b. Messages take no time.
type fleet struct {
	t            *testing.T
	milliseconds int
	state        *controlv1.DesiredState
	routers      []*fleetRouter
	hasControl   bool
	callCount    int
	fetchCount   int
}

type fleetRouter struct {
	*lease.Holder
	core.Member
	incarnation uint64
	// Routers in different partitions cannot reach each other. The control group is in partition 0.
	partition int
}

// newFleet returns a fleet whose witnesses are ready, and whose promises from their start have ended.
func newFleet(t *testing.T, siteCount int) *fleet {
	f := &fleet{t: t, hasControl: true, state: newState(1, active)}
	f.state.Current, f.state.TtlLimit = &controlv1.Version{Name: "v1"}, &controlv1.TtlLimit{Ttl: durationpb.New(10 * time.Second), LogIndex: 1}
	f.state.Fencing = &controlv1.Fencing{BarrierIndex: 2, ExtensionLimit: durationpb.New(extensionLimit), ClockRateRatio: 1.002}
	var members []core.Member
	for index := range siteCount {
		site := fmt.Sprintf("s%d", index)
		for _, name := range []string{site + "-a", site + "-b"} {
			members = append(members, core.Member{Name: core.NodeName(name), Role: core.RoleRouter, Site: core.SiteName(site), Address: name + ":1"})
			f.routers = append(f.routers, &fleetRouter{Member: members[len(members)-1]})
			f.restartRouter(name, nil)
		}
		members = append(members, core.Member{Name: core.NodeName(site + "-worker"), Role: core.RoleWorker, Site: core.SiteName(site)})
		f.state.Fencing.Witnesses = append(f.state.Fencing.Witnesses, &controlv1.WitnessMember{Name: site + "-a", Site: site})
	}
	f.state.Registry = &controlv1.Registry{LogIndex: 1, Members: controlapi.EncodeMembers(members)}
	f.runFor(11 * time.Second)
	return f
}

func (f *fleet) readClock() clock.Reading { return readClock(f.milliseconds) }

func (f *fleet) getRouter(name string) *fleetRouter {
	return f.routers[slices.IndexFunc(f.routers, func(router *fleetRouter) bool { return string(router.Name) == name })]
}

func (f *fleet) restartRouter(name string, record *controlv1.EpochRecord) {
	router := f.getRouter(name)
	router.incarnation++
	router.Holder = lease.NewHolder(router.Name, router.Site, core.Incarnation(router.incarnation), record)
	router.StartWitness(f.readClock())
}

func (f *fleet) movePartition(partition int, names ...string) {
	for _, name := range names {
		f.getRouter(name).partition = partition
	}
}

func (f *fleet) runFor(duration time.Duration) {
	for range duration.Milliseconds() / tickMilliseconds {
		f.milliseconds += tickMilliseconds
		for _, router := range f.routers {
			f.renewIfDue(router)
			f.deliverCalls(router)
		}
	}
}

func (f *fleet) renewIfDue(router *fleetRouter) {
	if !f.hasControl || router.partition != 0 || !router.IsRenewalDue(f.readClock()) {
		return
	}
	response := newResponse(router.NewRequest(f.readClock(), nil), proto.CloneOf(f.state), 0, 0)
	if controlapi.IsWavePending(f.state) {
		response.Grant.NotBefore, response.Grant.PauseTimeout = durationpb.New(witness.UnknownNotBefore), durationpb.New(3*time.Second)
	}
	response.Incarnation = router.incarnation
	router.HandleResponse(f.readClock(), response)
}

func (f *fleet) deliverCalls(router *fleetRouter) {
	for _, call := range router.ListWitnessCalls(f.readClock()) {
		f.callCount++
		if recipient := f.getRouter(string(call.Recipient.Name)); recipient.partition == router.partition {
			require.Equal(f.t, recipient.Member, call.Recipient)
			response := recipient.HandleWitnessRequest(f.readClock(), core.Member{Name: router.Name, Role: router.Role, Site: router.Site}, call.Request)
			if response.GetFetchedState() != nil {
				f.fetchCount++
			}
			router.HandleWitnessResponse(f.readClock(), call.Recipient, proto.CloneOf(response))
		}
	}
}

// commitWave changes the log's state to epoch 2, and pushes it to names.
func (f *fleet) commitWave(phase controlv1.CutoverPhase, names ...string) {
	f.state = proto.CloneOf(f.state)
	f.state.LogIndex, f.state.Fencing.BarrierIndex, f.state.Fencing.FenceDelay = 22, 21, durationpb.New(10*time.Second)
	f.state.Epoch, f.state.PreviousEpoch, f.state.Phase = 2, 1, phase
	f.state.Previous, f.state.Current = f.state.GetCurrent(), &controlv1.Version{Name: "v2"}
	f.state.Assignments = map[string]string{"s0-worker": "v1", "s2-worker": "v2"}
	f.state.FleetAssignments, f.state.Assignments = controlapi.PackAssignments(f.state), nil
	f.pushState(names...)
}

func (f *fleet) pushState(names ...string) {
	for _, name := range names {
		f.getRouter(name).HandleDesiredState(proto.CloneOf(f.state))
	}
}

func (f *fleet) describeAdmission(name string) string {
	return describeAdmission(f.getRouter(name).Holder, f.milliseconds)
}

// requireAdmissions runs the fleet for duration, and checks the routers of names, or else all, at each tick.
func (f *fleet) requireAdmissions(duration time.Duration, expected string, names ...string) {
	f.t.Helper()
	for range duration.Milliseconds() / tickMilliseconds {
		f.runFor(tickMilliseconds * time.Millisecond)
		for _, router := range f.routers {
			if actual := f.describeAdmission(string(router.Name)); actual != expected && (names == nil || slices.Contains(names, string(router.Name))) {
				require.Equal(f.t, expected, actual, "router %s at %d ms", router.Name, f.milliseconds)
			}
		}
	}
}

func TestHealthyFleetCallsNoWitnessThroughAnElectionAndARestart(t *testing.T) {
	f := newFleet(t, 3)
	f.hasControl = false
	f.runFor(3 * time.Second)
	f.hasControl = true
	f.restartRouter("s0-a", f.getRouter("s0-a").GetEpochRecord())
	f.pushState("s0-a")
	f.requireAdmissions(time.Minute, "epoch 1")
	require.Zero(t, f.callCount)
}

func TestExtensionsLastUntilTheLimitAcrossRestartsOfEveryWitness(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFleet(t, 3)
	f.hasControl = false
	for _, name := range []string{"s0-a", "s1-a", "s2-a", "s0-a"} {
		f.requireAdmissions(time.Hour-20*time.Second, "epoch 1")
		f.restartRouter(name, nil)
		f.requireAdmissions(20*time.Second, "epoch 1", "s0-b", "s1-b", "s2-b")
		require.True(t, f.getRouter(name).GetStatus(f.readClock()).GetIsVoting())
	}
	f.requireAdmissions(extensionLimit-4*time.Hour-time.Second, "epoch 1")
	f.runFor(time.Second + witness.MaxExtension)
	f.requireAdmissions(time.Minute, lease.ErrNoLease.Error())
}

func TestRouterWithoutEitherMajorityRefusesAfterOneTTL(t *testing.T) {
	f := newFleet(t, 4)
	f.hasControl = false
	f.runFor(time.Minute)
	f.movePartition(1, "s0-a", "s0-b", "s1-a", "s1-b")
	f.runFor(10 * time.Second)
	f.requireAdmissions(time.Minute, lease.ErrNoLease.Error())
	f.movePartition(0, "s1-a", "s1-b")
	f.runFor(2 * time.Second)
	f.requireAdmissions(time.Minute, "epoch 1", "s1-a", "s1-b", "s2-b")
}

func TestRestartedRouterReturnsToServiceWithoutTheControlGroup(t *testing.T) {
	for _, hasRecord := range []bool{true, false} {
		f := newFleet(t, 3)
		var record *controlv1.EpochRecord
		if hasRecord {
			record = f.getRouter("s2-b").GetEpochRecord()
			f.movePartition(1, "s2-a") // Nobody announces a state to s2-b.
		}
		f.hasControl = false
		f.commitWave(scheduled, "s0-a")
		f.runFor(time.Minute)
		f.restartRouter("s2-b", record)
		f.fetchCount = 0
		f.runFor(6 * time.Second)
		f.requireAdmissions(time.Minute, "epoch 2", "s2-b")
		require.Equal(t, map[string]string{"s2-worker": "v2"}, f.getRouter("s2-b").GetDesiredState().GetAssignments())
		require.Equal(t, 1, f.fetchCount)
	}
}

func TestTwoRestartedWitnessesOfThreeNeverBecomeReady(t *testing.T) {
	f := newFleet(t, 3)
	f.hasControl = false
	f.restartRouter("s0-a", nil)
	f.restartRouter("s1-a", nil)
	f.runFor(10 * time.Second)
	f.requireAdmissions(time.Minute, lease.ErrNoLease.Error())
}

func TestWitnessesFinishAWaveWithoutARefusalOrAnOlderEpoch(t *testing.T) {
	for _, informed := range [][]string{{"s0-b"}, {"s0-a", "s0-b", "s1-a", "s1-b", "s2-a", "s2-b"}} {
		f := newFleet(t, 3)
		f.commitWave(releasing, informed...)
		for _, name := range informed {
			f.renewIfDue(f.getRouter(name)) // It acknowledges the release.
		}
		f.hasControl = false
		isVisible := false
		for range 30_000 / tickMilliseconds {
			f.runFor(tickMilliseconds * time.Millisecond)
			var admissions []string
			for _, router := range f.routers {
				admissions = append(admissions, f.describeAdmission(string(router.Name)))
			}
			isVisible = isVisible || slices.Contains(admissions, "epoch 2")
			require.Subset(t, []string{"epoch 1", lease.ErrPaused.Error(), "epoch 2, held", "epoch 2"}, admissions)
			require.False(t, isVisible && slices.Contains(admissions, "epoch 1"))
		}
		f.requireAdmissions(time.Second, "epoch 2")
	}
}

func TestUnsealedWaveIsHeldAndThenRefused(t *testing.T) {
	f := newFleet(t, 3)
	f.movePartition(1, "s1-a", "s1-b", "s2-a", "s2-b")
	f.commitWave(scheduled, "s0-a", "s0-b")
	f.runFor(11 * time.Second)
	require.Equal(t, "epoch 2, held", f.describeAdmission("s0-b"))
	f.runFor(2 * time.Second)
	f.requireAdmissions(time.Minute, lease.ErrUnsealed.Error(), "s0-a", "s0-b")
	require.Equal(t, "epoch 1", f.describeAdmission("s1-b"))
}

func TestStateThatForbidsExtensionsEndsThem(t *testing.T) {
	for name, editState := range map[string]func(*controlv1.DesiredState){
		"suspension": func(state *controlv1.DesiredState) { state.Fencing.SuspendedSites = []string{"s1"} },
		"withdrawal": func(state *controlv1.DesiredState) { state.WithdrawnSites = []string{"s1"} },
		"drain": func(state *controlv1.DesiredState) {
			state.Registry.LogIndex, state.Registry.DrainedSites = 30, []string{"s1"}
		},
		"end of the set": func(state *controlv1.DesiredState) {
			state.Fencing.PreviousWitnesses, state.Fencing.Witnesses = state.Fencing.Witnesses, nil
		},
		"removed majority": func(state *controlv1.DesiredState) {
			state.Fencing.Witnesses[0].IsRemoved, state.Fencing.Witnesses[2].IsRemoved = true, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3)
			f.hasControl = false
			f.runFor(time.Minute)
			f.state.LogIndex, f.state.Fencing.BarrierIndex = 30, 30
			editState(f.state)
			f.pushState("s0-a", "s2-a")
			f.runFor(10 * time.Second)
			f.requireAdmissions(time.Minute, lease.ErrNoLease.Error(), "s1-a", "s1-b")
		})
	}
}

func TestSealReportHasThePromiseFromBeforeTheBarrier(t *testing.T) {
	f := newFleet(t, 3)
	sampleReport := func() *controlv1.SealReport { return f.getRouter("s0-a").NewRequest(f.readClock(), nil).GetSeal() }
	f.movePartition(1, "s2-b")
	f.runFor(time.Minute)
	require.True(t, proto.Equal(&controlv1.SealReport{IsReady: true, BarrierIndex: 2}, sampleReport()))

	f.movePartition(0, "s2-b")
	f.hasControl = false
	f.runFor(time.Second)
	extension := f.getRouter("s2-b").GetLease().GetRemaining(f.readClock())
	require.Positive(t, extension)
	f.commitWave(scheduled, "s0-a")
	require.Greater(t, sampleReport().GetEarlierPromise().AsDuration(), extension)
	require.Equal(t, []string{"s2"}, sampleReport().GetHeardSites())

	f.restartRouter("s0-a", nil)
	require.False(t, sampleReport().GetIsReady())
	f.hasControl = true
	f.renewIfDue(f.getRouter("s0-a"))
	require.Greater(t, sampleReport().GetEarlierPromise().AsDuration(), witness.MaxExtension)
}

func (f *fleet) getAssignment() string {
	state := f.getRouter("s0-b").GetSiteState(f.readClock())
	return controlapi.GetResidentVersion(state, "s0-worker").GetName()
}

func TestSiteMovesItsWorkersOnceTheirVersionHasNoCohort(t *testing.T) {
	f := newFleet(t, 3)
	f.hasControl = false
	f.commitWave(scheduled, "s1-a", "s2-a")
	f.runFor(8 * time.Second)
	require.Equal(t, "epoch 1", f.describeAdmission("s0-b"))
	require.Equal(t, "v1", f.getAssignment())
	f.runFor(3 * time.Second)
	require.Equal(t, "v2", f.getAssignment())

	f.hasControl = true
	f.state.LogIndex, f.state.Phase, f.state.Assignments = 30, active, map[string]string{"s0-worker": "v1"}
	f.runFor(2 * time.Second)
	require.Equal(t, "v2", f.getAssignment(), "an assignment from before the outage")
	f.state.LogIndex, f.state.Target = 31, f.state.GetPrevious()
	f.runFor(2 * time.Second)
	require.Equal(t, "v1", f.getAssignment(), "a rollback")
}

func TestWaveOfAReturningLeaderKeepsItsAssignments(t *testing.T) {
	f := newFleet(t, 3)
	f.hasControl = false
	f.runFor(20 * time.Second)
	f.commitWave(releasing, "s0-a", "s0-b")
	require.Equal(t, "v1", f.getAssignment(), "the push precedes the first confirmed renewal")
	f.hasControl = true
	f.runFor(5 * time.Second)
	require.Equal(t, "v1", f.getAssignment())
}

func TestPreloadedWorkersServeTheCurrentVersionOnlyDuringAnOutage(t *testing.T) {
	f := newFleet(t, 3)
	f.state.LogIndex, f.state.Target, f.state.Assignments = 30, &controlv1.Version{Name: "v2"}, map[string]string{"s0-worker": "v2"}
	f.runFor(2 * time.Second)
	workerState := f.getRouter("s0-b").GetSiteState(f.readClock())
	requireWorkerVersion := func(expected string) {
		t.Helper()
		workerState = controlapi.MergeDesiredState(workerState, f.getRouter("s0-b").GetSiteState(f.readClock()))
		require.Equal(t, expected, controlapi.GetResidentVersion(workerState, "s0-worker").GetName())
	}
	f.hasControl = false
	f.runFor(12 * time.Second)
	requireWorkerVersion("v1")
	require.InDelta(t, extensionLimit.Seconds()-12, f.getRouter("s0-b").GetStatus(f.readClock()).GetExtensionRemaining().AsDuration().Seconds(), 1)
	f.hasControl = true
	f.runFor(2 * time.Second)
	requireWorkerVersion("v2")
}

// deliverCallsTo drops the due calls of router to all but the named witness.
func (f *fleet) deliverCallsTo(router *fleetRouter, name string) (isDelivered bool) {
	for _, call := range router.ListWitnessCalls(f.readClock()) {
		if string(call.Recipient.Name) == name {
			router.HandleWitnessResponse(f.readClock(), call.Recipient, f.getRouter(name).HandleWitnessRequest(f.readClock(), router.Member, call.Request))
			isDelivered = true
		}
	}
	return isDelivered
}

// A keeper repeats no open call, so slow witnesses can each answer other rounds.
func TestWitnessesThatAnswerDifferentRoundsExtendTheLease(t *testing.T) {
	f := newFleet(t, 5)
	f.hasControl = false
	router := f.getRouter("s0-b")
	answeringWitnesses, roundCount := []string{"s0-a", "s1-a", "s2-a"}, 0
	for range 300 {
		f.milliseconds += tickMilliseconds
		if isDelivered := f.deliverCallsTo(router, answeringWitnesses[roundCount%len(answeringWitnesses)]); isDelivered {
			roundCount++
		}
		require.Equal(t, "epoch 1", describeAdmission(router.Holder, f.milliseconds), "at %d ms", f.milliseconds)
	}
}

func TestVoteCountsInNoLaterRound(t *testing.T) {
	f := newFleet(t, 3)
	f.hasControl = false
	f.movePartition(1, "s0-b")
	f.runFor(20 * time.Second)
	router := f.getRouter("s0-b")
	for _, name := range []string{"s1-a", "s2-a"} {
		f.milliseconds += 8000
		f.deliverCallsTo(router, name)
	}
	require.Equal(t, 2*time.Second, router.GetLease().GetRemaining(f.readClock()), "the extension counts from the first request")
}

func TestWitnessesThatAnswerDifferentPollsMakeAWitnessReady(t *testing.T) {
	f := newFleet(t, 3)
	f.hasControl = false
	f.restartRouter("s0-a", nil)
	f.runFor(5 * time.Second)
	f.movePartition(1, "s0-a")
	f.runFor(10 * time.Second)
	router := f.getRouter("s0-a")
	for _, name := range []string{"s1-a", "s2-a"} {
		require.False(t, router.GetStatus(f.readClock()).GetIsVoting())
		f.milliseconds += 2000
		f.deliverCallsTo(router, name)
	}
	require.True(t, router.GetStatus(f.readClock()).GetIsVoting())
}

func TestLoweredTTLLimitShortensTheExtension(t *testing.T) {
	f := newFleet(t, 3)
	f.hasControl = false
	f.runFor(20 * time.Second)
	router := f.getRouter("s0-b")
	require.Greater(t, router.GetLease().GetRemaining(f.readClock()), 4*time.Second)

	f.state.LogIndex++
	f.state.TtlLimit = &controlv1.TtlLimit{Ttl: durationpb.New(2 * time.Second), LogIndex: f.state.GetLogIndex()}
	response := newResponse(router.NewRequest(f.readClock(), nil), proto.CloneOf(f.state), 0, 0)
	response.Grant, response.Incarnation = nil, router.incarnation
	router.HandleResponse(f.readClock(), response)
	require.Equal(t, f.state.GetLogIndex(), router.GetDesiredState().GetLogIndex())
	require.LessOrEqual(t, router.GetLease().GetRemaining(f.readClock()), 2*time.Second)

	f.runFor(time.Second)
	require.True(t, router.GetLease().HasExtension(f.readClock()))
}
