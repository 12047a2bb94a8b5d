// Package apikey stores and checks clients' API keys. The key file holds only
// SHA-256 digests of the keys.
package apikey

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

// FormatVersion is the version of the key file's format.
const FormatVersion = 1

// Key is one client's entry in the key file.
type Key struct {
	Name   string      `json:"name"   yaml:"name"`
	SHA256 core.Digest `json:"sha256" yaml:"sha256"`
	// RequestsPerSecond limits the key at each router. 0 is unlimited.
	RequestsPerSecond float64 `json:"requests_per_second" yaml:"requests_per_second,omitempty"`
	// Burst is the size of the limit's token bucket. 0 is one second of requests.
	Burst int `json:"burst" yaml:"burst,omitempty"`
	// ClientIDs requires a Gulmora-Client-Id header on each request. Other keys ignore the header.
	ClientIDs bool `json:"client_ids" yaml:"client_ids,omitempty"`
}

// File is the content of a key file.
type File struct {
	FormatVersion int   `yaml:"format_version"`
	Keys          []Key `yaml:"keys"`
}

// Generate returns a new secret and its entry.
func Generate(name string) (string, Key) {
	secret := "gm-" + rand.Text()
	return secret, Key{Name: name, SHA256: sha256.Sum256([]byte(secret))}
}

// Save validates keys and atomically writes them to the key file at path.
func Save(path string, keys ...Key) error {
	file := File{FormatVersion: FormatVersion, Keys: keys}
	if err := file.Validate(); err != nil {
		return err
	}
	return yamlfile.Save(path, file)
}

// Validate reports the first invalid entry.
func (f File) Validate() error {
	if err := core.CheckFormatVersion(f.FormatVersion, FormatVersion); err != nil {
		return err
	}
	names, digests := map[string]bool{}, map[core.Digest]bool{}
	for index, key := range f.Keys {
		switch err := core.ValidateName(key.Name); {
		case err != nil:
			return fmt.Errorf("keys[%d]: %w", index, err)
		case key.SHA256.IsZero():
			return fmt.Errorf("key %q: sha256 is required", key.Name)
		case names[key.Name] || digests[key.SHA256]:
			return fmt.Errorf("key %q: another key has the same name or sha256", key.Name)
		case !(key.RequestsPerSecond >= 0) || key.Burst < 0:
			return fmt.Errorf("key %q: requests_per_second and burst must be 0 or more", key.Name)
		}
		names[key.Name], digests[key.SHA256] = true, true
	}
	return nil
}

// Set is the keys of a key file. Changes to the file apply without a restart.
type Set struct {
	keys *reload.Value[map[core.Digest]Key]
}

// Open reads the key file at path.
func Open(path string) (*Set, error) {
	keys, err := reload.Open(parseKeys, path)
	if err != nil {
		return nil, fmt.Errorf("load API keys: %w", err)
	}
	return &Set{keys: keys}, nil
}

func parseKeys(contents [][]byte) (map[core.Digest]Key, error) {
	var file File
	if err := yamlfile.Decode(contents[0], &file); err != nil {
		return nil, err
	}
	keys := make(map[core.Digest]Key, len(file.Keys))
	for _, key := range file.Keys {
		keys[key.SHA256] = key
	}
	return keys, nil
}

// Authenticate returns the entry for secret, and whether there is one.
func (s *Set) Authenticate(secret string) (Key, bool) {
	key, ok := s.keys.Get()[sha256.Sum256([]byte(secret))]
	return key, ok
}
