package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const startV2WithWithdrawal = `start_rollout {version: "v2" options {withdraw_sites: true}}`

// newDegradedFleet returns a fleet in which s1 stays below the gate.
func newDegradedFleet(t *testing.T) *fleet {
	f := newFleet(t, true)
	f.sites[1].setReadyWorkerCount(3)
	return f
}

func (f *fleet) listWithdrawnSites() []string {
	return f.GetState().GetDesiredState().GetWithdrawnSites()
}

func (f *fleet) hasDegradedSiteLease() bool {
	return f.sites[1].holder.GetLease().GetRemaining(f.now) > 0
}

func (f *fleet) runUntilWithdrawn() time.Duration {
	return f.runUntil(func(*controlv1.Rollout) bool { return len(f.listWithdrawnSites()) > 0 })
}

// withdrawUnreachableSite leaves a rollout waiting for the lease of the withdrawn site s1 to expire.
func (f *fleet) withdrawUnreachableSite() {
	f.sites[1].isPartitioned = true
	f.execute(startV2WithWithdrawal)
	f.runUntilWithdrawn()
	require.True(f.t, f.hasDegradedSiteLease())
}

func TestBlockingSiteIsWithdrawnAndReadmitted(t *testing.T) {
	for _, command := range []string{
		startV2WithWithdrawal, `undo_rollout {version: "v2" options {withdraw_sites: true}}`, `undo_rollout {version: "v2" options {urgent: true}}`,
	} {
		t.Run(command, func(t *testing.T) {
			f := newDegradedFleet(t)
			f.execute(command)
			require.InDelta(t, 3.4, f.runUntilState("active").Seconds(), 0.4)
			status := f.getStatus()
			require.False(t, f.hasDegradedSiteLease())
			require.True(t, status.GetSites()[1].GetWithdrawn())
			require.False(t, status.GetSites()[1].GetLive())
			require.Len(t, status.GetRollout().GetShares(), siteCount-1)
			require.Equal(t, []string{"s1"}, status.GetRollout().GetWithdrawnSites())

			f.runFor(3 * time.Second)
			admission, err := f.sites[1].holder.GetLease().Admit(f.now, 0)
			require.NoError(t, err)
			require.EqualValues(t, "v2", admission.Version)
		})
	}
}

func TestStallNamesTheFlagThatResolvesIt(t *testing.T) {
	for _, command := range []string{startV2, `start_rollout {version: "v2" options {urgent: true}}`, `undo_rollout {version: "v2"}`} {
		f := newDegradedFleet(t)
		f.execute(command)
		f.runUntilState("stalled")
		require.Contains(t, f.getStatus().GetRollout().GetReason(), "`gulmora rollout promote --withdraw-sites`")
		require.True(t, f.hasDegradedSiteLease())
		f.execute("promote_rollout {withdraw_sites: true}")
		require.Less(t, f.runUntilState("active"), time.Second)
	}
}

func TestCommitWaitsForTheLeaseOfAWithdrawnSite(t *testing.T) {
	f := newFleet(t, true)
	f.withdrawUnreachableSite()
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "s1 is withdrawn")
	f.runUntil(func(rollout *controlv1.Rollout) bool { return rollout.GetEpoch() != 0 })
	require.False(t, f.hasDegradedSiteLease())
}

func TestWithdrawalSurvivesAChangeOfLeader(t *testing.T) {
	f := newDegradedFleet(t)
	f.withdrawUnreachableSite()
	f.electLeader()
	f.sites[1].isPartitioned = false
	require.Less(t, f.runUntilState("active"), 2*time.Second)
	f.electLeader()
	f.runFor(3 * time.Second)
	require.True(t, f.hasDegradedSiteLease())
}

func TestSiteIsReadmittedOnceNoWaveIsDue(t *testing.T) {
	for _, command := range []string{"abort_rollout {}", "pause_rollout {}"} {
		f := newDegradedFleet(t)
		f.withdrawUnreachableSite()
		f.execute(command)
		f.sites[1].isPartitioned = false
		f.runFor(time.Second)
		require.Empty(t, f.listWithdrawnSites(), command)
		require.True(t, f.hasDegradedSiteLease(), command)
	}
}

