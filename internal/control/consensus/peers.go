package consensus

import (
	"cmp"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// mergePeers returns the other control nodes, sorted by name. The first source
// of a name wins: preferred, then the registry, then the newest membership.
func (r *Replica) mergePeers(preferred []core.Member) []core.Member {
	var peers []core.Member
	addPeer := func(peer core.Member) {
		if index, exists := searchPeers(peers, peer.Name); !exists && peer.Name != r.options.Name {
			peer.Role = core.RoleControl
			peers = slices.Insert(peers, index, peer)
		}
	}
	for _, peer := range preferred {
		addPeer(peer)
	}
	for _, peer := range r.options.Application.ListControlMembers() {
		addPeer(peer)
	}
	for _, member := range r.findNewestMembership().GetMembers() {
		addPeer(core.Member{Name: core.NodeName(member.GetName()), Site: core.SiteName(member.GetSite()), Address: member.GetAddress()})
	}
	return peers
}

func searchPeers(peers []core.Member, name core.NodeName) (index int, exists bool) {
	return slices.BinarySearchFunc(peers, name, func(peer core.Member, name core.NodeName) int {
		return cmp.Compare(peer.Name, name)
	})
}

func (r *Replica) refreshPeers() { r.peers = r.mergePeers(r.options.Seeds) }

// sendMessage sends message to recipient, unless its address is unknown.
func (r *Replica) sendMessage(recipient core.NodeName, message Message) {
	if _, exists := searchPeers(r.peers, recipient); !exists {
		r.refreshPeers()
	}
	if index, exists := searchPeers(r.peers, recipient); exists {
		message.From, message.Generation = r.options.Name, r.identity.Generation
		r.options.Send(r.peers[index], message)
	}
}
