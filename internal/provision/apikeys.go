package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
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

func createInitialAPIKeys(directory string, description Description) error {
	initialKeys := []initialKey{defaultKey}
	if description.HasClientIDKey {
		initialKeys = append(initialKeys, clientIDKey)
	}
	var keys []apikey.Key
	for _, initial := range initialKeys {
		secret, key := apikey.Generate(initial.name)
		key.ClientIDs = initial.hasClientIDs
		if err := renameio.WriteFile(initial.getSecretPath(directory), []byte(secret), 0o600); err != nil {
			return err
		}
		keys = append(keys, key)
	}
	return apikey.Save(filepath.Join(directory, apiKeysFile), keys...)
}

// ListAPIKeys returns the fleet's API keys.
func ListAPIKeys(directory string) ([]apikey.Key, error) {
	var file apikey.File
	err := yamlfile.Load(filepath.Join(directory, apiKeysFile), &file)
	return file.Keys, err
}

// AddAPIKey adds key to the key file of the fleet and of each router.
func AddAPIKey(directory string, key apikey.Key) error {
	return WithLock(directory, func() error { return addAPIKey(directory, key) })
}

func addAPIKey(directory string, key apikey.Key) error {
	keys, err := ListAPIKeys(directory)
	if err != nil {
		return err
	}
	return saveAPIKeys(directory, append(keys, key))
}

// RevokeAPIKey removes the named key from the key file of the fleet and of each router.
func RevokeAPIKey(directory, name string) error {
	return WithLock(directory, func() error { return revokeAPIKey(directory, name) })
}

func revokeAPIKey(directory, name string) error {
	keys, err := ListAPIKeys(directory)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(keys, func(key apikey.Key) bool { return key.Name == name })
	if index < 0 {
		return fmt.Errorf("no API key is named %q; `gulmora key list` shows the names", name)
	}
	return saveAPIKeys(directory, slices.Delete(keys, index, index+1))
}

func saveAPIKeys(directory string, keys []apikey.Key) error {
	if err := apikey.Save(filepath.Join(directory, apiKeysFile), keys...); err != nil {
		return err
	}
	return copyAPIKeysToRouters(directory)
}

func copyAPIKeysToRouters(directory string) error {
	keys, err := ListAPIKeys(directory)
	if err != nil {
		return err
	}
	description, err := LoadDescription(directory)
	if err != nil {
		return err
	}
	for _, entry := range description.Nodes {
		if entry.Role == core.RoleRouter {
			if err := apikey.Save(filepath.Join(GetNodeDirectory(directory, entry.Name), apiKeysFile), keys...); err != nil {
				return err
			}
		}
	}
	return nil
}
