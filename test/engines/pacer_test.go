package engines

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

const (
	pacerSubcommand    = "pace-llama-server"
	pacedLoadDelay     = 3 * time.Second
	pacedTokenInterval = 50 * time.Millisecond
)

// getPacedLlamaServer returns llama-server behind a proxy that gives it the
// timing of a large model. Unpaced, the small model is bound by CPU, so any
// number of streams saturates it and slots say nothing about its utilization.
func getPacedLlamaServer(t *testing.T) enginetest.Server {
	return addProxy(t, enginetest.GetLlamaServer(t), pacerSubcommand)
}

func runPacer(proxy engineProxy) error {
	return proxy.serve("--host", pacedLoadDelay, func(_ *http.Request, events []byte) io.Reader { return &pacedReader{events, time.Now()} })
}

// pacedReader yields one event in each pacedTokenInterval.
type pacedReader struct {
	events   []byte
	nextTime time.Time
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if len(r.events) == 0 {
		return 0, io.EOF
	}
	time.Sleep(time.Until(r.nextTime))
	r.nextTime = r.nextTime.Add(pacedTokenInterval)
	_, rest, _ := bytes.Cut(r.events, []byte("\n\n"))
	length := copy(buffer, r.events[:len(r.events)-len(rest)])
	r.events = r.events[length:]
	return length, nil
}
