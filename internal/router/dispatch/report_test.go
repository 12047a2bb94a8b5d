package dispatch

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// The link does not run, so it stays open, as it does right after a pause of the router.
func TestReportOmitsWorkerAfterTwoSecondsOfSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, _ := net.Pipe()
		client := streamlink.NewClient(connection, streamlink.DefaultSilenceTimeout)
		dispatcher := &Dispatcher{workers: []*worker{{upstream: &upstream{client: client}, status: &workerv1.Status{}}}}
		time.Sleep(2 * time.Second)
		require.Len(t, dispatcher.SampleReport().GetWorkers(), 1)
		time.Sleep(time.Millisecond)
		require.Empty(t, dispatcher.SampleReport().GetWorkers())
	})
}
