package heapbudget

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readGCPercent() uint64 {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func waitForGCPercent(t *testing.T, expected uint64) {
	t.Helper()
	require.Eventually(t, func() bool {
		runtime.GC()
		return readGCPercent() == expected
	}, time.Minute, 10*time.Millisecond)
}

func TestGrowthIsRaisedOnlyDuringAnOverload(t *testing.T) {
	t.Setenv("GOGC", "")
	initialPercent := readGCPercent()
	var isOverloaded atomic.Bool
	stop := RaiseGrowthWhile(isOverloaded.Load)
	require.Equal(t, initialPercent, readGCPercent())
	for _, endRaise := range []func(){func() { isOverloaded.Store(false) }, stop} {
		isOverloaded.Store(true)
		waitForGCPercent(t, raisedGCPercent)
		endRaise()
		waitForGCPercent(t, initialPercent)
	}
}
