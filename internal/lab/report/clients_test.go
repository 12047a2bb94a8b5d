package report

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// newClientInput returns 20 s of 100 requests/s, in which the clients 1 to 100 take turns.
func newClientInput(t *testing.T, rollout Rollout, getEpoch func(client history.ClientID, second int) core.Epoch, others ...*history.Record) Input {
	for index := range 2000 {
		client := history.ClientID(1 + index*37%100)
		record := newRecord("east", time.Duration(index)*10*time.Millisecond, 5*time.Millisecond, getEpoch(client, index/100))
		record.Client = client
		others = append(others, record)
	}
	return Input{SkipTokenCheck: true, HistoryPaths: []string{writeHistory(t, others...)}, Rollouts: []Rollout{rollout}}
}

// moveInTwoWaves moves half of the clients at 5 s, and the others at 15 s.
func moveInTwoWaves(client history.ClientID, second int) core.Epoch {
	if second >= 15 || second >= 5 && client <= 50 {
		return 2
	}
	return 1
}

func TestRolloutTimeEndsWithTheLastWave(t *testing.T) {
	built := buildReport(t, newClientInput(t, Rollout{Epoch: 2, Outcome: OutcomeActive, Start: runStart}, moveInTwoWaves))
	require.NoError(t, built.Err())
	require.InDelta(t, 15, float64(built.Rollouts[0].Time), 0.1)
}

func TestReturnTimeDependsOnTheLoadedCapacity(t *testing.T) {
	// 200 streams are open, so 115 slots carry half of them.
	for loadedSlotCount, expected := range map[int]Return{115: {Share: 0.5, Time: 1}, 1000: {Share: 1, Time: 11}} {
		built := buildReport(t, newClientInput(t, Rollout{
			IsRollback: true, Epoch: 2, Outcome: OutcomeActive, Start: runStart.Add(4 * time.Second),
			LoadedSlotCount: loadedSlotCount, Expect: RolloutExpectation{ReturnDeadline: new(2 * time.Second)},
		}, moveInTwoWaves))
		require.InDelta(t, expected.Share, built.Rollouts[0].Return.Share, 0.01)
		require.InDelta(t, float64(expected.Time), float64(built.Rollouts[0].Return.Time), 0.11)
		require.Equal(t, expected.Time <= 2, built.HasPassed)
	}
}

func TestExposureCountsUnlabelledFailuresAndSurvivesASummary(t *testing.T) {
	failed, invalid := newRefusal(6*time.Second, false), newRefusal(6*time.Second, false)
	failed.Client, invalid.Client, invalid.IsInvalid = 50, 101, true
	input := newClientInput(t, Rollout{
		Epoch: 2, Outcome: OutcomeRolledBack, Start: runStart, CommittedAt: runStart.Add(4 * time.Second), RolledBackAt: runStart.Add(10 * time.Second),
		Expect: RolloutExpectation{Outcome: OutcomeRolledBack, MaxClientShare: new(0.02), MaxExposure: new(5 * time.Second)},
	}, func(client history.ClientID, second int) core.Epoch {
		if second >= 10 {
			return 3
		}
		return moveInTwoWaves(client*25, second)
	}, failed, invalid)
	summaryPath := filepath.Join(t.TempDir(), "east.summary")
	require.NoError(t, buildReport(t, input).WriteSummary(summaryPath))
	input.HistoryPaths, input.SummaryPaths = nil, []string{summaryPath}
	built := buildReport(t, input)
	require.Equal(t, &Exposure{Time: 6, ActiveClientCount: 100, ClientCount: 3, ClientShare: 0.03}, built.Rollouts[0].Exposure)
	require.ErrorContains(t, built.Err(), "max_client_share is 0.02, measured 0.03")
	require.ErrorContains(t, built.Err(), "max_exposure is 5s")
	require.Equal(t, 1, built.Traffic.UnservedCount)
}

func TestExposureCountsAHungRequestThatTheRollbackAnswered(t *testing.T) {
	restarted := newRecord("east", 5*time.Second, 6*time.Second, 3)
	restarted.Client = 50
	rollout := Rollout{Epoch: 2, Outcome: OutcomeRolledBack, Start: runStart, CommittedAt: runStart.Add(4 * time.Second), RolledBackAt: runStart.Add(10 * time.Second)}
	built := buildReport(t, newClientInput(t, rollout, func(_ history.ClientID, second int) core.Epoch { return core.Epoch(1 + second/10*2) }, restarted))
	require.Equal(t, 1, built.Rollouts[0].Exposure.ClientCount)
}

func TestBaselineRatioComparesWithTheEarlierRollout(t *testing.T) {
	earlier := []RolloutResult{{Version: "v2", Time: 100}, {Version: "v2", Time: 1, IsRollback: true}}
	for _, test := range []struct {
		baseline core.VersionName
		time     Seconds
		isMet    bool
	}{{"v2", 125, true}, {"v2", 126, false}, {"v9", 1, false}} {
		results := RolloutExpectation{Baseline: test.baseline, MaxBaselineRatio: 1.25}.evaluate(RolloutResult{Outcome: OutcomeActive, Time: test.time}, earlier)
		require.Equal(t, "max_baseline_ratio", results[1].Key)
		require.Equal(t, test.isMet, results[1].IsMet, "%+v", test)
	}
	require.Error(t, RolloutExpectation{Baseline: "v2"}.Validate())
	require.Error(t, RolloutExpectation{MaxBaselineRatio: 1.25}.Validate())
}

func TestSendDelayExcludesConnecting(t *testing.T) {
	record := newRecord("east", 4*time.Second, time.Millisecond, 1)
	record.ScheduledAt = history.TimeOf(runStart)
	record.StartedAt = record.ScheduledAt.Add(time.Millisecond)
	built := buildReport(t, Input{SkipTokenCheck: true, HistoryPaths: []string{writeHistory(t, record)}})
	require.InDelta(t, 0.001, float64(built.SendDelay.Max), 1e-4)
	require.InDelta(t, 4, float64(built.ConnectTime.Max), 0.1)
}
