package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaveFitsAShortQueueTimeoutIfItsWorkersAreLate(t *testing.T) {
	const loadDuration, lateness = 3 * time.Second, 1500 * time.Millisecond
	f := newTestFleet(2, 4, 32, loadDuration).withClientIDs().withLoad(0.65).withIncoming(2, statesReady, 0).withIncoming(1, statesLoading, time.Second)
	f.QueueTimeout = 750 * time.Millisecond
	wave := f.computePlan().Wave
	require.False(t, wave.IsEmpty())

	f.QueueTimeout = time.Hour
	for index := range f.Workers {
		f.Workers[index].LoadDuration += lateness
	}
	p := newPlanner(&f.Fleet, f.Policy)
	delay := p.newProjection(p.margin, false).advanceWithoutWave(activationDelay).withDemand(f.SumDemand(wave).GetStreamCount()).predictDelay(time.Minute.Seconds())
	require.Less(t, delay, 0.75)
}
