package worker

import (
	"math/rand/v2"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// isolationPeriod is how long a request that needs isolation keeps the next one
	// waiting, unless it has output earlier.
	isolationPeriod = time.Second
	// Failures within crashPeriod of an instance's first belong to the same crash.
	crashPeriod = 30 * time.Second
)

// crashState tells which requests may have crashed an instance. Only the worker
// can, because it alone sees the requests of all routers. streamTable.mutex guards it.
type crashState struct {
	// isolated is the latest open stream that needed isolation, or nil.
	isolated   *stream
	isolatedAt time.Time
	crashID    uint64
	crashedAt  time.Time
}

func (c *crashState) isIsolating() bool {
	return c.isolated != nil && !c.isolated.hasTokens.Load() && time.Since(c.isolatedAt) < isolationPeriod
}

// attributeCrashLocked sets the suspected_crash_id of end, the End of crashed. The
// suspects are the stream in isolation if there is one, and otherwise all that were
// open at the instance's first failure.
func (t *streamTable) attributeCrashLocked(crashed *stream, end *workerv1.End) {
	state := &crashed.instance.crashState
	if time.Since(state.crashedAt) > crashPeriod {
		state.crashID, state.crashedAt = rand.Uint64()|1, time.Now()
		isIsolating := state.isIsolating()
		for _, open := range t.open {
			if open.instance == crashed.instance {
				open.isSuspected = !isIsolating || open == state.isolated
			}
		}
	}
	if crashed.isSuspected {
		end.SuspectedCrashId = state.crashID
	}
}
