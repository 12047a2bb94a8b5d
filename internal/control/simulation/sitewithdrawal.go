package simulation

import (
	"slices"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// checkWithdrawals requires that an entry has just changed the withdrawn sites of replicated from previousSites.
func (c *checker) checkWithdrawals(replicated *state.State, previousSites []string) {
	rollout := replicated.GetIncomingRollout()
	isPermitted := rollout.GetOptions().GetWithdrawSites() || rollout.GetOptions().GetUrgent() && rollout.GetKind() == controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK
	for _, checked := range c.world.sites {
		name := string(checked.name)
		switch wasWithdrawn, isWithdrawn := slices.Contains(previousSites, name), replicated.IsSiteWithdrawn(name); {
		case wasWithdrawn && !isWithdrawn:
			c.world.recordEvent("site readmitted", "site", name)
		case wasWithdrawn || !isWithdrawn:
		case !isPermitted:
			reportViolation(InvariantCommands, "%s is withdrawn, although no rollout in progress permits it", name)
		default:
			c.world.recordEvent("site withdrawn", "site", name)
			c.world.triggerFault(chooseOne(c.world.random, c.world.controls...).machine, chooseOne(c.world.random, checked.routers...).machine)
		}
	}
}
