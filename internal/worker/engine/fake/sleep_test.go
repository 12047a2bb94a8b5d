package fake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestOnlyOneProcessOfAnEngineThatSleepsIsAwake(t *testing.T) {
	config := DefaultConfig()
	config.SleepDelay = new(time.Millisecond)
	require.ErrorContains(t, config.Validate(), "must be set together")
	config.WakeDelay, config.SwapDelay = new(time.Millisecond), new(time.Millisecond)
	require.NoError(t, config.Validate())
	adapter, weights := New(config, nil), enginetest.Files{"weights": {1}}.StageComplete(t, enginetest.OpenStore(t))
	requireFullDevice := func() {
		t.Helper()
		_, err := adapter.Load(t.Context(), weights)
		require.ErrorIs(t, err, errOutOfMemory)
		_, err = adapter.StartReference(t.Context(), weights)
		require.ErrorIs(t, err, errOutOfMemory)
	}

	first, err := adapter.Load(t.Context(), weights)
	require.NoError(t, err)
	requireFullDevice()
	swapped, err := first.(engine.Swappable).Detach().Swap(t.Context(), weights, nil)
	require.NoError(t, err)
	sleeper := swapped.(engine.Sleepable).DetachSleeper()
	first.Close()
	swapped.Close()
	requireFullDevice()
	devices, err := sleeper.Sleep(t.Context())
	require.NoError(t, err)
	require.NoError(t, engine.CheckFreedMemory(devices))

	second, err := adapter.Load(t.Context(), weights)
	require.NoError(t, err)
	_, err = sleeper.Wake(t.Context())
	require.ErrorIs(t, err, errOutOfMemory)
	sleeper.Close()
	requireFullDevice()
	second.Close()
	_, err = adapter.Load(t.Context(), weights)
	require.NoError(t, err)
}
