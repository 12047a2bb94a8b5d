package consensus

import (
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// hasVersion5Fields reports whether message has a field that no binary below cluster version 5 sets.
func (m Message) hasVersion5Fields() bool {
	return m.GroupID != 0 || m.IsRecovering || m.IsRelay || m.IsUnidentified || m.Requester != Requester{}
}

// acceptSenderBinary reports whether this member works with the sender of message. An outdated binary joins any later
// generation, and does not mark its messages as relayed, so only a message that proves its sender's version may bring one.
func (r *Replica) acceptSenderBinary(message Message) bool {
	if message.hasVersion5Fields() || message.Report.GetClusterVersion() >= core.OldestClusterVersion {
		delete(r.binaryRefusals, message.From)
		return true
	}
	if message.Report != nil && r.binaryRefusals[message.From] == nil {
		r.binaryRefusals[message.From] = core.CheckBinarySupported(message.From, message.Report.GetClusterVersion())
		r.options.Logger.Error("control node refused", "control", message.From, "error", r.binaryRefusals[message.From])
	}
	return r.binaryRefusals[message.From] == nil && message.Generation <= max(r.identity.Generation, firstGeneration)
}

// findBinaryRefusal returns the refusal of the first control node by name that runs an outdated binary, or nil.
func (r *Replica) findBinaryRefusal() error {
	if len(r.binaryRefusals) == 0 {
		return nil
	}
	return r.binaryRefusals[slices.Min(slices.Collect(maps.Keys(r.binaryRefusals)))]
}
