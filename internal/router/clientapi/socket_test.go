package clientapi

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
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
