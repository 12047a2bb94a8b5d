package lease_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

const (
	incarnation = 7
	scheduled   = controlv1.CutoverPhase_CUTOVER_PHASE_SCHEDULED
	releasing   = controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING
	canceled    = controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED
	active      = controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE
)

func readClock(milliseconds int) clock.Reading {
	elapsed := time.Duration(milliseconds) * time.Millisecond
	return clock.Reading{Boot: clock.Instant(time.Hour + elapsed), Wall: time.Unix(1e9, 0).Add(elapsed)}
}

// newState returns a state whose log index increases with epoch and phase.
func newState(epoch uint64, phase controlv1.CutoverPhase) *controlv1.DesiredState {
	return &controlv1.DesiredState{LogIndex: 10*epoch + uint64(phase), Epoch: epoch, PreviousEpoch: epoch - 1, Phase: phase}
}

// newResponse grants a lease of 10 s.
func newResponse(request *controlv1.RenewRequest, state *controlv1.DesiredState, previousExpiry, notBefore time.Duration) *controlv1.RenewResponse {
	grant := &controlv1.Grant{Expiry: durationpb.New(10 * time.Second), PreviousExpiry: durationpb.New(previousExpiry), NotBefore: durationpb.New(notBefore)}
	return &controlv1.RenewResponse{Incarnation: incarnation, Sequence: request.GetRenewal().GetSequence(), DesiredState: state, Grant: grant}
}

// newHolder returns a holder whose lease on epoch 1 expires at 10 s.
func newHolder() *lease.Holder {
	holder := lease.NewHolder("router", "east", incarnation, nil)
	holder.HandleResponse(readClock(200), newResponse(holder.NewRequest(readClock(0), nil), newState(1, active), 0, 0))
	return holder
}

func describeAdmission(holder *lease.Holder, milliseconds int) string {
	admission, err := holder.GetLease().Admit(readClock(milliseconds), core.DefaultCohort)
	switch {
	case err != nil:
		return err.Error()
	case admission.IsHeld:
		return fmt.Sprintf("epoch %d, held", admission.Epoch)
	default:
		return fmt.Sprintf("epoch %d", admission.Epoch)
	}
}

func TestExpiryCountsFromSendingTheRequest(t *testing.T) {
	holder := newHolder()
	request := holder.NewRequest(readClock(1000), nil)
	holder.HandleResponse(readClock(9000), newResponse(request, newState(1, active), 0, 0))
	require.Equal(t, "epoch 1", describeAdmission(holder, 10999))
	require.Equal(t, lease.ErrNoLease.Error(), describeAdmission(holder, 11000))
}

func TestResponseThatArrivesAfterItsTTLGrantsNothing(t *testing.T) {
	holder := newHolder()
	holder.HandleResponse(readClock(12000), newResponse(holder.NewRequest(readClock(1000), nil), newState(1, active), 0, 0))
	require.Equal(t, lease.ErrNoLease.Error(), describeAdmission(holder, 12000))
}

func TestWallClockStepNeverExtendsLease(t *testing.T) {
	holder := newHolder()
	holder.NewRequest(readClock(300), nil)
	forward, backward := readClock(400), readClock(10000)
	require.False(t, holder.IsRenewalDue(forward))
	forward.Wall, backward.Wall = forward.Wall.Add(time.Minute), backward.Wall.Add(-time.Minute)
	for _, now := range []clock.Reading{forward, backward} {
		_, err := holder.GetLease().Admit(now, core.DefaultCohort)
		require.ErrorIs(t, err, lease.ErrNoLease)
	}
	require.True(t, holder.IsRenewalDue(forward))

	holder.HandleResponse(forward, newResponse(holder.NewRequest(forward, nil), newState(1, active), 0, 0))
	require.Equal(t, 10*time.Second, holder.GetLease().GetRemaining(forward))
}

func TestFenceHoldsNewEpochForOneRoundTrip(t *testing.T) {
	holder := newHolder()
	holder.HandleResponse(readClock(3200), newResponse(holder.NewRequest(readClock(3000), nil), newState(2, scheduled), 8*time.Second, 8*time.Second))
	require.Equal(t, "epoch 1", describeAdmission(holder, 10999))
	require.Equal(t, "epoch 2, held", describeAdmission(holder, 11000))
	require.Equal(t, 200*time.Millisecond, holder.GetLease().GetHoldDuration(readClock(11000), core.DefaultCohort, 2))
	require.Equal(t, "epoch 2", describeAdmission(holder, 11200))
}

