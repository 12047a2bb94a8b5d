package keeper

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/lease/epochfile"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const (
	testTimeout = time.Minute
	testTTL     = time.Hour
)

// fixture is a Keeper with a manual clock, and a control node whose responses the test writes.
type fixture struct {
	*Keeper
	t       *testing.T
	router  *node.Node
	stop    func()
	elapsed atomic.Int64
	calls   chan renewalCall
	updates chan *controlv1.WatchResponse
}

type renewalCall struct {
	*controlv1.RenewRequest
	responses chan *controlv1.RenewResponse
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	nodetest.RunInMemory(t, func(t *testing.T, fleet *nodetest.Fleet) { test(t, startFixture(t, fleet)) })
}

func startFixture(t *testing.T, fleet *nodetest.Fleet) *fixture {
	f := &fixture{t: t, calls: make(chan renewalCall), updates: make(chan *controlv1.WatchResponse)}
	control, member := fleet.NewNode("control", core.RoleControl, "east")
	path, handler := controlv1connect.NewNodeServiceHandler(nodeService{fixture: f})
	control.Server.HandleHTTP(path, []core.Role{core.RoleRouter}, handler)
	nodetest.Start(t, control.Serve)
	f.router, _ = fleet.NewNode("router", core.RoleRouter, "east")
	f.router.Config.Controls, f.router.Clock = []core.Member{member}, f
	f.startKeeper()
	return f
}

func (f *fixture) startKeeper() {
	f.router.Metrics, f.router.Incarnation = prometheus.NewRegistry(), core.NewIncarnation()
	var err error
	f.Keeper, err = New(f.router, Callbacks{
		OnDesiredState: func(*controlv1.DesiredState) {},
		SampleReport: func() *controlv1.SiteReport {
			return &controlv1.SiteReport{Workers: []*controlv1.WorkerReport{{Name: "worker"}}}
		},
	})
	require.NoError(f.t, err)
	f.stop = nodetest.Start(f.t, f.Run)
}

func (f *fixture) Now() clock.Reading {
	elapsed := f.elapsed.Load()
	return clock.Reading{Boot: clock.Instant(1e12 + elapsed), Wall: time.Unix(1e9, elapsed)}
}

type nodeService struct {
	controlv1connect.UnimplementedNodeServiceHandler
	*fixture
}

func (s nodeService) Renew(ctx context.Context, request *connect.Request[controlv1.RenewRequest]) (*connect.Response[controlv1.RenewResponse], error) {
	call := renewalCall{request.Msg, make(chan *controlv1.RenewResponse, 1)}
	wakeup.SendUnlessDone(ctx, s.calls, call)
	select {
	case response := <-call.responses:
		response.Incarnation, response.Sequence = call.GetRenewal().GetIncarnation(), call.GetRenewal().GetSequence()
		return connect.NewResponse(response), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s nodeService) Watch(ctx context.Context, _ *connect.Request[controlv1.WatchRequest], stream *connect.ServerStream[controlv1.WatchResponse]) (err error) {
	for err == nil {
		select {
		case update := <-s.updates:
			err = stream.Send(update)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// receiveRenewal returns the next renewal that matches, and leaves the others without a response.
func (f *fixture) receiveRenewal(matches func(*controlv1.Renewal) bool) renewalCall {
	f.t.Helper()
	for timeout := time.After(testTimeout); ; {
		select {
		case call := <-f.calls:
			if call.GetRenewal().GetIncarnation() == uint64(f.router.Incarnation) && matches(call.GetRenewal()) {
				return call
			}
		case <-timeout:
			require.FailNow(f.t, "no matching renewal arrived")
		}
	}
}

func isFirstRenewal(renewal *controlv1.Renewal) bool { return renewal.GetSequence() == 1 }

func (f *fixture) newState(epoch uint64, phase controlv1.CutoverPhase) *controlv1.DesiredState {
	return &controlv1.DesiredState{
		LogIndex: 10*epoch + uint64(phase), Phase: phase,
		Epoch: epoch, Current: &controlv1.Version{Name: "current"}, PreviousEpoch: epoch - 1, Previous: &controlv1.Version{Name: "previous"},
		Registry: &controlv1.Registry{LogIndex: 2, Members: append(controlapi.EncodeMembers(f.router.Config.Controls), &controlv1.Member{Name: "worker", Role: "worker"})},
		TtlLimit: &controlv1.TtlLimit{Ttl: durationpb.New(testTTL), LogIndex: 3},
	}
}

// grantFirstLease returns once the keeper admits requests.
func (f *fixture) grantFirstLease(desired *controlv1.DesiredState, notBefore time.Duration) lease.Admission {
	f.receiveRenewal(isFirstRenewal).responses <- &controlv1.RenewResponse{
		LogIndex: desired.GetLogIndex(), DesiredState: desired,
		Grant: &controlv1.Grant{Expiry: durationpb.New(testTTL), NotBefore: durationpb.New(notBefore)},
	}
	require.Eventually(f.t, func() bool { return f.checkAdmission() == nil }, testTimeout, time.Millisecond)
	admission, _ := f.Admit(core.DefaultCohort)
	return admission
}

func (f *fixture) checkAdmission() error {
	_, err := f.Admit(core.DefaultCohort)
	return err
}

func TestKeeperAdmitsFromPersistingTheEpochUntilTheExpiry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.ErrorIs(t, f.checkAdmission(), lease.ErrNoLease)
		admission := f.grantFirstLease(f.newState(7, controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE), 0)
		require.EqualValues(t, 7, admission.Epoch)
		file, err := epochfile.Open(f.router.Config.DataDir, f.router.Logger)
		require.NoError(t, err)
		require.EqualValues(t, 7, file.GetRecord().GetEpoch())

		f.elapsed.Add(int64(testTTL) - 1)
		require.NoError(t, f.checkAdmission())
		f.elapsed.Add(1)
		require.ErrorIs(t, f.checkAdmission(), lease.ErrNoLease)
	})
}

func TestPushedActivationEndsTheHoldOfAFirstByte(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		admission := f.grantFirstLease(f.newState(7, controlv1.CutoverPhase_CUTOVER_PHASE_SCHEDULED), testTTL/2)
		require.True(t, admission.IsHeld)
		waitWithTimeout := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return f.WaitUntilVisible(ctx, core.DefaultCohort, admission.Epoch)
		}
		require.ErrorIs(t, waitWithTimeout(20*time.Millisecond), context.DeadlineExceeded)
		f.updates <- &controlv1.WatchResponse{DesiredState: f.newState(7, controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE)}
		require.NoError(t, waitWithTimeout(testTimeout))
	})
}

