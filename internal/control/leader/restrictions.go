package leader

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

// sealTimeout is how long the reply to a committed restriction waits for its seal. It is below the timeout of a client's attempt.
const sealTimeout = 3500 * time.Millisecond

var (
	errSealPending        = errors.New("the command is committed, and no majority of witnesses has confirmed it yet")
	errWitnessSetChanging = errors.New("the command removes a witness, and the leader has not replaced it yet")
)

// unsealedCommand is a restriction that has applied. It succeeds once a quorum has barrierIndex, because
// every extension without it then ends within one TTL.
type unsealedCommand struct {
	barrierIndex uint64
	appliedAt    clock.Instant
	reply        func(error)
}

// isRestriction reports whether command is a revocation, a drain or a removal. Importing keys ends those of the routers' key files.
func isRestriction(command *controlv1.Command) bool {
	withdrawn := newWithdrawal(command)
	return len(withdrawn.nodes)+len(withdrawn.sites) > 0 || command.GetRemoveSite() != nil ||
		command.GetRevokeKey() != nil || command.GetRevokeCredential() != nil || command.GetImportKeys() != nil
}

// replyOnceSealed calls reply exactly once for a command that has just applied. A stopped router has no lease for its removal to end.
func (l *leader) replyOnceSealed(command *controlv1.Command, reply func(error)) {
	barrierIndex := l.state.GetFencing().GetBarrierIndex()
	if _, isSealed := l.getSealEnd(barrierIndex); isSealed || !isRestriction(command) || l.removesStoppedWitness(command) {
		reply(nil)
		return
	}
	l.sealing.commands = append(l.sealing.commands, unsealedCommand{barrierIndex, l.readClock(), reply})
}

func (l *leader) removesStoppedWitness(command *controlv1.Command) bool {
	return slices.ContainsFunc(l.state.ListWitnesses(), func(member *controlv1.WitnessMember) bool {
		return member.GetIsStopped() && state.IsWitnessRemovedBy(member, command)
	})
}

func (s step) answerSealedCommands() {
	s.sealing.commands = slices.DeleteFunc(s.sealing.commands, func(command unsealedCommand) bool {
		switch _, isSealed := s.getSealEnd(command.barrierIndex); {
		case isSealed:
			command.reply(nil)
		case s.now.Sub(command.appliedAt) < sealTimeout:
			return false
		case s.now.Sub(max(s.sealing.quorumSeenAt, s.electedAt)) < sealTimeout:
			command.reply(errSealPending)
		default:
			missing := s.newQuorumBlocker(s.now)
			command.reply(RejectionError{fmt.Errorf("the command is committed, but routers that are cut off may ignore it, because %s: %s", missing.reason, missing.remedy)})
		}
		return true
	})
}

// setStopStatement sets whether command, if it is a removal, states that its routers are stopped.
func setStopStatement(command *controlv1.Command, isStated bool) {
	switch operation := command.GetOperation().(type) {
	case *controlv1.Command_RemoveSite:
		operation.RemoveSite.IsStopped = isStated
	case *controlv1.Command_RemoveNodes:
		operation.RemoveNodes.AreStopped = isStated
	}
}

// checkWitnessRemoval keeps a removal from leaving a set that can never be sealed, and so never replaced. It leaves
// command with the operator's statement that the routers are stopped only if nothing else can give a quorum.
func (l *leader) checkWitnessRemoval(command *controlv1.Command) error {
	now, removal, areStopped := l.readClock(), command.GetRemoveSite(), command.GetRemoveNodes().GetAreStopped()
	setStopStatement(command, false)
	removed := slices.DeleteFunc(l.state.ListWitnesses(), func(member *controlv1.WitnessMember) bool {
		return member.GetIsStopped() || member.GetIsRemoved() && removal == nil || !state.IsWitnessRemovedBy(member, command)
	})
	if len(removed) == 0 || removal != nil && !l.state.FindSite(removal.GetName()).IsDrained {
		return nil
	}
	commands := append(l.listUnappliedCommands(), command)
	switch {
	case l.hasQuorumOf(func(member *controlv1.WitnessMember) bool {
		return member.GetIsStopped() || l.isResponsive(member, now) && !state.IsWitnessRemovedBy(member, commands...)
	}):
		return nil
	case l.awaitsFirstReports(now):
		return errReportsPending
	case l.hasSealQuorum(now) && l.isWitnessChangeDue():
		return errWitnessSetChanging
	case removal == nil && l.hasSealQuorum(now):
		return RejectionError{fmt.Errorf("the witnesses need %s for a majority: run `gulmora node drain NAME` first, so that the leader replaces them", joinFirst(listWitnessNames(removed), ", "))}
	case removal == nil && !areStopped:
		missing := l.newQuorumBlocker(now)
		return RejectionError{fmt.Errorf("witness %s cannot be replaced, because %s: %s", removed[0].GetName(), missing.reason, missing.remedy)}
	case removal != nil && l.isSiteHeard(removal.GetName(), now):
		return RejectionError{fmt.Errorf("the other witnesses form no majority, so this command states that site %s is stopped, but a router of it is running: "+
			"stop its routers, or repair the network", removal.GetName())}
	}
	if heard := slices.DeleteFunc(removed, func(member *controlv1.WitnessMember) bool { return !l.isWitnessHeard(member.GetName(), now) }); removal == nil && len(heard) > 0 {
		return RejectionError{fmt.Errorf("--stopped does not hold for %s, which a running router has heard from in the last %v: stop it, or repair the network",
			joinFirst(listWitnessNames(heard), ", "), witness.MaxExtension)}
	}
	setStopStatement(command, true)
	return nil
}

// isWitnessChangeDue reports whether the set is changing, or has a router that is not in service.
func (l *leader) isWitnessChangeDue() bool {
	return l.state.IsWitnessSetChanging() || slices.ContainsFunc(l.state.ListWitnesses(), func(member *controlv1.WitnessMember) bool {
		return member.GetIsRemoved() || !l.state.IsRouterInService(member.GetName())
	})
}

// isSiteHeard reports whether a router of site renews, or has recently exchanged a message with one that does.
func (l *leader) isSiteHeard(site string, now clock.Instant) bool {
	routers := l.state.FindSite(site).Routers
	return l.hasRunningRouter(now, func(router string, reply sealReply) bool {
		return slices.Contains(routers, router) || slices.Contains(reply.GetHeardSites(), site)
	})
}

// isWitnessHeard is isSiteHeard for one witness.
func (l *leader) isWitnessHeard(name string, now clock.Instant) bool {
	return l.hasRunningRouter(now, func(router string, reply sealReply) bool {
		return router == name || slices.Contains(reply.GetHeardWitnesses(), name)
	})
}

func (l *leader) hasRunningRouter(now clock.Instant, matches func(router string, reply sealReply) bool) bool {
	for router := range l.routers {
		if view := l.findRunningView(router, now); view != nil && matches(router, view.seal) {
			return true
		}
	}
	return false
}
