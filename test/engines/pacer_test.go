package engines

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	server := enginetest.GetLlamaServer(t)
	executable, err := os.Executable()
	require.NoError(t, err)
	// The path of t.TempDir is too long for a socket.
	socketDirectory, err := os.MkdirTemp("", "pacer")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(socketDirectory) })
	server.Command = append([]string{executable, pacerSubcommand, "{port}", socketDirectory}, server.Command...)
	return server
}

func runPacerIfRequested() {
	if len(os.Args) > 1 && os.Args[1] == pacerSubcommand {
		fmt.Fprintln(os.Stderr, runPacer(os.Args[2], os.Args[3], os.Args[4:]))
		os.Exit(1)
	}
}

func runPacer(port, socketDirectory string, command []string) error {
	socketPath := fmt.Sprintf("%s/%d.sock", socketDirectory, os.Getpid())
	if err := exec.Command(command[0], append(command[1:], "--host", socketPath)...).Start(); err != nil {
		return err
	}
	time.Sleep(pacedLoadDelay)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "localhost"})
	proxy.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", socketPath)
	}}
	proxy.ModifyResponse = func(response *http.Response) error {
		if !strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
			return nil
		}
		defer response.Body.Close()
		events, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(&pacedReader{events, time.Now()})
		return err
	}
	return http.ListenAndServe("127.0.0.1:"+port, proxy)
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
