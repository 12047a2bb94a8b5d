package keyring

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestRevocationOutlastsTheKeyFileARestartAndAnOlderRegistry(t *testing.T) {
	directory, keyFile := t.TempDir(), filepath.Join(t.TempDir(), apikey.FileName)
	oldSecret, oldKey := apikey.Generate("old")
	newSecret, newKey := apikey.Generate("new")
	require.NoError(t, apikey.Save(keyFile, oldKey))
	keyring, err := Open(directory, keyFile, slog.Default())
	require.NoError(t, err)
	listAccepted := func() (names []string) {
		for _, secret := range []string{oldSecret, newSecret} {
			if key, ok := keyring.Authenticate(secret); ok {
				names = append(names, key.Name)
			}
		}
		return names
	}
	applyKeys := func(keys *controlv1.ApiKeySet) []string {
		keyring.ApplyRegistry(&controlv1.Registry{Access: &controlv1.Access{ApiKeys: keys}})
		return listAccepted()
	}
	require.Error(t, keyring.CheckLoaded())
	require.Empty(t, listAccepted())
	require.Equal(t, []string{"old"}, applyKeys(nil))
	require.Equal(t, []string{"new"}, applyKeys(&controlv1.ApiKeySet{Keys: apikey.EncodeKeys(newKey), RevokedSha256: [][]byte{oldKey.SHA256[:]}}))
	require.Nil(t, keyring.GetReport(false))
	nodetest.Start(t, keyring.Run)()

	keyring, err = Open(directory, keyFile, slog.Default())
	require.NoError(t, err)
	require.Empty(t, listAccepted())
	require.Equal(t, []string{"new"}, applyKeys(nil), "a backup from before the import")
	require.Len(t, keyring.GetReport(false).GetApiKeys().GetRevokedSha256(), 1)
	require.Empty(t, applyKeys(&controlv1.ApiKeySet{Keys: apikey.EncodeKeys(oldKey)}), "a backup from before the revocation")
}

// signalingWriter signals each log line.
type signalingWriter struct{ written wakeup.Signal }

func (w signalingWriter) Write(line []byte) (int, error) {
	w.written.Notify()
	return len(line), nil
}

func TestFailedWriteIsRepeated(t *testing.T) {
	directory, log := filepath.Join(t.TempDir(), "absent"), signalingWriter{wakeup.NewSignal()}
	keyring, err := Open(directory, filepath.Join(directory, apikey.FileName), slog.New(slog.NewTextHandler(log, nil)))
	require.NoError(t, err)
	_, key := apikey.Generate("revoked")
	keyring.ApplyRegistry(&controlv1.Registry{Access: &controlv1.Access{ApiKeys: &controlv1.ApiKeySet{RevokedSha256: [][]byte{key.SHA256[:]}}}})
	nodetest.Start(t, keyring.Run)
	<-log.written

	require.NoError(t, os.Mkdir(directory, 0o700))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		reopened, err := Open(directory, filepath.Join(directory, apikey.FileName), slog.Default())
		require.NoError(t, err)
		require.Len(t, reopened.GetReport(true).GetApiKeys().GetRevokedSha256(), 1)
	}, time.Minute, 10*time.Millisecond)
}

func TestRevokedJoinTokenIsKeptOnlyUntilItsExpiry(t *testing.T) {
	keyring, err := Open(t.TempDir(), filepath.Join(t.TempDir(), apikey.FileName), slog.Default())
	require.NoError(t, err)
	credentials := []*controlv1.Credential{
		{Name: "expired", Generation: 7, Expiry: timestamppb.New(time.Now().Add(-time.Hour))},
		{Name: "unexpired", Generation: 7, Expiry: timestamppb.New(time.Now().Add(time.Hour))},
	}
	keyring.ApplyRegistry(&controlv1.Registry{Access: &controlv1.Access{Credentials: credentials}})
	keyring.ApplyRegistry(&controlv1.Registry{})
	require.Equal(t, credentials[1:], keyring.GetReport(true).GetCredentials())
}
