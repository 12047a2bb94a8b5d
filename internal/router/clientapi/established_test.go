package clientapi

import (
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/router/admission"
)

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
		sockets, err := newSocketSet(DefaultLimits(), nil)
		require.NoError(t, err)
		clients := establishedClients{gate: gate, sockets: sockets}
		known, unknown := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
		earlier := sockets.addSocket(nil, known)
		sockets.addSocket(nil, known)
		time.Sleep(5 * time.Second)
		require.False(t, clients.takeCredit(known))

		overloadGate(gate)
		require.True(t, clients.tryEstablish(earlier))
		surge := sockets.addSocket(nil, unknown)
		require.False(t, clients.tryEstablish(surge))
		credited := sockets.addSocket(nil, known)
		for range 3 {
			require.True(t, clients.tryEstablish(credited))
		}
		for range 2*creditsPerConnection - 1 {
			require.True(t, clients.takeCredit(known))
		}
		require.False(t, clients.tryEstablish(sockets.addSocket(nil, known)))

		time.Sleep(5 * time.Second)
		overloadGate(gate)
		require.True(t, clients.tryEstablish(surge))
		require.True(t, clients.takeCredit(unknown))
	})
}

func TestHandshakeThatWaitsBeforeAnOverloadIsMeasuredGetsACredit(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		gate := admission.NewGate(func() time.Duration { return 0 })
		sockets, err := newSocketSet(DefaultLimits(), nil)
		require.NoError(t, err)
		clients, known := establishedClients{gate: gate, sockets: sockets}, netip.MustParseAddr("192.0.2.1")
		sockets.addSocket(nil, known)
		time.Sleep(5 * time.Second)
		go func() { _ = gate.Run(t.Context()) }()
		for range runtime.GOMAXPROCS(0) + 2 {
			go func() {
				turn, _ := gate.TakeTurn(admission.RankNormal)
				time.Sleep(time.Millisecond)
				turn.End()
			}()
		}
		synctest.Wait()
		require.False(t, gate.IsOverloaded())
		require.True(t, clients.takeCredit(known))
		require.False(t, clients.takeCredit(netip.MustParseAddr("192.0.2.2")))
		time.Sleep(time.Second)
	})
}

func TestIdleConnectionsOfAnAddressGetTheCreditsOfOne(t *testing.T) {
	cutoff := time.Now()
	active, idle := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	var sockets []*socket
	for address, requestedAt := range map[netip.Addr]time.Time{active: cutoff.Add(time.Second), idle: cutoff.Add(-time.Second)} {
		for range 10 {
			added := &socket{address: address, acceptedAt: cutoff.Add(-time.Minute)}
			added.recordRequest(requestedAt)
			sockets = append(sockets, added)
		}
	}
	require.Equal(t, map[netip.Addr]int{active: 10 * creditsPerConnection, idle: creditsPerConnection}, countCredits(sockets, cutoff))
}
