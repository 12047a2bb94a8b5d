// Package bubble runs tests in virtual time.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// Run is synctest.Test, except that under the race detector the process has one processor
// while any bubble runs. Go 1.26 fires all of a bubble's timers in one race context, and the
// detector crashes if two processors do that at once (go.dev/issue/78156). It still finds
// races, because it compares synchronization and not timing.
//
// A real-time test in the same package must therefore not call t.Parallel if its timing matters.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if isRaceDetectorEnabled {
		limit.acquire()
		defer limit.release()
	}
	synctest.Test(t, test) //nolint:forbidigo // This is the wrapper that other callers must use.
}

var limit processorLimit

// processorLimit keeps GOMAXPROCS at 1 while it has a holder.
type processorLimit struct {
	mutex                       sync.Mutex
	holderCount, processorCount int
}

func (l *processorLimit) acquire() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holderCount == 0 {
		l.processorCount = runtime.GOMAXPROCS(1)
	}
	l.holderCount++
}

func (l *processorLimit) release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.holderCount--
	if l.holderCount == 0 {
		runtime.GOMAXPROCS(l.processorCount)
	}
}
