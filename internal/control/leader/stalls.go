package leader

import (
	"cmp"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// FindStall returns the ID of the rollout that is stalled, and why. The ID is 0 if there is none, or if this node does not lead.
func (c *Coordinator) FindStall() (rolloutID uint64, reason string) {
	rollout := cmp.Or(c.state.GetIncomingRollout(), c.state.GetLatestRollout())
	if c.leader == nil || rollout == nil || rollout.GetEnded() != nil {
		return 0, ""
	}
	if described := c.leader.copyRollout(rollout, c.readClock()); described.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED {
		return described.GetId(), described.GetReason()
	}
	return 0, ""
}