func TestSiteIsReadmittedIfTheOthersCannotCommit(t *testing.T) {
	f := newDegradedFleet(t)
	f.withdrawUnreachableSite()
	f.execute(`drain_nodes {names: ["s0-w0", "s0-w1"] drained: true}`)
	f.sites[1].isPartitioned, f.sites[2].isPartitioned, f.sites[3].isPartitioned = false, true, true
	f.runFor(12 * time.Second)
	require.Empty(t, f.listWithdrawnSites())
	require.True(t, f.hasDegradedSiteLease())
}

func TestNoSiteIsWithdrawnUnlessTheOthersCanServeAlone(t *testing.T) {
	for expectedReason, degrade := range map[string]func(*site){
		"1500 running slots for 1600 open streams":        func(s *site) { s.streamCount = 400 },
		"hold 0 of the fleet's 2000 undrained slots, and": func(s *site) { s.setReadyWorkerCount(3) },
	} {
		f := newDegradedFleet(t)
		for _, s := range f.sites {
			degrade(s)
		}
		f.execute(`undo_rollout {version: "v2" options {urgent: true}}`)
		f.runUntilState("stalled")
		require.Empty(t, f.getStatus().GetRollout().GetWithdrawnSites())
		require.Contains(t, f.getStatus().GetRollout().GetReason(), expectedReason)
	}
}

// editTargetReports applies edit to each worker's state of the target version.
func (s *site) editTargetReports(edit func(*controlv1.WorkerVersion)) {
	s.sampleReport = func() *controlv1.SiteReport {
		report := s.newStaticReport(workersPerSite)
		for _, worker := range report.GetWorkers() {
			edit(worker.GetVersions()[1])
		}
		return report
	}
}

func TestNoSiteIsWithdrawnWhileOneIsStaging(t *testing.T) {
	f := newDegradedFleet(t)
	f.sites[2].setReadyWorkerCount(0)
	f.sites[2].editTargetReports(func(target *controlv1.WorkerVersion) { target.StagedBytes = int64(f.now.Boot) })
	f.execute(startV2WithWithdrawal)
	f.runFor(20 * time.Second)
	require.Empty(t, f.getStatus().GetRollout().GetWithdrawnSites())
	f.sites[2].setReadyWorkerCount(workersPerSite)
	require.Less(t, f.runUntilState("active"), time.Second)
	require.Equal(t, []string{"s1"}, f.getStatus().GetRollout().GetWithdrawnSites())
}

func TestLoadingSiteIsWithdrawnOnlyAfterItsForecast(t *testing.T) {
	f := newFleet(t, true)
	f.sites[1].editTargetReports(func(target *controlv1.WorkerVersion) {
		target.State, target.LoadForecast = controlv1.VersionState_VERSION_STATE_LOADING, &controlv1.LoadForecast{Duration: durationpb.New(20 * time.Second)}
	})
	f.execute(startV2WithWithdrawal)
	require.InDelta(t, 23.25, f.runUntilWithdrawn().Seconds(), 0.4)
}

func TestStageOnlyRolloutWithdrawsNoSiteBeforeItsPromotion(t *testing.T) {
	f := newDegradedFleet(t)
	f.execute(`start_rollout {version: "v2" options {withdraw_sites: true stage_only: true}}`)
	f.runUntilState("stalled")
	require.Empty(t, f.getStatus().GetRollout().GetWithdrawnSites())
	f.execute("promote_rollout {}")
	require.Less(t, f.runUntilState("active"), time.Second)
}

func TestSiteThatLagsAfterAFleetWideDelayIsNotWithdrawn(t *testing.T) {
	f := newFleet(t, true)
	f.setReadyWorkerCounts(0)
	f.execute(startV2WithWithdrawal)
	f.runFor(10 * time.Second)
	for _, s := range f.sites {
		s.setReadyWorkerCount(workersPerSite)
		f.runFor(time.Second)
	}
	require.Equal(t, "active", f.getRolloutState())
	require.Empty(t, f.getStatus().GetRollout().GetWithdrawnSites())
}
