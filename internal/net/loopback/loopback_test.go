package loopback

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservationsAreDisjoint(t *testing.T) {
	seen := make(map[netip.AddrPort]bool)
	checkReservation := func(machineCount, portCount int, shareIP bool) {
		reservation, err := Reserve(machineCount, portCount, shareIP)
		require.NoError(t, err)
		t.Cleanup(reservation.Release)
		require.Equal(t, shareIP, reservation.SharesIP())
		addresses := reservation.Locks
		for index := range machineCount * portCount {
			addresses = append(addresses, reservation.Address(index/portCount, index%portCount))
		}
		for _, address := range addresses {
			require.True(t, address.Addr().IsLoopback())
			require.Less(t, int(address.Port()), 32768)
			require.False(t, seen[address], "%s is assigned twice", address)
			seen[address] = true
		}
	}
	for range 5 {
		checkReservation(60, 8, true)
		if HasSubnets() {
			checkReservation(751, 15, false)
		}
	}
}

func TestReserveLayoutRequiresRelease(t *testing.T) {
	first, err := Reserve(4, 4, !HasSubnets())
	require.NoError(t, err)
	_, err = ReserveLayout(first.Layout)
	require.ErrorContains(t, err, "another process holds")

	first.Release()
	second, err := ReserveLayout(first.Layout)
	require.NoError(t, err)
	defer second.Release()
	require.Equal(t, first.Address(3, 2), second.Address(3, 2))
}
