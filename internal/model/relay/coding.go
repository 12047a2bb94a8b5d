package relay

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/blockcoder"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/frame"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// CodingScope selects the connections on which blocks travel coded.
type CodingScope string

const (
	// CodingEverywhere is the default: every worker decodes.
	CodingEverywhere CodingScope = "everywhere"
	// CodingBetweenSites sends plain blocks between the workers of a site, so most of
	// them neither read the base nor decode. It is not the default because TLS on the
	// additional bytes costs as much CPU, and the site's network must carry the raw
	// size. Use it where reading the disk is the limit. See journal/coded-transfer.md.
	CodingBetweenSites CodingScope = "between_sites"
	// CodingOff sends and accepts only plain blocks. It suits a network that is faster
	// than the origins encode.
	CodingOff CodingScope = "off"
)

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (c *CodingScope) UnmarshalText(text []byte) error {
	*c = CodingScope(strings.ToLower(string(text)))
	return nil
}

// codedBlockData is a BlockData whose payload is coded against base, or alone if that is 0.
type codedBlockData struct {
	scheduler.BlockData
	base scheduler.VersionKey
}

// codingSession is the coding state of one connection. Each end that accepts coded
// blocks sends a frame with the digests of its bases, first and whenever they change.
type codingSession struct {
	isEnabled bool
	mayEncode bool
	// sentBases belongs to the connection's writer.
	sentBases *[]core.Digest
	// peerBases is nil if the peer accepts only plain blocks.
	peerBases atomic.Pointer[[]core.Digest]
}

func (s *Service) newCodingSession(conn *transport.Conn) *codingSession {
	// Between workers of a site, or origins of a site, bytes cost less than encoding.
	isCostly := conn.Peer.Site != s.site || conn.Peer.Role != s.role
	return &codingSession{
		isEnabled: s.config.Coding == CodingEverywhere || s.config.Coding == CodingBetweenSites && isCostly,
		mayEncode: isCostly,
	}
}

// refreshBases selects the desired versions against which this node can decode.
func (s *Service) refreshBases() {
	bases := s.coder.SelectBases(s.digests)
	if !slices.Equal(bases, *s.bases.Load()) {
		s.bases.Store(&bases)
	}
	if s.role != core.RoleWorker {
		return
	}
	// The most urgent version is the current one, which the site's other workers have as a base.
	for index, digest := range s.digests {
		s.scheduler.SetPlainOnly(scheduler.NewVersionKey(digest), index > 0 && !slices.Contains(bases, s.digests[0]))
	}
}

// prependBases puts a frame before encoded messages, unless the peer knows bases.
func (c *codingSession) prependBases(encoded []byte, bases *[]core.Digest) []byte {
	if !c.isEnabled || bases == c.sentBases {
		return encoded
	}
	c.sentBases = bases
	buffer := frame.AppendHeader(nil, typeBases, len(*bases)*core.DigestSize)
	for _, base := range *bases {
		buffer = append(buffer, base[:]...)
	}
	return append(buffer, encoded...)
}

func (c *codingSession) readBases(reader *frame.Reader, size int) error {
	if size%core.DigestSize != 0 || size > blockcoder.MaxBaseCount*core.DigestSize {
		return fmt.Errorf("%w: a list of bases has %d bytes, expected at most %d digests", scheduler.ErrProtocol, size, blockcoder.MaxBaseCount)
	}
	bases := make([]core.Digest, size/core.DigestSize)
	for index := range bases {
		if err := reader.ReadPayload(bases[index][:]); err != nil {
			return err
		}
	}
	c.peerBases.Store(&bases)
	return nil
}

// getReceiver describes the peer, if it accepts coded blocks.
func (c *codingSession) getReceiver() (receiver blockcoder.Receiver, acceptsCoding bool) {
	bases := c.peerBases.Load()
	if !c.isEnabled || bases == nil {
		return receiver, false
	}
	return blockcoder.Receiver{Bases: *bases, MayEncode: c.mayEncode}, true
}

// StoreCodedBlock is blockcoder.Coder.StoreBlock for a pushed block, which the service then forwards in the same coded form.
func (s *Service) StoreCodedBlock(target *store.Version, index int, base *store.Version, coded []byte) error {
	s.mutex.Lock()
	s.scheduler.SetWireSize(scheduler.NewVersionKey(target.Manifest().Digest()), scheduler.BlockIndex(index), len(coded))
	s.mutex.Unlock()
	return s.coder.StoreBlock(target, index, base, coded)
}
