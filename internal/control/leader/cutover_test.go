package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

const startV2 = `start_rollout {version: "v2"}`

func (f *fleet) requestGrant() *controlv1.Grant {
	var grant *controlv1.Grant
	f.Renew(f.sites[0].holder.NewRequest(f.now, nil), func(response *controlv1.RenewResponse, _ error) { grant = response.GetGrant() })
	f.execute(`drain_site {name: "s0"}`) // Any command flushes the batch.
	require.NotNil(f.t, grant)
	return grant
}

// failOver elects a leader, and lets it propose before any renewal reaches it.
func (f *fleet) failOver() {
	f.electLeader()
	f.Advance(f)
	f.commitEntries()
}

func TestLeaderThatCannotCommitGrantsNothing(t *testing.T) {
	f := newFleet(t, true)
	f.hasQuorum = false
	var replies []error
	f.Renew(f.sites[0].holder.NewRequest(f.now, nil), func(_ *controlv1.RenewResponse, err error) { replies = append(replies, err) })
	f.runFor(10 * time.Second)
	require.Empty(t, replies)
	_, err := f.sites[0].holder.GetLease().Admit(f.now, core.DefaultCohort)
	require.ErrorIs(t, err, lease.ErrNoLease)
	f.electLeader()
	require.Equal(t, []error{consensus.ErrNotLeader}, replies)
}

func TestLeaderBoundsUncommittedRequests(t *testing.T) {
	f := newFleet(t, true)
	var lastErr error
	for range 5000 {
		f.Execute(&controlv1.ExecuteRequest{}, func(_ *controlv1.ExecuteResponse, err error) { lastErr = err })
	}
	require.ErrorIs(t, lastErr, leader.ErrOverloaded)
}

func TestNewLeaderExpiresNobodyForTwoRenewalPeriods(t *testing.T) {
	f := newFleet(t, true)
	f.sites[0].isPartitioned = true
	f.SetLeadership(consensus.Leadership{})
	f.runFor(20 * time.Second)
	f.electLeader()
	f.runFor(1900 * time.Millisecond)
	require.True(t, f.getStatus().GetSites()[0].GetLive())
	f.runFor(200 * time.Millisecond)
	require.False(t, f.getStatus().GetSites()[0].GetLive())
	require.True(t, f.getStatus().GetSites()[1].GetLive())
}

func TestDeadHolderDelaysRolloutByAtMostOneTTL(t *testing.T) {
	f := newFleet(t, true)
	f.sites[1].isPartitioned = true
	f.execute(startV2)
	require.InDelta(t, 9.6, f.runUntilState("active").Seconds(), 0.6)

	f.sites[1].isPartitioned = false
	f.runFor(time.Second)
	admission, err := f.sites[1].holder.GetLease().Admit(f.now, core.DefaultCohort)
	require.NoError(t, err)
	require.EqualValues(t, 2, admission.Epoch)
}

func TestCutoverDurationAndPause(t *testing.T) {
	loseSite := func(f *fleet) { f.sites[1].isPartitioned = true }
	for name, test := range map[string]struct {
		hasEarlyActivation              bool
		injectFault                     func(*fleet)
		expectedDuration, expectedPause time.Duration
	}{
		"scheduled":                     {false, func(*fleet) {}, 10 * time.Second, 0},
		"scheduled, site lost":          {false, loseSite, 10 * time.Second, 0},
		"early activation":              {true, func(*fleet) {}, 0, 0},
		"early activation, site lost":   {true, loseSite, 10 * time.Second, time.Second},
		"early activation, leader lost": {true, (*fleet).electLeader, 0, 0},
		"canceled by a new leader":      {true, (*fleet).failOver, 0, 0},
		"canceled, site lost":           {true, func(f *fleet) { loseSite(f); f.failOver() }, 10 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, test.hasEarlyActivation)
			f.execute(startV2)
			f.runUntilState("committed")
			test.injectFault(f)
			var duration, pause time.Duration
			for ; f.getRolloutState() != "active" && duration < time.Minute; duration += stepInterval {
				f.runStep()
				admission, err := f.sites[0].holder.GetLease().Admit(f.now, core.DefaultCohort)
				require.NotErrorIs(t, err, lease.ErrNoLease)
				if err != nil || admission.IsHeld {
					pause += stepInterval
				}
			}
			requireAbout(t, test.expectedDuration, duration)
			requireAbout(t, test.expectedPause, pause)
		})
	}
}

