// Package revocation keeps every revocation of a credential or an API key that a node has seen.
// That of a join token ends once the token has expired and the registry lacks it.
//
// The node refuses those credentials, also after a restart or an older registry. It
// returns to the control group whatever an override or a restore has lost.
package revocation

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
)

const (
	credentialsFile = "revocations.json"
	keysFile        = "revoked-keys.json"
	// expiriesFile has the expiry of each join token in credentialsFile.
	expiriesFile = "revocation-expiries.json"
	// authoritiesFile has the authorities that the node trusted when it wrote credentialsFile.
	authoritiesFile = "revocation-authorities.json"
	formatVersion   = 1
	// maxRetryDelay is well below the time for which recovery collects the workers' records.
	maxRetryDelay = 3 * time.Second
)

// Store is safe for concurrent use. Only Run does I/O.
type Store struct {
	directory               string
	credentials             *pki.Credentials
	logger                  *slog.Logger
	needsWrite, needsReport wakeup.Signal
	hasOtherAuthority       bool

	mutex sync.Mutex
	// known is immutable, and missing is the part of it that the latest registry lacks.
	known, missing *controlv1.Access
}

// Open reads the revocations in directory, and applies them to credentials. It
// tolerates a corrupt file, because the next registry replaces it.
func Open(directory string, credentials *pki.Credentials, logger *slog.Logger) (*Store, error) {
	generations, credentialsErr := statefile.Read[pki.Revocations](filepath.Join(directory, credentialsFile), formatVersion)
	digests, keysErr := statefile.Read[[][]byte](filepath.Join(directory, keysFile), formatVersion)
	authorityIDs, authoritiesErr := statefile.Read[[]string](filepath.Join(directory, authoritiesFile), formatVersion)
	expiries, expiriesErr := statefile.Read[map[core.NodeName]time.Time](filepath.Join(directory, expiriesFile), formatVersion)
	for _, err := range []error{credentialsErr, keysErr, authoritiesErr, expiriesErr} {
		if errors.Is(err, statefile.ErrCorrupt) {
			logger.Error("stored revocations ignored", "error", err)
		} else if err != nil {
			return nil, err
		}
	}
	hasOtherAuthority := isFromOtherAuthority(directory, authorityIDs, credentials)
	if hasOtherAuthority {
		// No certificate of that authority is valid here, and its names can be this fleet's too.
		logger.Warn("revocations of another authority's credentials discarded", "credential_count", len(generations))
		generations = nil
	}
	stored := &controlv1.Access{ApiKeys: &controlv1.ApiKeySet{RevokedSha256: digests}}
	for _, name := range slices.Sorted(maps.Keys(generations)) {
		credential := &controlv1.Credential{Name: string(name), Generation: generations[name]}
		if expiry, exists := expiries[name]; exists {
			credential.Expiry = timestamppb.New(expiry)
		}
		stored.Credentials = append(stored.Credentials, credential)
	}
	credentials.SetRevocations(generations)
	store := &Store{
		directory: directory, credentials: credentials, logger: logger, hasOtherAuthority: hasOtherAuthority,
		needsWrite: wakeup.NewSignal(), needsReport: wakeup.NewSignal(), known: controlapi.ExtractRevocations(stored),
	}
	if hasOtherAuthority || len(generations) > 0 && len(authorityIDs) == 0 {
		store.needsWrite.Notify()
	}
	return store, nil
}

// isFromOtherAuthority reports whether credentials trusts none of the authorities under which directory's revocations were stored.
func isFromOtherAuthority(directory string, authorityIDs []string, credentials *pki.Credentials) bool {
	if len(authorityIDs) > 0 {
		return !slices.ContainsFunc(authorityIDs, func(id string) bool { return slices.Contains(credentials.ListAuthorityIDs(), id) })
	}
	// Below cluster version 5 a node stores no authorityIDs. A revocation covers no certificate of an authority that is newer than it.
	info, err := os.Stat(filepath.Join(directory, credentialsFile))
	return err == nil && credentials.PrecedesAuthorities(info.ModTime())
}

// HasOtherAuthority reports whether the data directory was last used with authorities that are no longer trusted.
func (s *Store) HasOtherAuthority() bool { return s.hasOtherAuthority }

// Add records the revocations in access.
func (s *Store) Add(access *controlv1.Access) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	merged := controlapi.MergeRevocations(controlapi.ExtractRevocations(access), controlapi.OmitExpiredTokens(s.known, time.Now()))
	hasSameCredentials := slices.EqualFunc(merged.GetCredentials(), s.known.GetCredentials(), func(a, b *controlv1.Credential) bool { return proto.Equal(a, b) })
	if hasSameCredentials && proto.Size(controlapi.SubtractRevocations(merged, s.known)) == 0 {
		return
	}
	s.known = merged
	generations := pki.Revocations{}
	for _, credential := range merged.GetCredentials() {
		generations[core.NodeName(credential.GetName())] = credential.GetGeneration()
	}
	s.credentials.SetRevocations(generations)
	s.needsWrite.Notify()
}

// ApplyRegistry records the revocations of registry, and starts a report if it lacks known ones.
func (s *Store) ApplyRegistry(registry *controlv1.Registry) {
	s.Add(registry.GetAccess())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	missing := controlapi.SubtractRevocations(s.known, registry.GetAccess())
	// The control group can ignore a report, which must not be repeated at each change.
	if proto.Size(missing) > 0 && !proto.Equal(missing, s.missing) {
		s.RequestReport()
	}
	s.missing = missing
}

// RequestReport makes Run send the revocations, if there are any.
func (s *Store) RequestReport() { s.needsReport.Notify() }

// GetKnown returns every revocation that the node has seen. The result is never modified.
func (s *Store) GetKnown() *controlv1.Access {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.known
}

// Run stores and reports revocations until ctx ends, and then returns nil. It repeats what fails.
func (s *Store) Run(ctx context.Context, report func(context.Context, *controlv1.Access) error) error {
	var reporting sync.WaitGroup
	defer reporting.Wait()
	reporting.Go(func() {
		s.needsReport.Serve(ctx, maxRetryDelay, func() error {
			if known := s.GetKnown(); proto.Size(known) > 0 {
				return report(ctx, known)
			}
			return nil
		}, func(err error) { s.logger.Warn("revocations not reported", "error", err) })
	})
	s.needsWrite.Serve(ctx, maxRetryDelay, s.writeFiles, func(err error) { s.logger.Error("revocations not stored", "error", err) })
	return nil
}

func (s *Store) writeFiles() error {
	expiries := map[string]time.Time{}
	for _, credential := range s.GetKnown().GetCredentials() {
		if credential.GetExpiry() != nil {
			expiries[credential.GetName()] = credential.GetExpiry().AsTime()
		}
	}
	err := errors.Join(
		statefile.Write(filepath.Join(s.directory, credentialsFile), formatVersion, s.credentials.GetRevocations()),
		statefile.Write(filepath.Join(s.directory, keysFile), formatVersion, s.GetKnown().GetApiKeys().GetRevokedSha256()),
		statefile.Write(filepath.Join(s.directory, expiriesFile), formatVersion, expiries))
	if err != nil {
		return err
	}
	return statefile.Write(filepath.Join(s.directory, authoritiesFile), formatVersion, s.credentials.ListAuthorityIDs())
}
