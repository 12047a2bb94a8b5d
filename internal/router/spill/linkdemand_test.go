package spill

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
			var demand linkDemand
			now := time.Unix(0, 0)
			for range 1000 {
				now = now.Add(traffic.interval)
				previousCount := demand.countLinks()
				hasGrown := demand.recordRequest(now, traffic.byteCount, 200*time.Millisecond)
				demand.recordDelivery(now, traffic.byteCount, 200*time.Millisecond)
				demand.releaseLinks(now)
				require.GreaterOrEqual(t, demand.countLinks(), previousCount)
				require.Equal(t, demand.countLinks() > previousCount, hasGrown)
			}
			require.Equal(t, traffic.expectedLinkCount, demand.countLinks())
			for range 90 {
				now = now.Add(time.Second)
				demand.releaseLinks(now)
			}
			require.Equal(t, 1, demand.countLinks())
		})
	}
}

// On a saturated path, queued requests fill all links at once whenever those become free.
func TestLinkDemandConvergesToWhatThePathCarries(t *testing.T) {
	const requestBytes, roundTrip = 64 << 10, 200 * time.Millisecond
	for name, path := range map[string]struct{ pathBytes, linkBytes, minCount, maxCount int }{
		"1.5 Mbit/s":         {37_500, 1 << 20, 1, 6},
		"CUBIC at 0.1% loss": {2_500_000, 56_000, maxLinkCount, maxLinkCount},
		"CUBIC at 1% loss":   {2_500_000, 17_000, maxLinkCount, maxLinkCount},
	} {
		t.Run(name, func(t *testing.T) {
			var demand linkDemand
			now, queuedBytes := time.Unix(0, 0), 0
			for range 300 {
				if queuedBytes <= 0 {
					for range max(demand.countLinks(), 2) {
						demand.recordRequest(now, requestBytes, roundTrip)
						queuedBytes += requestBytes
					}
				}
				now = now.Add(roundTrip)
				deliveredBytes := min(path.pathBytes, path.linkBytes*demand.countLinks())
				queuedBytes -= deliveredBytes
				demand.recordDelivery(now, deliveredBytes, roundTrip)
				demand.releaseLinks(now)
			}
			require.GreaterOrEqual(t, demand.countLinks(), path.minCount)
			require.LessOrEqual(t, demand.countLinks(), path.maxCount)
		})
	}
}
