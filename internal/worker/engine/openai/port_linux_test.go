package openai

import (
	"net"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func TestConnectionToAListenerThatHasClosedAgainIsRefused(t *testing.T) {
	server := loadInstance(t, newTestEngine(t, mockserver.GetCommand()...), stageMockModel(t, "a"))
	// The kernel gives each connection to either listener.
	for range 100 {
		other, err := mockserver.Listen(server.endpoint.(portEndpoint).port)
		require.NoError(t, err)
		var accepted net.Conn
		dialed, dialError := server.dial(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{ConnectDone: func(string, string, error) {
			_ = other.(*net.TCPListener).SetDeadline(time.Now().Add(50 * time.Millisecond))
			accepted, _ = other.Accept()
			_ = other.Close()
		}}))
		if dialError == nil {
			_ = dialed.Close()
		}
		if accepted != nil {
			_ = accepted.Close()
			expectedfailure.Run(t, "B111", func(t require.TestingT) { require.Error(t, dialError) })
			return
		}
	}
	require.Fail(t, "the other listener got no connection")
}
