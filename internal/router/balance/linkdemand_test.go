package balance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkDemandFollowsTheBytesOfARoundTrip(t *testing.T) {
	for name, traffic := range map[string]struct {
		byteCount, expectedLinkCount int
		interval                     time.Duration
	}{
		"4 Mbit/s":           {5000, 3, 10 * time.Millisecond},
		"0.4 Mbit/s":         {5000, 1, 100 * time.Millisecond},
		"rare large prompts": {4 << 20, 1, time.Second},
		"100 Mbit/s":         {64_000, maxLinkCount, 5 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var demand LinkDemand
			now := time.Unix(0, 0)
			for range 1000 {
				now = now.Add(traffic.interval)
				previousCount := demand.CountLinks()
				hasGrown := demand.RecordRequest(now, traffic.byteCount, 200*time.Millisecond)
				demand.ReleaseLinks(now)
				require.GreaterOrEqual(t, demand.CountLinks(), previousCount)
				require.Equal(t, demand.CountLinks() > previousCount, hasGrown)
			}
			require.Equal(t, traffic.expectedLinkCount, demand.CountLinks())
			for range 90 {
				now = now.Add(time.Second)
				demand.ReleaseLinks(now)
			}
			require.Equal(t, 1, demand.CountLinks())
		})
	}
}
