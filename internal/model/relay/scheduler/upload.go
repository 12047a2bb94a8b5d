package scheduler

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// announcementInterval is the mean time between two announcements to a
	// subscriber in the same site. The jitter around it lets a block reach some
	// subscribers through others, which spreads the uploads.
	announcementInterval = 50 * time.Millisecond
	// remoteAnnouncementInterval is the same for a subscriber in another site,
	// where announcements count against the bandwidth cap.
	remoteAnnouncementInterval = 150 * time.Millisecond
	// MaxSubscriptionCount is the largest number of versions that one connection subscribes to.
	MaxSubscriptionCount = 1024
)

// ErrProtocol is the class of errors for messages that a correct peer never sends.
var ErrProtocol = errors.New("relay protocol violation")

// Subscriber is the remote end of an accepted connection.
type Subscriber struct {
	ID   SubscriberID
	Name core.NodeName
	// IsRemote is true if the subscriber is in another site.
	IsRemote bool
}

// feed is the source's side of a subscription. It may precede or outlive the version.
type feed struct {
	subscriber Subscriber
	key        VersionKey
	stripes    StripeMask
	// unannounced is sent once dueAt has passed.
	unannounced []BlockIndex
	dueAt       time.Duration
	// announcedStatus is the status in the last announcement.
	announcedStatus Status
	// acceptsOffers is false for a subscriber that would not spread a block through this site at once.
	acceptsOffers bool
	// lastOfferAt is the time of the last offerBlock.
	lastOfferAt time.Duration
	// hasOpenOffer is true from an offer, at openOfferAt, until the next request.
	hasOpenOffer bool
	openOfferAt  time.Duration
}

func (f *feed) coversBlock(v *version, block BlockIndex) bool {
	return f.key == v.key && f.stripes.containsBlock(block)
}

// HandleSubscriberMessage processes a message from subscriber. After an error
// the caller closes the connection.
func (s *Scheduler) HandleSubscriberMessage(now time.Duration, subscriber Subscriber, message Message) error {
	s.now = now
	switch message := message.(type) {
	case Ping:
		s.sendToSubscriber(subscriber.ID, Pong{})
	case Subscribe:
		return s.handleSubscribe(subscriber, message)
	case Unsubscribe:
		ended := s.findFeed(subscriber, message.Version)
		s.feeds = slices.DeleteFunc(s.feeds, func(f *feed) bool { return f == ended })
	case BlockRequest:
		if f := s.findFeed(subscriber, message.Version); f != nil {
			f.hasOpenOffer = false
		}
		s.serveBlock(subscriber, message)
	case UnsentRequest:
		s.handleUnsentRequest(subscriber, message)
	case Holdings:
		s.handleHoldings(message)
	case ManifestRequest:
		if v := s.findVersion(message.Version); v != nil && v.hasManifest {
			s.sendToSubscriber(subscriber.ID, ManifestData(message))
		}
	case Reject:
		s.handleReject(subscriber, message)
	default:
		return fmt.Errorf("%w: subscriber sent %T", ErrProtocol, message)
	}
	return nil
}

// HandleSubscriberDisconnected reports that an accepted connection has ended.
func (s *Scheduler) HandleSubscriberDisconnected(id SubscriberID) {
	s.feeds = slices.DeleteFunc(s.feeds, func(f *feed) bool { return f.subscriber.ID == id })
	s.deferredRequests = slices.DeleteFunc(s.deferredRequests, func(r deferredRequest) bool { return r.subscriber.ID == id })
}

func (s *Scheduler) findFeed(subscriber Subscriber, key VersionKey) *feed {
	for _, f := range s.feeds {
		if f.subscriber == subscriber && f.key == key {
			return f
		}
	}
	return nil
}

func (s *Scheduler) countFeeds(subscriber Subscriber) int {
	count := 0
	for _, f := range s.feeds {
		if f.subscriber == subscriber {
			count++
		}
	}
	return count
}

