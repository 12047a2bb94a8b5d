package leader

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// replacementDelay is how long a worker must be absent before a join takes its name, or an ephemeral one is unregistered. It outlasts a restart.
	replacementDelay = 10 * time.Second
	// maxAbsenceCheckGap exceeds the time between two attempts of one join.
	maxAbsenceCheckGap = 5 * time.Second
	// duplicateLifetime exceeds the time between two attempts of a refused registration.
	duplicateLifetime = 90 * time.Second
)

// identityTracker has, by node name, the evidence that a name has no running process, or two.
type identityTracker struct {
	absences   map[string]absence
	duplicates map[string]duplicate
	// deaths has the first check that found an ephemeral worker absent. Unlike an absence, it outlasts a gap in the reports.
	deaths map[string]clock.Instant
	// departures has the ephemeral workers that stopped cleanly, and that no other has succeeded.
	departures map[string]loss
}

// absence is a period in which every check found no sign of a worker.
type absence struct{ startedAt, checkedAt clock.Instant }

type duplicate struct {
	address     string
	incarnation uint64
	refusedAt   clock.Instant
}

// Registrant is what the control node that received a registration knows of its caller.
type Registrant struct {
	Incarnation uint64
	// HasOtherProcess means that another process with the name answers at the registered address.
	HasOtherProcess bool
	// NewKeySha256 is the key that a joined node wants in place of its registered one, or nil.
	NewKeySha256 []byte
}

// Register is Execute for a RegisterNode command, and replies with the node's entry. It logs
// nothing if the registry is current or the node is refused, because every node repeats the call.
func (c *Coordinator) Register(request *controlv1.ExecuteRequest, caller Registrant, reply func(*controlv1.Member, error)) {
	if c.leader == nil {
		reply(nil, consensus.ErrNotLeader)
		return
	}
	register := request.GetCommand().GetRegisterNode()
	if register.GetMember() != nil && c.state.GetClusterVersion() < core.ClusterVersion6 {
		register.Member.EngineBuild = ""
	}
	findEntry := func() *controlv1.Member {
		return controlapi.FindMember(c.state.GetDesiredState().GetRegistry(), register.GetMember().GetName())
	}
	check := c.leader.checkRegistration
	if caller.NewKeySha256 != nil {
		check = c.leader.checkKeyReplacement
	}
	isCurrent, err := check(register, findEntry(), caller)
	if err != nil || isCurrent && !c.mustLogRegistration(register) {
		reply(findEntry(), err)
		return
	}
	c.leader.trackDeparture(register, findEntry())
	c.Execute(request, func(_ *controlv1.ExecuteResponse, err error) { reply(findEntry(), err) })
}

// checkRegistration sets register.Replaced if a join names existing.
func (l *leader) checkRegistration(register *controlv1.RegisterNode, existing *controlv1.Member, caller Registrant) (isCurrent bool, err error) {
	isReplacement := register.GetJoin() && existing != nil && !slices.Equal(existing.GetKeySha256(), register.GetMember().GetKeySha256())
	if isReplacement && !caller.HasOtherProcess {
		register.Replaced = existing
	}
	now := l.readClock()
	isCurrent, err = l.state.CheckRegistration(register)
	var addressError error
	if register.GetJoin() {
		addressError = l.checkAddressHolders(register.GetMember(), now)
	}
	switch {
	case isReplacement && caller.HasOtherProcess:
		delete(l.identities.absences, existing.GetName())
		return false, RejectionError{fmt.Errorf("the name %s belongs to another machine, a %s at %s; it is running, and a join replaces only a dead worker: choose another name",
			existing.GetName(), existing.GetRole(), existing.GetAddress())}
	case err != nil && existing != nil && !register.GetJoin() && !slices.Equal(existing.GetKeySha256(), register.GetMember().GetKeySha256()):
		return false, RejectionError{fmt.Errorf("the name %s belongs to another machine, a %s at %s, which has replaced this one: stop this process, or join under another name with an empty --dir",
			existing.GetName(), existing.GetRole(), existing.GetAddress())}
	case addressError != nil && (existing == nil || isReplacement):
		return false, addressError
	case err != nil:
		return false, RejectionError{err}
	case isReplacement:
		return false, l.checkAbsence(existing, now)
	case register.GetJoin():
		return isCurrent, nil
	}
	delete(l.identities.absences, register.GetMember().GetName())
	return isCurrent, l.identities.checkDuplicate(register.GetMember(), existing, caller, now)
}

// checkKeyReplacement turns a worker's own registration into a command that changes only its key.
func (l *leader) checkKeyReplacement(register *controlv1.RegisterNode, existing *controlv1.Member, caller Registrant) (isCurrent bool, err error) {
	// The reply to an earlier call was lost. The certificate is of use only to the holder of the new key.
	if slices.Equal(existing.GetKeySha256(), caller.NewKeySha256) && existing.GetSite() == register.GetMember().GetSite() {
		return true, nil
	}
	if isCurrent, err = l.checkRegistration(register, existing, caller); err != nil {
		return false, err
	} else if !isCurrent {
		return false, RejectionError{fmt.Errorf("node %s must register before it replaces its key", register.GetMember().GetName())}
	}
	register.Member.KeySha256, register.Member.Ephemeral = caller.NewKeySha256, existing.GetEphemeral()
	register.Join, register.Replaced, register.KeepsMachine = true, existing, l.state.GetClusterVersion() >= core.ClusterVersion5
	if _, err := l.state.CheckRegistration(register); err != nil {
		return false, RejectionError{err}
	}
	return false, nil
}

// checkAbsence returns nil once no router has reported worker for replacementDelay. The caller repeats it meanwhile.
func (l *leader) checkAbsence(worker *controlv1.Member, now clock.Instant) error {
	name, reported := worker.GetName(), l.indexReportedWorkers(worker.GetSite(), now)
	switch isDead := l.identities.trackAbsence(name, reported != nil && !reported[name], now); {
	case isDead:
		delete(l.identities.absences, name)
		return nil
	case reported[name]:
		return fmt.Errorf("a router of site %s reports that worker %s is running", worker.GetSite(), name)
	case reported != nil:
		return errAbsenceUnconfirmed
	case l.awaitsFirstReports(now):
		return errReportsPending
	default:
		return RejectionError{fmt.Errorf("no router of site %s reports, so worker %s may be running: start one, or run `gulmora node remove %[2]s` first", worker.GetSite(), name)}
	}
}

var errAbsenceUnconfirmed = errors.New("waiting to confirm that the worker of this name is dead")

// checkDuplicate refuses a second running process with one identity, so that it cannot take the first one's traffic.
func (t identityTracker) checkDuplicate(member, existing *controlv1.Member, caller Registrant, now clock.Instant) error {
	name := member.GetName()
	if caller.HasOtherProcess {
		t.duplicates[name] = duplicate{member.GetAddress(), caller.Incarnation, now}
		return RejectionError{fmt.Errorf("another process with the identity of %s is running at %s: stop one of the two machines, and give it its own name",
			name, existing.GetAddress())}
	}
	if t.duplicates[name].incarnation == caller.Incarnation {
		delete(t.duplicates, name)
	}
	return nil
}

func (t identityTracker) getDuplicateAddress(name string, now clock.Instant) string {
	if now.Sub(t.duplicates[name].refusedAt) > duplicateLifetime {
		return ""
	}
	return t.duplicates[name].address
}

func newIdentityTracker() identityTracker {
	return identityTracker{absences: map[string]absence{}, duplicates: map[string]duplicate{}, departures: map[string]loss{}}
}
