// Package statefeed passes a router's desired state to the workers of its site.
//
// It encodes each state at most once in each form, and needs no lock of the dispatcher. A worker gets
// its view of the registry (package workerview) when its link opens, and afterward deltas. No worker gets the valid API keys.
package statefeed

import (
	"cmp"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/controlapi/workerview"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Link carries states to one worker, in order. It must not block, or modify encoded.
type Link interface {
	SendEncodedState(encoded []byte)
}

// Feed is safe for concurrent use. Its zero value, with any Site, has no state.
type Feed struct {
	Site core.SiteName

	mutex sync.Mutex
	// registry is the workers' form of the latest one.
	registry *controlv1.Registry
	// encodeWhole returns the latest state with registry. It is nil before the first state.
	encodeWhole   func() []byte
	subscriptions map[*Subscription]struct{}
}

// Subscription connects one link to a Feed.
type Subscription struct {
	feed           *Feed
	link           Link
	clusterVersion atomic.Uint32
}

// Publish queues desired on every link, so that it precedes each later request.
func (f *Feed) Publish(desired *controlv1.DesiredState) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var delta *controlv1.RegistryDelta
	base := f.registry
	if base == nil || base.GetLogIndex() != desired.GetRegistry().GetLogIndex() {
		f.registry = workerview.SelectMembers(cmp.Or(desired.GetRegistry(), &controlv1.Registry{}), f.Site)
		f.registry.Access = controlapi.ExtractRevocations(f.registry.GetAccess())
		delta = registrydelta.Compute(base, f.registry)
	}
	f.encodeWhole = newEncoder(desired, f.registry, nil)
	encodeUpdate := newEncoder(desired, nil, delta)
	for subscription := range f.subscriptions {
		if delta == nil || base != nil && registrydelta.IsSupported(subscription.clusterVersion.Load()) {
			subscription.link.SendEncodedState(encodeUpdate())
		} else {
			subscription.link.SendEncodedState(f.encodeWhole())
		}
	}
}

func newEncoder(desired *controlv1.DesiredState, registry *controlv1.Registry, delta *controlv1.RegistryDelta) func() []byte {
	return sync.OnceValue(func() []byte {
		message := controlapi.CloneShallow(desired)
		message.Registry, message.RegistryDelta, message.FleetAssignments = registry, delta, nil
		// Equal bytes from all routers let a worker decode the state once.
		encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // Only invalid UTF-8 fails, and the state was decoded before.
		return encoded
	})
}

// Subscribe sends the latest state to link, and each later one until Cancel.
func (f *Feed) Subscribe(link Link) *Subscription {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.subscriptions == nil {
		f.subscriptions = map[*Subscription]struct{}{}
	}
	subscription := &Subscription{feed: f, link: link}
	f.subscriptions[subscription] = struct{}{}
	if f.encodeWhole != nil {
		link.SendEncodedState(f.encodeWhole())
	}
	return subscription
}

// SetClusterVersion records the highest version that the worker supports. Until then, it gets each registry whole.
func (s *Subscription) SetClusterVersion(version uint32) { s.clusterVersion.Store(version) }

// Cancel ends the subscription.
func (s *Subscription) Cancel() {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	delete(s.feed.subscriptions, s)
}
