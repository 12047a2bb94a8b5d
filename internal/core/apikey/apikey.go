// Package apikey describes and checks clients' API keys, of which the fleet
// holds only SHA-256 digests.
package apikey

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

const (
	// FormatVersion is the version of the key file's format.
	FormatVersion = 1
	// FileName is the key file's name in a fleet directory, and beside a router's configuration.
	FileName = "api-keys.yaml"
	// RegionalPrefix precedes the secret in the digest of a generated key with a region. No header can contain it,
	// so a binary that ignores regions never accepts such a key, however it gets the entry.
	RegionalPrefix = "regional\x00"
)

// Key is one client's API key.
type Key struct {
	Name   string      `json:"name"   yaml:"name"`
	SHA256 core.Digest `json:"sha256" yaml:"sha256"`
	// RequestsPerSecond limits the key at each router. 0 is unlimited.
	RequestsPerSecond float64 `json:"requests_per_second" yaml:"requests_per_second,omitempty"`
	// Burst is the size of the limit's token bucket. 0 is one second of requests.
	Burst int `json:"burst" yaml:"burst,omitempty"`
	// ClientIDs requires each request to name its end user.
	ClientIDs bool          `json:"client_ids" yaml:"client_ids,omitempty"`
	Priority  core.Priority `json:"priority" yaml:"priority,omitempty"`
	// MaxStreamCount limits the key's open requests at each router. 0 is unlimited.
	MaxStreamCount int `json:"max_streams" yaml:"max_streams,omitempty"`
	// Region, unless empty, has the only sites that process the key's requests.
	Region core.RegionName `json:"region" yaml:"region,omitempty"`
}

// GetHash identifies the key to other nodes. It is too short to stand for the digest.
func (k Key) GetHash() uint64 { return binary.BigEndian.Uint64(k.SHA256[:]) }

// File is the content of a key file.
type File struct {
	FormatVersion int   `yaml:"format_version"`
	Keys          []Key `yaml:"keys"`
}

// Generate returns a new secret and its entry.
func Generate(name string) (string, Key) { return GenerateForRegion(name, "") }

// GenerateForRegion is Generate for a key that is restricted to region, which may be empty.
func GenerateForRegion(name string, region core.RegionName) (string, Key) {
	secret, prefix := "gm-"+rand.Text(), ""
	if region != "" {
		prefix = RegionalPrefix
	}
	return secret, Key{Name: name, SHA256: sha256.Sum256([]byte(prefix + secret)), Region: region}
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
		case !(key.RequestsPerSecond >= 0) || key.Burst < 0 || key.MaxStreamCount < 0:
			return fmt.Errorf("key %q: requests_per_second, burst and max_streams must be 0 or more", key.Name)
		}
		names[key.Name], digests[key.SHA256] = true, true
	}
	return nil
}

// Load returns the keys of the key file at path.
func Load(path string) ([]Key, error) {
	var file File
	err := yamlfile.Load(path, &file)
	return file.Keys, err
}

// Set indexes keys by their digests.
type Set map[core.Digest]Key

// NewSet returns the Set of keys.
func NewSet(keys []Key) Set {
	set := make(Set, len(keys))
	for _, key := range keys {
		set[key.SHA256] = key
	}
	return set
}

// Open reads the key file at path. The returned function follows changes to the file.
func Open(path string) (getKeys func() Set, err error) {
	keys, err := reload.Open(func(contents [][]byte) (Set, error) {
		var file File
		err := yamlfile.Decode(contents[0], &file)
		return NewSet(file.Keys), err
	}, path)
	if err != nil {
		return nil, err
	}
	return keys.Get, nil
}

// Authenticate returns the entry for secret, and whether there is one.
func (s Set) Authenticate(secret string) (Key, bool) {
	if key, exists := s[sha256.Sum256([]byte(secret))]; exists {
		return key, true
	}
	if key := s[sha256.Sum256([]byte(RegionalPrefix+secret))]; key.Region != "" {
		return key, true
	}
	return Key{}, false
}
