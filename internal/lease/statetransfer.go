package lease

import (
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

// searchWidth is how many recorded routers a router without a state asks at once.
const searchWidth = 4

// observePeer records that peer runs, and makes it the source of the next fetch if its state is newer.
func (h *Holder) observePeer(now clock.Reading, peer core.Member, stateIndex uint64) {
	h.peers.heardUntil[heardPeer{peer.Name, peer.Site}] = now.Boot.Add(witness.MaxExtension)
	if stateIndex > h.stateIndex {
		h.peers.stateSource, h.peers.sourceIndex = peer, stateIndex
	}
}

// startFetch asks one peer for its state. However many peers announce a state, it is transferred about once.
func (h *Holder) startFetch(now clock.Reading) []WitnessCall {
	if h.peers.sourceIndex <= h.stateIndex || !h.peers.nextFetch.HasPassed(now) {
		return nil
	}
	h.peers.sourceIndex, h.peers.nextFetch = 0, clock.Deadline{Start: now, Duration: h.interval}
	request := h.newWitnessRequest()
	request.Operation = &controlv1.CallWitnessRequest_FetchState{FetchState: &controlv1.FetchStateRequest{RegistryIndex: h.desired.GetRegistry().GetLogIndex()}}
	return []WitnessCall{{h.peers.stateSource, request}}
}

// startSearch makes a router that no control node has reached since its start ask the routers in its epoch record, in turn.
func (h *Holder) startSearch(now clock.Reading) (calls []WitnessCall) {
	if h.desired != nil || h.isRecovering || !h.peers.nextSearch.HasPassed(now) {
		return nil
	}
	h.peers.nextSearch = clock.Deadline{Start: now, Duration: h.interval}
	routers, request := controlapi.ListMembers(h.record.GetRegistry(), core.RoleRouter), h.newWitnessRequest()
	// The routers of one site are adjacent, so a stride spreads each search over several sites.
	stride := (len(routers) + searchWidth - 1) / searchWidth
	for index := h.peers.searchCount % max(stride, 1); index < len(routers); index += stride {
		if routers[index].Name != h.name {
			calls = append(calls, WitnessCall{routers[index], request})
		}
	}
	h.peers.searchCount++
	return calls
}

// newAnnouncements gives the other routers of the site this one's address. One that has started on an empty disk knows no other peer.
func (h *Holder) newAnnouncements() (calls []WitnessCall) {
	request := h.newWitnessRequest()
	for _, sibling := range h.siteRouters {
		if sibling.Name != h.name {
			calls = append(calls, WitnessCall{sibling, request})
		}
	}
	return calls
}

// exportState returns the holder's state for a router that has the registry of registryIndex.
func (h *Holder) exportState(registryIndex uint64) *controlv1.FetchedState {
	fetched := &controlv1.FetchedState{State: controlapi.CloneShallow(h.desired), RegistryIndex: h.desired.GetRegistry().GetLogIndex()}
	fetched.State.Assignments = nil
	if registryIndex == fetched.GetRegistryIndex() {
		fetched.State.Registry = nil
	}
	return fetched
}

// importState is the inverse of exportState. A peer's other history is no divergence of the control group.
func (h *Holder) importState(fetched *controlv1.FetchedState) {
	desired := fetched.GetState()
	if desired == nil || controlapi.CheckContinuity(controlapi.GetPosition(h.record, h.desired), desired) != nil {
		return
	}
	if desired.Registry == nil {
		desired.Registry = h.desired.GetRegistry()
	}
	if desired.GetRegistry().GetLogIndex() == fetched.GetRegistryIndex() {
		desired.Assignments = controlapi.UnpackAssignments(desired, h.site)
		h.HandleDesiredState(desired)
	}
}
