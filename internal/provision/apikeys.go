package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/gulmora/gulmora/internal/core/apikey"
)

// initialKey is an API key whose secret is in cluster.json.
type initialKey struct {
	name, secretFile string
	hasClientIDs     bool
}

var (
	defaultKey  = initialKey{name: "default", secretFile: "api-key"}
	clientIDKey = initialKey{name: "client-ids", secretFile: "client-id-api-key", hasClientIDs: true}
)

func (k initialKey) getSecretPath(directory string) string {
	return filepath.Join(directory, operatorDirectory, k.secretFile)
}

// readSecret returns "" if the fleet was created without the key.
func (k initialKey) readSecret(directory string) (string, error) {
	secret, err := os.ReadFile(k.getSecretPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(secret), err
}

func createInitialAPIKeys(directory string, description Description) ([]apikey.Key, error) {
	initialKeys := []initialKey{defaultKey}
	if description.HasClientIDKey {
		initialKeys = append(initialKeys, clientIDKey)
	}
	var keys []apikey.Key
	for _, initial := range initialKeys {
		secret, key := apikey.Generate(initial.name)
		key.ClientIDs = initial.hasClientIDs
		if err := renameio.WriteFile(initial.getSecretPath(directory), []byte(secret), 0o600); err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
