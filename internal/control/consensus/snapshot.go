package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

func buildSnapshot(position LogPosition, membership *consensusv1.Membership, applicationState []byte) (*raftpb.Snapshot, error) {
	data, err := proto.Marshal(&consensusv1.SnapshotData{
		FormatVersion:    formatVersion,
		Generation:       position.Generation,
		Membership:       membership,
		ApplicationState: applicationState,
	})
	if err != nil {
		return nil, fmt.Errorf("encode snapshot %d: %w", position.Index, err)
	}
	return &raftpb.Snapshot{
		Data:     data,
		Metadata: &raftpb.SnapshotMetadata{Index: &position.Index, Term: &position.Term, ConfState: buildConfState(membership)},
	}, nil
}

// installSnapshot replaces the log and the application's state with a durable snapshot.
func (r *Replica) installSnapshot(snapshot *raftpb.Snapshot) error {
	position := Position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
	var data consensusv1.SnapshotData
	if err := decodeVersioned(snapshot.GetData(), &data); err != nil {
		return fmt.Errorf("decode snapshot %d: %w", position.Index, err)
	}
	entry := Entry{Position: position, Data: data.GetApplicationState(), AppendedAt: r.readClock()}
	if err := r.options.Application.RestoreSnapshot(entry); err != nil {
		return fmt.Errorf("restore snapshot %d: %w", position.Index, err)
	}
	r.applied, r.snapshotIndex, r.appendTimes = position, position.Index, nil
	r.lastPosition = LogPosition{Generation: data.GetGeneration(), Position: position}
	r.isLogAbandoned = false
	r.setMembership(data.GetMembership())
	return r.log.ApplySnapshot(snapshot)
}

// takeSnapshot stores the applied state and compacts the log. The entries since
// the previous snapshot stay in memory for followers that lag.
func (r *Replica) takeSnapshot() error {
	applicationState, err := r.options.Application.EncodeSnapshot()
	if err != nil {
		return err
	}
	snapshot, err := buildSnapshot(r.getAppliedPosition(), r.membership, applicationState)
	if err != nil {
		return err
	}
	if err := r.saveUpdate(Update{Identity: r.identity, HardState: r.getHardState(), Snapshot: snapshot}); err != nil {
		return err
	}
	if _, err := r.log.CreateSnapshot(r.applied.Index, snapshot.GetMetadata().GetConfState(), snapshot.GetData()); err != nil {
		return fmt.Errorf("create snapshot %d: %w", r.applied.Index, err)
	}
	if err := r.log.Compact(r.snapshotIndex); err != nil && !errors.Is(err, raft.ErrCompacted) {
		return fmt.Errorf("compact log to index %d: %w", r.snapshotIndex, err)
	}
	r.snapshotIndex = r.applied.Index
	return nil
}

func (r *Replica) getAppliedPosition() LogPosition {
	return LogPosition{Generation: r.lastPosition.Generation, Position: r.applied}
}
