package clientapi

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/router/admission"
)

type addressedConn struct {
	net.Conn
	host string
}

func (c addressedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.host), Port: 1} }

// overloadGate makes one turn wait for 200 ms.
func overloadGate(gate *admission.Gate) {
	for gate.GetDelay() == 0 {
		go func() {
			turn, _ := gate.TakeTurn(admission.RankNormal)
			time.Sleep(200 * time.Millisecond)
			turn.End()
		}()
		time.Sleep(time.Microsecond)
	}
	time.Sleep(time.Second)
}

func TestAddressGetsCreditsForItsConnectionsInEachOverload(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		gate := admission.NewGate(func() time.Duration { return 0 })
		go func() { _ = gate.Run(t.Context()) }()
		sockets, err := newSocketSet(DefaultLimits())
		require.NoError(t, err)
		clients := establishedClients{gate: gate, sockets: sockets}
		known, unknown := addressedConn{host: "192.0.2.1"}, addressedConn{host: "192.0.2.2"}
		earlier := sockets.addSocket(known)
		sockets.addSocket(known)
		time.Sleep(5 * time.Second)
		require.False(t, clients.takeCredit(known))

		overloadGate(gate)
		require.True(t, clients.isEstablished(earlier))
		surge := sockets.addSocket(unknown)
		require.False(t, clients.isEstablished(surge))
		credited := sockets.addSocket(known)
		for range 3 {
			require.True(t, clients.isEstablished(credited))
		}
		for range 2*creditsPerConnection - 1 {
			require.True(t, clients.takeCredit(known))
		}
		require.False(t, clients.isEstablished(sockets.addSocket(known)))

		time.Sleep(5 * time.Second)
		overloadGate(gate)
		require.True(t, clients.isEstablished(surge))
		require.True(t, clients.takeCredit(unknown))
	})
}
