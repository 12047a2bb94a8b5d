package suspect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestSenderIsRefusedInProportionToItsTrafficAndForOneVersion(t *testing.T) {
	table, now, digest := NewTable(), time.Now(), core.Digest{1}
	tenth, rest := senders{1}, senders{2}
	table.SetWorkerCount(100)
	for index := range 100 {
		table.countAnswer([]senders{tenth, rest}[min(index%10, 1)])
	}
	// Ten bodies cost a fifth of the engines, which is twice the key's share.
	for body := range uint64(11) {
		require.False(t, table.isSenderRefused(tenth, digest, now), body)
		for crashID := range uint64(2) {
			crash := newCrash(2*body + crashID + 1)
			crash.Fingerprint, crash.Senders = body, tenth.listFingerprints(digest)
			table.Apply(crash, now)
		}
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
