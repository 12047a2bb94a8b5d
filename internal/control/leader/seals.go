package leader

import (
	"slices"

	"github.com/gulmora/gulmora/internal/control/history"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

// sealReply is the state of a router's witness, from its latest renewal.
type sealReply struct {
	*controlv1.SealReport
	// round starts before the router sampled the report. A process that restarts after that does not catch up from its peers until round has passed.
	round      clock.Deadline
	receivedAt clock.Instant
}

// getEarlierPromiseEnd needs no margin for clock rate, because the promise has one.
func (r sealReply) getEarlierPromiseEnd() clock.Instant {
	return r.receivedAt.Add(r.GetEarlierPromise().AsDuration())
}

// seal means that a quorum has the barrier. From endsAt on, no router has an extension for an earlier state.
type seal struct {
	barrierIndex uint64
	endsAt       clock.Instant
}

// sealTracker is what one leader knows of the seals. A new leader seals again.
type sealTracker struct {
	// seals is ascending in both fields.
	seals       []seal
	hasNewReply bool
	// stoppedAt is, by name, when this leader first saw WitnessMember.IsStopped.
	stoppedAt map[string]clock.Instant
	// quorumSeenAt is when the responsive witnesses last formed a quorum.
	quorumSeenAt clock.Instant
	reviewedAt   clock.Instant
	commands     []unsealedCommand
}

// addSeal drops each seal for which another has as high a barrier and ends as early.
func (t *sealTracker) addSeal(added seal, now clock.Instant) {
	covers := func(first, second seal) bool {
		return first.barrierIndex >= second.barrierIndex && first.endsAt <= max(second.endsAt, now)
	}
	if slices.ContainsFunc(t.seals, func(known seal) bool { return covers(known, added) }) {
		return
	}
	t.seals = slices.DeleteFunc(t.seals, func(known seal) bool { return covers(added, known) })
	index := slices.IndexFunc(t.seals, func(known seal) bool { return known.barrierIndex > added.barrierIndex })
	if index < 0 {
		index = len(t.seals)
	}
	t.seals = slices.Insert(t.seals, index, added)
}

// getSealEnd returns when no router has an extension for a state before barrierIndex, and false if no quorum has that barrier yet.
func (l *leader) getSealEnd(barrierIndex uint64) (endsAt clock.Instant, isSealed bool) {
	if !l.state.HasWitnesses() {
		return 0, true
	}
	for _, known := range l.sealing.seals {
		if known.barrierIndex >= barrierIndex {
			return known.endsAt, true
		}
	}
	return 0, false
}

func (l *leader) hasSealEnded(barrierIndex uint64, now clock.Instant) bool {
	endsAt, isSealed := l.getSealEnd(barrierIndex)
	return isSealed && endsAt <= now
}

// recordSealReply ignores a report whose age this leader cannot bound, or whose barrier is from another log.
func (l *leader) recordSealReply(view *routerView, queued queuedRenewal) {
	request := queued.request
	proposedAt, isKnown := l.findProposalTime(request.GetRenewal().GetSeenIndex())
	hasKnownBarrier := l.state.IsRecovering() || request.GetSeal().GetBarrierIndex() <= l.state.GetDesiredState().GetLogIndex()
	if isKnown && hasKnownBarrier && history.CheckPosition(l.state, request) == nil {
		view.seal = sealReply{request.GetSeal(), clock.Deadline{Start: proposedAt, Duration: witness.MaxExtension}, queued.receivedAt.Boot}
		l.sealing.hasNewReply = true
	}
}

// findSealReply returns the reply of the named router, and whether its round is still open.
func (l *leader) findSealReply(router string) (_ sealReply, isOpen bool) {
	view := l.routers[router]
	if view == nil || view.seal.round.HasPassed(l.options.Clock.Now()) {
		return sealReply{}, false
	}
	return view.seal, true
}

// findWitnessReply returns the reply of member, and whether it counts in a quorum.
func (l *leader) findWitnessReply(member *controlv1.WitnessMember) (_ sealReply, isCounted bool) {
	reply, isOpen := l.findSealReply(member.GetName())
	return reply, isOpen && reply.GetIsReady() && !member.GetIsRemoved()
}

// findSealEnd is witness.FindSealEnd for the current sets and replies. A stopped witness has every barrier.
func (l *leader) findSealEnd(barrierIndex uint64, now clock.Instant) (endsAt clock.Instant, isSealed bool) {
	countsStopped := !l.hasQuorumOf(func(member *controlv1.WitnessMember) bool { return l.isResponsive(member, now) })
	return witness.FindSealEnd(l.state.GetFencing(), func(member *controlv1.WitnessMember) (clock.Instant, bool) {
		if member.GetIsStopped() {
			return l.getStoppedPromiseEnd(member, now), countsStopped
		}
		reply, isCounted := l.findWitnessReply(member)
		return reply.getEarlierPromiseEnd(), isCounted && reply.GetBarrierIndex() >= barrierIndex
	})
}

// getStoppedPromiseEnd assumes that member voted just before the operator's statement.
func (l *leader) getStoppedPromiseEnd(member *controlv1.WitnessMember, now clock.Instant) clock.Instant {
	if _, isKnown := l.sealing.stoppedAt[member.GetName()]; !isKnown {
		l.sealing.stoppedAt[member.GetName()] = now
	}
	return l.sealing.stoppedAt[member.GetName()].Add(l.config.toUpperBound(witness.MaxExtension))
}

// updateSeals tries the latest barrier, and the earlier ones that witnesses report, so that a series of barriers cannot starve a seal.
func (s step) updateSeals() {
	latest := s.state.GetFencing().GetBarrierIndex()
	if s.hasSealEnded(latest, s.now) {
		return
	}
	indexes := []uint64{latest}
	for _, member := range s.state.ListWitnesses() {
		if reply, isCounted := s.findWitnessReply(member); isCounted && !slices.Contains(indexes, reply.GetBarrierIndex()) {
			indexes = append(indexes, reply.GetBarrierIndex())
		}
	}
	for _, index := range indexes {
		if endsAt, isSealed := s.findSealEnd(index, s.now); isSealed {
			s.sealing.addSeal(seal{index, endsAt}, s.now)
		}
	}
}

// proposeSealRecord logs the end of a seal only if the state machine waits for it.
func (s step) proposeSealRecord() {
	awaited := s.state.GetAwaitedBarrier()
	if awaited == 0 || !s.hasSealEnded(awaited, s.now) || isPending(s.leader, (*controlv1.Entry).GetRecordSeal) {
		return
	}
	record := &controlv1.RecordSeal{}
	for _, known := range s.sealing.seals {
		if known.endsAt <= s.now {
			record.BarrierIndex = known.barrierIndex
		}
	}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_RecordSeal{RecordSeal: record}}})
}

// isPromiseExpected reports whether the seal of a wave that commits now would wait for an extension.
func (l *leader) isPromiseExpected(now clock.Instant) bool {
	return !l.hasQuorumOf(func(member *controlv1.WitnessMember) bool {
		if member.GetIsStopped() {
			return l.getStoppedPromiseEnd(member, now) <= now
		}
		reply, isCounted := l.findWitnessReply(member)
		return isCounted && reply.receivedAt.Add(max(reply.GetPromise().AsDuration(), reply.GetEarlierPromise().AsDuration())) <= now
	})
}
