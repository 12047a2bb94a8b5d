package leader

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// getLeaseTTL returns the TTL of the next grants.
func (l *leader) getLeaseTTL() time.Duration {
	return min(l.config.LeaseTTL, cmp.Or(l.state.GetGrantableTTL(), l.config.LeaseTTL))
}

// proposeTTLLimit moves the TTL limit to config.LeaseTTL. A recovering group
// waits for the longest limit that any node reports, so a node that knows the
// latest epoch must also know a limit that covers every outstanding lease.
func (s step) proposeTTLLimit() {
	announced, grantable := s.state.GetDesiredState().GetTtlLimit().GetTtl().AsDuration(), s.state.GetGrantableTTL()
	if (announced == s.config.LeaseTTL && grantable == announced) || isPending(s.leader, (*controlv1.Entry).GetSetTtlLimit) {
		return
	}
	limit := &controlv1.SetTtlLimit{Ttl: durationpb.New(max(s.config.LeaseTTL, s.state.GetLongestTTL())), Grantable: true}
	switch {
	case announced == 0:
		// The first limit precedes the first epoch of a new or recovered group.
	case s.state.GetLongestTTL() > s.config.LeaseTTL:
		return
	case announced != s.config.LeaseTTL:
		limit.Grantable = s.config.LeaseTTL <= grantable
	case len(s.listNodesWithoutLimit()) > 0:
		return
	}
	s.appendToLog(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_SetTtlLimit{SetTtlLimit: limit}}})
}

func (l *leader) recordPersistedLimits(request *controlv1.RenewRequest, workers []*controlv1.WorkerReport) {
	l.recordPersistedLimit(request.GetRenewal().GetRouter(), request.GetPersistedTtlLimitIndex())
	for _, worker := range workers {
		l.recordPersistedLimit(worker.GetName(), worker.GetEpochRecord().GetTtlLimit().GetLogIndex())
	}
}

func (l *leader) recordPersistedLimit(node string, logIndex uint64) {
	l.persistedLimitIndexes[node] = max(l.persistedLimitIndexes[node], logIndex)
}

// listNodesWithoutLimit returns the routers and workers that have not reported the announced limit on their disks.
func (l *leader) listNodesWithoutLimit() []string {
	var nodes []string
	for _, member := range controlapi.ListRecordHolders(l.getRegistry()) {
		if l.persistedLimitIndexes[string(member.Name)] < l.state.GetDesiredState().GetTtlLimit().GetLogIndex() {
			nodes = append(nodes, string(member.Name))
		}
	}
	return nodes
}

// describeTTLLimit returns why leases are shorter than config.LeaseTTL, or "".
func (l *leader) describeTTLLimit() string {
	if l.getLeaseTTL() == l.config.LeaseTTL {
		return ""
	}
	nodes := l.listNodesWithoutLimit()
	if len(nodes) == 0 {
		return ""
	}
	return fmt.Sprintf("leases last %v until nodes %s have stored lease_ttl %v: start or upgrade them, or run `gulmora node remove NAME`",
		l.getLeaseTTL(), joinFirst(nodes, ", "), l.config.LeaseTTL)
}

func (c *Coordinator) recordGrantTTL(appendedAt clock.Instant, ttl time.Duration) {
	if ttl > c.config.LeaseTTL {
		c.longGrantExpiry = max(c.longGrantExpiry, appendedAt.Add(ttl))
	}
}

// getEarlierGrantLifetime lets the holders' TTLs, and so the fence, shrink after
// lease_ttl is lowered. It is nil if no holder has a longer TTL.
func (s step) getEarlierGrantLifetime() *durationpb.Duration {
	if s.state.GetLongestTTL() <= s.config.LeaseTTL {
		return nil
	}
	return durationpb.New(s.config.toUpperBound(s.longGrantExpiry.Sub(s.now)))
}