func TestPushedCommitGrantsNothingUntilActivation(t *testing.T) {
	holder := newHolder()
	holder.HandleDesiredState(newState(2, scheduled))
	require.Equal(t, "epoch 1", describeAdmission(holder, 9999))
	require.Equal(t, lease.ErrNoLease.Error(), describeAdmission(holder, 10000))
	holder.HandleDesiredState(newState(2, active))
	require.Equal(t, "epoch 2", describeAdmission(holder, 9999))
}

func TestEarlyActivationPausesAndCancelRestoresHeldDeadline(t *testing.T) {
	holder := newHolder()
	holder.NewRequest(readClock(900), nil)
	holder.HandleDesiredState(newState(2, releasing))
	require.Equal(t, lease.ErrPaused.Error(), describeAdmission(holder, 1000))
	require.True(t, holder.IsRenewalDue(readClock(1000)))
	request := holder.NewRequest(readClock(1000), nil)
	require.EqualValues(t, 2, request.GetRenewal().GetReleasedBelowEpoch())

	holder.HandleResponse(readClock(1200), newResponse(request, newState(2, canceled), 0, 9500*time.Millisecond))
	require.Equal(t, "epoch 1", describeAdmission(holder, 9999))
	require.Equal(t, "epoch 2, held", describeAdmission(holder, 10000))
}

func TestStaleMessagesAreIgnored(t *testing.T) {
	for name, corrupt := range map[string]func(*controlv1.RenewResponse){
		"lower log index":   func(response *controlv1.RenewResponse) { response.DesiredState = newState(1, active) },
		"other incarnation": func(response *controlv1.RenewResponse) { response.Incarnation++ },
		"unknown sequence":  func(response *controlv1.RenewResponse) { response.Sequence++ },
	} {
		holder := newHolder()
		holder.HandleDesiredState(newState(2, active))
		response := newResponse(holder.NewRequest(readClock(5000), nil), newState(2, active), 0, 0)
		corrupt(response)
		holder.HandleResponse(readClock(5200), response)
		holder.HandleDesiredState(newState(2, releasing))
		require.Equal(t, "epoch 2", describeAdmission(holder, 6000), name)
		require.Equal(t, lease.ErrNoLease.Error(), describeAdmission(holder, 10000), name)
	}
}

func TestGrantReorderedWithCommitExtendsOnlyPreviousEpoch(t *testing.T) {
	for name, state := range map[string]*controlv1.DesiredState{
		"full state":    newState(1, active),
		"omitted state": {LogIndex: newState(1, active).GetLogIndex()},
	} {
		holder := newHolder()
		reordered := newResponse(holder.NewRequest(readClock(1000), nil), state, 0, 0)
		holder.HandleDesiredState(newState(2, releasing))
		holder.HandleResponse(readClock(1400), reordered)
		require.Equal(t, lease.ErrPaused.Error(), describeAdmission(holder, 1400), name)

		holder.HandleResponse(readClock(3000), newResponse(holder.NewRequest(readClock(2600), nil), newState(2, canceled), 0, 8300*time.Millisecond))
		require.Equal(t, "epoch 1", describeAdmission(holder, 10999), name)
		require.Equal(t, "epoch 2, held", describeAdmission(holder, 11000), name)
	}
}

func TestGrantReorderedWithinEpochExtendsLease(t *testing.T) {
	holder := newHolder()
	reordered := newResponse(holder.NewRequest(readClock(1000), nil), newState(1, active), 0, 0)
	newer := newState(1, active)
	newer.LogIndex++
	holder.HandleDesiredState(newer)
	holder.HandleResponse(readClock(1400), reordered)
	require.Equal(t, "epoch 1", describeAdmission(holder, 10999))
	require.Equal(t, lease.ErrNoLease.Error(), describeAdmission(holder, 11000))
}

func TestReorderedGrantCountsAsTheFirstLease(t *testing.T) {
	sameEpoch := newState(1, active)
	sameEpoch.LogIndex++
	for name, newer := range map[string]*controlv1.DesiredState{"same epoch": sameEpoch, "next epoch": newState(2, releasing)} {
		holder := lease.NewHolder("router", "east", incarnation, nil)
		holder.HandleDesiredState(newState(1, active))
		reordered := newResponse(holder.NewRequest(readClock(1000), nil), newState(1, active), 0, 0)
		holder.HandleDesiredState(newer)
		require.False(t, holder.HasHeldLease(), name)
		holder.HandleResponse(readClock(1400), reordered)
		require.True(t, holder.HasHeldLease(), name)
	}
}

