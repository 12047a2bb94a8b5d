package leader

import (
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// checkControlRedundancy refuses command if it removes a running control node that the group needs
// to tolerate a failure. The removals in unapplied count as done.
func (l *leader) checkControlRedundancy(command *controlv1.Command, unapplied []*controlv1.Command) error {
	registered := omitRemovedMembers(l.ListControlMembers(), unapplied...)
	// A registered node that has not joined yet adds nothing to a majority.
	before := slices.DeleteFunc(slices.Clone(registered), func(control core.Member) bool { return !slices.Contains(l.voters, control.Name) })
	after := omitRemovedMembers(before, command)
	switch {
	case len(after) == len(before) || len(omitRemovedMembers(registered, command)) == 0: // The state machine refuses to remove the last one.
		return nil
	case l.awaitsFirstReports(l.readClock()) && l.countRunningControls(before) < len(before):
		return errReportsPending
	case l.countToleratedFailures(after) >= min(l.countToleratedFailures(before), 1):
		return nil
	default:
		return RejectionError{fmt.Errorf("the control group would keep %d running of %d voting nodes, and tolerate no failure: "+
			"first add a control node with `gulmora node add` and start it, or repeat the command with --accept-outage to confirm", l.countRunningControls(after), len(after))}
	}
}

func omitRemovedMembers(members []core.Member, commands ...*controlv1.Command) []core.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member core.Member) bool {
		return slices.ContainsFunc(commands, func(command *controlv1.Command) bool {
			return command.GetRemoveSite().GetName() == string(member.Site) || command.GetRemoveNode().GetName() == string(member.Name) ||
				slices.Contains(command.GetRemoveNodes().GetNames(), string(member.Name))
		})
	})
}

// countToleratedFailures is negative if controls have no running majority.
func (l *leader) countToleratedFailures(controls []core.Member) int {
	return l.countRunningControls(controls) - (len(controls)/2 + 1)
}

func (l *leader) countRunningControls(controls []core.Member) (count int) {
	now := l.readClock()
	for _, control := range controls {
		if report, exists := l.binaries[control.Name]; control.Name == l.options.Name || exists && now.Sub(report.receivedAt) <= reportLifetime {
			count++
		}
	}
	return count
}
