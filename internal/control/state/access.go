package state

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxCredentialCount limits the names of credentials and unexpired join tokens. It never blocks a revocation.
const maxCredentialCount = 4096

var errKeysNotImported = errors.New("the routers still read their key files: run `gulmora key import FILE` with the fleet's api-keys.yaml")

// GetAccess returns the API keys and the operator credentials.
func (s *State) GetAccess() *controlv1.Access { return s.desired.GetRegistry().GetAccess() }

func (t transition) editAccess(edit func(*controlv1.Access) error) error {
	return t.editRegistry(func(registry *controlv1.Registry) error {
		registry.Access = cmp.Or(registry.Access, &controlv1.Access{})
		return edit(registry.Access)
	})
}

func (t transition) editKeys(edit func(*controlv1.ApiKeySet) error) error {
	return t.editAccess(func(access *controlv1.Access) error {
		access.ApiKeys = cmp.Or(access.ApiKeys, &controlv1.ApiKeySet{})
		return edit(access.ApiKeys)
	})
}

func (t transition) createKey(key *controlv1.ApiKey) error {
	if t.GetAccess().GetApiKeys() == nil {
		return errKeysNotImported
	}
	return t.importKeys([]*controlv1.ApiKey{key})
}

func (t transition) importKeys(keys []*controlv1.ApiKey) error {
	if err := cmp.Or(validateKeys(keys), t.checkKeyRegions(keys)); err != nil {
		return err
	}
	return t.editKeys(func(keySet *controlv1.ApiKeySet) error {
		if conflicts := controlapi.AddKeys(keySet, keys); len(conflicts) > 0 {
			return fmt.Errorf("key %q: another key has the same name or sha256", conflicts[0].GetName())
		}
		if len(keySet.GetKeys()) > controlapi.MaxKeyCount {
			return fmt.Errorf("the fleet would have %d API keys, above the limit of %d", len(keySet.GetKeys()), controlapi.MaxKeyCount)
		}
		if slices.ContainsFunc(keys, controlapi.HasKeyLimits) {
			t.snapshot.HasUncheckedKeyLimits = false
		}
		return nil
	})
}

// HasKeyLimits reports whether a router of cluster version 3 would ignore part of a key.
func (s *State) HasKeyLimits() bool {
	return slices.ContainsFunc(s.GetAccess().GetApiKeys().GetKeys(), controlapi.HasKeyLimits)
}

// requiresKeyLimits reports whether only routers that apply priorities and stream limits get a lease.
func (s *State) requiresKeyLimits() bool {
	return s.GetClusterVersion() >= core.ClusterVersion4 && !s.snapshot.GetHasUncheckedKeyLimits() && s.HasKeyLimits()
}

func validateKeys(keys []*controlv1.ApiKey) error {
	for _, key := range keys {
		if err := core.ValidateName(key.GetName()); err != nil {
			return err
		}
		if len(key.GetSha256()) != sha256.Size {
			return fmt.Errorf("key %q: sha256 has %d bytes, expected %d", key.GetName(), len(key.GetSha256()), sha256.Size)
		}
		if rate := key.GetRequestsPerSecond(); !(rate >= 0) || math.IsInf(rate, 1) || key.GetBurst() < 0 {
			return fmt.Errorf("key %q: the rate is %v and the burst is %d, expected finite values of 0 or more", key.GetName(), rate, key.GetBurst())
		}
	}
	return nil
}

func (t transition) revokeKey(name string) error {
	if t.GetAccess().GetApiKeys() == nil {
		return errKeysNotImported
	}
	return t.editKeys(func(keySet *controlv1.ApiKeySet) error {
		// A recovery may have renamed the key that clients know by this name.
		hasName := func(key *controlv1.ApiKey) bool {
			return key.GetName() == name || t.GetClusterVersion() >= core.ClusterVersion5 && key.GetName() == formatRenamedKey(name, key.GetSha256())
		}
		if !slices.ContainsFunc(keySet.Keys, hasName) && !slices.Contains(keySet.GetRevokedNames(), name) {
			return fmt.Errorf("no API key is named %q: `gulmora key list` shows the names", name)
		}
		for _, key := range keySet.Keys {
			if hasName(key) {
				keySet.RevokedSha256 = appendBounded(keySet.RevokedSha256, key.GetSha256(), controlapi.MaxKeyCount)
				t.recordRevokedName(keySet, key.GetName())
			}
		}
		keySet.Keys = slices.DeleteFunc(keySet.Keys, hasName)
		return nil
	})
}

