package origin

import (
	"math"
	"slices"
	"sync"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
)

// maxExchangedPushCount is the number of unregistered versions that origins exchange.
const maxExchangedPushCount = 16

// desiredVersions gives the relay the registered versions, those that are being pushed, and the orphans.
type desiredVersions struct {
	relay   *relay.Service
	store   *store.Store
	orphans orphanSet

	mutex sync.Mutex
	// state is nil until a control node has sent one.
	state *controlv1.DesiredState
	// pushed has stored, unregistered versions, the latest push first.
	pushed []core.Digest
	// relayedOrphans are the orphans that the relay was last given.
	relayedOrphans []core.Digest
}

func (d *desiredVersions) setState(state *controlv1.DesiredState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state = state
	d.directRelayLocked()
}

func (d *desiredVersions) addPush(digest core.Digest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.orphans.clearDiscardBefore(digest, math.MaxUint64)
	if !slices.Contains(d.pushed, digest) {
		d.pushed = append([]core.Digest{digest}, d.pushed[:min(len(d.pushed), maxExchangedPushCount-1)]...)
		d.directRelayLocked()
	}
}

func (d *desiredVersions) setOrphans(state *controlv1.DesiredState, digests []core.Digest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.orphans.replaceDigests(state, digests)
	if current, _ := d.orphans.listDigests(d.state); !slices.Equal(current, d.relayedOrphans) {
		d.directRelayLocked()
	}
}

// dropDiscardedCopy must follow the deletion of a copy at an operator's request.
func (d *desiredVersions) dropDiscardedCopy(digest core.Digest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.orphans.markDiscarded(digest, d.state.GetLogIndex())
	d.directRelayLocked()
}

// dropRemovedPushes must follow each removal, or the relay fetches the version again.
func (d *desiredVersions) dropRemovedPushes() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if slices.ContainsFunc(d.pushed, d.isRemoved) {
		d.directRelayLocked()
	}
}

func (d *desiredVersions) isRemoved(digest core.Digest) bool {
	_, isStored := d.store.Lookup(digest)
	return !isStored
}

func (d *desiredVersions) directRelayLocked() {
	if d.state == nil {
		return
	}
	isRegistered := collectRegisteredDigests(d.state.GetRegistry())
	d.pushed = slices.DeleteFunc(d.pushed, func(digest core.Digest) bool { return isRegistered[digest] || d.isRemoved(digest) })
	digests := append([]core.Digest{controlapi.GetDigest(d.state.GetCurrent()), controlapi.GetDigest(d.state.GetTarget())}, d.pushed...)
	for _, version := range controlapi.ListVersionsByUrgency(d.state) {
		digests = append(digests, controlapi.GetDigest(version))
	}
	d.relayedOrphans, _ = d.orphans.listDigests(d.state)
	d.relay.SetDesiredState(relay.DesiredState{
		Members:            controlapi.ListMembers(d.state.GetRegistry()),
		Digests:            append(digests, d.relayedOrphans...),
		SiteBandwidthLimit: units.Bandwidth(d.state.GetSiteBandwidthLimit()),
	})
}
