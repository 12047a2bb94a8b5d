package control

import (
	"context"
	"strconv"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/node/eventlog"
)

const stallCheckInterval = time.Second

// recordStalls records the stalls of rollouts while this node leads.
func (s *server) recordStalls(ctx context.Context) {
	var stalled eventlog.Event
	for backoff.Sleep(ctx, stallCheckInterval) == nil {
		var rolloutID uint64
		var reason string
		if err := s.group.Do(ctx, func() { rolloutID, reason = s.coordinator.FindStall() }); err != nil {
			continue
		}
		if subject := strconv.FormatUint(rolloutID, 10); subject != stalled.Subject {
			s.node.Events.Record(eventlog.Event{Subject: stalled.Subject, State: eventlog.StateIdle})
			if stalled = (eventlog.Event{Subject: subject, State: eventlog.StateStalled, Reason: reason}); rolloutID != 0 {
				s.node.Events.Record(stalled)
			}
		}
	}
}