func TestReleaseIsRetriedAfterATimeoutOnlyIfTheHolderReturnsWithinAnother(t *testing.T) {
	for outage, expectedDuration := range map[time.Duration]time.Duration{
		1500 * time.Millisecond: 1500 * time.Millisecond,
		2500 * time.Millisecond: 10 * time.Second,
	} {
		f := newFleet(t, true)
		f.execute(startV2)
		f.runUntilState("committed")
		f.sites[1].isPartitioned = true
		f.runFor(outage)
		f.sites[1].isPartitioned = false
		requireAbout(t, expectedDuration, outage+f.runUntilState("active"))
	}
}

func TestReleaseIsNotRetriedUntilEveryHolderHasSeenTheCancellation(t *testing.T) {
	f := newFleet(t, true)
	f.execute(startV2)
	f.runUntilState("committed")
	f.sites[1].isPartitioned = true
	f.failOver()
	f.Renew(f.sites[1].holder.NewRequest(f.now, nil), func(*controlv1.RenewResponse, error) {})
	f.runFor(500 * time.Millisecond)
	require.Equal(t, controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED, f.GetState().GetDesiredState().GetPhase())
	f.sites[1].isPartitioned = false
	requireAbout(t, 0, f.runUntilState("active"))
}

func TestOnlyTheLeaderThatFixedTheFenceExtendsThePreviousEpoch(t *testing.T) {
	f := newFleet(t, false)
	f.execute(startV2)
	f.runUntilState("committed")
	f.runFor(4 * time.Second)
	exact := f.requestGrant()
	require.InDelta(t, 10*0.998, exact.GetExpiry().AsDuration().Seconds(), 1e-3)
	require.InDelta(t, 6*0.998, exact.GetPreviousExpiry().AsDuration().Seconds(), 1e-3)
	require.InDelta(t, 5.99*1.002, exact.GetNotBefore().AsDuration().Seconds(), 1e-3)

	// A hypervisor pause that only the wall clock counts.
	f.now.Wall = f.now.Wall.Add(time.Second)
	requireAbout(t, 5*time.Second, f.requestGrant().GetPreviousExpiry().AsDuration())

	f.electLeader()
	bounded := f.requestGrant()
	require.Nil(t, bounded.GetPreviousExpiry())
	require.InDelta(t, (10*1.002-4.03)*1.002, bounded.GetNotBefore().AsDuration().Seconds(), 1e-3)
}

func TestRecoveryWaitsForOneTTLAndEveryRouter(t *testing.T) {
	f := newFleet(t, true)
	f.position.Index += 1000
	require.NoError(t, f.ApplyRecovery(consensus.Entry{Position: f.position, AppendedAt: f.now.Boot}))
	f.electLeader()
	f.sites[2].isPartitioned = true
	f.runFor(5 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "routers s2-router:")
	_, err := f.sites[0].holder.GetLease().Admit(f.now, core.DefaultCohort)
	require.ErrorIs(t, err, lease.ErrNoLease)

	f.execute(`drain_site {name: "s2" drained: true}`)
	require.Equal(t, "waiting 10s for earlier leases to expire", f.getStatus().GetRecovery(), "the stopped router may just have voted")
	f.runFor(11 * time.Second)
	admission, err := f.sites[0].holder.GetLease().Admit(f.now, core.DefaultCohort)
	require.NoError(t, err)
	require.EqualValues(t, 3, admission.Epoch)
}

func TestRouterRefusesOnceAnEarlyActivationHasNoOutcome(t *testing.T) {
	f := newFleet(t, true)
	f.execute(startV2)
	admit := func() error {
		_, err := f.sites[0].holder.GetLease().Admit(f.now, core.DefaultCohort)
		return err
	}
	f.runUntilState("committed")
	f.hasQuorum = false
	f.runFor(2900 * time.Millisecond)
	require.ErrorIs(t, admit(), lease.ErrPaused)
	f.runFor(200 * time.Millisecond)
	require.ErrorIs(t, admit(), lease.ErrPauseTimeout)
	_, readinessError := f.sites[0].holder.GetLease().ListAdmissions(f.now)
	require.ErrorIs(t, readinessError, lease.ErrPauseTimeout)
	f.hasQuorum = true
	f.runFor(100 * time.Millisecond)
	require.NoError(t, admit())
}
