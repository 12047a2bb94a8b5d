package leader

import (
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// recordVoterChanges runs on every member. isSnapshot means that any earlier change may be as recent as entry.
func (c *Coordinator) recordVoterChanges(entry consensus.Entry, isSnapshot bool) {
	maps.DeleteFunc(c.earlierVoterExpiry, func(_ holderKey, expiry clock.Instant) bool { return expiry <= entry.AppendedAt })
	for _, holder := range c.state.ListHolders() {
		if index := holder.GetVoterChangeIndex(); index == entry.Index || isSnapshot && index != 0 {
			c.earlierVoterExpiry[getHolderKey(holder)] = entry.AppendedAt.Add(holder.GetTtl().AsDuration())
		}
	}
}

// isBlockable reports whether every unexpired grant of holder needs a site lease from its current voters.
func (l *leader) isBlockable(holder *controlv1.Holder, now clock.Instant) bool {
	return state.IsLive(holder) && len(holder.GetVoters()) > 0 && now >= l.earlierVoterExpiry[getHolderKey(holder)]
}

// listBlockRequests returns, by site, the silent holders that would delay a cutover.
func (l *leader) listBlockRequests(now clock.Instant) map[string][]*controlv1.HolderBlock {
	if l.state.GetIncomingRollout() == nil || now.Sub(l.electedAt) < responsivenessTimeout {
		return nil
	}
	requests := map[string][]*controlv1.HolderBlock{}
	for _, holder := range l.state.ListHolders() {
		if key := getHolderKey(holder); l.isUnresponsiveAt(holder, now) && l.isBlockable(holder, now) {
			request := &controlv1.HolderBlock{Router: key.router, Incarnation: key.incarnation, GrantIndex: holder.GetGrantIndex(), Workers: holder.GetVoters()}
			requests[holder.GetSite()] = append(requests[holder.GetSite()], request)
		}
	}
	return requests
}

// queueBlocks logs each block in request that a majority of the holder's voters has agreed to. A router speaks only for its own site.
func (l *leader) queueBlocks(request *controlv1.RenewRequest, now clock.Instant) {
	for _, votes := range request.GetBlockVotes() {
		holder, site := l.state.FindHolder(votes.GetRouter(), votes.GetIncarnation()), controlapi.FindMember(l.getRegistry(), request.GetRenewal().GetRouter()).GetSite()
		agreed := slices.DeleteFunc(slices.Clone(holder.GetVoters()), func(voter string) bool { return !slices.Contains(votes.GetWorkers(), voter) })
		hasMajority := 2*len(agreed) > len(holder.GetVoters())
		if !hasMajority || holder.GetSite() != site || holder.GetGrantIndex() != votes.GetGrantIndex() || !l.isBlockable(holder, now) || l.isBlockQueued(holder) {
			continue
		}
		block := &controlv1.BlockHolder{Router: votes.GetRouter(), Incarnation: votes.GetIncarnation(), GrantIndex: votes.GetGrantIndex()}
		l.queuedCommands = append(l.queuedCommands, proposal{
			entry:     &controlv1.Entry{Operation: &controlv1.Entry_BlockHolder{BlockHolder: block}},
			onApplied: func(outcome outcome) { l.handleBlock(block, outcome) },
		})
	}
}

func (l *leader) isBlockQueued(holder *controlv1.Holder) bool {
	return slices.ContainsFunc(slices.Concat(l.pending, l.queuedCommands), func(queued proposal) bool {
		block := queued.entry.GetBlockHolder()
		return getHolderKey(holder) == holderKey{block.GetRouter(), block.GetIncarnation()}
	})
}

// handleBlock permits another attempt at early activation, because the holder that missed the last one no longer counts.
func (l *leader) handleBlock(block *controlv1.BlockHolder, outcome outcome) {
	if outcome.rejection != nil {
		return
	}
	l.options.Logger.Warn("holder blocked by its site", "router", block.GetRouter())
	if l.state.GetDesiredState().GetPhase() == controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED {
		l.releaseDeadline = l.readClock()
	}
}
