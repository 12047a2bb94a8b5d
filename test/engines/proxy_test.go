package engines

import (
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

// proxySubcommands make the test binary a proxy that changes the timing of a real server's events.
var proxySubcommands = map[string]func(engineProxy) error{pacerSubcommand: runPacer, withholderSubcommand: runWithholder}

// addProxy returns server behind the proxy of subcommand. All of its proxies share a directory.
func addProxy(t *testing.T, server enginetest.Server, subcommand string) enginetest.Server {
	executable, err := os.Executable()
	require.NoError(t, err)
	// The path of t.TempDir is too long for a socket.
	directory, err := os.MkdirTemp("", "proxy")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	server.Command = append([]string{executable, subcommand, "{port}", directory}, server.Command...)
	return server
}

func runProxyIfRequested() {
	if len(os.Args) > 1 && proxySubcommands[os.Args[1]] != nil {
		fmt.Fprintln(os.Stderr, proxySubcommands[os.Args[1]](engineProxy{port: os.Args[2], directory: os.Args[3], command: os.Args[4:]}))
		os.Exit(1)
	}
}

type engineProxy struct {
	port, directory string
	command         []string
}

// serve starts the server on the Unix socket that follows socketFlag. The body of each
// stream is the result of deliver, which gets all of its events.
func (p engineProxy) serve(socketFlag string, loadDelay time.Duration, deliver func(request *http.Request, events []byte) io.Reader) error {
	socketPath := fmt.Sprintf("%s/%d.sock", p.directory, os.Getpid())
	if err := exec.Command(p.command[0], append(p.command[1:], socketFlag, socketPath)...).Start(); err != nil {
		return err
	}
	time.Sleep(loadDelay)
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
		response.Body = io.NopCloser(deliver(response.Request, events))
		return err
	}
	return http.ListenAndServe("127.0.0.1:"+p.port, proxy)
}
