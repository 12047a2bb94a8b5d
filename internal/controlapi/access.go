package controlapi

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// MaxKeyCount limits a fleet's API keys, and separately the revoked keys that it remembers.
const MaxKeyCount = 10000

// SearchCredentials returns the index at which name is, or would be, in access.Credentials.
func SearchCredentials(access *controlv1.Access, name string) (index int, found bool) {
	return slices.BinarySearchFunc(access.GetCredentials(), name, func(credential *controlv1.Credential, name string) int {
		return cmp.Compare(credential.GetName(), name)
	})
}

// FindCredential returns the credential called name, or nil.
func FindCredential(access *controlv1.Access, name string) *controlv1.Credential {
	if index, found := SearchCredentials(access, name); found {
		return access.GetCredentials()[index]
	}
	return nil
}

// GetNodeGeneration returns the lowest generation of a valid certificate for node.
func GetNodeGeneration(access *controlv1.Access, node core.NodeName) uint64 {
	return FindCredential(access, node.GetCredentialName()).GetGeneration()
}

// PutCredential adds credential to access, or replaces the one with its name.
func PutCredential(access *controlv1.Access, credential *controlv1.Credential) {
	if index, found := SearchCredentials(access, credential.GetName()); found {
		access.Credentials[index] = credential
	} else {
		access.Credentials = slices.Insert(access.Credentials, index, credential)
	}
}

// OmitExpiredTokens returns a shallow copy of access without the join tokens that expired before now.
func OmitExpiredTokens(access *controlv1.Access, now time.Time) *controlv1.Access {
	return &controlv1.Access{ApiKeys: access.GetApiKeys(), Credentials: slices.DeleteFunc(slices.Clone(access.GetCredentials()), func(credential *controlv1.Credential) bool {
		return credential.GetExpiry() != nil && credential.GetExpiry().AsTime().Before(now)
	})}
}

// MergeRevocations returns a copy of access in which every revocation of other applies too. Either may be
// the newer one. Above MaxKeyCount, it drops the oldest revoked keys. If access has no key set, the copy has that of other.
func MergeRevocations(access, other *controlv1.Access) *controlv1.Access {
	own, missing := access.GetApiKeys().GetRevokedSha256(), SubtractRevocations(other, access).GetApiKeys().GetRevokedSha256()
	// Two full lists with no common digest have no known order, unless other revokes a key that access still has.
	isValid := indexValidDigests(access)
	if len(missing) >= MaxKeyCount && len(own) >= MaxKeyCount && !slices.ContainsFunc(missing, func(digest []byte) bool { return isValid[string(digest)] }) {
		return MergeRevocationsAsOldest(access, other)
	}
	return mergeInOrder(access, other, slices.Concat(own, missing))
}

// MergeRevocationsAsOldest is MergeRevocations if the revoked keys of other are older than all those of access.
func MergeRevocationsAsOldest(access, other *controlv1.Access) *controlv1.Access {
	return mergeInOrder(access, other, slices.Concat(SubtractRevocations(other, access).GetApiKeys().GetRevokedSha256(), access.GetApiKeys().GetRevokedSha256()))
}

// mergeInOrder takes the revoked digests of both, oldest first.
func mergeInOrder(access, other *controlv1.Access, revoked [][]byte) *controlv1.Access {
	merged := &controlv1.Access{Credentials: slices.Clone(access.GetCredentials())}
	for _, credential := range other.GetCredentials() {
		if credential.GetGeneration() > FindCredential(merged, credential.GetName()).GetGeneration() {
			PutCredential(merged, credential)
		}
	}
	keySet := cmp.Or(access.GetApiKeys(), other.GetApiKeys())
	if keySet == nil {
		return merged
	}
	merged.ApiKeys = &controlv1.ApiKeySet{RevokedSha256: revoked, RevokedNames: slices.Clone(access.GetApiKeys().GetRevokedNames())}
	AddKeys(merged.ApiKeys, keySet.GetKeys())
	merged.ApiKeys.RevokedSha256 = revoked[max(len(revoked)-MaxKeyCount, 0):]
	return merged
}

// ExtractRevocations returns only the revoked keys' digests and the revoked credentials' generations and expiries.
func ExtractRevocations(access *controlv1.Access) *controlv1.Access {
	return SubtractRevocations(access, nil)
}

// SubtractRevocations is ExtractRevocations for those that other lacks. It omits the keys that other has dropped as its oldest.
func SubtractRevocations(access, other *controlv1.Access) *controlv1.Access {
	missing := &controlv1.Access{}
	for _, credential := range access.GetCredentials() {
		if name, generation := credential.GetName(), credential.GetGeneration(); generation > FindCredential(other, name).GetGeneration() {
			missing.Credentials = append(missing.Credentials, &controlv1.Credential{Name: name, Generation: generation, Expiry: credential.GetExpiry()})
		}
	}
	isKnown := indexDigests(other.GetApiKeys().GetRevokedSha256())
	revoked, droppedCount := access.GetApiKeys().GetRevokedSha256(), 0
	var isValid map[string]bool
	if len(isKnown) >= MaxKeyCount {
		droppedCount, isValid = slices.IndexFunc(revoked, func(digest []byte) bool { return isKnown[string(digest)] }), indexValidDigests(other)
	}
	var digests [][]byte
	for index, digest := range revoked {
		if !isKnown[string(digest)] && (index >= droppedCount || isValid[string(digest)]) {
			digests = append(digests, digest)
		}
	}
	if len(digests) > 0 {
		missing.ApiKeys = &controlv1.ApiKeySet{RevokedSha256: digests}
	}
	return missing
}

// AddKeys adds to keySet each of keys that it neither has nor has revoked. It
// skips and returns those whose name or digest belongs to a different key.
func AddKeys(keySet *controlv1.ApiKeySet, keys []*controlv1.ApiKey) (conflicts []*controlv1.ApiKey) {
	isRevoked := indexDigests(keySet.GetRevokedSha256())
	byName, byDigest := map[string]*controlv1.ApiKey{}, map[string]*controlv1.ApiKey{}
	for _, key := range keySet.GetKeys() {
		byName[key.GetName()], byDigest[string(key.GetSha256())] = key, key
	}
	for _, key := range keys {
		digest := string(key.GetSha256())
		switch existing := cmp.Or(byName[key.GetName()], byDigest[digest]); {
		case isRevoked[digest]:
		case existing == nil:
			byName[key.GetName()], byDigest[digest] = key, key
			keySet.Keys = append(keySet.Keys, key)
		case !proto.Equal(existing, key):
			conflicts = append(conflicts, key)
		}
	}
	return conflicts
}

func indexValidDigests(access *controlv1.Access) map[string]bool {
	set := make(map[string]bool, len(access.GetApiKeys().GetKeys()))
	for _, key := range access.GetApiKeys().GetKeys() {
		set[string(key.GetSha256())] = true
	}
	return set
}

func indexDigests(digests [][]byte) map[string]bool {
	set := make(map[string]bool, len(digests))
	for _, digest := range digests {
		set[string(digest)] = true
	}
	return set
}
