package state

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// State is the replicated state. It is not safe for concurrent use. Messages
// that its methods return are valid until the next Apply, and must not be modified.
type State struct {
	snapshot *controlv1.Snapshot
	// desired is snapshot.DesiredState. Its Registry, Versions and cohorts are replaced,
	// never modified, so responses can share them.
	desired *controlv1.DesiredState
	// sites is derived from the registry, and sorted by name.
	sites []Site
}

// transition is one entry being applied.
type transition struct {
	*State
	index  uint64
	action *controlv1.Action
	// leaderID is 0 for a change that no leader proposed, and as followsVersion3Rules describes.
	leaderID uint64
	// isVersion1 means that v0.1.0 proposed the entry.
	isVersion1 bool
}

// NewState returns a state with no members, for a node that awaits a snapshot.
func NewState() *State {
	desired := &controlv1.DesiredState{Registry: &controlv1.Registry{}}
	return &State{desired: desired, snapshot: &controlv1.Snapshot{StateMachineVersion: core.LatestClusterVersion, DesiredState: desired}}
}

// EncodeInitialSnapshot returns the snapshot of a new fleet, at log index 1.
func EncodeInitialSnapshot(members []core.Member, keys ...*controlv1.ApiKey) ([]byte, error) {
	initial := transition{State: NewState(), index: 1}
	if err := initial.addNodes(controlapi.EncodeMembers(members)); err != nil {
		return nil, err
	}
	if len(keys) > 0 {
		if err := initial.importKeys(keys); err != nil {
			return nil, err
		}
	}
	return initial.EncodeSnapshot()
}

// EncodeSnapshot returns the whole state.
func (s *State) EncodeSnapshot() ([]byte, error) { return proto.Marshal(s.snapshot) }

// DecodeSnapshot is the inverse of State.EncodeSnapshot.
func DecodeSnapshot(data []byte) (*State, error) {
	snapshot := &controlv1.Snapshot{}
	if err := decodeVersioned(data, snapshot); err != nil {
		return nil, fmt.Errorf("decode control snapshot: %w", err)
	}
	registry := snapshot.GetDesiredState().GetRegistry()
	if registry == nil {
		return nil, errors.New("decode control snapshot: the registry is missing")
	}
	snapshot.StateMachineVersion = max(snapshot.GetStateMachineVersion(), core.ClusterVersion2)
	clearRefusedPauses(snapshot)
	return &State{snapshot: snapshot, desired: snapshot.GetDesiredState(), sites: listSites(registry)}, nil
}

// IsEqualTo reports whether encoded is a snapshot of this state.
func (s *State) IsEqualTo(encoded []byte) bool {
	other, err := DecodeSnapshot(encoded)
	return err == nil && proto.Equal(s.snapshot, other.snapshot)
}

// EncodeEntry labels entry with the cluster version that it needs, and encodes it.
func (s *State) EncodeEntry(entry *controlv1.Entry) ([]byte, error) {
	entry.StateMachineVersion = max(s.GetClusterVersion(), entry.GetRaiseClusterVersion().GetVersion())
	if entry.GetStateMachineVersion() < core.ClusterVersion4 {
		entry.LeaderId = 0 // Members of cluster version 3 may apply the entry, so all must follow their rules.
	}
	return proto.Marshal(entry)
}

// DecodeEntry is the inverse of State.EncodeEntry. A member must stop if it fails.
func DecodeEntry(data []byte) (*controlv1.Entry, error) {
	entry := &controlv1.Entry{}
	if err := decodeVersioned(data, entry); err != nil {
		return nil, fmt.Errorf("decode control log entry: %w", err)
	}
	return entry, nil
}

type versionedMessage interface {
	proto.Message
	GetStateMachineVersion() uint32
}

func decodeVersioned(data []byte, message versionedMessage) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	return checkClusterVersion(message.GetStateMachineVersion())
}

// Apply applies the entry at index, and takes ownership of it. A rollout command
// returns its rollout. An error means that the entry was rejected, which every
// member does alike.
func (s *State) Apply(index uint64, entry *controlv1.Entry) (*controlv1.Rollout, error) {
	t := transition{State: s, index: index, action: entry.GetAction(), leaderID: entry.GetLeaderId(), isVersion1: entry.GetStateMachineVersion() == 1}
	before, earlierRegistry := t.getRolloutMarker(), s.desired.GetRegistry()
	rollout, rejection := t.applyOperation(entry)
	if t.getRolloutMarker() != before {
		t.recordWithdrawals()
	}
	t.updateFencing(earlierRegistry)
	return rollout, rejection
}

