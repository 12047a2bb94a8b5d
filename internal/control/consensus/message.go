package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// Message travels between members, and may be lost, delayed, duplicated or
// reordered. Exactly one of Raft, Poll and Report is set.
type Message struct {
	From       core.NodeName
	Generation uint64
	Requester  Requester
	// GroupID and IsRecovering describe the sender's log.
	GroupID      uint64
	IsRecovering bool
	// IsRelay means that the sender has only heard of Generation, perhaps from a node of another fleet.
	IsRelay bool
	// IsUnidentified means that the sender is in its start-up poll, with a log from before group IDs.
	IsUnidentified bool
	Raft           *raftpb.Message
	Poll           *consensusv1.Poll
	Report         *consensusv1.Report
}

func encodeMessage(message Message) ([]byte, error) {
	envelope := &consensusv1.Envelope{
		FormatVersion: formatVersion, Generation: message.Generation, Requester: encodeRequester(message.Requester),
		GroupId: message.GroupID, IsRecovering: message.IsRecovering, IsRelay: message.IsRelay, IsUnidentified: message.IsUnidentified,
	}
	switch {
	case message.Poll != nil:
		envelope.Payload = &consensusv1.Envelope_Poll{Poll: message.Poll}
	case message.Report != nil:
		envelope.Payload = &consensusv1.Envelope_Report{Report: message.Report}
	default:
		data, err := proto.Marshal(message.Raft)
		if err != nil {
			return nil, fmt.Errorf("encode Raft message: %w", err)
		}
		envelope.Payload = &consensusv1.Envelope_Raft{Raft: data}
	}
	return proto.Marshal(envelope)
}

// decodeMessage decodes data that arrived from the authenticated node sender.
func decodeMessage(sender core.NodeName, data []byte) (Message, error) {
	var envelope consensusv1.Envelope
	if err := decodeVersioned(data, &envelope); err != nil {
		return Message{}, fmt.Errorf("decode envelope: %w", err)
	}
	if envelope.GetPayload() == nil {
		return Message{}, errors.New("envelope has no payload")
	}
	message := Message{
		From: sender, Generation: envelope.GetGeneration(), Requester: decodeRequester(envelope.GetRequester()),
		GroupID: envelope.GetGroupId(), IsRecovering: envelope.GetIsRecovering(), IsRelay: envelope.GetIsRelay(), IsUnidentified: envelope.GetIsUnidentified(),
		Poll: envelope.GetPoll(), Report: envelope.GetReport(),
	}
	if message.Poll != nil || message.Report != nil {
		return message, nil
	}
	message.Raft = &raftpb.Message{}
	if err := proto.Unmarshal(envelope.GetRaft(), message.Raft); err != nil {
		return Message{}, fmt.Errorf("decode Raft message: %w", err)
	}
	// Raft treats term 0 as a local command, which includes forwarded proposals.
	if message.Raft.GetTerm() == 0 {
		return Message{}, fmt.Errorf("message %v has term 0", message.Raft.GetType())
	}
	return message, nil
}
