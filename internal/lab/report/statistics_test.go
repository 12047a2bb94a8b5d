package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/history"
)

func TestDrainTimeoutHidesNoSilentStream(t *testing.T) {
	const second = history.Time(time.Second)
	for name, test := range map[string]struct {
		record   history.Record
		expected Counts
	}{
		"no token":    {history.Record{}, Counts{UnservedCount: 1}},
		"silent":      {history.Record{FirstTokenAt: 2 * second, MaxTokenGap: 6 * time.Second, MaxTokenGapAt: 20 * second}, Counts{CutCount: 1}},
		"resumed":     {history.Record{FirstTokenAt: 2 * second, MaxTokenGap: 6 * time.Second, MaxTokenGapAt: 10 * second}, Counts{CancelledCount: 1}},
		"in progress": {history.Record{FirstTokenAt: 2 * second, MaxTokenGap: time.Second, MaxTokenGapAt: 20 * second}, Counts{CancelledCount: 1}},
	} {
		record, observed := test.record, newStatistics(time.Second)
		record.ScheduledAt, record.EndedAt, record.Outcome, record.Detail = second, 20*second, history.Cancelled, history.DetailDrainTimeout
		observed.observe(&record)
		test.expected.RequestCount = 1
		require.Equal(t, test.expected, observed.sumBuckets(Limits{}.selectsSite, 0, 30*second).Counts, name)
	}
}
