package prefill

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const tokenInterval = 50 * time.Millisecond

var startTime = time.Unix(1e9, 0)

// recordTraffic adds ten prompts a second, whose uncached bytes take 100 µs each, and returns the end.
func recordTraffic(meter *Meter, duration time.Duration, cachedShare float64) time.Time {
	for index := range int(duration / (100 * time.Millisecond)) {
		byteCount := 1000 + index%3*1000
		meter.RecordDecoding(10, 10*tokenInterval)
		meter.RecordUsage(uint32(byteCount), uint32(cachedShare*float64(byteCount)))
		cachedCount := int(cachedShare * float64(byteCount))
		latency := tokenInterval + time.Duration(byteCount-cachedCount)*100*time.Microsecond
		meter.RecordFirstToken(startTime.Add(time.Duration(index)*100*time.Millisecond), Sample{ByteCount: byteCount - cachedCount, CachedByteCount: cachedCount, Latency: latency})
	}
	return startTime.Add(duration)
}

func TestEstimateIsForAnUncachedPrompt(t *testing.T) {
	for _, cachedShare := range []float64{0, 0.5, 0.9} {
		var meter Meter
		now := recordTraffic(&meter, time.Minute, cachedShare)
		meter.RecordFirstToken(now, Sample{ByteCount: 1000, Latency: time.Hour, Backlog: Backlog{PromptCount: 1}})
		estimate := meter.GetEstimate()
		require.InEpsilon(t, 10*time.Second, estimate.GetDuration(100_000), 0.02)
		require.InEpsilon(t, 200*time.Millisecond, estimate.MeanDuration, 0.02)
		require.Equal(t, cachedShare > 0, estimate.HasPrefixCache())
		require.InDelta(t, cachedShare, estimate.CachedShare, 0.001)
	}
}

func TestMeanBacklogFollowsLittlesLawFromTheStart(t *testing.T) {
	require.Zero(t, new(Meter).GetMeanBacklog(startTime))
	for _, duration := range []time.Duration{3 * time.Second, time.Minute} {
		var meter Meter
		now := recordTraffic(&meter, duration, 0)
		require.InEpsilon(t, 10*0.2, meter.GetMeanBacklog(now), 0.02)
		require.Less(t, meter.GetMeanBacklog(now.Add(2*time.Minute)), 0.01)
	}
}

func TestPromptsDelayOthersOnlyAsFarAsTheyWereSeenTo(t *testing.T) {
	for measuredDelay, expected := range map[time.Duration]time.Duration{0: 0, 10 * time.Millisecond: 30 * time.Millisecond, 100 * time.Millisecond: 200 * time.Millisecond} {
		var meter Meter
		now := recordTraffic(&meter, time.Minute, 0)
		require.Equal(t, meter.GetEstimate().MeanDuration, meter.GetEstimate().MeanDelay)
		for range minMeasuredPromptCount {
			meter.RecordFirstToken(now, Sample{ByteCount: 2000, Latency: tokenInterval + 200*time.Millisecond + measuredDelay*29/8, Backlog: Backlog{PromptCount: 5, ByteCount: 10_000}})
		}
		require.InDelta(t, expected, meter.GetEstimate().MeanDelay, float64(2*time.Millisecond))
		require.InDelta(t, expected, meter.GetEstimate().GetDelay(2000), float64(2*time.Millisecond))
	}
}

func TestSerialEngineIsRecognizedBehindShortPrompts(t *testing.T) {
	const durationPerByte = 100 * time.Microsecond
	var meter Meter
	now := recordTraffic(&meter, time.Minute, 0)
	for index := range 100 {
		// Routers choose the engines with a short backlog, and learn of it 25 ms late.
		backlog, byteCount := Backlog{PromptCount: 1, ByteCount: 600, NewestAge: 10 * time.Millisecond}, 1000+index%3*800
		delay := time.Duration(backlog.ByteCount)*durationPerByte - backlog.NewestAge - tokenInterval/2
		meter.RecordFirstToken(now, Sample{ByteCount: byteCount, Latency: tokenInterval + delay + time.Duration(byteCount)*durationPerByte, Backlog: backlog})
	}
	require.True(t, meter.GetEstimate().HasMeasuredDelay)
	require.InDelta(t, 1, meter.GetEstimate().DelayShare, 0.01)
}

func TestSamplesBeforeTheFirstTokenIntervalDoNotHideTheDelay(t *testing.T) {
	var meter Meter
	meter.RecordFirstToken(startTime, Sample{ByteCount: 100, Latency: tokenInterval})
	for range 100 {
		meter.RecordFirstToken(startTime, Sample{ByteCount: 100, Latency: tokenInterval, Backlog: Backlog{PromptCount: 1, ByteCount: 100}})
	}
	require.Zero(t, meter.GetEstimate().DelayShare)
	recordTraffic(&meter, time.Minute, 0)
	require.False(t, meter.GetEstimate().HasMeasuredDelay)
}

func TestPrefillIsMeasuredIfTheFirstTokenTakesLessThanATokenInterval(t *testing.T) {
	const fixedDelay, durationPerByte = 10 * time.Millisecond, 10 * time.Microsecond
	var meter Meter
	now := startTime
	for index := range 600 {
		byteCount := 1000 + index%3*1000
		now = now.Add(100 * time.Millisecond)
		meter.RecordDecoding(1, 200*time.Millisecond)
		meter.RecordFirstToken(now, Sample{ByteCount: byteCount, Latency: fixedDelay + time.Duration(byteCount)*durationPerByte})
	}
	require.InEpsilon(t, 2000*durationPerByte, meter.GetEstimate().MeanDuration, 0.02)
	require.InEpsilon(t, 10*0.02, meter.GetMeanBacklog(now), 0.05)
}

// newFullSizeMeter has the prompts of one engine that takes 55.6 a second, and is 30% busy with them. Each first token also takes up to maxOverhead.
func newFullSizeMeter(maxOverhead time.Duration) (meter *Meter, now time.Time) {
	const meanByteCount, meanDuration = 4600, 5400 * time.Microsecond
	meter, now = new(Meter), startTime
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		now = now.Add(18 * time.Millisecond)
		relativeSize := random.ExpFloat64()
		latency := tokenInterval + time.Duration(relativeSize*float64(meanDuration)+random.Float64()*float64(maxOverhead))
		meter.RecordDecoding(1, tokenInterval)
		meter.RecordFirstToken(now, Sample{ByteCount: int(relativeSize * meanByteCount), Latency: latency})
	}
	return meter, now
}

func TestNetworkAndQueuesDoNotCountAsPrefill(t *testing.T) {
	meter, now := newFullSizeMeter(16 * time.Millisecond)
	require.InDelta(t, 0.3, meter.GetMeanBacklog(now), 0.05)
	require.InDelta(t, tokenInterval+8*time.Millisecond, meter.GetEstimate().FixedDuration, float64(time.Millisecond))
}

func TestNoisyLatenciesDoNotMakePrefillLookFree(t *testing.T) {
	meter, now := newFullSizeMeter(time.Second)
	require.Greater(t, meter.GetMeanBacklog(now), 0.3)
}
