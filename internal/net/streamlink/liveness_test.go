package streamlink

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/net/rawsocket"
)

// The link does not run, like one whose reader waits for the scheduler.
func TestPeerIsNotSilentWhileItsBytesAreUnread(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	peer, err := listener.Accept()
	require.NoError(t, err)
	defer peer.Close()
	client := NewClient(rawsocket.Wrap(conn), DefaultSilenceTimeout)
	client.source.createdAt = time.Now().Add(-time.Hour)
	require.True(t, client.IsSilent(time.Now(), time.Second))

	_, err = io.WriteString(peer, "frame")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !client.IsSilent(time.Now(), time.Second) }, time.Minute, time.Millisecond)
}

func TestOwnPauseIsNotThePeersSilence(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		conn, _ := net.Pipe()
		client := NewClient(conn, DefaultSilenceTimeout)
		client.clock.Tick(busyHeartbeatInterval)
		time.Sleep(time.Minute)
		require.False(t, client.IsSilent(time.Now(), 0))
		require.Equal(t, time.Minute, client.SinceLastReceive())
		for range 4 {
			client.clock.Tick(busyHeartbeatInterval)
			time.Sleep(busyHeartbeatInterval)
		}
		require.True(t, client.IsSilent(time.Now(), 0))
	})
}

func TestBytesThatAreReadAfterOwnPauseAreAsOldAsThePause(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		conn, peer := net.Pipe()
		defer conn.Close()
		go func() { _, _ = io.WriteString(peer, "abc") }()
		client := NewClient(conn, DefaultSilenceTimeout)
		readByte := func() time.Duration {
			_, err := client.source.Read(make([]byte, 1))
			require.NoError(t, err)
			return client.SinceLastReceive()
		}
		client.clock.Tick(busyHeartbeatInterval)
		time.Sleep(time.Minute)
		require.Greater(t, readByte(), time.Minute-time.Second, "before the monitor has run")
		client.clock.Tick(time.Second)
		require.Greater(t, readByte(), time.Minute-time.Second)
		time.Sleep(catchUpDuration)
		require.Zero(t, readByte())
	})
}
