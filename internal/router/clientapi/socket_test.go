package clientapi

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/starvation"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/router/admission"
)

// endlessConn always has input.
type endlessConn struct{ net.Conn }

func (endlessConn) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestOnlyBodiesAboveTheDiscardedSizeAreReadInTurns(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		// No turn starts while tokens wait for an hour.
		server := &Server{gate: admission.NewGate(func() time.Duration { return time.Hour })}
		go func() { _ = server.RunGate(t.Context()) }()
		source := (&socketSet{sockets: map[*socket]struct{}{}}).addSocket(endlessConn{}, netip.Addr{})
		measureRead := func(size units.Bytes) time.Duration {
			startedAt := time.Now()
			server.rankReads(&http.Request{ProtoMajor: 1}, source, admission.RankLargeBody)
			_, err := io.CopyN(io.Discard, source, int64(size))
			require.NoError(t, err)
			return time.Since(startedAt)
		}
		for range 3 {
			require.Zero(t, measureRead(maxDiscardedSize))
		}
		require.Positive(t, measureRead(2*maxDiscardedSize))
	})
}

func TestPauseOfTheRouterDoesNotCountAgainstASocketsTimeouts(t *testing.T) {
	const timeout = 10 * time.Second
	for name, transfer := range map[string]func(*socket) error{
		"read": func(source *socket) error {
			_ = source.SetReadDeadline(time.Now().Add(timeout))
			_, err := source.Read(make([]byte, 1))
			return err
		},
		"write": func(source *socket) error { return source.writeWithTimeout([]byte("a")) },
	} {
		bubble.Run(t, func(t *testing.T) {
			_, routerEnd := net.Pipe()
			clock, startedAt := &starvation.Clock{}, time.Now()
			source := (&socketSet{sockets: map[*socket]struct{}{}, writeTimeout: timeout, clock: clock}).addSocket(routerEnd, netip.Addr{})
			clock.Tick(time.Second)
			time.AfterFunc(13*time.Second, func() { clock.Tick(time.Hour) })
			require.ErrorIs(t, transfer(source), os.ErrDeadlineExceeded, name)
			require.InDelta(t, timeout+12*time.Second, time.Since(startedAt), float64(100*time.Millisecond), name)
		})
	}
}
