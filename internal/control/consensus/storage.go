package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Identity is the Raft member to which a disk belongs.
type Identity struct {
	// Generation is the highest generation seen. It is 0 on an empty disk.
	Generation uint64
	Requester  Requester
	// RaftID is 0 if the disk is empty or its Raft ID is retired. The log of a
	// retired ID is kept, as a source for an override, until a snapshot replaces it.
	RaftID uint64
}

// DurableState is everything that a member keeps on disk.
type DurableState struct {
	Identity Identity
	// MayLackLastWrite means that damage may have undone an Update that was durable.
	MayLackLastWrite bool
	// WriteID is that of the latest Update.
	WriteID   uint64
	HardState *raftpb.HardState
	// Snapshot is nil only if the member has never held a log.
	Snapshot *raftpb.Snapshot
	// Entries are consecutive and start right after Snapshot.
	Entries []*raftpb.Entry
}

// Update is one atomic change of a DurableState.
type Update struct {
	Identity Identity
	// WriteID distinguishes the resulting state from every other, unless it is 0.
	WriteID uint64
	// HardState replaces the stored one unless it is nil.
	HardState *raftpb.HardState
	// Snapshot, unless nil, replaces the stored one and the entries that it covers.
	Snapshot *raftpb.Snapshot
	// DiscardsLog deletes the entries after Snapshot too.
	DiscardsLog bool
	// Entries replace all stored entries from the index of the first one.
	Entries []*raftpb.Entry
}

// Storage is a member's disk. Neither side modifies a value after passing it.
type Storage interface {
	Load() (DurableState, error)
	// Save returns once update is durable.
	Save(update Update) error
}

// MemoryStorage is the Storage of simulations. Its zero value is an empty disk,
// and a copy of the value is an independent disk image.
type MemoryStorage struct {
	state DurableState
}

// Load implements Storage.
func (s *MemoryStorage) Load() (DurableState, error) { return s.state, nil }

// Save implements Storage.
func (s *MemoryStorage) Save(update Update) error {
	s.state.Identity, s.state.WriteID = update.Identity, update.WriteID
	if update.HardState != nil {
		s.state.HardState = update.HardState
	}
	if update.Snapshot != nil {
		s.state.Snapshot = update.Snapshot
	}
	retained := s.state.Entries
	if update.DiscardsLog {
		retained = nil
	}
	for len(retained) > 0 && retained[0].GetIndex() <= s.state.Snapshot.GetMetadata().GetIndex() {
		retained = retained[1:]
	}
	if len(retained) > 0 && len(update.Entries) > 0 {
		retained = retained[:update.Entries[0].GetIndex()-retained[0].GetIndex()]
	}
	s.state.Entries = slices.Concat(retained, update.Entries)
	return nil
}