func TestReorderedGrantDoesNotRestoreRevokedLease(t *testing.T) {
	for name, revokeLease := range map[string]func(*lease.Holder){
		"relinquished": (*lease.Holder).Relinquish,
		"recovery": func(holder *lease.Holder) {
			sequence := holder.NewRequest(readClock(1100), nil).GetRenewal().GetSequence()
			holder.HandleResponse(readClock(1300), &controlv1.RenewResponse{Incarnation: incarnation, Sequence: sequence, LogIndex: 1000})
		},
	} {
		holder := newHolder()
		reordered := newResponse(holder.NewRequest(readClock(1000), nil), newState(1, active), 0, 0)
		newer := newState(1, active)
		newer.LogIndex++
		holder.HandleDesiredState(newer)
		revokeLease(holder)
		holder.HandleResponse(readClock(1400), reordered)
		require.Equal(t, lease.ErrNoLease.Error(), describeAdmission(holder, 1400), name)
	}
}

func TestReleaseIsFinal(t *testing.T) {
	holder := newHolder()
	inFlight := holder.NewRequest(readClock(1000), nil)
	holder.Relinquish()
	holder.HandleResponse(readClock(1200), newResponse(inFlight, newState(1, active), 0, 0))
	require.Equal(t, lease.ErrNoLease.Error(), describeAdmission(holder, 1200))
	require.True(t, holder.NewRequest(readClock(1200), nil).GetRenewal().GetRelinquished())
}

func TestRecoveryDropsLeaseAndReportsHighestEpoch(t *testing.T) {
	holder := newHolder()
	toLostLog, toRecoveringGroup := holder.NewRequest(readClock(1000), nil), holder.NewRequest(readClock(2000), nil)
	holder.HandleResponse(readClock(2200), &controlv1.RenewResponse{Incarnation: incarnation, Sequence: toRecoveringGroup.GetRenewal().GetSequence(), LogIndex: 1000})
	holder.HandleResponse(readClock(2300), newResponse(toLostLog, newState(2, active), 0, 0))
	require.Equal(t, lease.ErrNoLease.Error(), describeAdmission(holder, 2300))

	request := holder.NewRequest(readClock(2300), nil)
	renewal := request.GetRenewal()
	require.EqualValues(t, 2, renewal.GetEpochRecord().GetHighestEpoch())
	require.True(t, request.GetHasHeldLease())
	require.EqualValues(t, 1000, renewal.GetSeenIndex())
}

func TestCrossingTheGateIsReportedAtOnce(t *testing.T) {
	state := newState(2, active)
	state.Target = &controlv1.Version{Digest: []byte{1}}
	state.Registry = &controlv1.Registry{Members: []*controlv1.Member{
		{Name: "a", Site: "east", Slots: 69}, {Name: "b", Site: "east", Slots: 1}, {Name: "c", Site: "east", Slots: 30},
	}}
	holder := newHolder()
	holder.HandleDesiredState(state)
	holder.NewRequest(readClock(1000), nil)
	isReportedAtOnce := func(readyWorkers ...string) bool {
		report := &controlv1.SiteReport{}
		for _, name := range readyWorkers {
			ready := &controlv1.WorkerVersion{Digest: []byte{1}, State: controlv1.VersionState_VERSION_STATE_READY}
			report.Workers = append(report.Workers, &controlv1.WorkerReport{Name: name, Versions: []*controlv1.WorkerVersion{ready}})
		}
		holder.ObserveReport(report)
		defer holder.NewRequest(readClock(1000), report)
		return holder.IsRenewalDue(readClock(1000))
	}
	require.False(t, isReportedAtOnce("a"))
	require.True(t, isReportedAtOnce("a", "b"))
	require.False(t, isReportedAtOnce("a", "b"))
	require.True(t, isReportedAtOnce("a"))
}

func TestRunningControlGroupRestartsThePauseTimeout(t *testing.T) {
	holder := newHolder()
	renew := func(sentAt, receivedAt int) {
		response := newResponse(holder.NewRequest(readClock(sentAt), nil), newState(2, releasing), 0, 0)
		response.Grant.PauseTimeout = durationpb.New(3 * time.Second)
		holder.HandleResponse(readClock(receivedAt), response)
	}
	renew(900, 1000)
	renew(1000, 3800)
	require.Equal(t, lease.ErrPaused.Error(), describeAdmission(holder, 6700))
	require.Equal(t, lease.ErrPauseTimeout.Error(), describeAdmission(holder, 6900))
	holder.RestartPause(readClock(6900))
	require.Equal(t, lease.ErrPaused.Error(), describeAdmission(holder, 7000))
}
