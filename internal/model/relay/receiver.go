package relay

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/blockcoder"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	// tlsRecordBytes is the smallest amount of a long payload that can arrive at once.
	tlsRecordBytes = 16 << 10
	// activityReportInterval is the shortest time between two reports during one payload.
	activityReportInterval = 200 * time.Millisecond
)

// receiver reads one connection to a source. It verifies and stores blocks in
// its own goroutine, so a slow disk slows the sender through TCP.
type receiver struct {
	source     *source
	connection *sourceConnection
	conn       *transport.Conn
	reader     *messageReader
	decoders   sync.WaitGroup
}

func (r *receiver) receiveMessages() error {
	defer r.decoders.Wait()
	for {
		message, payloadSize, err := r.reader.readMessage()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case scheduler.BlockData:
			err = buffers.UseBuffer(payloadSize, func(data []byte) error { return r.receiveBlock(message, data) })
		case codedBlockData:
			err = r.receiveCodedBlock(message, payloadSize)
		case scheduler.ManifestData:
			err = r.receiveManifest(message, payloadSize)
		case scheduler.Announcement, scheduler.Pong, scheduler.Unavailable:
			r.reportMessage(message)
		default:
			err = fmt.Errorf("%w: source sent %T", scheduler.ErrProtocol, message)
		}
		if err != nil {
			return err
		}
	}
}

func (r *receiver) reportMessage(message scheduler.Message) {
	r.source.updateIfOpen(r.connection, func(now time.Duration) {
		switch message := message.(type) {
		case scheduler.Unavailable:
			r.source.completeRequest(now, r.connection, message.ID)
		case scheduler.Pong:
			r.source.isLossTolerant = message.IsLossTolerant
		}
		r.source.service.scheduler.HandleSourceMessage(now, r.source.member.Name, message)
	})
}

// newSegmentReader returns a function that reads the next segment of a payload of
// remainingBytes. Between segments it reports that the source is responsive,
// because a long payload delays the answer to a ping.
func (r *receiver) newSegmentReader(message scheduler.Message, remainingBytes int) func(segment []byte) error {
	reportedAt := time.Now()
	return func(segment []byte) error {
		remainingBytes -= len(segment)
		r.conn.ExpectBytes(remainingBytes)
		err := r.reader.ReadPayload(segment)
		if err == nil && time.Since(reportedAt) > activityReportInterval {
			r.reportMessage(message)
			reportedAt = time.Now()
		}
		return err
	}
}

func (r *receiver) readPayload(message scheduler.Message, payload []byte) error {
	readSegment := r.newSegmentReader(message, len(payload))
	for segment := range slices.Chunk(payload, tlsRecordBytes) {
		if err := readSegment(segment); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) receiveManifest(message scheduler.ManifestData, size int) error {
	encoded := make([]byte, size)
	if err := r.readPayload(message, encoded); err != nil {
		return err
	}
	s := r.source.service
	if v := s.getVersion(message.Version); !v.digest.IsZero() && v.manifest == nil {
		if err := s.acceptManifest(v.digest, encoded); err != nil {
			return fmt.Errorf("%w: %w", scheduler.ErrProtocol, err)
		}
	}
	return nil
}

// findTarget returns the version of a block, or nil if it is not staged.
func (r *receiver) findTarget(message scheduler.BlockData) (*store.Version, error) {
	stored := r.source.service.getVersion(message.Version).stored
	if stored != nil && int(message.Block) >= stored.Manifest().BlockCount() {
		return nil, fmt.Errorf("%w: block index %d, expected less than %d", scheduler.ErrProtocol, message.Block, stored.Manifest().BlockCount())
	}
	return stored, nil
}

func (r *receiver) receiveBlock(message scheduler.BlockData, data []byte) error {
	target, err := r.findTarget(message)
	if err != nil {
		return err
	}
	var algorithm manifest.Algorithm
	if target != nil {
		algorithm = target.Manifest().Algorithm()
	}
	block, err := algorithm.ReadBlock(data, r.newSegmentReader(message, len(data)))
	if err == nil {
		r.storeBlock(target, message, len(data), func() error { return target.WriteHashedBlock(int(message.Block), block) })
	}
	return err
}

// receiveCodedBlock decodes in another goroutine, because one connection can carry
// the work of many cores.
func (r *receiver) receiveCodedBlock(message codedBlockData, size int) error {
	s := r.source.service
	target, err := r.findTarget(message.BlockData)
	if err != nil {
		return err
	}
	coded := buffers.GetBuffer(size)
	if err := r.readPayload(message.BlockData, coded); err != nil {
		return err
	}
	s.decoderSlots <- struct{}{}
	r.decoders.Go(func() {
		r.storeBlock(target, message.BlockData, size, func() error {
			base := s.getVersion(message.base).stored
			if base == nil && message.base != 0 {
				return blockcoder.ErrBase
			}
			return s.coder.StoreBlock(target, int(message.Block), base, coded)
		})
		buffers.PutBuffer(coded)
		<-s.decoderSlots
	})
	return nil
}

// storeBlock calls write if target needs the block, and reports the outcome.
func (r *receiver) storeBlock(target *store.Version, message scheduler.BlockData, wireBytes int, write func() error) {
	s, sender := r.source.service, r.source.member
	receipt := scheduler.BlockReceipt{BlockData: message, ByteCount: wireBytes, Outcome: scheduler.BlockStored}
	if target == nil {
		receipt.Outcome = scheduler.BlockWriteFailed
	} else {
		receipt.Outcome = r.classifyWriteError(s.writeIfMissing(storedBlock{target, int(message.Block)}, wireBytes, write))
	}
	r.source.updateIfOpen(r.connection, func(now time.Duration) {
		if v := s.versions[message.Version]; v != nil && (sender.Site != s.site || sender.Role == core.RoleOrigin) {
			v.wireBytes += int64(wireBytes)
		}
		if receipt.Outcome != scheduler.BlockStored {
			s.refreshBases()
		}
		r.source.completeRequest(now, r.connection, message.ID)
		s.scheduler.HandleBlock(now, sender.Name, receipt)
	})
}

type storedBlock struct {
	version *store.Version
	index   int
}

// writeIfMissing counts a received copy of block as new or duplicate, and calls write
// unless the store has it. A concurrent copy is written too, because the first may be corrupt.
func (s *Service) writeIfMissing(block storedBlock, wireBytes int, write func() error) error {
	_, isConcurrent := s.blocksBeingWritten.LoadOrStore(block, nil)
	defer s.blocksBeingWritten.Delete(block)
	isStored, counter := block.version.HasBlock(block.index), s.metrics.newBytes
	if isStored || isConcurrent {
		counter = s.metrics.duplicateBytes
	}
	counter.Add(float64(wireBytes))
	if isStored {
		return nil
	}
	return write()
}

func (r *receiver) classifyWriteError(err error) scheduler.BlockOutcome {
	s := r.source.service
	switch {
	case err == nil:
		return scheduler.BlockStored
	case errors.Is(err, blockcoder.ErrBase):
		return scheduler.BlockUndecodable
	case errors.Is(err, store.ErrCorrupt):
		s.metrics.corruptBlocks.Inc()
		s.logger.Warn("peer sent a corrupt block", "peer", r.source.member.Name, "error", err)
		return scheduler.BlockCorrupt
	default:
		// The store keeps the error, and GetProgress reports it.
		return scheduler.BlockWriteFailed
	}
}
