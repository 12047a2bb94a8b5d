package rawsocket

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestYieldRunsAGoroutineThatWaitsForTheNetwork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	client, server := connectPair(t)
	yielder, err := NewYielder()
	require.NoError(t, err)
	defer yielder.Close()
	var receivedCount atomic.Int64
	go func() {
		for buffer := make([]byte, 1); ; receivedCount.Add(1) {
			if _, err := server.Read(buffer); err != nil {
				return
			}
		}
	}()
	const messageCount = 100
	promptCount := 0
	for index := range int64(messageCount) {
		_, err := client.TryWrite([]byte{0})
		require.NoError(t, err)
		yieldCount := 0
		for ; receivedCount.Load() == index; yieldCount++ {
			yielder.Yield()
		}
		// runtime.Gosched needs tens of thousands of calls.
		if yieldCount < 100 {
			promptCount++
		}
	}
	require.Greater(t, promptCount, messageCount/2)
}
