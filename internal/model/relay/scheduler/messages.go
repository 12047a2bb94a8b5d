package scheduler

import (
	"encoding/binary"
	"errors"

	"github.com/gulmora/gulmora/internal/core"
)

// MaxListedBlockCount is the largest number of blocks that one message lists.
const MaxListedBlockCount = 16384

// ErrProtocol is the class of errors for messages that a correct peer never sends.
var ErrProtocol = errors.New("relay protocol violation")

// BlockIndex is the position of a block in its manifest.
type BlockIndex uint32

// RequestID pairs a response with its request.
type RequestID uint32

// BatchRequestID marks a BlockData that answers no request.
const BatchRequestID RequestID = 0

// WireSize is the length of a block on the wire, as the number of 256ths of a
// plain block that coding saves. The zero value is a plain block.
type WireSize uint8

const wireSizeUnitCount = 256

func newWireSize(byteCount, blockBytes int) WireSize {
	return WireSize(min(max(blockBytes-byteCount, 0)*wireSizeUnitCount/blockBytes, wireSizeUnitCount-1))
}

func (s WireSize) countBytes(blockBytes int) int {
	return (wireSizeUnitCount - int(s)) * blockBytes / wireSizeUnitCount
}

// VersionKey abbreviates a manifest digest in messages. A collision cannot
// corrupt a version, because payloads are verified against the full digest.
type VersionKey uint64

// NewVersionKey returns the key of digest.
func NewVersionKey(digest core.Digest) VersionKey {
	return VersionKey(binary.BigEndian.Uint64(digest[:]))
}

// Health orders nodes by their fitness to own a stripe of a version.
type Health uint8

const (
	// HealthAbsent means that the node is unreachable or does not need the version.
	HealthAbsent Health = iota
	// HealthFailed means that the node cannot write the version, or recently found it corrupt.
	HealthFailed
	// HealthLagging means that the node receives blocks slower than its neighbors,
	// or has yet to catch up with them after an interruption.
	HealthLagging
	// HealthGood is the normal state.
	HealthGood
)

// Status is what a source says about its copy of a version.
type Status struct {
	Health      Health
	HasManifest bool
	// HasYielded is true if Health has been below HealthGood during the download.
	HasYielded bool
	// UnsentStripes have blocks that no other site is known to hold.
	UnsentStripes StripeMask
	// IsAwaitingOrigin is true if those blocks have yet to come from an origin, so
	// that the site has upload capacity to spare.
	IsAwaitingOrigin bool
}

// Message is one of the message types of this file. A connection has one
// direction: the subscriber dials the source and downloads from it.
type Message interface{ isMessage() }

// Subscribe asks a source to announce its status and its blocks in Stripes. A
// second Subscribe for the same version replaces Stripes.
type Subscribe struct {
	Version VersionKey
	Stripes StripeMask
}

// Unsubscribe ends a subscription.
type Unsubscribe struct{ Version VersionKey }

// BlockRequest asks for one block. The response is BlockData or Unavailable.
type BlockRequest struct {
	Version VersionKey
	ID      RequestID
	Block   BlockIndex
}

// UnsentRequest asks the source to choose a block in Stripes that has not left
// its site. The response is BlockData or Unavailable.
type UnsentRequest struct {
	Version VersionKey
	ID      RequestID
	Stripes StripeMask
	// AcceptsBatch lets more blocks precede the response, with the ID BatchRequestID,
	// as long as all of them together are about as long as one plain block.
	AcceptsBatch bool
}

// Holdings tells a source that Blocks, in ascending order, exist outside its site.
type Holdings struct {
	Version VersionKey
	Blocks  []BlockIndex
}

// ManifestRequest asks for a manifest. The response is ManifestData, or nothing.
type ManifestRequest struct{ Version VersionKey }

// Reject tells a source that Block failed verification. The source verifies its
// own copy, and announces the block again if that copy is intact.
type Reject struct {
	Version VersionKey
	Block   BlockIndex
}

// Ping asks a source for a Pong.
type Ping struct{}

// Pong answers a Ping.
type Pong struct {
	// IsLossTolerant is true if the sender's congestion control keeps its rate under
	// random packet loss. The scheduler leaves it to its caller.
	IsLossTolerant bool
}

// Announcement carries a source's status and its new blocks, in ascending order.
type Announcement struct {
	Version VersionKey
	Status  Status
	// HeldCount includes the blocks that the source is copying from another version.
	HeldCount uint32
	Blocks    []BlockIndex
	// Sizes has an entry for each of Blocks, or is nil if all of them travel plain.
	Sizes []WireSize
}

// BlockData precedes the bytes of a block.
type BlockData struct {
	Version VersionKey
	ID      RequestID
	Block   BlockIndex
}

// ManifestData precedes the bytes of a manifest.
type ManifestData struct{ Version VersionKey }

// Unavailable answers a request that the source cannot serve.
type Unavailable struct {
	Version VersionKey
	ID      RequestID
}

func (Subscribe) isMessage()       {}
func (Unsubscribe) isMessage()     {}
func (BlockRequest) isMessage()    {}
func (UnsentRequest) isMessage()   {}
func (Holdings) isMessage()        {}
func (ManifestRequest) isMessage() {}
func (Reject) isMessage()          {}
func (Ping) isMessage()            {}
func (Pong) isMessage()            {}
func (Announcement) isMessage()    {}
func (BlockData) isMessage()       {}
func (ManifestData) isMessage()    {}
func (Unavailable) isMessage()     {}
