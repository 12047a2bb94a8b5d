package rawsocket

import (
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcceptorUsesBareDescriptorsOnlyAfterARejection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	acceptor := NewAcceptor(listener)
	for _, step := range []struct{ isBare, isRejected bool }{{false, true}, {true, true}, {true, false}, {false, false}} {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer client.Close()
		waitForPendingConnection(t, acceptor)
		pending, err := acceptor.Accept()
		require.NoError(t, err)
		require.Equal(t, netip.MustParseAddr("127.0.0.1"), pending.Source)
		require.Equal(t, step.isBare, pending.conn == nil)
		if step.isRejected {
			pending.Reject([]byte("response"))
		} else {
			server, err := pending.Open()
			require.NoError(t, err)
			require.NoError(t, server.SetReadDeadline(time.Now().Add(time.Millisecond)))
			_, err = Wrap(server).Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			_, err = io.WriteString(server, "response")
			require.NoError(t, err)
			require.NoError(t, server.Close())
		}
		received, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Equal(t, "response", string(received))
	}
}

func waitForPendingConnection(t *testing.T, acceptor *Acceptor) {
	require.NoError(t, acceptor.raw.Control(func(listener uintptr) {
		for readyCount := 0; readyCount < 1; {
			readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, -1)
		}
	}))
}
