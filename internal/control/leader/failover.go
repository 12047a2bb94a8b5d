package leader

import (
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/core/clock"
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

// interruptionPeriod is how long two leader changes during early activations prevent the next.
const interruptionPeriod = time.Minute

// releaseInterruptions detects leaders that are deposed because they are slow. An urgent failover
// replaces a leader after two missed heartbeats, so on busy cores each attempt can cause an election.
type releaseInterruptions struct {
	// term is the latest that had a leader.
	term uint64
	// latestExpiry and suspensionEnd are interruptionPeriod after the latest interruption, and after the latest that followed another.
	latestExpiry, suspensionEnd clock.Instant
}

// recordLeadership runs on every member, because any may be the next leader.
func (c *Coordinator) recordLeadership(leadership consensus.Leadership) {
	interruptions := &c.interruptions
	if leadership.Leader == "" || leadership.Term == interruptions.term {
		return
	}
	interruptions.term = leadership.Term
	if !c.IsFailoverUrgent() {
		return
	}
	now := c.readClock()
	if now < interruptions.latestExpiry {
		interruptions.suspensionEnd = now.Add(interruptionPeriod)
		c.options.Logger.Warn("early release suspended: it was interrupted by two elections", "seconds", interruptionPeriod.Seconds())
	}
	interruptions.latestExpiry = now.Add(interruptionPeriod)
}
