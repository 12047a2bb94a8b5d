package openai

import (
	"net"
	"net/http/httptrace"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func TestListenerThatJoinsThePortBrieflyGetsNoConnection(t *testing.T) {
	t.Parallel()
	server := loadRealServer(t, enginetest.GetMockServer())
	// Without a filter, the kernel gives each connection to either listener.
	for range 40 {
		other, err := mockserver.Listen(server.endpoint.(portEndpoint).port)
		require.NoError(t, err)
		var accepted net.Conn
		dialed, err := server.dial(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{ConnectDone: func(string, string, error) {
			_ = other.(*net.TCPListener).SetDeadline(time.Now().Add(50 * time.Millisecond))
			accepted, _ = other.Accept()
			// A child that a parallel test has forked keeps a closed listener open until its exec.
			if raw, err := other.(*net.TCPListener).SyscallConn(); err == nil {
				_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
			}
			_ = other.Close()
		}}))
		require.Nil(t, accepted)
		require.NoError(t, err)
		_ = dialed.Close()
	}
}