func (s *Scheduler) handleSubscribe(subscriber Subscriber, message Subscribe) error {
	f := s.findFeed(subscriber, message.Version)
	if f == nil {
		if s.countFeeds(subscriber) >= MaxSubscriptionCount {
			return fmt.Errorf("%w: more than %d subscriptions on one connection", ErrProtocol, MaxSubscriptionCount)
		}
		f = &feed{subscriber: subscriber, key: message.Version, acceptsOffers: s.topology.local.isWorkerWithoutDuty(subscriber.Name)}
		s.feeds = append(s.feeds, f)
	}
	v := s.findVersion(f.key)
	if v != nil {
		f.unannounced = slices.AppendSeq(f.unannounced, v.held.iterate(message.Stripes&^f.stripes))
	}
	f.stripes = message.Stripes
	s.flushFeed(f, v)
	return nil
}

func (s *Scheduler) handleReject(subscriber Subscriber, message Reject) {
	v, f := s.findVersion(message.Version), s.findFeed(subscriber, message.Version)
	if v != nil && f != nil && v.held.contains(message.Block) {
		// The next Tick announces it, which bounds the rate of retries.
		f.unannounced = append(f.unannounced, message.Block)
	}
}

func (s *Scheduler) serveBlock(subscriber Subscriber, message BlockRequest) {
	v := s.findVersion(message.Version)
	if v == nil || !v.held.contains(message.Block) {
		s.sendToSubscriber(subscriber.ID, Unavailable{Version: message.Version, ID: message.ID})
		return
	}
	s.sendToSubscriber(subscriber.ID, BlockData(message))
	if !subscriber.IsRemote {
		return
	}
	s.recordWideAreaBlock()
	if v.unsent.contains(message.Block) {
		v.markExported(message.Block)
		v.arrivals.exportedCount++
		s.flushDueFeeds()
	}
}

func isRemoteFeed(f *feed) bool { return f.subscriber.IsRemote }

func isLocalFeed(f *feed) bool { return !f.subscriber.IsRemote }

func (s *Scheduler) enqueueAnnouncement(v *version, block BlockIndex, isSelected func(*feed) bool) {
	for _, f := range s.feeds {
		if isSelected(f) && f.coversBlock(v, block) {
			f.unannounced = append(f.unannounced, block)
		}
	}
}

// flushDueFeeds announces changes of status and the last blocks of a version at
// once, and other blocks when they are due.
func (s *Scheduler) flushDueFeeds() {
	for _, v := range s.versions {
		s.releaseWithheldBlocks(v)
	}
	for _, f := range s.feeds {
		v := s.findVersion(f.key)
		isDue := len(f.unannounced) > 0 && (s.now >= f.dueAt || v != nil && v.isComplete())
		if isDue || s.getStatus(v, f.subscriber) != f.announcedStatus {
			s.flushFeed(f, v)
		}
	}
}

// getStatus returns the status of v, which may be nil, as subscriber sees it.
func (s *Scheduler) getStatus(v *version, subscriber Subscriber) Status {
	if v == nil {
		return Status{}
	}
	status := Status{Health: v.getHealth(s.now), HasManifest: v.hasManifest, HasYielded: v.hasYielded}
	if subscriber.IsRemote {
		status.UnsentStripes = v.unsent.getStripes() | v.getIncomingStripes()
	}
	return status
}

func (s *Scheduler) flushFeed(f *feed, v *version) {
	f.announcedStatus = s.getStatus(v, f.subscriber)
	announcement := Announcement{Version: f.key, Status: f.announcedStatus}
	if v != nil {
		announcement.HeldCount = uint32(v.held.countBlocks())
	}
	if len(f.unannounced) == 0 {
		s.sendToSubscriber(f.subscriber.ID, announcement)
		return
	}
	slices.Sort(f.unannounced)
	for announcement.Blocks = range slices.Chunk(slices.Compact(f.unannounced), MaxListedBlockCount) {
		s.sendToSubscriber(f.subscriber.ID, announcement)
	}
	interval := announcementInterval
	if f.subscriber.IsRemote {
		interval = remoteAnnouncementInterval
	}
	f.unannounced, f.dueAt = nil, s.now+interval/2+time.Duration(s.random.Int64N(int64(interval)))
}
