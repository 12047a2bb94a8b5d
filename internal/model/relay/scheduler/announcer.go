package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// announcementInterval is the mean time between two announcements to a
	// subscriber in the same site. The jitter around it lets a block reach some
	// subscribers through others, which spreads the uploads.
	announcementInterval = TickInterval
	// remoteAnnouncementInterval is the same for a subscriber in another site,
	// where announcements count against the bandwidth cap.
	remoteAnnouncementInterval = 3 * TickInterval
	// MaxSubscriptionCount is the largest number of versions that one connection subscribes to.
	MaxSubscriptionCount = 1024
)

// Subscriber is the remote end of an accepted connection.
type Subscriber struct {
	ID   SubscriberID
	Name core.NodeName
	// IsRemote is true if the subscriber is in another site.
	IsRemote bool
}

// feed is the source's side of a subscription.
type feed struct {
	subscriber Subscriber
	key        VersionKey
	// version is nil while this node does not desire key.
	version *version
	stripes StripeMask
	// unannounced is sent once dueAt has passed.
	unannounced []BlockIndex
	dueAt       time.Duration
	// announcedStatus is the status in the last announcement.
	announcedStatus Status
	offload         offloadQueue
}

func (f *feed) coversBlock(v *version, block BlockIndex) bool {
	return f.version == v && f.stripes.containsBlock(block)
}

// adaptStatus returns the part of status that concerns the subscriber.
func (f *feed) adaptStatus(status Status) Status {
	status.UnsentStripes &= f.stripes
	if !f.subscriber.IsRemote || status.UnsentStripes == 0 {
		status.UnsentStripes, status.IsAwaitingOrigin = 0, false
	}
	return status
}

// announcer tells subscribers of this node's status and blocks.
type announcer struct {
	*environment
	feeds []*feed
}

func (a *announcer) findFeed(subscriber Subscriber, key VersionKey) *feed {
	for _, f := range a.feeds {
		if f.subscriber.ID == subscriber.ID && f.key == key {
			return f
		}
	}
	return nil
}

func (a *announcer) countFeeds(subscriber Subscriber) (count int) {
	for _, f := range a.feeds {
		if f.subscriber.ID == subscriber.ID {
			count++
		}
	}
	return count
}

// addFeed creates or updates a feed of v, which may be nil.
func (a *announcer) addFeed(subscriber Subscriber, message Subscribe, v *version) error {
	f := a.findFeed(subscriber, message.Version)
	if f == nil {
		if a.countFeeds(subscriber) >= MaxSubscriptionCount {
			return fmt.Errorf("%w: more than %d subscriptions on one connection", ErrProtocol, MaxSubscriptionCount)
		}
		f = &feed{subscriber: subscriber, key: message.Version, version: v}
		f.offload.acceptsOffers = a.topology.local.isWorkerWithoutRole(subscriber.Name)
		a.feeds = append(a.feeds, f)
	}
	if v != nil {
		f.unannounced = slices.AppendSeq(f.unannounced, v.held.selectStripes(message.Stripes&^f.stripes).iterate(0))
	}
	f.stripes = message.Stripes
	a.flushFeed(f)
	return nil
}

func (a *announcer) removeFeed(subscriber Subscriber, key VersionKey) {
	ended := a.findFeed(subscriber, key)
	a.feeds = slices.DeleteFunc(a.feeds, func(f *feed) bool { return f == ended })
}

func (a *announcer) removeSubscriber(id SubscriberID) {
	a.feeds = slices.DeleteFunc(a.feeds, func(f *feed) bool { return f.subscriber.ID == id })
}

// setVersion makes v, or nil once the node no longer desires key, the version of the feeds of key.
func (a *announcer) setVersion(key VersionKey, v *version) {
	for _, f := range a.feeds {
		if f.key != key {
			continue
		}
		f.version, f.unannounced, f.offload.withheld = v, nil, nil
		if v == nil {
			a.flushFeed(f)
		}
	}
}

func (a *announcer) applyMembership() {
	for _, f := range a.feeds {
		f.offload.acceptsOffers = a.topology.local.isWorkerWithoutRole(f.subscriber.Name)
	}
}

