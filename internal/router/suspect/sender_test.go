package suspect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func quarantineBody(table *Table, body uint64, senderFingerprints []uint64, now time.Time) {
	for crashID := range uint64(2) {
		crash := newCrash(2*body + crashID + 1)
		crash.Fingerprint, crash.Senders = body, senderFingerprints
		table.Apply(crash, now)
	}
}

func TestKeyThatHasBecomeTheMainOneIsNotRefused(t *testing.T) {
	table, now, oldKey, newKey := NewTable(), time.Now(), senders{1}, senders{2}
	for _, key := range []senders{oldKey, oldKey, oldKey, oldKey, oldKey, newKey} {
		for range 200 {
			now = now.Add(countHalfLife / 100)
			table.countRequest(key, now)
		}
	}
	for body := range uint64(2) {
		quarantineBody(table, body, newKey.listFingerprints(core.Digest{}), now)
	}
	require.False(t, table.isSenderRefused(newKey, core.Digest{}, now))
}

func TestOneClientCannotGetItsKeyRefused(t *testing.T) {
	table, now, alice, bob, carol := NewTable(), time.Now(), senders{1, 10}, senders{1, 11}, senders{1, 12}
	for range 100 {
		table.countRequest(senders{2}, now)
	}
	for body := range uint64(3) {
		quarantineBody(table, body, alice.listFingerprints(core.Digest{}), now)
	}
	require.True(t, table.isSenderRefused(alice, core.Digest{}, now))
	require.False(t, table.isSenderRefused(carol, core.Digest{}, now))
	quarantineBody(table, 3, bob.listFingerprints(core.Digest{}), now)
	require.True(t, table.isSenderRefused(carol, core.Digest{}, now))
}

func TestSenderIsRefusedInProportionToItsTrafficAndForOneVersion(t *testing.T) {
	table, now, digest := NewTable(), time.Now(), core.Digest{1}
	tenth, rest := senders{1}, senders{2}
	table.SetWorkerCount(100)
	for index := range 100 {
		table.countRequest([]senders{tenth, rest}[min(index%10, 1)], now)
	}
	// Ten bodies cost a fifth of the engines, which is twice the key's share.
	for body := range uint64(11) {
		require.False(t, table.isSenderRefused(tenth, digest, now), body)
		quarantineBody(table, body, tenth.listFingerprints(digest), now)
	}
	require.True(t, table.isSenderRefused(tenth, digest, now))
	require.False(t, table.isSenderRefused(rest, digest, now))
	require.False(t, table.isSenderRefused(tenth, core.Digest{9}, now))
	table.Clear(0)
	require.False(t, table.isSenderRefused(tenth, digest, now))
	table.SetWorkerCount(10)
	require.True(t, table.isSenderRefused(tenth, digest, now.Add(SenderWindow)))
	require.False(t, table.isSenderRefused(tenth, digest, now.Add(SenderWindow+time.Second)))
}
