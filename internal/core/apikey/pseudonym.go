package apikey

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// Pseudonym stands for one end user of one key. The zero value stands for none.
type Pseudonym [8]byte

// ComputePseudonym takes a result of core.HashClientID. It depends on the key's digest, so
// a reader of the usage records alone cannot test guessed client IDs against it.
func (k Key) ComputePseudonym(clientHash uint64) Pseudonym {
	var input [sha256.Size + 8]byte
	binary.BigEndian.PutUint64(input[copy(input[:], k.SHA256[:]):], clientHash)
	digest := sha256.Sum256(input[:])
	return Pseudonym(digest[:])
}

// String returns 16 hexadecimal digits.
func (p Pseudonym) String() string { return hex.EncodeToString(p[:]) }