// announceAgain leaves the announcement to the next Tick, which bounds the rate of retries.
func (a *announcer) announceAgain(subscriber Subscriber, message Reject) {
	if f := a.findFeed(subscriber, message.Version); f != nil && f.version != nil && f.version.held.contains(message.Block) {
		f.unannounced = append(f.unannounced, message.Block)
	}
}

// repeatAnnouncement is announceAgain for every subscriber.
func (a *announcer) repeatAnnouncement(v *version, block BlockIndex) {
	for _, f := range a.feeds {
		if f.coversBlock(v, block) {
			f.unannounced = append(f.unannounced, block)
		}
	}
}

// announceBlock queues the announcements of a new block.
func (a *announcer) announceBlock(v *version, block BlockIndex) {
	for _, f := range a.feeds {
		switch {
		case !f.coversBlock(v, block):
		case !f.subscriber.IsRemote && a.isOffloading():
			f.offload.withholdBlock(a.now, block)
		default:
			f.unannounced = append(f.unannounced, block)
		}
	}
}

// offerBlock announces a withheld block at once to the local subscriber whose last
// offer is oldest, or to all if none accepts an offer.
func (a *announcer) offerBlock(v *version, block BlockIndex) {
	if !a.isOffloading() {
		return
	}
	recipients := slices.DeleteFunc(slices.Clone(a.feeds), func(f *feed) bool { return f.subscriber.IsRemote || !f.coversBlock(v, block) })
	accepting := slices.DeleteFunc(slices.Clone(recipients), func(f *feed) bool { return !f.offload.canOffer(a.now) })
	if len(accepting) > 0 {
		selected := slices.MinFunc(accepting, func(x, y *feed) int { return cmp.Compare(x.offload.lastOfferAt, y.offload.lastOfferAt) })
		selected.offload.recordOffer(a.now)
		recipients = []*feed{selected}
	}
	for _, f := range recipients {
		f.unannounced = append(f.unannounced, block)
		a.flushFeed(f)
	}
}

// recordRequest matches subscriber by name, because requests may arrive on any of its connections.
func (a *announcer) recordRequest(subscriber Subscriber, key VersionKey) {
	for _, f := range a.feeds {
		if f.offload.hasOpenOffer && f.key == key && f.subscriber.Name == subscriber.Name {
			f.offload.hasOpenOffer = false
		}
	}
}

// flushDueFeeds announces changes of status and the last blocks of v at once, and
// other blocks when they are due.
func (a *announcer) flushDueFeeds(v *version) {
	status, isComplete := v.getStatus(), v.isComplete()
	for _, f := range a.feeds {
		if f.version != v {
			continue
		}
		f.unannounced = f.offload.appendDueBlocks(f.unannounced, a.now, isComplete)
		// This field can change with every block, so it waits for the next announcement.
		status.IsAwaitingOrigin = f.announcedStatus.IsAwaitingOrigin
		if len(f.unannounced) > 0 && (a.now >= f.dueAt || isComplete) || f.adaptStatus(status) != f.announcedStatus {
			a.flushFeed(f)
		}
	}
}

func (a *announcer) flushFeed(f *feed) {
	announcement, v := Announcement{Version: f.key}, f.version
	if v != nil {
		announcement.Status, announcement.HeldCount = f.adaptStatus(v.getStatus()), uint32(v.countSecuredBlocks())
	}
	f.announcedStatus = announcement.Status
	if len(f.unannounced) == 0 {
		a.sendToSubscriber(f.subscriber.ID, announcement)
		return
	}
	slices.Sort(f.unannounced)
	for announcement.Blocks = range slices.Chunk(slices.Compact(f.unannounced), MaxListedBlockCount) {
		announcement.Sizes = v.listWireSizes(announcement.Blocks)
		a.sendToSubscriber(f.subscriber.ID, announcement)
	}
	interval := announcementInterval
	if f.subscriber.IsRemote {
		interval = remoteAnnouncementInterval
	}
	f.unannounced, f.dueAt = nil, a.now+interval/2+time.Duration(a.random.Int64N(int64(interval)))
}
