package leader

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// getRecoveryWait returns the time until every lease of the lost log has expired.
func (l *leader) getRecoveryWait(now clock.Instant) time.Duration {
	longestTTL := max(l.state.GetFenceDelay(), l.config.LeaseTTL)
	return l.fenceAppendedAt.Add(l.config.toUpperBound(longestTTL)).Sub(now)
}

func (s step) advanceRecovery() {
	if s.getRecoveryWait(s.now) > 0 || len(s.state.ListUnreportedRouters()) > 0 || isPending(s.leader, (*controlv1.Entry).GetFinishRecovery) {
		return
	}
	finish := &controlv1.FinishRecovery{RecoveryIndex: s.state.GetRecoveryIndex()}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_FinishRecovery{FinishRecovery: finish}}})
}

// describeRecovery returns what recovery waits for, or "" outside recovery.
func (l *leader) describeRecovery(now clock.Instant) string {
	if !l.state.IsRecovering() {
		return ""
	}
	if routers := l.state.ListUnreportedRouters(); len(routers) > 0 {
		return fmt.Sprintf("waiting for the highest epoch of routers %s: start them, "+
			"or run `gulmora node drain NAME` or `gulmora site drain SITE` for those that are lost", joinFirst(routers, ", "))
	}
	return fmt.Sprintf("waiting %v for earlier leases to expire", max(l.getRecoveryWait(now), 0).Round(time.Second))
}
