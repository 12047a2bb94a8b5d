package report

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoutersFiguresSurviveASummary(t *testing.T) {
	fast, slow, refused := newRecord("west", 0, 50*time.Millisecond, 1), newRecord("west", 11*time.Second, time.Second, 1), newRefusal(12*time.Second, false)
	fast.Router, slow.Router, refused.Router = "first", "second", "second"
	original, err := Build(t.Context(), Input{HistoryPaths: []string{writeHistory(t, fast, slow, refused)}, SkipTokenCheck: true})
	require.NoError(t, err)
	summaryPath := filepath.Join(t.TempDir(), "west.summary")
	require.NoError(t, original.WriteSummary(summaryPath))

	merged, err := Build(t.Context(), Input{SummaryPaths: []string{summaryPath}, Windows: []Window{{Name: "late", From: runStart.Add(10 * time.Second)}}})
	require.NoError(t, err)
	second := RouterTraffic{Name: "second", AttemptCount: 2, FailedCount: 1, FirstToken: Percentiles{Count: 1, P50: 1, P90: 1, P99: 1, P999: 1, Max: 1}}
	require.Len(t, merged.Traffic.Routers, 2)
	require.Equal(t, second, merged.Traffic.Routers[1])
	require.Equal(t, []RouterTraffic{second}, merged.Windows[0].Routers)
}

func TestHostsAreAveragedByRolesWithinAWindow(t *testing.T) {
	newHost := func(name string, busySeconds float64) Host {
		host := Host{Name: name, Roles: "router"}
		for second := range 10 {
			host.Samples = append(host.Samples, HostSample{
				UnixSecond: runStart.Unix() + int64(second), Usage: Usage{Busy: busySeconds, Idle: 4 - busySeconds},
				Dispatch: Dispatch{SpillCount: 1}, QueueLength: second,
			})
		}
		return host
	}
	var measured Report
	measured.addHosts([]Host{newHost("idle", 1), newHost("busy", 3)}, []Window{{Name: "early", From: runStart, To: runStart.Add(5 * time.Second)}})
	require.Equal(t, []HostInterval{{
		Name: "early", Dispatch: Dispatch{SpillCount: 10}, PeakQueueLength: 10,
		Groups: []HostGroup{{Roles: "router", Usage: Usage{Busy: 20, Idle: 20}, SampleCount: 10, BusiestHost: "busy", BusiestShare: 0.75}},
	}}, measured.Intervals)
}
