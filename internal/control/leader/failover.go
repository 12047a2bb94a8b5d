package leader

import (
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// IsFailoverUrgent implements consensus.Application. During an early activation,
// routers queue new requests until a leader activates the epoch or cancels.
func (c *Coordinator) IsFailoverUrgent() bool {
	return c.state.GetDesiredState().GetPhase() == controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING
}

// EncodeFailoverEntry implements consensus.Application. The entry is rejected if
// the previous leader's activation precedes it.
func (c *Coordinator) EncodeFailoverEntry() ([]byte, error) {
	return c.encodeEntry(c.newCancellation())
}

func (c *Coordinator) newCancellation() *controlv1.Entry {
	return &controlv1.Entry{
		Action:    c.newAction(string(c.options.Name)),
		Operation: &controlv1.Entry_CancelEarlyActivation{CancelEarlyActivation: &controlv1.CancelEarlyActivation{Epoch: c.state.GetDesiredState().GetEpoch()}},
	}
}
