package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// proposeFailoverEntry must run as soon as this member has won an election.
func (r *Replica) proposeFailoverEntry() error {
	if !r.options.Application.IsFailoverUrgent() {
		return nil
	}
	data, err := r.options.Application.EncodeFailoverEntry()
	if err == nil {
		err = r.raft.Propose(data)
	}
	if err != nil {
		return fmt.Errorf("propose the failover entry: %w", err)
	}
	return nil
}

// attachFailoverEntry adds the failover entry to the appends that start a term.
// Raft builds those when it wins, and sends no further entry to a follower until
// it has answered, which would cost one more round trip.
func attachFailoverEntry(ready raft.Ready) {
	if len(ready.Entries) < 2 {
		return
	}
	termStart, next := ready.Entries[0], ready.Entries[1]
	if len(termStart.GetData()) > 0 {
		return
	}
	for _, message := range ready.Messages {
		lastIndex := message.GetIndex() + uint64(len(message.GetEntries()))
		if message.GetType() == raftpb.MsgApp && message.GetTerm() == next.GetTerm() && lastIndex == termStart.GetIndex() {
			message.Entries = append(slices.Clip(message.Entries), next)
		}
	}
}
