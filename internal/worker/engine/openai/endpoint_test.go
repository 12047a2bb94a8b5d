package openai

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

// listenOnSocket returns a listener that leaves its file when it closes, as vLLM's does.
func listenOnSocket(t *testing.T) (net.Listener, socketEndpoint) {
	directory, err := os.MkdirTemp("", "socket") //nolint:usetesting // t.TempDir can exceed the length of a socket's path.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	path := filepath.Join(directory, "engine.sock")
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	listener.SetUnlinkOnClose(false)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, socketEndpoint(path)
}

func TestClosedSocketIsDetectedWhileItsFileRemains(t *testing.T) {
	listener, socket := listenOnSocket(t)
	require.NoError(t, socket.checkUnchanged())
	require.NoError(t, listener.Close())
	require.ErrorContains(t, socket.checkUnchanged(), "not listening")
}

// When its engine core dies, vLLM closes its listener, and waits for a /collective_rpc that it never answers.
func TestControlCallFailsWhenTheServerClosesItsListener(t *testing.T) {
	slowtest.SkipIfShort(t)
	weights := enginetest.Files{mockserver.TokenFile: []byte("a")}.StageComplete(t, enginetest.OpenStore(t))
	running := loadInstance(t, newTestEngine(t, mockserver.GetCommand()...), weights).process
	listener, socket := listenOnSocket(t)
	handler := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		_ = listener.Close()
		<-t.Context().Done()
	})}
	go func() { _ = handler.Serve(listener) }()
	dying := &server{process: running, endpoint: socket, client: client{baseURL: "http://localhost", transport: newTransport(socket)}}

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := dying.callExtension(ctx, "gulmora_swap")
	require.ErrorContains(t, err, "not listening")
}
