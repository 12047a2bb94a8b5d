package router

import (
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func (r *router) applyDesiredState(desired *controlv1.DesiredState) {
	if registry := desired.GetRegistry(); registry.GetLogIndex() != r.registryIndex {
		r.node.ApplyRegistry(registry)
		r.keys.ApplyRegistry(registry)
		member := controlapi.FindMember(registry, r.node.Identity.Name)
		r.isDrained.Store(member == nil || controlapi.IsDrained(registry, member))
		r.registryIndex = registry.GetLogIndex()
	}
	r.dispatcher.ApplyDesiredState(desired)
}
