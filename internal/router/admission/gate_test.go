package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

const workDuration = 4 * time.Millisecond

// testGate has one processor, which a turn occupies by sleeping.
type testGate struct {
	*Gate
	streamDelay atomic.Int64
	processor   chan struct{}
}

func runWithGate(t *testing.T, test func(*testing.T, *testGate)) {
	bubble.Run(t, func(t *testing.T) {
		gate := &testGate{processor: make(chan struct{}, 1)}
		gate.Gate = NewGate(func() time.Duration { return time.Duration(gate.streamDelay.Load()) })
		gate.processorCount = 1
		go func() { _ = gate.Run(t.Context()) }()
		test(t, gate)
	})
}

type outcomes struct {
	mutex                     sync.Mutex
	servedCount, refusedCount int
	// lastWait is that of the latest work that was served.
	lastWait time.Duration
}

// offerLoad starts work of rank at loadFactor times the capacity, and returns when all of it has ended.
func (g *testGate) offerLoad(rank Rank, loadFactor float64, duration time.Duration) *outcomes {
	result := &outcomes{}
	var work sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(float64(workDuration) / loadFactor)) {
		work.Go(func() {
			wait, isServed := g.runWork(rank)
			result.mutex.Lock()
			defer result.mutex.Unlock()
			if isServed {
				result.servedCount, result.lastWait = result.servedCount+1, wait
			} else {
				result.refusedCount++
			}
		})
	}
	work.Wait()
	return result
}

func (g *testGate) runWork(rank Rank) (wait time.Duration, isServed bool) {
	arrivedAt := time.Now()
	if !g.Admit(rank) {
		return 0, false
	}
	turn, hasTurn := g.TakeTurn(rank)
	if !hasTurn {
		return 0, false
	}
	defer turn.End()
	g.processor <- struct{}{}
	defer func() { <-g.processor }()
	wait = time.Since(arrivedAt)
	time.Sleep(workDuration)
	return wait, true
}

func TestLastingOverloadIsServedAtCapacityWithAShortWait(t *testing.T) {
	for _, loadFactor := range []float64{1.2, 2, 10} {
		runWithGate(t, func(t *testing.T, gate *testGate) {
			const duration = 8 * time.Second
			result := gate.offerLoad(RankNormal, loadFactor, duration)
			require.GreaterOrEqual(t, result.servedCount, int(duration/workDuration))
			require.Positive(t, result.refusedCount)
			require.Less(t, result.lastWait, standingDelay+longWait)
			require.Zero(t, gate.offerLoad(RankNormal, 0.7, time.Second).refusedCount)
		})
	}
}

func TestBurstWaitsAndIsNotRefused(t *testing.T) {
	runWithGate(t, func(t *testing.T, gate *testGate) {
		result := gate.offerLoad(RankHandshake, 8, 100*time.Millisecond)
		require.Zero(t, result.refusedCount)
		require.Greater(t, result.lastWait, burstDelay/2)
	})
}

func TestBurstOfFewSlowTurnsIsServedWhateverItsDelay(t *testing.T) {
	runWithGate(t, func(t *testing.T, gate *testGate) {
		var work sync.WaitGroup
		for range 100 {
			require.True(t, gate.Admit(RankLargeBody))
			work.Go(func() {
				turn, hasTurn := gate.TakeTurn(RankLargeBody)
				assert.True(t, hasTurn)
				time.Sleep(time.Second)
				turn.End()
			})
			time.Sleep(100 * time.Millisecond)
		}
		work.Wait()
	})
}

func TestFloodOfALowerRankDelaysNoHigherRank(t *testing.T) {
	for rank := RankHandshake; rank < rankCount; rank++ {
		runWithGate(t, func(t *testing.T, gate *testGate) {
			var flood sync.WaitGroup
			flood.Go(func() { require.Positive(t, gate.offerLoad(rank-1, 5, 3*time.Second).refusedCount) })
			result := gate.offerLoad(rank, 0.5, 3*time.Second)
			flood.Wait()
			require.Zero(t, result.refusedCount)
			require.LessOrEqual(t, result.lastWait, 3*workDuration)
		})
	}
}

func TestConnectionsOfASurgeStayNewUntilTheOverloadEnds(t *testing.T) {
	runWithGate(t, func(t *testing.T, gate *testGate) {
		earlier := time.Now()
		time.Sleep(2 * establishedAge)
		surge := time.Now()
		gate.offerLoad(RankNewClient, 2, 2*establishedAge)
		require.True(t, gate.IsOverloaded())
		require.False(t, gate.Admit(RankHandshake))
		cutoff, isOverloaded := gate.GetEstablishedCutoff()
		require.Equal(t, []bool{true, true, false}, []bool{isOverloaded, earlier.Before(cutoff), surge.Before(cutoff)})
		time.Sleep(overloadGap)
		cutoff, isOverloaded = gate.GetEstablishedCutoff()
		require.Equal(t, []bool{false, true}, []bool{isOverloaded, surge.Before(cutoff)})
		require.True(t, gate.Admit(RankHandshake))
	})
}

func TestNoTurnStartsWhileOpenStreamsAreLate(t *testing.T) {
	runWithGate(t, func(t *testing.T, gate *testGate) {
		gate.streamDelay.Store(int64(2 * maxStreamDelay))
		_, isServed := gate.runWork(RankHigh)
		require.False(t, isServed)

		time.AfterFunc(time.Second, func() { gate.streamDelay.Store(0) })
		wait, isServed := gate.runWork(RankHigh)
		require.True(t, isServed)
		require.InDelta(t, time.Second, wait, float64(streamPollInterval))
	})
}

func TestLargeBodiesLeaveATurnForOtherWork(t *testing.T) {
	runWithGate(t, func(t *testing.T, gate *testGate) {
		large, _ := gate.TakeTurn(RankLargeBody)
		go gate.runWork(RankLargeBody)
		synctest.Wait()
		wait, _ := gate.runWork(RankNormal)
		require.Zero(t, wait)
		require.Equal(t, workDuration, gate.GetDelay())
		large.End()
		time.Sleep(2 * workDuration)
	})
}

func TestQuantumGrowsOnlyWhileAdmittedWorkWaitsBeyondTheStandingDelay(t *testing.T) {
	for wait, expected := range map[time.Duration]time.Duration{standingDelay: 0, standingDelay + extensionDivisor*quantum: quantum, maxWait: maxQuantumExtension} {
		bubble.Run(t, func(t *testing.T) {
			gate := NewGate(func() time.Duration { return 0 })
			gate.queue.push(RankLow, time.Now().Add(-maxWait))
			gate.queue.push(RankEstablishedHandshake, time.Now().Add(-wait))
			gate.renewQuantumLocked()
			require.Equal(t, expected, gate.quantumExtension)
		})
	}
}

func TestPacerDelaysOnlyWhatExceedsItsShare(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		pacer := newPacer(0.1)
		for range 1000 {
			require.Zero(t, pacer.Charge(time.Millisecond))
			time.Sleep(10 * time.Millisecond)
		}
		start := time.Now()
		for range 1000 {
			time.Sleep(pacer.Charge(time.Millisecond))
		}
		require.InDelta(t, 10*time.Second-maxPacingDelay, time.Since(start), float64(20*time.Millisecond))
		require.False(t, pacer.IsExhausted())
		require.Equal(t, maxPacingDelay, pacer.Charge(time.Hour))
		require.True(t, pacer.IsExhausted())
	})
}
