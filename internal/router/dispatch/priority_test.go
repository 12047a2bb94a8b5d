package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// loadedWorker has the streams of another router.
type loadedWorker struct {
	testWorker
	load, preemptibleLoad int
}

func (w *loadedWorker) PeerLoad() int            { return w.load }
func (w *loadedWorker) PeerPreemptibleLoad() int { return w.preemptibleLoad }

func (f *fixture) addLoadedWorker(slotCount uint32, load, preemptibleLoad int) *testWorker {
	added := &loadedWorker{load: load, preemptibleLoad: preemptibleLoad}
	f.connectWorker(&added.testWorker, added, slotCount, digest1)
	return &added.testWorker
}

func TestReportedStreamsExcludeLowPriority(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addLoadedWorker(20, 19, 15)
		require.EqualValues(t, 4, f.SampleReport().GetActiveStreams())
	})
}

func TestOnlyARolloutPrefersAPreemptibleSlotToAFreeOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		fullOfLowPriority, nearlyFull := f.addLoadedWorker(20, 20, 20), f.addLoadedWorker(20, 18, 0)
		f.startRequest(&workerv1.Request{})
		require.Same(t, nearlyFull, f.receiveAttempt(0).worker)

		f.ApplyDesiredState(&controlv1.DesiredState{Assignments: map[string]string{"worker1": "v2"}})
		for promptHash := range uint64(8) {
			f.startRequest(&workerv1.Request{PromptHash: promptHash})
			require.Same(t, fullOfLowPriority, f.receiveAttempt(0).worker)
		}
	})
}
