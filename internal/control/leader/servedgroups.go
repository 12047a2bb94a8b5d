package leader

import (
	"github.com/gulmora/gulmora/internal/control/recovery"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// servedGroup is the control group whose epochs a router has served.
type servedGroup struct {
	groupID    uint64
	receivedAt clock.Instant
}

// recordServedGroup runs on every member, also without a leader or a log.
func (c *Coordinator) recordServedGroup(request *controlv1.RenewRequest) {
	router, position := request.GetRenewal().GetRouter(), request.GetPosition()
	if position.GetEpoch() == 0 || position.GetGroupId() == 0 {
		delete(c.servedGroups, router)
		return
	}
	c.servedGroups[router] = servedGroup{position.GetGroupId(), c.options.Clock.Now().Boot}
}

// GetServedGroupID implements consensus.Application. Reports do not expire, because a router sends only to the member that answers it.
func (c *Coordinator) GetServedGroupID() uint64 {
	counts := map[uint64]int{}
	for _, served := range c.servedGroups {
		if counts[served.groupID]++; 2*counts[served.groupID] > len(c.servedGroups) {
			return served.groupID
		}
	}
	return 0
}

// CheckBackupGroup fails if routers are renewing, and none of them has served backupGroupID. That is 0 below cluster version 4.
func (c *Coordinator) CheckBackupGroup(backupGroupID uint64) (err error) {
	for _, served := range c.servedGroups {
		switch {
		case c.readClock().Sub(served.receivedAt) > reportLifetime:
		case backupGroupID == 0 || backupGroupID == served.groupID:
			return nil
		default:
			err = RejectionError{recovery.NewForeignBackupError(backupGroupID, served.groupID)}
		}
	}
	return err
}
