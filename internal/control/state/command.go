package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// maxCommandResults is how many commands' idempotency keys are remembered.
	maxCommandResults      = 4096
	maxIdempotencyKeyBytes = 128
	// maxTextLength limits stored text that can contain an operator's input, in characters.
	maxTextLength = 1024
)

// executeOnce returns the first result of command's idempotency key. Rejections
// are remembered too, or a delayed duplicate could succeed after the operator
// was told that the command failed.
func (t transition) executeOnce(command *controlv1.Command) (*controlv1.Rollout, error) {
	key := command.GetIdempotencyKey()
	if key == "" || len(key) > maxIdempotencyKeyBytes {
		return nil, fmt.Errorf("idempotency_key has %d bytes, expected 1 to %d", len(key), maxIdempotencyKeyBytes)
	}
	result := find(t.snapshot.GetCommandResults(), func(result *controlv1.CommandResult) bool { return result.GetIdempotencyKey() == key })
	if result == nil {
		rollout, err := t.executeAndRetain(command)
		result = &controlv1.CommandResult{IdempotencyKey: key, RolloutId: rollout.GetId()}
		if err != nil {
			result.Rejection = truncateText(err.Error())
		}
		t.snapshot.CommandResults = appendBounded(t.snapshot.GetCommandResults(), result, maxCommandResults)
	}
	if result.GetRejection() != "" {
		return nil, errors.New(result.GetRejection())
	}
	return t.FindRollout(result.GetRolloutId()), nil
}

func (t transition) execute(command *controlv1.Command) (*controlv1.Rollout, error) {
	if t.followsVersion3Rules() {
		if err := t.checkVersion3Command(command); err != nil {
			return nil, err
		}
	}
	if err := t.checkRemainingWitnesses(command); err != nil {
		return nil, err
	}
	// Recovery can need these commands, to exclude routers that will not return and to restore revocations.
	switch operation := command.GetOperation().(type) {
	case *controlv1.Command_AddNodes:
		if operation.AddNodes.GetAreRecorded() && t.GetClusterVersion() == core.ClusterVersion5 {
			return nil, t.restoreMembers(operation.AddNodes)
		}
		return nil, t.addNodes(operation.AddNodes.GetMembers())
	case *controlv1.Command_RemoveNode:
		return nil, t.removeAndRevoke(func() error { return t.removeNodes(operation.RemoveNode.GetName()) })
	case *controlv1.Command_RemoveNodes:
		return nil, t.removeAndRevoke(func() error { return t.applyNodeRemoval(operation.RemoveNodes) })
	case *controlv1.Command_DrainNode:
		return nil, t.drainNodes(operation.DrainNode.GetDrained(), operation.DrainNode.GetName())
	case *controlv1.Command_DrainNodes:
		return nil, t.drainNodes(operation.DrainNodes.GetDrained(), operation.DrainNodes.GetNames()...)
	case *controlv1.Command_DrainSite:
		return nil, t.drainSite(operation.DrainSite)
	case *controlv1.Command_RemoveSite:
		return nil, t.removeAndRevoke(func() error { return t.removeSite(operation.RemoveSite) })
	case *controlv1.Command_RegisterNode:
		return nil, t.registerNode(operation.RegisterNode)
	case *controlv1.Command_CreateKey:
		return nil, t.createKey(operation.CreateKey)
	case *controlv1.Command_RevokeKey:
		return nil, t.revokeKey(operation.RevokeKey.GetName())
	case *controlv1.Command_ImportKeys:
		return nil, t.importKeys(operation.ImportKeys.GetKeys())
	case *controlv1.Command_IssueCredential:
		return nil, t.issueCredential(operation.IssueCredential)
	case *controlv1.Command_RevokeCredential:
		return nil, t.revokeCredential(operation.RevokeCredential.GetName())
	case *controlv1.Command_RestoreAccess:
		return nil, t.restoreAccess(operation.RestoreAccess)
	}
	if t.IsRecovering() {
		return nil, errors.New("the control group is recovering from an override or a restore: `gulmora status` shows what it waits for")
	}
	switch operation := command.GetOperation().(type) {
	case *controlv1.Command_RegisterVersion:
		return nil, t.registerVersion(operation.RegisterVersion.GetVersion())
	case *controlv1.Command_RemoveVersion:
		if digest := operation.RemoveVersion.GetDigest(); digest != nil && t.GetClusterVersion() >= core.ClusterVersion5 {
			return nil, t.checkUnregistered(digest)
		}
		return nil, t.removeVersion(operation.RemoveVersion.GetName())
	case *controlv1.Command_StartRollout:
		return t.startRollout(operation.StartRollout)
	case *controlv1.Command_UndoRollout:
		return t.undoRollout(operation.UndoRollout)
	case *controlv1.Command_PromoteRollout:
		return t.promoteRollout(operation.PromoteRollout)
	case *controlv1.Command_PauseRollout:
		return t.pauseRollout()
	case *controlv1.Command_ResumeRollout:
		return t.resumeRollout()
	case *controlv1.Command_AbortRollout:
		return t.abortRollout(operation.AbortRollout)
	default:
		return nil, errors.New("the command has no operation that this binary knows")
	}
}

// CheckCommand returns why command must not enter the log: members of different
// releases would apply it differently, or a router would ignore a part of it.
func (s *State) CheckCommand(command *controlv1.Command) error {
	if err := s.checkCommandSupport(command); err != nil {
		return err
	}
	if s.GetClusterVersion() >= core.ClusterVersion4 {
		return nil
	}
	return cmp.Or(s.checkVersion3Command(command), validateMaxDelay(cmp.Or(command.GetStartRollout().GetOptions(), command.GetUndoRollout().GetOptions())))
}

func (s *State) checkCommandSupport(command *controlv1.Command) error {
	for _, key := range controlapi.ListCommandKeys(command) {
		if priority := core.Priority(key.GetPriority()); !priority.IsValid() || key.GetMaxStreams() < 0 {
			return fmt.Errorf("key %q: the priority is %v and max_streams is %d, expected low, normal or high, and 0 or more", key.GetName(), priority, key.GetMaxStreams())
		}
	}
	requirement := controlapi.GetRequirement(command)
	if requirement.IncludesRouters {
		return s.RequireRouterVersion(requirement.ClusterVersion, requirement.Feature)
	}
	return requirement.Check(s.GetClusterVersion())
}

func truncateText(text string) string { return fmt.Sprintf("%.*s", maxTextLength, text) }

// find returns the first message that matches, or nil.
func find[Message any](messages []*Message, matches func(*Message) bool) *Message {
	if index := slices.IndexFunc(messages, matches); index >= 0 {
		return messages[index]
	}
	return nil
}