// recordRevokedName lets a repeated revocation succeed, while a misspelled name fails.
func (t transition) recordRevokedName(keySet *controlv1.ApiKeySet, name string) {
	if t.GetClusterVersion() >= core.ClusterVersion4 && !slices.Contains(keySet.GetRevokedNames(), name) {
		keySet.RevokedNames = appendBounded(keySet.RevokedNames, name, controlapi.MaxKeyCount)
	}
}

// issueCredential records a certificate that is about to be signed, and deletes expired join tokens.
func (t transition) issueCredential(credential *controlv1.Credential) error {
	if err := errors.Join(core.ValidateName(credential.GetName()), core.ValidateName(credential.GetRole())); err != nil {
		return err
	}
	return t.editAccess(func(access *controlv1.Access) error {
		if generation := controlapi.FindCredential(access, credential.GetName()).GetGeneration(); generation != credential.GetGeneration() {
			return fmt.Errorf("credential %s has generation %d, not %d: it was revoked during the command", credential.GetName(), generation, credential.GetGeneration())
		}
		access.Credentials = controlapi.OmitExpiredTokens(access, t.action.GetTime().AsTime()).GetCredentials()
		controlapi.PutCredential(access, credential)
		if t.countLimitedCredentials(access) > maxCredentialCount {
			return fmt.Errorf("the fleet has reached its limit of %d credential names", maxCredentialCount)
		}
		return nil
	})
}

// countLimitedCredentials omits revoked names from cluster version 5 on, because no command deletes them.
func (s *State) countLimitedCredentials(access *controlv1.Access) (credentialCount int) {
	for _, credential := range access.GetCredentials() {
		if credential.GetRole() != "" || s.GetClusterVersion() < core.ClusterVersion5 {
			credentialCount++
		}
	}
	return credentialCount
}

// revokeCredential accepts an unknown name, because a certificate can be issued without a record.
func (t transition) revokeCredential(name string) error {
	if err := core.ValidateName(name); err != nil {
		return err
	}
	if name == t.action.GetActor() {
		return fmt.Errorf("%s is the credential of this command: revoke it with another admin credential", name)
	}
	return t.editAccess(func(access *controlv1.Access) error {
		t.raiseGeneration(access, name)
		return nil
	})
}

// raiseGeneration revokes every certificate of the credential called name.
func (t transition) raiseGeneration(access *controlv1.Access, name string) {
	revoked := controlapi.FindCredential(access, name)
	generation := t.index
	if t.GetClusterVersion() >= core.ClusterVersion5 {
		// A certificate can have the generation of another log under the same authority. No log index exceeds the time in microseconds.
		generation = max(t.index, uint64(max(t.action.GetTime().AsTime().UnixMicro(), 0)), revoked.GetGeneration()+1)
	}
	controlapi.PutCredential(access, &controlv1.Credential{Name: name, Generation: generation, Site: revoked.GetSite(), Expiry: revoked.GetExpiry()})
}

// MergeReportedAccess returns this state's keys and credentials with what only the copy of node
// has, or nil if that changes nothing. It takes keys during recovery, and after the restore of a
// backup that is older than the import of the keys. It takes revocations if acceptsRevocations.
func (s *State) MergeReportedAccess(node string, reported *controlv1.Access) *controlv1.Access {
	acceptsKeys := s.mayLackKeys(reported)
	if reported == nil || !acceptsKeys && !s.acceptsRevocations(node) || validateKeys(reported.GetApiKeys().GetKeys()) != nil {
		return nil
	}
	isVersion5, mergeRevocations := s.GetClusterVersion() >= core.ClusterVersion5, controlapi.MergeRevocationsAsOldest
	if isVersion5 {
		mergeRevocations = controlapi.MergeRevocations
	}
	merged := mergeRevocations(s.GetAccess(), reported)
	if acceptsKeys {
		conflicts := controlapi.AddKeys(merged.GetApiKeys(), reported.GetApiKeys().GetKeys())
		if isVersion5 && len(conflicts) > 0 {
			addConflictingKeys(merged.GetApiKeys(), conflicts, s.IsRestoring())
		}
	}
	if acceptsKeys && isVersion5 {
		addIssuedCredentials(merged, reported)
	}
	if proto.Equal(merged, cmp.Or(s.GetAccess(), &controlv1.Access{})) {
		return nil
	}
	return merged
}

