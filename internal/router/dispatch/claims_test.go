package dispatch

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

// creditingWorker has slots that other routers have claimed, unless hasCredit is set.
type creditingWorker struct {
	testWorker
	hasCredit  atomic.Bool
	claim      atomic.Pointer[workerv1.SlotClaim]
	claimCount atomic.Int64
}

func (w *creditingWorker) SendClaim(claim *workerv1.SlotClaim) {
	w.claim.Store(claim)
	w.claimCount.Add(1)
}

func (w *creditingWorker) CountCredit(uint8) int {
	if w.hasCredit.Load() {
		return 1
	}
	return 0
}

func (f *fixture) addCreditingWorker(digest core.Digest) *creditingWorker {
	added := &creditingWorker{}
	f.connectWorker(&added.testWorker, added, 8, digest)
	return added
}

func TestQueuedRequestClaimsTheWorkersOfItsVersionUntilItHasCredit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second, otherVersion := f.addCreditingWorker(digest1), f.addCreditingWorker(digest1), f.addCreditingWorker(digest2)
		f.startRequest(&workerv1.Request{})
		f.requireNoAttempt(500 * time.Millisecond)
		claim := first.claim.Load()
		require.EqualValues(t, 1, claim.GetRequestCount())
		require.EqualValues(t, waitqueue.RankNew, claim.GetRank())
		require.InDelta(t, 500, claim.GetWaitMilliseconds(), float64(claimRenewalInterval.Milliseconds()))
		require.Zero(t, otherVersion.claim.Load().GetRequestCount())

		second.hasCredit.Store(true)
		require.Same(t, &second.testWorker, f.receiveAttempt(queuePollInterval).worker)
		f.advanceTime(claimInterval)
		require.Zero(t, first.claim.Load().GetRequestCount())
		claimCount := first.claimCount.Load()
		f.advanceTime(time.Second)
		require.Equal(t, claimCount, first.claimCount.Load())
	})
}

func TestLeadingDrainClaimsSlotsAndIsExpeditedOnlyWithATarget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addCreditingWorker(digest1)
		source.hasCredit.Store(true)
		f.openStream()
		f.assignDrains()
		source.drainVersion()
		f.advanceTime(time.Second)
		require.False(t, source.claim.Load().GetExpeditesDrain())

		target := f.addCreditingWorker(digest1)
		f.requireNoAttempt(time.Second)
		require.True(t, source.claim.Load().GetExpeditesDrain())
		require.EqualValues(t, 1, target.claim.Load().GetRequestCount())
		require.EqualValues(t, waitqueue.RankLeadingDrain, target.claim.Load().GetRank())
	})
}
