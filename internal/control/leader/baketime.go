package leader

import (
	"time"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxEntryGap exceeds the time between two entries while routers renew their leases. A longer gap is a step of a clock, or an outage.
const maxEntryGap = 5 * time.Second

// loggedBakeTime is the time baked according to the entries' own times. Unlike the time
// since a member appended the activation, it is the same after the member has restarted.
type loggedBakeTime struct {
	// startedAt identifies the bake.
	startedAt, lastEntryAt time.Time
	elapsed                time.Duration
}

// addEntry takes the action of an entry that current has applied.
func (b *loggedBakeTime) addEntry(current *state.State, action *controlv1.Action, now time.Time) {
	started := current.GetUnfinishedRollout().GetBakeStarted()
	if started == nil {
		*b = loggedBakeTime{}
		return
	}
	startedAt, entryAt := started.GetTime().AsTime(), action.GetTime().AsTime()
	switch gap := entryAt.Sub(b.lastEntryAt); {
	case !startedAt.Equal(b.startedAt):
		// If the bake began inside a snapshot, both the entry's clock and this member's must show the time since.
		b.startedAt, b.elapsed = startedAt, max(min(entryAt.Sub(startedAt), now.Sub(startedAt)), 0)
	case gap.Abs() <= maxEntryGap:
		b.elapsed += gap
	}
	b.lastEntryAt = entryAt
}
