package keeper

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestPeerAddressesPreferCallersAndExpire(t *testing.T) {
	registry := &controlv1.Registry{Members: []*controlv1.Member{{Name: "moved", Address: "old:1"}, {Name: "unmoved", Address: "same:1"}}}
	addresses, now := peerAddresses{}, clock.Instant(0).Add(time.Hour)
	requireAddress := func(expected string) {
		t.Helper()
		require.Equal(t, expected, addresses.resolveMember(now, core.Member{Name: "moved", Address: "old:1"}).Address)
	}
	addresses.recordCaller(now, "moved", "")
	requireAddress("old:1")
	addresses.recordRelayed(now, map[string]string{"moved": "relayed:1"})
	requireAddress("relayed:1")
	require.Empty(t, addresses.listMoved(now, registry))

	addresses.recordCaller(now, "moved", "new:1")
	addresses.recordCaller(now, "unmoved", "same:1")
	addresses.recordRelayed(now, map[string]string{"moved": "relayed:1"})
	requireAddress("new:1")
	require.Equal(t, map[string]string{"moved": "new:1"}, addresses.listMoved(now, registry))

	now = now.Add(peerAddressLifetime)
	requireAddress("old:1")
	require.Empty(t, addresses.listMoved(now, registry))
}
