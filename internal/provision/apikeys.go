package provision

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

// initialKeyName names the API key whose secret is in cluster.json.
const initialKeyName = "default"

func getInitialKeyPath(directory string) string {
	return filepath.Join(directory, operatorDirectory, "api-key")
}

func createInitialAPIKey(directory string) error {
	secret, key := apikey.Generate(initialKeyName)
	if err := renameio.WriteFile(getInitialKeyPath(directory), []byte(secret), 0o600); err != nil {
		return err
	}
	return apikey.Save(filepath.Join(directory, apiKeysFile), key)
}

// ListAPIKeys returns the fleet's API keys.
func ListAPIKeys(directory string) ([]apikey.Key, error) {
	var file apikey.File
	err := yamlfile.Load(filepath.Join(directory, apiKeysFile), &file)
	return file.Keys, err
}

// AddAPIKey adds key to the key file of the fleet and of each router.
func AddAPIKey(directory string, key apikey.Key) error {
	keys, err := ListAPIKeys(directory)
	if err != nil {
		return err
	}
	return saveAPIKeys(directory, append(keys, key))
}

// RevokeAPIKey removes the named key from the key file of the fleet and of each router.
func RevokeAPIKey(directory, name string) error {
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
