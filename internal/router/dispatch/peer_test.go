package dispatch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/spill"
)

// addPeerLink connects to the router of site, which answers only the first probe but is never silent.
func (f *fixture) addPeerLink(site core.SiteName, index int, spareSlotCount int64) *testWorker {
	added := f.openPeerLink(site, index)
	added.answerProbe(spareSlotCount)
	return added
}

func (f *fixture) openPeerLink(site core.SiteName, index int) *testWorker {
	ctx, cancel := context.WithCancel(f.t.Context())
	added := &testWorker{fixture: f, disconnect: cancel}
	key := linkKey{core.Member{Name: core.NodeName(site), Role: core.RoleRouter, Site: site}, index}
	go func() { _ = f.connector.runPeerLink(ctx, key, added) }()
	synctest.Wait()
	return added
}

func (w *testWorker) answerProbe(spareSlotCount int64) {
	versions := []*routerv1.VersionCapacity{{Digest: digest1[:], SpareSlots: spareSlotCount, MigrationSlots: spareSlotCount}}
	encoded, err := proto.Marshal(&routerv1.Capacity{AnswersProbe: true, ClusterVersion: core.LatestClusterVersion, Versions: versions, ResumableVersions: versions})
	require.NoError(w.fixture.t, err)
	require.NoError(w.fixture.t, w.receiver.HandleState(encoded))
}

// raiseLinkDemand sends enough on first, a peer's link 0, that link 1 is no longer surplus.
func (f *fixture) raiseLinkDemand(first *testWorker) {
	for range 2 {
		f.startRequest(&workerv1.Request{Body: make([]byte, 2<<20)})
		started := f.receiveAttempt(0)
		require.Same(f.t, first, started.worker)
		started.finish()
	}
}

func TestSurplusLinkTakesNoRequestFromACongestedOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.addPeerLink("west", 0, 8)
		f.addPeerLink("west", 1, 8)
		f.startRequest(&workerv1.Request{})
		require.Same(t, first, f.receiveAttempt(0).worker)
		f.advanceTime(2 * spill.MaxQueueingDelay)
		f.startRequest(&workerv1.Request{})
		f.requireNoAttempt(time.Second)
	})
}

func TestLinksOfOnePeerAlternateAndShareItsSlots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const spareSlotCount = 4
		links := []*testWorker{f.addPeerLink("west", 0, spareSlotCount), f.addPeerLink("west", 1, spareSlotCount)}
		f.raiseLinkDemand(links[0])
		for _, expectedIndex := range [spareSlotCount]int{1, 0, 1, 0} {
			f.advanceTime(time.Millisecond)
			f.startRequest(&workerv1.Request{})
			require.Same(t, links[expectedIndex], f.receiveAttempt(0).worker)
		}
		f.startRequest(&workerv1.Request{})
		f.requireNoAttempt(time.Second)
	})
}

func TestStreamDoesNotMigrateOverACongestedLink(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		local := f.addWorker(1, digest1)
		f.openStream()
		f.addPeerLink("west", 0, 2)
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		f.advanceTime(2 * spill.MaxQueueingDelay)
		local.drainVersion()
		f.requireNoAttempt(2 * time.Second)
		idle := f.addPeerLink("north", 0, 1)
		require.Same(t, idle, f.receiveAttempt(time.Second).worker)
	})
}

func TestLinkThatOpensIntoAQueueIsCongested(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.raiseLinkDemand(f.addPeerLink("west", 0, 8))
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		queued := f.openPeerLink("west", 1)
		f.advanceTime(time.Second)
		queued.answerProbe(8)
		// A link without streams takes one request.
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		f.startRequest(&workerv1.Request{})
		f.requireNoAttempt(time.Second)
	})
}

func TestRetriesOpenNoLinks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const requestCount = 4
		lost := f.addPeerLink("north", 0, requestCount)
		for range requestCount {
			f.startRequest(&workerv1.Request{Body: make([]byte, 2<<20)})
			f.receiveAttempt(0)
		}
		remaining := f.addPeerLink("west", 0, requestCount)
		lost.disconnect()
		for range requestCount {
			require.Same(t, remaining, f.receiveAttempt(0).worker)
		}
		require.Equal(t, 1, f.countDemandedLinks())
	})
}

func TestSaturatedPathGainsLinksOnlyForConfirmedRequests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.addPeerLink("west", 0, 8)
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		f.advanceTime(spill.MaxQueueingDelay + 2*upstreamCheckInterval)
		first.answerProbe(8)
		f.raiseLinkDemand(first)
		require.Equal(t, 1, f.countDemandedLinks())

		f.advanceTime(upstreamCheckInterval)
		first.answerProbe(8)
		f.raiseLinkDemand(first)
		require.Equal(t, 3, f.countDemandedLinks())
	})
}

func (f *fixture) countDemandedLinks() int {
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	return f.scheduler.peers.members[0].path.CountNeededLinks()
}

func TestPeerBelowTheOldestClusterVersionIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		peer := f.openPeerLink("west", 0)
		encoded, err := proto.Marshal(&routerv1.Capacity{AnswersProbe: true, ClusterVersion: core.OldestClusterVersion - 1})
		require.NoError(t, err)
		require.ErrorContains(t, peer.receiver.HandleState(encoded), "west runs a binary below cluster version 5")
		require.False(t, peer.compresses.Load())
		peer.answerProbe(1)
		require.True(t, peer.compresses.Load())
	})
}
