package openai

import (
	"errors"
	"net"
	"net/http/httptrace"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func TestListenerThatJoinsThePortBrieflyGetsNoConnection(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	requireNoConnectionToLaterListeners(t, loadRealServer(t, enginetest.GetMockServer()).endpoint.(portEndpoint))
}

func TestConnectionOfThePortsEarlierServerDoesNotPreventTheFilter(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	port, reservation, err := reservePort()
	require.NoError(t, err)
	defer reservation.Close()
	// The earlier server has no SO_REUSEPORT, and closes first, so its side of the connection stays in TIME_WAIT.
	earlier, err := net.Listen("tcp", portEndpoint{port: port}.getHost())
	require.NoError(t, err)
	dialed, err := net.Dial("tcp", earlier.Addr().String())
	require.NoError(t, err)
	accepted, err := earlier.Accept()
	require.NoError(t, err)
	closeListener(earlier)
	require.NoError(t, errors.Join(accepted.Close(), dialed.Close()))

	listener, err := mockserver.Listen(port)
	require.NoError(t, err)
	defer listener.Close()
	server, err := portEndpoint{port: port}.findListeners()
	require.NoError(t, err)
	require.NoError(t, server.excludeLaterListeners())
	requireNoConnectionToLaterListeners(t, server.(portEndpoint))
}

// closeListener also ends the copy that a parallel test's forked child keeps until its exec.
func closeListener(listener net.Listener) {
	if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	_ = listener.Close()
}

func requireNoConnectionToLaterListeners(t *testing.T, server portEndpoint) {
	// Without a filter, the kernel gives each connection to either listener.
	for range 40 {
		other, err := mockserver.Listen(server.port)
		require.NoError(t, err)
		var accepted net.Conn
		dialed, err := server.dial(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{ConnectDone: func(string, string, error) {
			_ = other.(*net.TCPListener).SetDeadline(time.Now().Add(50 * time.Millisecond))
			accepted, _ = other.Accept()
			closeListener(other)
		}}))
		require.Nil(t, accepted)
		require.NoError(t, err)
		_ = dialed.Close()
	}
}
