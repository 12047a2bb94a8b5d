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
				demand.RecordDelivery(now, traffic.byteCount, 200*time.Millisecond)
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

// On a saturated path, queued requests fill all links at once whenever those become free.
func TestLinkDemandConvergesToWhatThePathCarries(t *testing.T) {
	const requestBytes, roundTrip = 64 << 10, 200 * time.Millisecond
	for name, path := range map[string]struct{ pathBytes, linkBytes, minCount, maxCount int }{
		"1.5 Mbit/s":         {37_500, 1 << 20, 1, 6},
		"CUBIC at 0.1% loss": {2_500_000, 56_000, maxLinkCount, maxLinkCount},
		"CUBIC at 1% loss":   {2_500_000, 17_000, maxLinkCount, maxLinkCount},
	} {
		t.Run(name, func(t *testing.T) {
			var demand LinkDemand
			now, queuedBytes := time.Unix(0, 0), 0
			for range 300 {
				if queuedBytes <= 0 {
					for range max(demand.CountLinks(), 2) {
						demand.RecordRequest(now, requestBytes, roundTrip)
						queuedBytes += requestBytes
					}
				}
				now = now.Add(roundTrip)
				deliveredBytes := min(path.pathBytes, path.linkBytes*demand.CountLinks())
				queuedBytes -= deliveredBytes
				demand.RecordDelivery(now, deliveredBytes, roundTrip)
				demand.ReleaseLinks(now)
			}
			require.GreaterOrEqual(t, demand.CountLinks(), path.minCount)
			require.LessOrEqual(t, demand.CountLinks(), path.maxCount)
		})
	}
}