func TestKeeperPausesAdmissionBeforeItAcknowledgesAnEarlyActivation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.grantFirstLease(f.newState(7, controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE), 0)
		f.updates <- &controlv1.WatchResponse{DesiredState: f.newState(8, controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING)}
		f.receiveRenewal(func(renewal *controlv1.Renewal) bool { return renewal.GetReleasedBelowEpoch() == 8 })
		require.ErrorIs(t, f.checkAdmission(), lease.ErrPaused)
	})
}

func TestKeeperEndsAdmissionBeforeItRelinquishesTheLease(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.grantFirstLease(f.newState(7, controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE), 0)
		go f.stop()
		call := f.receiveRenewal((*controlv1.Renewal).GetRelinquished)
		require.ErrorIs(t, f.checkAdmission(), lease.ErrNoLease)
		call.responses <- &controlv1.RenewResponse{}
	})
}

func TestRestartedKeeperReportsItsDiskToARecoveringGroup(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.grantFirstLease(f.newState(7, controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE), 0)
		f.stop()
		f.startKeeper()
		first := f.receiveRenewal(isFirstRenewal)
		require.EqualValues(t, 3, first.GetPersistedTtlLimitIndex())
		first.responses <- &controlv1.RenewResponse{LogIndex: 1000, WorkersId: first.GetWorkersId()}

		report := f.receiveRenewal(func(renewal *controlv1.Renewal) bool { return renewal.GetSeenIndex() == 1000 })
		require.EqualValues(t, 7, report.GetRenewal().GetEpochRecord().GetEpoch())
		require.Nil(t, report.GetRenewal().GetEpochRecord().GetRegistry())
		require.Len(t, report.GetRecordedRegistry().GetMembers(), 1)
		require.Len(t, report.GetReport().GetWorkers(), 1)
		require.False(t, report.GetHasHeldLease())
	})
}

func TestStarvedRouterKeepsItsQueueButNotItsLease(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := &fixture{router: &node.Node{}}
		holder := lease.NewHolder("router", "east", 1, nil)
		grant := &controlv1.Grant{Expiry: durationpb.New(10 * time.Second), PauseTimeout: durationpb.New(3 * time.Second)}
		holder.NewRequest(f.Now(), nil)
		holder.HandleResponse(f.Now(), &controlv1.RenewResponse{Incarnation: 1, Sequence: 1, Grant: grant, DesiredState: f.newState(1, controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE)})
		holder.HandleDesiredState(f.newState(2, controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING))
		holder.NewRequest(f.Now(), nil)
		f.Keeper = &Keeper{node: &node.Node{Clock: f}}
		f.published.Store(newPublishedLease(holder.GetLease()))

		for _, expected := range []error{lease.ErrPaused, lease.ErrNoLease} {
			f.elapsed.Add(int64(5 * time.Second))
			time.Sleep(5 * time.Second)
			require.ErrorIs(t, f.checkAdmission(), expected)
		}
	})
}
