package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/spill"
)

// linkLifetime lets a third attempt start before spillTimeout.
const linkLifetime = spillTimeout/2 - time.Second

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
			f.advanceTime(3 * spill.MaxQueueingDelay)
			last.worker.answerProbe(1)
		}
		last.sendTokens("a")
		last.finish()
		client.requireReceived("epoch1 a ok")
	})
}

func TestBackloggedRequestLeavesItsLinkToTheOtherStreams(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		overloaded := f.addPeerLink("west", 0, 2)
		streamingClient, streaming := f.openStream()
		waitingClient := f.startRequest(&workerv1.Request{})
		waiting := f.receiveAttempt(0)
		overloaded.hasBacklog.Store(true)
		idle := f.addPeerLink("north", 0, 2)

		f.requireNoAttempt(backlogTimeout)
		retried := f.receiveAttempt(sweepInterval)
		require.Same(t, idle, retried.worker)
		require.True(t, waiting.isCanceled())
		retried.sendTokens("a")
		waitingClient.requireReceived("epoch1 a")

		f.requireNoAttempt(spillTimeout)
		streaming.sendTokens("b")
		streaming.finish()
		streamingClient.requireReceived("epoch1 a b ok")
	})
}

// backlogResumption returns a stream whose resumption has left the backlog of the only link.
func (f *fixture) backlogResumption() (*testClient, *testWorker) {
	local := f.addWorker(1, digest1)
	client, _ := f.openStream()
	full := f.addPeerLink("west", 0, 1)
	full.hasBacklog.Store(true)
	local.disconnect()
	withdrawn := f.receiveAttempt(0)
	f.requireNoAttempt(spillTimeout - time.Second)
	require.True(f.t, withdrawn.isCanceled())
	client.requireReceived("epoch1 a")
	return client, full
}

func TestResumptionWaitsForALinkWithoutBacklog(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		client, full := f.backlogResumption()
		full.hasBacklog.Store(false)
		f.receiveAttempt(2 * queuePollInterval).sendTokens("b")
		client.requireReceived("epoch1 a b")
	})
}

func TestBackloggedResumptionFailsAtSpillTimeout(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		client, _ := f.backlogResumption()
		f.requireNoAttempt(time.Second + sweepInterval)
		client.requireReceived("epoch1 a worker_failed")
	})
}

func TestRequestLeavesAPeerThatAnswersNoProbe(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addPeerLink("west", 0, 1)
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		idle := f.addPeerLink("north", 0, 1)
		f.requireNoAttempt(answerTimeout)
		require.Same(t, idle, f.receiveAttempt(sweepInterval).worker)
	})
}

func TestResumptionFailsAfterTwoPeersThatAnswerNoProbe(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		local := f.addWorker(1, digest1)
		client, _ := f.openStream()
		for _, site := range []core.SiteName{"north", "south", "west"} {
			f.addPeerLink(site, 0, 1)
		}
		local.disconnect()
		first := f.receiveAttempt(0)
		second := f.receiveAttempt(answerTimeout + sweepInterval)
		require.NotSame(t, first.worker, second.worker)
		f.requireNoAttempt(answerTimeout)
		client.requireReceived("epoch1 a worker_failed")
	})
}

func TestRequestOnASlowLinkOfAResponsivePeerFailsAtSpillTimeout(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addPeerLink("west", 0, 1)
		client := f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		responsive := f.addPeerLink("west", 1, 1)
		for range spillTimeout / time.Second {
			f.requireNoAttempt(time.Second)
			responsive.answerProbe(1)
		}
		client.requireReceived("")
		f.advanceTime(sweepInterval)
		client.requireReceived("no_capacity")
	})
}

func TestStreamOfALostPeerWaitsForASlotOfItsOwnSite(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		_, local := f.openStream()
		peer := f.addPeerLink("west", 0, 1)
		client := f.startRequest(&workerv1.Request{})
		spilled := f.receiveAttempt(0)
		peer.receiver.HandleAccept(spilled.id, encodeLabel(Label{Epoch: 1, Digest: digest1}))
		spilled.sendOutput(openaiwire.OutputPrelude, nil)
		spilled.sendTokens("a")
		peer.disconnect()
		f.requireNoAttempt(f.config.TokenTimeout - time.Second)
		local.finish()
		f.receiveAttempt(2 * queuePollInterval).sendTokens("b")
		client.requireReceived("epoch1 a b")
	})
}