func (t transition) applyOperation(entry *controlv1.Entry) (*controlv1.Rollout, error) {
	switch operation := entry.GetOperation().(type) {
	case *controlv1.Entry_Command:
		return t.executeOnce(operation.Command)
	case *controlv1.Entry_RenewLeases:
		t.renewLeases(operation.RenewLeases)
		return nil, nil
	case *controlv1.Entry_ExpireLease:
		return nil, t.expireLease(operation.ExpireLease)
	case *controlv1.Entry_Commit:
		return nil, t.commit(operation.Commit)
	case *controlv1.Entry_BeginEarlyActivation:
		return nil, t.beginEarlyActivation(operation.BeginEarlyActivation)
	case *controlv1.Entry_CancelEarlyActivation:
		return nil, t.cancelEarlyActivation(operation.CancelEarlyActivation)
	case *controlv1.Entry_Activate:
		return nil, t.activate(operation.Activate)
	case *controlv1.Entry_Preload:
		return nil, t.preload(operation.Preload)
	case *controlv1.Entry_AssignWorkers:
		return nil, t.assignWorkers(operation.AssignWorkers)
	case *controlv1.Entry_EndBake:
		return t.endBake(operation.EndBake)
	case *controlv1.Entry_RequireCanary:
		return nil, t.requireCanary(operation.RequireCanary)
	case *controlv1.Entry_RevokeNodes:
		return nil, t.completeRevocations(operation.RevokeNodes)
	case *controlv1.Entry_CompleteJoin:
		return nil, t.completeJoin(operation.CompleteJoin)
	case *controlv1.Entry_AdoptRegistry:
		return nil, t.adoptRegistry(operation.AdoptRegistry)
	case *controlv1.Entry_FinishRecovery:
		return nil, t.finishRecovery(operation.FinishRecovery)
	case *controlv1.Entry_UpdateSwaps:
		return nil, t.updateSwaps(operation.UpdateSwaps)
	case *controlv1.Entry_UpdateReferences:
		return nil, t.updateReferences(operation.UpdateReferences)
	case *controlv1.Entry_SetWithdrawnSites:
		return nil, t.setWithdrawnSites(operation.SetWithdrawnSites)
	case *controlv1.Entry_SetWitnesses:
		return nil, t.setWitnesses(operation.SetWitnesses)
	case *controlv1.Entry_SuspendSites:
		return nil, t.suspendSites(operation.SuspendSites)
	case *controlv1.Entry_BlockHolder:
		return nil, t.blockHolder(operation.BlockHolder)
	case *controlv1.Entry_RecordSeal:
		t.recordSeal(operation.RecordSeal)
		return nil, nil
	case *controlv1.Entry_SetExtensionLimit:
		t.setExtensionLimit(operation.SetExtensionLimit)
		return nil, nil
	case *controlv1.Entry_SetTtlLimit:
		t.setTTLLimit(operation.SetTtlLimit)
		return nil, nil
	case *controlv1.Entry_RaiseClusterVersion:
		return nil, t.raiseClusterVersion(operation.RaiseClusterVersion)
	default:
		return nil, errors.New("the entry has no operation")
	}
}

// GetDesiredState returns the desired state of the whole fleet.
func (s *State) GetDesiredState() *controlv1.DesiredState { return s.desired }

// NewDesiredState returns the state for a node in site that has the registry of
// registryIndex. Later entries do not change the result. It is nil during
// recovery, when the state may be older than what the fleet serves.
func (s *State) NewDesiredState(site core.SiteName, registryIndex uint64) *controlv1.DesiredState {
	if s.IsRecovering() {
		return nil
	}
	registry := s.desired.GetRegistry()
	desired := &controlv1.DesiredState{
		LogIndex:           s.desired.GetLogIndex(),
		Lineage:            s.desired.GetLineage(),
		TtlLimit:           s.desired.GetTtlLimit(),
		ClusterVersion:     s.GetClusterVersion(),
		Epoch:              s.desired.GetEpoch(),
		Current:            s.desired.GetCurrent(),
		PreviousEpoch:      s.desired.GetPreviousEpoch(),
		Previous:           s.desired.GetPrevious(),
		Target:             s.desired.GetTarget(),
		Phase:              s.desired.GetPhase(),
		ReleaseAttempt:     s.desired.GetReleaseAttempt(),
		SiteBandwidthLimit: s.desired.GetSiteBandwidthLimit(),
		WaveIndex:          s.desired.GetWaveIndex(),
		LaggingGroups:      s.desired.GetLaggingGroups(),
		MovingCohorts:      s.desired.GetMovingCohorts(),
		Baking:             s.desired.GetBaking(),
		PreviousQueued:     s.desired.GetPreviousQueued(),
		ClientIdsOnAnyKey:  s.desired.GetClientIdsOnAnyKey(),
		ClientIdFenceIndex: s.desired.GetClientIdFenceIndex(),
		UntriedSites:       s.desired.GetUntriedSites(),
		Fencing:            s.desired.GetFencing(),
		SwapCheck:          s.desired.GetSwapCheck(),
		WithdrawnSites:     s.desired.GetWithdrawnSites(),
		SwapVerdicts:       s.desired.GetSwapVerdicts(),
		ReferenceTable:     s.desired.GetReferenceTable(),
		RolledBackDigests:  s.listRolledBackDigests(),
	}
	desired.WithdrawnDigestPrefixes = s.desired.GetWithdrawnDigestPrefixes()
	desired.FleetHasAssignments = len(s.desired.GetAssignments()) > 0
	desired.FleetAssignments = controlapi.PackAssignments(s.desired)
	s.copyAssignments(desired, site)
	s.copyOpenRollouts(desired)
	if registry.GetLogIndex() != registryIndex {
		desired.Registry = registry
	}
	return desired
}

// stampDesiredState records that this entry changed the desired state.
func (t transition) stampDesiredState() {
	t.extendLineage()
	t.desired.LogIndex, t.desired.Baking = t.index, t.GetBakingRollout() != nil
	t.desired.PreviousQueued = t.isPreviousQueued()
}

// appendBounded appends element, and drops the oldest elements above maxLength.
func appendBounded[Element any](elements []Element, element Element, maxLength int) []Element {
	elements = append(elements, element)
	return elements[max(len(elements)-maxLength, 0):]
}
