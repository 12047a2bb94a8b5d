package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// silentInstance never answers.
type silentInstance struct{ engine.Instance }

func (silentInstance) StartStream(context.Context, *workerv1.Request, engine.Sink) {}

func TestCrashIsAttributedToTheRequestInIsolation(t *testing.T) {
	for crashDelay, isOrdinarySuspected := range map[time.Duration]bool{isolationPeriod / 2: false, isolationPeriod: true} {
		bubble.Run(t, func(t *testing.T) {
			digest := core.Digest{1}
			streams, router := connectStreamTable(t, digest, silentInstance{})
			var started [3]*testStream
			for index := range started {
				started[index] = router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], NeedsIsolation: index > 0})
			}
			time.Sleep(crashDelay)
			streams.abortInstance(digest)
			time.Sleep(time.Second)
			require.Equal(t, isOrdinarySuspected, started[0].end.Load().SuspectedCrashId != 0)
			require.NotZero(t, started[1].end.Load().SuspectedCrashId)
			require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, started[2].getErrorCode())
		})
	}
}
