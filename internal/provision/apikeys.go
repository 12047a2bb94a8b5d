package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
)

// initialKey is an API key whose secret is in cluster.json.
type initialKey struct {
	name, secretFile string
	hasClientIDs     bool
	region           core.RegionName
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

// listRegionalKeys returns one key for each region, if HasRegionalKeys.
func (d Description) listRegionalKeys() (keys []initialKey) {
	for _, site := range d.Sites {
		key := initialKey{name: "region-" + string(site.Region), secretFile: "api-key-" + string(site.Region), region: site.Region}
		if d.HasRegionalKeys && site.Region != "" && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func readRegionalSecrets(directory string, description Description) (map[core.RegionName]string, error) {
	secrets := map[core.RegionName]string{}
	for _, key := range description.listRegionalKeys() {
		secret, err := key.readSecret(directory)
		if err != nil {
			return nil, err
		}
		if secret != "" {
			secrets[key.region] = secret
		}
	}
	return secrets, nil
}

func createInitialAPIKeys(directory string, description Description) ([]apikey.Key, error) {
	initialKeys := []initialKey{defaultKey}
	if description.HasClientIDKey {
		initialKeys = append(initialKeys, clientIDKey)
	}
	initialKeys = append(initialKeys, description.listRegionalKeys()...)
	var keys []apikey.Key
	for _, initial := range initialKeys {
		secret, key := apikey.GenerateForRegion(initial.name, initial.region)
		key.ClientIDs = initial.hasClientIDs
		if err := renameio.WriteFile(initial.getSecretPath(directory), []byte(secret), 0o600); err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
