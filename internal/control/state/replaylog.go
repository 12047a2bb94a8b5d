package state

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxReplayLogBytes holds about 2,000 commands. A recovery drops none.
const maxReplayLogBytes = 256 << 10

// getReplayLog returns the commands that have edited the registry since a known earlier one.
func (s *State) getReplayLog() *controlv1.ReplayLog {
	return cmp.Or(s.snapshot.GetReplayLog(), &controlv1.ReplayLog{BaseIndex: s.desired.GetRegistry().GetLogIndex()})
}

// executeAndRetain adds command to the replay log if it edits the registry. A recovery also retains
// a registration that changes nothing, because the registry that it adopts later can have other values.
func (t transition) executeAndRetain(command *controlv1.Command) (*controlv1.Rollout, error) {
	if t.GetClusterVersion() < core.ClusterVersion6 || command.GetRestoreAccess() != nil {
		return t.executeAndRecord(command)
	}
	log, registry := t.getReplayLog(), t.desired.GetRegistry()
	retained := &controlv1.RetainedCommand{LogIndex: t.index, LeaderId: t.leaderID, Action: t.action, Command: proto.CloneOf(command)}
	rollout, err := t.executeAndRecord(command)
	if err != nil || t.desired.GetRegistry() == registry && !t.IsRecovering() {
		return rollout, err
	}
	t.snapshot.ReplayLog, log.Commands = log, append(log.Commands, retained)
	log.SizeBytes += int64(proto.Size(retained))
	if recovery := t.GetRecovery(); recovery != nil {
		recovery.UnlistedNodes = omitAddedNodes(recovery.GetUnlistedNodes(), retained.GetCommand())
		return rollout, nil
	}
	for log.GetSizeBytes() > maxReplayLogBytes {
		oldest := log.GetCommands()[0]
		log.BaseIndex, log.Commands, log.SizeBytes = oldest.GetLogIndex(), log.Commands[1:], log.GetSizeBytes()-int64(proto.Size(oldest))
	}
	return rollout, nil
}

// omitAddedNodes returns names without the nodes that command adds or registers.
func omitAddedNodes(names []string, command *controlv1.Command) []string {
	added := append(slices.Clone(command.GetAddNodes().GetMembers()), command.GetRegisterNode().GetMember())
	return slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(added, func(member *controlv1.Member) bool { return member.GetName() == name })
	})
}

// HasRecoveryCommand reports whether the current recovery has accepted a command that matches, at cluster version 6 or higher.
func (s *State) HasRecoveryCommand(matches func(*controlv1.Command) bool) bool {
	return s.IsRecovering() && slices.ContainsFunc(s.snapshot.GetReplayLog().GetCommands(), func(retained *controlv1.RetainedCommand) bool {
		return retained.GetLogIndex() > s.GetRecoveryIndex() && matches(retained.GetCommand())
	})
}

// replayCommands returns registry with the effects of commands, which this state has accepted. It changes nothing else: the
// commands have had their other effects, and a repeated revocation would end the certificates that were issued since.
func (s *State) replayCommands(registry *controlv1.Registry, commands []*controlv1.RetainedCommand) *controlv1.Registry {
	snapshot := proto.CloneOf(s.snapshot)
	scratch := &State{snapshot: snapshot, desired: snapshot.GetDesiredState(), sites: listSites(registry)}
	scratch.desired.Registry = registry
	for _, retained := range commands {
		snapshot.Recovery = nil
		if retained.GetLogIndex() > s.GetRecoveryIndex() {
			snapshot.Recovery = &controlv1.Recovery{}
		}
		transition{State: scratch, index: retained.GetLogIndex(), action: retained.GetAction()}.replayCommand(proto.CloneOf(retained.GetCommand()))
	}
	return scratch.desired.GetRegistry()
}

// replayCommand first adapts the preconditions of command, which was accepted for another registry. After
// that, a rejection means that the command has no object in this one, or that a node has lost its name.
func (t transition) replayCommand(command *controlv1.Command) {
	findMember := func(name string) *controlv1.Member { return controlapi.FindMember(t.desired.GetRegistry(), name) }
	switch operation := command.GetOperation().(type) {
	case *controlv1.Command_AddNodes:
		operation.AddNodes.Members = slices.DeleteFunc(operation.AddNodes.Members, func(member *controlv1.Member) bool { return t.isRegistered(member.GetName()) })
	case *controlv1.Command_RemoveNodes:
		operation.RemoveNodes.Names = slices.DeleteFunc(operation.RemoveNodes.Names, func(name string) bool { return !t.isRegistered(name) })
	case *controlv1.Command_DrainNodes:
		operation.DrainNodes.Names = slices.DeleteFunc(operation.DrainNodes.Names, func(name string) bool {
			return !hasRole(findMember(name), core.RoleWorker) && !hasRole(findMember(name), core.RoleRouter)
		})
	case *controlv1.Command_RemoveSite:
		_ = t.drainSite(&controlv1.DrainSite{Name: operation.RemoveSite.GetName(), Drained: true})
	case *controlv1.Command_RegisterNode:
		if register := operation.RegisterNode; register.GetReplaced() != nil {
			register.Replaced = findMember(register.GetMember().GetName())
		}
	}
	_, err := t.execute(command)
	// The machine of a confirmed join has a certificate, so it keeps its name.
	if register := command.GetRegisterNode(); err != nil && register.GetJoin() && !bytes.Equal(findMember(register.GetMember().GetName()).GetKeySha256(), register.GetMember().GetKeySha256()) {
		_ = t.deleteMembers(register.GetMember().GetName())
		_ = t.addNodes([]*controlv1.Member{register.GetMember()})
	}
}
