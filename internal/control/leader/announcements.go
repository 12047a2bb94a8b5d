package leader

import (
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
)

// ListAnnouncementRecipients returns the nodes that may not know how to reach this leader: the origins, the routers without
// a renewal within reportLifetime, and the workers that a recovery waits for. Each announcement costs a TLS handshake.
func (c *Coordinator) ListAnnouncementRecipients() []core.Member {
	if c.leader == nil {
		return nil
	}
	now := c.leader.readClock()
	recipients := slices.DeleteFunc(controlapi.ListMembers(c.getRegistry(), core.RoleRouter, core.RoleOrigin), func(member core.Member) bool {
		return c.leader.findRunningView(string(member.Name), now) != nil
	})
	return append(recipients, c.ListAwaitedWorkers()...)
}
