// Package keyring holds the API keys that a router accepts.
//
// The keys come from the registry. The router also stores them with every
// revocation that it has seen, so that neither an old key file nor an older
// registry, after an override or a restore, makes a revoked key valid again.
package keyring

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	fileName      = "access.json"
	formatVersion = 1
)

var errNoKeys = errors.New("the router has not received the API keys from the control group")

// Keyring is safe for concurrent use, except that calls of ApplyRegistry and GetReport must not overlap.
type Keyring struct {
	path   string
	logger *slog.Logger
	// getFileKeys reads the key file of a fleet whose keys are not imported. It is nil without the file.
	getFileKeys func() apikey.Set
	// getKeys is nil until the first registry, because a key may have been revoked while the router was down.
	getKeys atomic.Pointer[func() apikey.Set]
	// access is the content of the file at path, once Run has stored it.
	access  atomic.Pointer[controlv1.Access]
	changed wakeup.Signal
	// registry is the last argument of ApplyRegistry.
	registry *controlv1.Registry
}

// Open reads the keys stored in dataDirectory. If there are none, it reads the key file at keyFilePath, if that exists.
func Open(dataDirectory, keyFilePath string, logger *slog.Logger) (*Keyring, error) {
	keyring := &Keyring{path: filepath.Join(dataDirectory, fileName), logger: logger, changed: wakeup.NewSignal()}
	encoded, err := statefile.Read[[]byte](keyring.path, formatVersion)
	if err != nil && !errors.Is(err, statefile.ErrCorrupt) {
		return nil, err
	}
	access := &controlv1.Access{}
	if err := errors.Join(err, proto.Unmarshal(encoded, access)); err != nil {
		logger.Error("stored API keys ignored", "error", err)
		access.Reset()
	}
	keyring.access.Store(access)
	if access.GetApiKeys() == nil {
		if keyring.getFileKeys, err = apikey.Open(keyFilePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("api_keys_file: %w", err)
		}
	}
	return keyring, nil
}

// ApplyRegistry makes registry's keys the valid ones, except those known to be revoked.
func (k *Keyring) ApplyRegistry(registry *controlv1.Registry) {
	k.registry = registry
	access := controlapi.MergeRevocations(registry.GetAccess(), controlapi.OmitExpiredTokens(k.access.Load(), time.Now()))
	if access.GetApiKeys() != nil {
		keys := apikey.NewSet(apikey.DecodeKeys(access.GetApiKeys().GetKeys()))
		k.getKeys.Store(new(func() apikey.Set { return keys }))
	} else if k.getFileKeys != nil {
		k.getKeys.Store(&k.getFileKeys)
	}
	if previous := k.access.Swap(access); !proto.Equal(previous, access) {
		k.changed.Notify()
	}
}

// GetReport returns the stored keys and revocations if the control group may lack some of them, otherwise nil.
func (k *Keyring) GetReport(isRecovering bool) *controlv1.Access {
	access := k.access.Load()
	if isRecovering || k.registry != nil && k.registry.GetAccess().GetApiKeys() == nil && access.GetApiKeys() != nil {
		return access
	}
	return nil
}

// GetStored returns the stored keys and revocations.
func (k *Keyring) GetStored() *controlv1.Access { return k.access.Load() }

// DiscardCredentials forgets the stored credentials and their revocations, and keeps the API keys. It must precede ApplyRegistry.
func (k *Keyring) DiscardCredentials() {
	k.access.Store(&controlv1.Access{ApiKeys: k.access.Load().GetApiKeys()})
	k.changed.Notify()
}

// CheckLoaded returns an error while the router cannot tell whether a key is valid.
func (k *Keyring) CheckLoaded() error {
	if k.getKeys.Load() == nil {
		return errNoKeys
	}
	return nil
}

// Authenticate returns the entry for secret, and whether there is one.
func (k *Keyring) Authenticate(secret string) (apikey.Key, bool) {
	if getKeys := k.getKeys.Load(); getKeys != nil {
		return (*getKeys)().Authenticate(secret)
	}
	return apikey.Key{}, false
}

// Run stores each change until ctx ends, and then returns nil. It repeats a failed write.
func (k *Keyring) Run(ctx context.Context) error {
	k.changed.Serve(ctx, 10*time.Second, k.storeAccess, func(err error) { k.logger.Error("API keys not stored", "error", err) })
	return nil
}

func (k *Keyring) storeAccess() error {
	encoded, err := proto.Marshal(k.access.Load())
	if err != nil {
		return err
	}
	return statefile.Write(k.path, formatVersion, encoded)
}
