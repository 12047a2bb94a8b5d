package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/slotcredit"
)

// runWithOneSlot passes two routers that use credits, and an endless request.
func runWithOneSlot(t *testing.T, test func(t *testing.T, f *fixture, first, second *testRouter, request *workerv1.Request)) {
	runWithFixture(t, func(config *Config) { config.SlotCount = 1 }, func(t *testing.T, f *fixture) {
		v1, first, second := f.activateVersion(f.pushVersion("v1")), f.connectRouter(), f.connectRouter()
		f.claimSlots(0, 0)
		first.claimSlots(0, 0)
		second.claimSlots(0, 0)
		test(t, f, first, second, newEndlessRequest(v1, core.PriorityNormal, 0))
	})
}

// linkDelay exceeds the time for a message and its answer.
const linkDelay = 10 * time.Millisecond

func (r *testRouter) claimSlots(requestCount, waitMilliseconds uint32) {
	r.client.SendClaim(&workerv1.SlotClaim{RequestCount: requestCount, WaitMilliseconds: waitMilliseconds})
	time.Sleep(linkDelay)
}

func countCredits(routers ...*testRouter) (counts []int) {
	time.Sleep(linkDelay)
	for _, router := range routers {
		counts = append(counts, router.client.CountCredit(0))
	}
	return counts
}

func TestFreedSlotGoesToTheOldestClaimUntilThatExpires(t *testing.T) {
	runWithOneSlot(t, func(t *testing.T, _ *fixture, first, second *testRouter, request *workerv1.Request) {
		require.Equal(t, []int{1, 1}, countCredits(first, second))
		open := first.sendRequest(t, request)
		second.claimSlots(1, 2000)
		time.Sleep(slotcredit.ClaimLifetime / 2)
		first.claimSlots(1, 1000)
		require.Equal(t, []int{0, 0}, countCredits(first, second))
		first.client.Cancel(open.streamID)
		require.Equal(t, []int{0, 1}, countCredits(first, second))
		time.Sleep(slotcredit.ClaimLifetime / 2)
		require.Equal(t, []int{1, 0}, countCredits(first, second))
	})
}

func TestRequestInTransitWaitsBrieflyForTheNextSlot(t *testing.T) {
	runWithOneSlot(t, func(t *testing.T, f *fixture, first, second *testRouter, request *workerv1.Request) {
		open := first.sendRequest(t, request)
		f.waitForTokens(open, 1)
		canceled, waiting, excess := second.sendRequest(t, request), second.sendRequest(t, request), second.sendRequest(t, request)
		first.claimSlots(1, 1000)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, excess.getErrorCode())
		second.client.Cancel(canceled.streamID)
		time.Sleep(linkDelay)
		first.client.Cancel(open.streamID)
		require.Equal(t, []int{0, 0}, countCredits(first, second))
		f.waitForTokens(waiting, 1)
		require.Zero(t, canceled.tokenCount.Load())

		late := first.sendRequest(t, request)
		time.Sleep(slotWaitTimeout + linkDelay)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, late.getErrorCode())
		second.client.Cancel(waiting.streamID)
		require.Equal(t, []int{1, 1}, countCredits(first, second))
	})
}
