package balance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkDemandRisesAtOnceAndFallsSlowly(t *testing.T) {
	var demand LinkDemand
	now := time.Unix(0, 0)
	deliverFor := func(duration time.Duration, roundTripBytes int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Second) {
			require.False(t, demand.RecordDelivery(now, roundTripBytes))
			demand.ReleaseLinks(now)
		}
	}
	deliverFor(time.Minute, linkRoundTripBytes-1)
	require.Equal(t, 1, demand.CountLinks())

	require.True(t, demand.RecordDelivery(now, 100*linkRoundTripBytes))
	deliverFor(time.Minute, maxLinkCount/2*linkRoundTripBytes)
	deliverFor(linkHoldDuration, 0)
	require.Equal(t, maxLinkCount, demand.CountLinks())

	deliverFor(5*linkHoldDuration, 0)
	require.Equal(t, 1, demand.CountLinks())
}
