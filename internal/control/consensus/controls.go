package consensus

import (
	"cmp"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// mergeControls returns the other control nodes, sorted by name. The first source
// of a name wins: preferred, then the registry, then the newest membership.
func (r *Replica) mergeControls(preferred []core.Member) []core.Member {
	var controls []core.Member
	addControl := func(control core.Member) {
		if index, exists := searchControls(controls, control.Name); !exists && control.Name != r.options.Name {
			control.Role = core.RoleControl
			controls = slices.Insert(controls, index, control)
		}
	}
	for _, control := range preferred {
		addControl(control)
	}
	for _, control := range r.options.Application.ListControlMembers() {
		addControl(control)
	}
	for _, member := range r.findNewestMembership().GetMembers() {
		addControl(decodeControl(member))
	}
	return controls
}

func decodeControl(member *consensusv1.Member) core.Member {
	return core.Member{Name: core.NodeName(member.GetName()), Role: core.RoleControl, Site: core.SiteName(member.GetSite()), Address: member.GetAddress()}
}

func searchControls(controls []core.Member, name core.NodeName) (index int, exists bool) {
	return slices.BinarySearchFunc(controls, name, func(control core.Member, name core.NodeName) int {
		return cmp.Compare(control.Name, name)
	})
}

func (r *Replica) refreshControls() {
	r.otherControls, r.loggedControls = r.mergeControls(r.options.Seeds), r.mergeControls(nil)
}

func (r *Replica) setMembership(membership *consensusv1.Membership) {
	r.membership = membership
	r.options.Application.SetVoters(listVoters(membership))
	r.refreshControls()
}

// sendMessage sends message to recipient, unless its address is unknown.
func (r *Replica) sendMessage(recipient core.NodeName, message Message) {
	if _, exists := searchControls(r.otherControls, recipient); !exists {
		r.refreshControls()
	}
	if index, exists := searchControls(r.otherControls, recipient); exists {
		message.From, message.Generation, message.Requester = r.options.Name, r.identity.Generation, r.identity.Requester
		message.GroupID, message.IsRecovering, message.IsRelay = r.getGroupID(), r.isRecovering(), r.isRelay()
		message.IsUnidentified = r.isUnidentified()
		r.options.Send(r.otherControls[index], message)
	}
}
