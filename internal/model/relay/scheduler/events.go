package scheduler

import (
	"fmt"
	"iter"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// BlockOutcome is the result of verifying and storing a received block.
type BlockOutcome uint8

const (
	// BlockStored means that the block is verified and written.
	BlockStored BlockOutcome = iota
	// BlockCorrupt means that the bytes did not match the manifest.
	BlockCorrupt
	// BlockWriteFailed means that the local disk refused the block.
	BlockWriteFailed
	// BlockUndecodable means that the source sent the right bytes, but the local base is unusable.
	BlockUndecodable
)

// BlockReceipt describes a received block.
type BlockReceipt struct {
	BlockData
	// ByteCount is the length of the payload on the wire.
	ByteCount int
	Outcome   BlockOutcome
}

// HandleSourceConnected reports that the connection to source is established.
func (s *Scheduler) HandleSourceConnected(now time.Duration, source core.NodeName) {
	s.now = now
	if p := s.peers.findPeer(source); p != nil {
		s.peers.handleConnected(p)
		for d, sub := range s.iterateSubscriptions(p) {
			s.sendToSource(p, Subscribe{Version: d.replica.key, Stripes: sub.stripes})
		}
	}
}

// HandleSourceDisconnected reports that the connection to source, or a dial, failed.
func (s *Scheduler) HandleSourceDisconnected(now time.Duration, source core.NodeName) {
	s.now = now
	if p := s.peers.findPeer(source); p != nil {
		s.peers.resetPeer(p)
	}
}

// HandleSourceMessage processes an Announcement, Unavailable or Pong from source.
// Any other message, such as a ManifestData whose payload is still arriving,
// only shows that source is responsive.
func (s *Scheduler) HandleSourceMessage(now time.Duration, source core.NodeName, message Message) {
	s.now = now
	p := s.peers.findPeer(source)
	if p == nil {
		return
	}
	p.recordActivity(now)
	switch message := message.(type) {
	case Pong:
		p.recordPong(now)
	case Announcement:
		if v := s.findVersion(message.Version); v != nil && v.download != nil {
			v.download.handleAnnouncement(p, message, v.getHealth())
		}
	case Unavailable:
		if d := s.findDownload(message.Version); d != nil {
			d.handleUnavailable(p, message.ID)
		}
	}
}

// HandleBlock processes a block from source.
func (s *Scheduler) HandleBlock(now time.Duration, source core.NodeName, receipt BlockReceipt) {
	s.now = now
	p, v := s.peers.findPeer(source), s.findVersion(receipt.Version)
	if p != nil && v != nil && int(receipt.Block) < v.blockCount {
		p.recordActivity(now)
		v.handleBlock(p, receipt)
	}
}

// HandleSubscriberMessage processes a message from subscriber. After an error
// the caller closes the connection.
func (s *Scheduler) HandleSubscriberMessage(now time.Duration, subscriber Subscriber, message Message) error {
	s.now = now
	switch message := message.(type) {
	case Ping:
		s.sendToSubscriber(subscriber.ID, Pong{})
	case Subscribe:
		return s.announcer.addFeed(subscriber, message, s.findVersion(message.Version))
	case Unsubscribe:
		s.announcer.removeFeed(subscriber, message.Version)
	case BlockRequest:
		s.announcer.recordRequest(subscriber, message.Version)
		if v := s.findVersion(message.Version); v != nil && v.held.contains(message.Block) {
			v.exporter.sendBlock(subscriber, message.ID, message.Block)
		} else {
			s.sendToSubscriber(subscriber.ID, Unavailable{Version: message.Version, ID: message.ID})
		}
	case UnsentRequest:
		if v := s.findVersion(message.Version); v != nil {
			v.exporter.enqueueRequest(subscriber, message)
			v.flushUploads()
		} else {
			s.sendToSubscriber(subscriber.ID, Unavailable{Version: message.Version, ID: message.ID})
		}
	case Holdings:
		if v := s.findVersion(message.Version); v != nil {
			v.exporter.markExported(message.Blocks...)
		}
	case ManifestRequest:
		if v := s.findVersion(message.Version); v != nil && v.hasManifest {
			s.sendToSubscriber(subscriber.ID, ManifestData(message))
		}
	case Reject:
		s.announcer.announceAgain(subscriber, message)
	default:
		return fmt.Errorf("%w: subscriber sent %T", ErrProtocol, message)
	}
	return nil
}

// HandleFailedUpload reports that a subscriber was refused a held block, or got a corrupt one, and so has forgotten its
// announcement. The block is announced again, because the store may restore it before any SetInventory shows the loss.
func (s *Scheduler) HandleFailedUpload(key VersionKey, block BlockIndex) {
	if v := s.findVersion(key); v != nil && v.held.contains(block) {
		s.announcer.repeatAnnouncement(v, block)
	}
}

// HandleSubscriberDisconnected reports that an accepted connection has ended.
func (s *Scheduler) HandleSubscriberDisconnected(id SubscriberID) {
	s.announcer.removeSubscriber(id)
	for _, v := range s.versions {
		v.exporter.removeSubscriber(id)
	}
}

func (s *Scheduler) iterateSubscriptions(p *peer) iter.Seq2[*download, *subscription] {
	return func(yield func(*download, *subscription) bool) {
		for _, v := range s.versions {
			if v.download == nil {
				continue
			}
			if sub := v.download.subscriptions.find(p); sub != nil && !yield(v.download, sub) {
				return
			}
		}
	}
}

func (s *Scheduler) resetSubscriptions(p *peer) {
	for d, sub := range s.iterateSubscriptions(p) {
		d.resetSubscription(sub)
	}
}
