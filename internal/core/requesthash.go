package core

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// RequestHash identifies a request's endpoint and body. Routers and workers of every release compute it alike.
type RequestHash uint64

// HashRequest takes the number of the endpoint in the stream protocol.
func HashRequest(endpoint int32, body []byte) RequestHash {
	return RequestHash(xxhash.Sum64(body) + uint64(endpoint))
}

// GetFingerprint identifies the request to one version, so that a rollback or a fix ends its quarantine.
func (h RequestHash) GetFingerprint(digest Digest) uint64 {
	return uint64(h) ^ binary.LittleEndian.Uint64(digest[:])
}
