package relay

import (
	"errors"
	"fmt"
	"slices"
	"time"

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
}

func (r *receiver) receiveMessages() error {
	for {
		message, payloadSize, err := r.reader.readMessage()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case scheduler.BlockData:
			err = buffers.UseBuffer(payloadSize, func(data []byte) error { return r.receiveBlock(message, data) })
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
		if _, isResponse := message.(scheduler.Unavailable); isResponse {
			r.connection.requestCount--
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

func (r *receiver) receiveBlock(message scheduler.BlockData, data []byte) error {
	s := r.source.service
	receipt := scheduler.BlockReceipt{BlockData: message, ByteCount: len(data), Outcome: scheduler.BlockWriteFailed}
	if v := s.getVersion(message.Version); v.stored != nil {
		if blockCount := v.manifest.BlockCount(); int(message.Block) >= blockCount {
			return fmt.Errorf("%w: block index %d, expected less than %d", scheduler.ErrProtocol, message.Block, blockCount)
		}
		block, err := v.manifest.Algorithm().ReadBlock(data, r.newSegmentReader(message, len(data)))
		if err != nil {
			return err
		}
		receipt.Outcome = r.storeBlock(v.stored, int(message.Block), block)
	} else if err := r.readPayload(message, data); err != nil {
		return err
	}
	r.source.updateIfOpen(r.connection, func(now time.Duration) {
		r.connection.requestCount--
		s.scheduler.HandleBlock(now, r.source.member.Name, receipt)
	})
	return nil
}

func (r *receiver) storeBlock(stored *store.Version, index int, block manifest.HashedBlock) scheduler.BlockOutcome {
	s := r.source.service
	if stored.HasBlock(index) {
		s.metrics.duplicateBytes.Add(float64(len(block.Bytes())))
		return scheduler.BlockStored
	}
	switch err := stored.WriteHashedBlock(index, block); {
	case err == nil:
		return scheduler.BlockStored
	case errors.Is(err, store.ErrCorrupt):
		s.metrics.corruptBlocks.Inc()
		s.logger.Warn("peer sent a corrupt block", "peer", r.source.member.Name, "digest", stored.Manifest().Digest(), "block", index)
		return scheduler.BlockCorrupt
	default:
		// The store keeps the error, and GetProgress reports it.
		return scheduler.BlockWriteFailed
	}
}
