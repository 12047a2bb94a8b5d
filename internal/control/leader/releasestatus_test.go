package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
)

func TestStatusHasEachVersionsShareAndTheCauseOfARollback(t *testing.T) {
	outcomes := slices.Repeat(servedOutcome, 20)
	f := startBakingFleet(t, `canary_share: 0.04`, &outcomes)
	shares := f.getStatus().GetVersionShares()
	require.Len(t, shares, 2)
	require.Equal(t, []any{"v2", 10.0 / 256, false, "v1", true},
		[]any{shares[0].GetVersion(), shares[0].GetClientIdShare(), shares[0].GetIncludesAnonymous(), shares[1].GetVersion(), shares[1].GetIncludesAnonymous()})
	require.InDelta(t, 10.0/257, shares[0].GetTrafficShare(), 1e-6)
	require.Nil(t, f.getStatus().GetRolledBack())

	outcomes = slices.Repeat(failedOutcome, 20)
	f.runUntilState("active")
	require.Len(t, f.getStatus().GetVersionShares(), 1)
	require.Equal(t, "v2", f.getStatus().GetRolledBack().GetVersion())
	require.Contains(t, f.getStatus().GetRolledBack().GetReason(), "the bake found engine errors")

	f.execute(`start_rollout {version: "v3"}`)
	f.runUntilState("active")
	f.execute(`undo_rollout {options {reason: "wrong answers"}}`)
	require.Equal(t, "v3", f.getStatus().GetRolledBack().GetVersion())
	require.Regexp(t, `^requested by .*: "wrong answers"$`, f.getStatus().GetRolledBack().GetReason())
}

func TestTheHistoryGivesEveryCohortsEpochAtEveryTime(t *testing.T) {
	f := newLoadedFleet(t, newLoadOptions(0.65, 0))
	type observation struct {
		time   time.Time
		cohort core.Cohort
		epoch  core.Epoch
	}
	var observations []observation
	runModelStep := f.beforeStep
	f.beforeStep = func() {
		runModelStep()
		cohort := core.Cohort(len(observations) % core.CohortCount)
		if admission, err := f.sites[0].holder.GetLease().Admit(f.now, cohort); err == nil && !admission.IsHeld {
			observations = append(observations, observation{f.now.Wall, cohort, admission.Epoch})
		}
	}
	f.execute(startV2)
	f.runUntilMoved(0.5)
	f.runRollout(undo)
	f.runRollout(`start_rollout {version: "v3"}`)
	f.runFor(time.Minute)
	rollouts, err := f.GetHistory()
	require.NoError(t, err)
	certainCount := 0
	for _, observed := range observations {
		periods := controlapi.SelectPeriods(controlapi.ListAdmissionPeriods(rollouts, observed.cohort), observed.time, observed.time)
		var epochs []core.Epoch
		for _, period := range periods {
			for _, candidate := range period.Candidates {
				epochs = append(epochs, candidate.Epoch)
			}
		}
		require.Contains(t, epochs, observed.epoch, "%+v", observed)
		if len(epochs) == 1 {
			certainCount++
		}
	}
	require.Greater(t, len(observations), 1000)
	require.Greater(t, certainCount, len(observations)*99/100)
}

func TestHungCanaryDoesNotInflateItsShareOfTheTraffic(t *testing.T) {
	options := newLoadOptions(0.2, 0)
	options.hungVersion, options.meanDuration, options.loadTime = "v2", time.Second, time.Second
	f := newLoadedFleet(t, options)
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.02 bake {seconds: 600}}}`)
	f.runFor(40 * time.Second)
	require.InDelta(t, 0.02, f.getStatus().GetVersionShares()[0].GetTrafficShare(), 0.015)
}
