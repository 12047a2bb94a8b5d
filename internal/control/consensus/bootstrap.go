package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

const firstGeneration = 1

// ErrAlreadyBootstrapped reports that Bootstrap found a disk that is not empty.
var ErrAlreadyBootstrapped = errors.New("the control database is not empty")

// Bootstrap writes the first generation's state into the data directory of the
// control node name. Every member must get the same controls and applicationState.
func Bootstrap(dataDirectory string, name core.NodeName, controls []core.Member, applicationState []byte) error {
	storage, err := openBoltStorage(dataDirectory)
	if err != nil {
		return err
	}
	if err := errors.Join(BootstrapStorage(storage, name, controls, applicationState), storage.Close()); err != nil {
		return fmt.Errorf("bootstrap %s: %w", dataDirectory, err)
	}
	return nil
}

// BootstrapStorage is Bootstrap for any Storage.
func BootstrapStorage(storage Storage, name core.NodeName, controls []core.Member, applicationState []byte) error {
	existing, err := storage.Load()
	if err != nil {
		return err
	}
	if existing.Identity.Generation != 0 {
		return ErrAlreadyBootstrapped
	}
	var members []*consensusv1.Member
	var ownRaftID uint64
	for index, control := range controls {
		member := buildMember(control, uint64(index)+1, true)
		members = append(members, member)
		if control.Name == name {
			ownRaftID = member.GetRaftId()
		}
	}
	if ownRaftID == 0 {
		return fmt.Errorf("node %q is not among the %d control nodes", name, len(controls))
	}
	_, err = writeGeneration(storage, Identity{Generation: firstGeneration, RaftID: ownRaftID}, 1, members, applicationState)
	return err
}

// writeGeneration replaces the content of storage with the first snapshot of a
// generation. That snapshot's index is the generation's number.
func writeGeneration(storage Storage, identity Identity, term uint64, members []*consensusv1.Member, applicationState []byte) (DurableState, error) {
	position := LogPosition{Generation: identity.Generation, Position: Position{Term: term, Index: identity.Generation}}
	snapshot, err := buildSnapshot(position, buildMembership(position.Index, members), applicationState)
	if err != nil {
		return DurableState{}, err
	}
	hardState := &raftpb.HardState{Term: &term, Commit: &position.Index}
	err = storage.Save(Update{Identity: identity, HardState: hardState, Snapshot: snapshot, DiscardsLog: true})
	return DurableState{Identity: identity, HardState: hardState, Snapshot: snapshot}, err
}
