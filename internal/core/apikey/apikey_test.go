package apikey

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/reload"
)

func TestSetFollowsTheFileAndIgnoresAnInvalidEdit(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "keys.yaml")
		oldSecret, oldKey := Generate("old")
		newSecret, newKey := Generate("new")
		require.NoError(t, Save(path, oldKey))
		getKeys, err := Open(path)
		require.NoError(t, err)
		listAccepted := func() (names []string) {
			time.Sleep(reload.CheckInterval)
			for _, secret := range []string{oldSecret, newSecret, "", oldKey.SHA256.String()} {
				if key, ok := getKeys().Authenticate(secret); ok {
					names = append(names, key.Name)
				}
			}
			return names
		}
		require.Equal(t, []string{"old"}, listAccepted())
		require.NoError(t, Save(path, newKey))
		require.Equal(t, []string{"new"}, listAccepted())
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.Equal(t, []string{"new"}, listAccepted())
	})
}

func TestValidateRejectsDuplicatesAndUnknownFormats(t *testing.T) {
	_, key := Generate("client")
	require.ErrorContains(t, File{FormatVersion: FormatVersion, Keys: []Key{key, key}}.Validate(), "same name")
	require.ErrorContains(t, File{FormatVersion: 2}.Validate(), "format_version is 2")
}

func TestRegionalKeyIsInvalidWithoutItsRegion(t *testing.T) {
	secret, key := GenerateForRegion("bank", "eu")
	found, isValid := NewSet([]Key{key}).Authenticate(secret)
	require.True(t, isValid)
	require.Equal(t, key, found)

	key.Region = ""
	_, isValid = NewSet([]Key{key}).Authenticate(secret)
	require.False(t, isValid)
}
