package fake

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// BenchmarkReadyAfterLastBlock stages 1 GB at 200 MB/s, and reports the time
// from the last block until the version is fsynced and loaded.
func BenchmarkReadyAfterLastBlock(b *testing.B) {
	content := make([]byte, 1e9)
	_, _ = rand.Read(content)
	for _, mode := range []string{"serial", "overlapped"} {
		b.Run(mode, func(b *testing.B) {
			var total time.Duration
			for b.Loop() {
				total += measureReadyDelay(b, content, mode == "overlapped")
			}
			b.ReportMetric(total.Seconds()*1000/float64(b.N), "ms-after-last-block")
		})
	}
}

func measureReadyDelay(b *testing.B, content []byte, overlapped bool) time.Duration {
	const timePerByte = time.Second / 200e6
	versions := enginetest.OpenStore(b)
	weights := enginetest.Files{"weights": content}.StageEmpty(b, versions)
	loadWeights := func() error {
		_, err := New(DefaultConfig(), nil).Load(b.Context(), weights)
		return err
	}
	var group errgroup.Group
	if overlapped {
		group.Go(loadWeights)
	}
	startTime := time.Now()
	for index := range weights.Manifest().BlockCount() {
		extent := weights.Manifest().LocateBlock(index)
		time.Sleep(time.Duration(extent.Offset)*timePerByte - time.Since(startTime))
		require.NoError(b, weights.WriteBlock(index, content[extent.Offset:][:extent.Length]))
	}
	lastBlockTime := time.Now()
	if !overlapped {
		group.Go(loadWeights)
	}
	require.NoError(b, group.Wait())
	require.NoError(b, weights.WaitComplete(b.Context()))
	return time.Since(lastBlockTime)
}
