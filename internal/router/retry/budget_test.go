package retry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var startTime = time.Unix(1e9, 0)

func TestTimeoutOnlyRisesUntilARenewal(t *testing.T) {
	var budget Budget
	budget.RaiseTimeout(startTime, 5*time.Second)
	budget.RaiseTimeout(startTime.Add(time.Second), time.Second)
	require.False(t, budget.HasExpired(startTime.Add(5*time.Second-1)))
	require.True(t, budget.HasExpired(startTime.Add(5*time.Second)))

	renewedAt := startTime.Add(time.Minute)
	budget.Renew(renewedAt)
	budget.RaiseTimeout(renewedAt, time.Second)
	require.Equal(t, renewedAt.Add(time.Second), budget.GetDeadline())
	require.Equal(t, startTime, budget.GetStartTime())
}

func TestLossesInOnePeriodCountAsOneFailure(t *testing.T) {
	var budget Budget
	for period := range maxFailureCount {
		require.False(t, budget.IsExhausted())
		for range 10 {
			budget.RecordFailure(startTime.Add(time.Duration(period)*(lossMergePeriod+1)), CauseLoss)
		}
	}
	require.True(t, budget.IsExhausted())
}

func TestEachFailureOfTheRequestCounts(t *testing.T) {
	var budget Budget
	for range maxFailureCount {
		require.False(t, budget.IsExhausted())
		budget.RecordFailure(startTime, CauseRequest)
	}
	require.True(t, budget.IsExhausted())
}
