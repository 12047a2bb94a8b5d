package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/blockcoder"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	// subscriberTimeout is the silence after which an accepted connection is closed.
	subscriberTimeout = 12 * scheduler.KeepaliveInterval
	// segmentBytes is the unit in which a block is read from the disk.
	segmentBytes = 128 << 10
)

// serveSubscriber answers the requests on an accepted connection.
func (s *Service) serveSubscriber(ctx context.Context, conn *transport.Conn) {
	queue := newOutbox(conn)
	subscriber := scheduler.Subscriber{Name: conn.Peer.Name, IsRemote: conn.Peer.Site != s.site}
	s.update(func(time.Duration) {
		s.lastSubscriberID++
		subscriber.ID = s.lastSubscriberID
		s.subscribers[subscriber.ID] = queue
		if src := s.sources[conn.Peer.Name]; src != nil && len(src.connections) == 0 {
			src.redial.Notify()
		}
	})
	err := s.runConnection(ctx, conn, queue, func(reader *messageReader) error {
		for {
			if err := conn.SetReadDeadline(time.Now().Add(subscriberTimeout)); err != nil {
				return err
			}
			if err := s.receiveFromSubscriber(reader, subscriber, conn.Peer); err != nil {
				return err
			}
		}
	})
	s.logDisconnection(conn.Peer.Name, err)
	s.update(func(time.Duration) {
		delete(s.subscribers, subscriber.ID)
		s.scheduler.HandleSubscriberDisconnected(subscriber.ID)
	})
}

func (s *Service) logDisconnection(peer core.NodeName, err error) {
	log := s.logger.Debug
	if errors.Is(err, scheduler.ErrProtocol) {
		log = s.logger.Warn
	}
	log("relay connection ended", "peer", peer, "error", err)
}

func (s *Service) receiveFromSubscriber(reader *messageReader, subscriber scheduler.Subscriber, peer pki.Identity) error {
	message, _, err := reader.readMessage()
	if err != nil {
		return err
	}
	if !s.mayFetch(peer) {
		return fmt.Errorf("node %s is not registered", subscriber.Name)
	}
	if reject, isReject := message.(scheduler.Reject); isReject {
		if isIntact := s.verifyRejectedBlock(reject); !isIntact {
			s.update(func(time.Duration) { s.scheduler.HandleFailedUpload(reject.Version, reject.Block) })
			return nil
		}
	}
	s.update(func(now time.Duration) { err = s.scheduler.HandleSubscriberMessage(now, subscriber, message) })
	return err
}

// verifyRejectedBlock reports whether the stored copy of a block is intact. The
// store marks a corrupt one as missing, and the next tick fetches it again.
func (s *Service) verifyRejectedBlock(reject scheduler.Reject) bool {
	v := s.getVersion(reject.Version)
	if v.stored == nil || int(reject.Block) >= v.manifest.BlockCount() {
		return false
	}
	s.coder.HandleRejection(v.stored, int(reject.Block))
	err := v.stored.VerifyBlock(int(reject.Block))
	if err != nil {
		s.tickRequested.Notify()
	}
	return err == nil
}

func (s *Service) writePayload(writer countingStream, message scheduler.Message, coding *codingSession) error {
	switch message := message.(type) {
	case scheduler.BlockData:
		return s.writeBlock(writer, message, coding)
	case scheduler.ManifestData:
		return s.writeManifest(writer, message)
	default:
		return fmt.Errorf("message %T has no payload", message)
	}
}

func (s *Service) writeManifest(writer countingStream, message scheduler.ManifestData) error {
	v := s.getVersion(message.Version)
	if v.manifest == nil {
		return nil
	}
	return writer.writeFrames(appendMessage(nil, message, len(v.manifest.Bytes())), v.manifest.Bytes())
}

func (s *Service) writeBlock(writer countingStream, message scheduler.BlockData, coding *codingSession) error {
	stored, index := s.getVersion(message.Version).stored, int(message.Block)
	if stored == nil {
		return s.writeUnavailable(writer, message)
	}
	if receiver, acceptsCoding := coding.getReceiver(); acceptsCoding {
		err := s.coder.SendBlock(stored, index, receiver, func(base core.Digest, coded *io.SectionReader) error {
			return streamPayload(writer, codedBlockData{BlockData: message, base: scheduler.NewVersionKey(base)}, int(coded.Size()), segmentBytes,
				func(offset int, segment []byte) error {
					_, err := coded.ReadAt(segment, int64(offset))
					return err
				})
		})
		if !errors.Is(err, blockcoder.ErrNotCoded) && !errors.Is(err, errUnreadable) {
			return err
		}
	}
	readBytes := segmentBytes
	if stored.IsLogged(index) {
		readBytes = stored.Manifest().BlockSize()
	}
	err := streamPayload(writer, message, stored.Manifest().BlockLength(index), readBytes,
		func(offset int, segment []byte) error { return stored.ReadBlockAt(index, offset, segment) })
	if errors.Is(err, errUnreadable) {
		return s.writeUnavailable(writer, message)
	}
	return err
}

// errUnreadable means that nothing was written, so the connection is still usable.
var errUnreadable = errors.New("the start of the payload is unreadable")

// streamPayload copies a payload from the disk to writer in segments of readBytes. It does not
// hash the payload: the receiver does. The frame header stays out of the buffer,
// because the kernel's copy is slow if it is not aligned with the file's pages.
func streamPayload(writer countingStream, message scheduler.Message, length, readBytes int, readSegment func(offset int, segment []byte) error) error {
	header, buffer := appendMessage(nil, message, length), buffers.GetBuffer(min(length, readBytes))
	defer buffers.PutBuffer(buffer)
	for offset := 0; offset < length; header = nil {
		segment := buffer[:min(len(buffer), length-offset)]
		if err := readSegment(offset, segment); err != nil {
			if offset == 0 {
				return errUnreadable
			}
			return fmt.Errorf("read the payload of %+v at offset %d: %w", message, offset, err)
		}
		if err := writer.writeFrames(header, segment); err != nil {
			return err
		}
		offset += len(segment)
	}
	return nil
}

func (s *Service) writeUnavailable(writer countingStream, message scheduler.BlockData) error {
	s.update(func(time.Duration) { s.scheduler.HandleFailedUpload(message.Version, message.Block) })
	return writer.writeFrames(appendMessage(nil, scheduler.Unavailable{Version: message.Version, ID: message.ID}, 0), nil)
}
