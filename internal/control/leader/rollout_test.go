package leader_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestStallNamesItsCauseAndRecovers(t *testing.T) {
	f := newFleet(t, true)
	f.sites[1].setReadyWorkerCount(3)
	f.execute(startV2)
	requireAbout(t, 15*time.Second, f.runUntilState("stalled"))
	rollout := f.getStatus().GetRollout()
	require.Equal(t, []string{"s1"}, rollout.GetBlockingSites())
	for _, expected := range []string{"300 of 500 slots", "s1-w3 has 0 of 1000 bytes, s1-w4", "`gulmora site drain s1`"} {
		require.Contains(t, rollout.GetReason(), expected)
	}
	f.sites[1].setReadyWorkerCount(4)
	requireAbout(t, 0, f.runUntilState("active"))
}

func TestDrainingTheBlockingSiteResolvesStall(t *testing.T) {
	f := newFleet(t, true)
	f.sites[1].setReadyWorkerCount(0)
	f.execute(startV2)
	f.runUntilState("stalled")
	f.execute(`drain_site {name: "s1" drained: true}`)
	f.runUntilState("active")
	require.Len(t, f.getStatus().GetRollout().GetShares(), siteCount-1)
}

func TestRestartingWorkerDoesNotHideStall(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`start_rollout {version: "v2" options {deadline {seconds: 30}}}`)
	for second := range 20 {
		f.sites[1].setReadyWorkerCount(2 + second%2)
		f.runFor(time.Second)
	}
	require.Equal(t, "stalled", f.getRolloutState())
	requireAbout(t, 10*time.Second, f.runUntilState("aborted"))
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "the deadline of 30s passed: s1")
}

func TestRollbackOutlastsTheDeadline(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for command, deadline := range map[string]time.Duration{undo: leader.DefaultConfig().RolloutDeadline, `undo_rollout {options {deadline {seconds: 30}}}`: 30 * time.Second} {
		f := startBakingFleet(t, `canary_share: 0.01 bake {seconds: 20}`, new(slices.Repeat(servedOutcome, 20)))
		f.sites[1].setReadyWorkerCount(2)
		f.execute(command)
		f.stepInterval = 500 * time.Millisecond
		f.runFor(deadline + time.Minute)
		require.Equal(t, "stalled", f.getRolloutState())
		f.sites[1].setReadyWorkerCount(workersPerSite)
		f.runUntilState("active")
		require.Equal(t, "v1", f.getStatus().GetVersion())
	}
}

func TestRollbackOfAFinishedRolloutEndsAtItsOwnDeadline(t *testing.T) {
	f := newFleet(t, true)
	f.sites[1].setReadyWorkerCount(2)
	f.execute(`undo_rollout {version: "v2" options {deadline {seconds: 30}}}`)
	requireAbout(t, 30*time.Second, f.runUntilState("aborted"))
}

func TestAbortAtShortDeadlineNamesWorkers(t *testing.T) {
	f := newFleet(t, true)
	f.sites[1].setReadyWorkerCount(3)
	f.execute(`start_rollout {version: "v2" options {deadline {seconds: 5}}}`)
	f.runUntilState("aborted")
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "s1-w3 has 0 of 1000 bytes")
}

func TestStallOnLoadingWorkersAdvisesWaiting(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFleet(t, true)
	f.sites[1].getTargetState = func(int) controlv1.VersionState { return verified }
	f.stepInterval, f.waitTimeout = 200*time.Millisecond, 20*time.Minute
	f.execute(startV2)
	require.Greater(t, f.runUntilState("stalled"), 15*time.Minute)
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "wait for older streams")
	require.NotContains(t, f.getStatus().GetRollout().GetReason(), "node remove")
}

func TestStallNamesLapsedSitesWhenTooFewAreLive(t *testing.T) {
	f := newFleet(t, true)
	for _, s := range f.sites[1:] {
		s.isPartitioned = true
	}
	f.execute(startV2)
	f.runUntilState("stalled")
	require.Equal(t, []string{"s1", "s2", "s3"}, f.getStatus().GetRollout().GetBlockingSites())
}

func TestOtherCommandsDoNotDeferTheAbortAtTheDeadline(t *testing.T) {
	f := newFleet(t, true)
	f.setReadyWorkerCounts(0)
	f.execute(`start_rollout {version: "v2" options {deadline {seconds: 1}}}`)
	for range 2 * time.Second / stepInterval {
		f.execute(`drain_node {name: "s0-w0" drained: false}`)
	}
	require.Equal(t, "aborted", f.getRolloutState())
}

func TestStagedRolloutOutlivesItsDeadline(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`start_rollout {version: "v2" options {stage_only: true deadline {seconds: 5}}}`)
	f.runFor(20 * time.Second)
	require.True(t, f.getStatus().GetRollout().GetStaged())
	f.execute("promote_rollout {}")
	requireAbout(t, 0, f.runUntilState("active"))
}

func TestLoadAwareGate(t *testing.T) {
	for name, test := range map[string]struct {
		command      string
		streamCount  int64
		expectedWait time.Duration
	}{
		"80% covers the load":      {startV2, 340, 0},
		"capacity stops growing":   {startV2, 360, 5 * time.Second},
		"urgent takes the minimum": {`start_rollout {version: "v2" options {urgent: true}}`, 500, 0},
		"so does a rollback":       {`undo_rollout {version: "v2"}`, 500, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, true)
			f.sites[0].streamCount = test.streamCount
			f.sites[0].setReadyWorkerCount(4)
			f.execute(test.command)
			requireAbout(t, test.expectedWait, f.runUntilState("active"))
		})
	}
}

func TestWorkerCountsTowardTheGateOnlyOnceItHasServed(t *testing.T) {
	const workerCount = 50
	f := newFleet(t, true)
	grown := f.sites[0]
	for index := workersPerSite; index < workerCount; index++ {
		f.execute(fmt.Sprintf(`add_nodes {members {name: %q role: "worker" site: "s0" address: "host:1" slots: 100}}`, grown.getWorkerName(index)))
	}
	f.execute(`undo_rollout {version: "v2" options {urgent: true}}`)
	requireAbout(t, 0, f.runUntilState("active"))

	original := grown.sampleReport
	grown.sampleReport = func() *controlv1.SiteReport { return grown.newStaticReport(workerCount) }
	f.runFor(3 * time.Second)
	grown.sampleReport = original
	f.execute(`start_rollout {version: "v3"}`)
	f.runUntilState("stalled")
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "500 of 5000 slots")
}

func TestConfigValidationNamesTheKey(t *testing.T) {
	require.NoError(t, leader.DefaultConfig().Validate())
	for key, corrupt := range map[string]func(*leader.Config){
		"lease_ttl":               func(config *leader.Config) { config.LeaseTTL = time.Millisecond },
		"max_clock_rate_error":    func(config *leader.Config) { config.MaxClockRateError = math.NaN() },
		"capacity_slack":          func(config *leader.Config) { config.CapacitySlack = -1 },
		"early_release_timeout":   func(config *leader.Config) { config.EarlyReleaseTimeout = 0 },
		"stall_timeout":           func(config *leader.Config) { config.StallTimeout = 0 },
		"rollout_deadline":        func(config *leader.Config) { config.RolloutDeadline = 0 },
		"capacity_growth_timeout": func(config *leader.Config) { config.CapacityGrowthTimeout = -1 },
	} {
		config := leader.DefaultConfig()
		corrupt(&config)
		require.ErrorContains(t, config.Validate(), key)
	}
}