// addConflictingKeys adds each of conflicts that keySet lacks. A group that lost its history can have given its name to another
// key, so one of the two gets a suffix. The backup's key keeps the name if isRestore, and otherwise the reported one does.
func addConflictingKeys(keySet *controlv1.ApiKeySet, conflicts []*controlv1.ApiKey, isRestore bool) {
	isKnown, indexByName := map[string]bool{}, map[string]int{}
	for index, key := range keySet.GetKeys() {
		isKnown[string(key.GetSha256())], indexByName[key.GetName()] = true, index
	}
	for _, key := range conflicts {
		if isKnown[string(key.GetSha256())] {
			continue
		}
		index := indexByName[key.GetName()]
		if isRestore {
			index = len(keySet.Keys)
		}
		keySet.Keys = append(keySet.Keys, key)
		renamed := proto.CloneOf(keySet.Keys[index])
		renamed.Name = formatRenamedKey(key.GetName(), renamed.GetSha256())
		keySet.Keys[index] = renamed
	}
}

// formatRenamedKey keeps the result within the 63 bytes of a name. If it truncates name, the
// suffix depends on all of name, so that two names with one prefix give different results.
func formatRenamedKey(name string, digest []byte) string {
	const maxPrefixLength = 54
	if len(name) > maxPrefixLength {
		return fmt.Sprintf("%s-%.4x", name[:maxPrefixLength], sha256.Sum256(slices.Concat(digest, []byte(name))))
	}
	return fmt.Sprintf("%s-%.4x", name, digest)
}

// acceptsRevocations is true for every node after a recovery. A group that was founded again cannot know of its loss, so
// it trusts routers and origins too. A join token is enough to become a worker, and a control node of an earlier release may have stored a refused command's revocation.
func (s *State) acceptsRevocations(node string) bool {
	member := controlapi.FindMember(s.desired.GetRegistry(), node)
	return s.GetClusterVersion() >= core.ClusterVersion5 && (hasRole(member, core.RoleRouter) || hasRole(member, core.RoleOrigin)) || s.wasOverridden()
}

// addIssuedCredentials adds the certificates that were issued after the last revocation that access has for their name.
func addIssuedCredentials(access, reported *controlv1.Access) {
	for _, credential := range reported.GetCredentials() {
		known := controlapi.FindCredential(access, credential.GetName())
		if known.GetRole() == "" && credential.GetRole() != "" && known.GetGeneration() == credential.GetGeneration() {
			controlapi.PutCredential(access, credential)
		}
	}
}

func (s *State) mayLackKeys(reported *controlv1.Access) bool {
	return s.IsRecovering() || s.GetAccess().GetApiKeys() == nil && reported.GetApiKeys() != nil
}

// CheckAccessRestore returns an error if the cluster version cannot log a result of MergeReportedAccess.
func (s *State) CheckAccessRestore(reported *controlv1.Access) error {
	if s.mayLackKeys(reported) {
		return s.RequireClusterVersion(core.ClusterVersion3, "the restore of keys and revocations")
	}
	return s.RequireClusterVersion(core.ClusterVersion4, "the restore of revocations after a recovery")
}

// Operations of the audit log that can lose committed entries.
const (
	OperationOverride = "override_quorum"
	OperationRestore  = "restore_backup"
)

// IsRestoring reports whether the current recovery began from a backup.
func (s *State) IsRestoring() bool {
	return s.IsRecovering() && slices.ContainsFunc(s.ListChanges(), func(change *controlv1.Change) bool {
		return change.GetLogIndex() == s.GetRecoveryIndex() && change.GetOperation() == OperationRestore
	})
}

// wasOverridden reads both histories: the audit log starts at cluster version 3, and a fleet without a version has no rollouts.
func (s *State) wasOverridden() bool {
	return slices.ContainsFunc(s.snapshot.GetRollouts(), controlapi.IsRecovery) || slices.ContainsFunc(s.ListChanges(), func(change *controlv1.Change) bool {
		return change.GetOperation() == OperationOverride || change.GetOperation() == OperationRestore
	})
}

func (t transition) restoreAccess(reported *controlv1.Access) error {
	merged := t.MergeReportedAccess(t.action.GetActor(), reported)
	if merged == nil || t.CheckAccessRestore(reported) != nil {
		return errors.New("the router's keys and revocations add nothing")
	}
	remaining := apikey.NewSet(apikey.DecodeKeys(merged.GetApiKeys().GetKeys()))
	for _, key := range apikey.DecodeKeys(t.GetAccess().GetApiKeys().GetKeys()) {
		if _, isValid := remaining[key.SHA256]; !isValid {
			t.recordRevokedName(merged.GetApiKeys(), key.Name)
		}
	}
	return t.editRegistry(func(registry *controlv1.Registry) error {
		registry.Access = merged
		return nil
	})
}
