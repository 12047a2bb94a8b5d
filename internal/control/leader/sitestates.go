package leader

import (
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// siteStateKey is the arguments of State.NewDesiredState.
type siteStateKey struct {
	site          core.SiteName
	registryIndex uint64
}

// getSiteState returns the desired state for the nodes of site that have the registry of
// registryIndex. They share the result until the next entry applies, so it must not be modified.
func (c *Coordinator) getSiteState(site core.SiteName, registryIndex uint64) *controlv1.DesiredState {
	key := siteStateKey{site, registryIndex}
	if c.siteStates[key] == nil {
		c.siteStates[key] = c.state.NewDesiredState(site, registryIndex)
	}
	return c.siteStates[key]
}
