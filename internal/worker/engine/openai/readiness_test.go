package openai

import (
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/node/subprocess"
)

func TestLoRAAdapterHasTheContextLengthOfItsBaseModel(t *testing.T) {
	const models = `{"data":[{"id":"base","max_model_len":4096},{"id":"adapter","max_model_len":null}]}`
	t.Chdir(t.TempDir()) // The absolute path could exceed the limit for a socket.
	listener, err := net.Listen("unix", "socket")
	require.NoError(t, err)
	mock := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, models) })}
	go func() { _ = mock.Serve(listener) }()
	defer mock.Close()
	started := &server{process: &process{Tree: &subprocess.Tree{}}, client: client{model: modelEntry{Name: "adapter"}}}
	require.NoError(t, started.bindEndpoint(t.Context(), socketEndpoint("socket")))
	require.Equal(t, []any{"adapter", uint32(4096)}, []any{started.model.Name, started.model.ContextLength})
}
