package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// linkLifetime is short enough that backlogTimeout closes no link.
const linkLifetime = backlogTimeout - time.Second

// loseTwoLinks disconnects the link of each of two attempts after linkLifetime, and returns the third attempt.
func (f *fixture) loseTwoLinks() *testAttempt {
	for index := range 2 {
		started := f.receiveAttempt(0)
		f.advanceTime(linkLifetime)
		f.addPeerLink(core.SiteName(fmt.Sprint("site", index)), 0, 1)
		started.worker.disconnect()
	}
	return f.receiveAttempt(0)
}

func TestNewRequestFailsAtSpillTimeout(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addPeerLink("west", 0, 1)
		client := f.startRequest(&workerv1.Request{})
		f.loseTwoLinks()
		f.advanceTime(spillTimeout - 2*linkLifetime - sweepInterval)
		client.requireReceived("")
		f.advanceTime(3 * sweepInterval)
		client.requireReceived("no_capacity")
	})
}

func TestInterruptedStreamFailsAtSpillTimeout(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		local := f.addWorker(1, digest1)
		client, _ := f.openStream()
		f.addPeerLink("west", 0, 1)
		local.disconnect()
		f.loseTwoLinks()
		f.advanceTime(spillTimeout - 2*linkLifetime + 2*sweepInterval)
		client.requireReceived("epoch1 a worker_failed")
	})
}

func TestSpillTimeoutExcludesPrefillAtPeer(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addPeerLink("west", 0, 1)
		client := f.startRequest(&workerv1.Request{})
		last := f.loseTwoLinks()
		// The link stays congested, but the second reply proves that the peer has the request.
		for range 60 {
			f.advanceTime(3 * maxQueueingDelay)
			last.worker.answerProbe(1)
		}
		last.sendTokens("a")
		last.finish()
		client.requireReceived("epoch1 a ok")
	})
}
