package slotcredit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// testSite has the view of each router, which is an index.
type testSite struct {
	ledger        *Ledger[int]
	now           time.Time
	credits       []streamlink.Credit
	requestCounts []uint64
	expiresAt     time.Time
}

// newTestSite returns routerCount routers with empty claims, followed by legacyCount that send none.
func newTestSite(slotCount, routerCount, legacyCount int) *testSite {
	totalCount := routerCount + legacyCount
	site := &testSite{ledger: NewLedger[int](slotCount), now: time.Unix(1000, 0), credits: make([]streamlink.Credit, totalCount), requestCounts: make([]uint64, totalCount)}
	for router := range totalCount {
		site.ledger.AddRouter(router)
		if router < routerCount {
			site.claimSlots(router, 0, 0, 0)
		}
	}
	return site
}

func (s *testSite) claimSlots(router, requestCount int, rank uint8, waitDuration time.Duration) {
	s.ledger.SetClaim(router, Claim{RequestCount: requestCount, Rank: rank, ArrivedAt: s.now.Add(-waitDuration)}, s.now)
}

func (s *testSite) sendRequest(router int) {
	s.requestCounts[router]++
	s.ledger.RecordRequest(router)
}

// divideSlots returns the requests that each router may send.
func (s *testSite) divideSlots(freeCount int) (usableCounts []int) {
	s.expiresAt = s.ledger.DivideSlots(freeCount, s.now, func(router int, credit streamlink.Credit) { s.credits[router] = credit })
	for router, credit := range s.credits {
		usableCounts = append(usableCounts, max(int(credit.StartLimit)-int(s.requestCounts[router]), 0))
	}
	return usableCounts
}

func TestAllRoutersMayUseUnclaimedSlots(t *testing.T) {
	site := newTestSite(16, 3, 0)
	require.Equal(t, []int{10, 10, 10}, site.divideSlots(10))
	require.EqualValues(t, 4, site.credits[0].BurstLimit)
	site.claimSlots(1, 4, 5, 0)
	require.Equal(t, []int{6, 10, 6}, site.divideSlots(10))
	require.Equal(t, []uint64{2, 6}, []uint64{site.credits[0].BurstLimit, site.credits[1].BurstLimit})
	require.EqualValues(t, streamlink.MaxRank, site.credits[1].MaxRank)
}

func TestFreedSlotsFollowRankAndThenArrival(t *testing.T) {
	site := newTestSite(16, 4, 0)
	site.claimSlots(0, 1, 5, time.Second)
	site.claimSlots(1, 1, 5, 2*time.Second)
	site.claimSlots(2, 1, 4, 0)
	require.Equal(t, []int{0, 0, 1, 0}, site.divideSlots(1))
	require.EqualValues(t, 4, site.credits[2].MaxRank)
	site.sendRequest(2)
	require.Equal(t, []int{0, 1, 0, 0}, site.divideSlots(1))
	site.sendRequest(1)
	require.Equal(t, []int{1, 0, 0, 0}, site.divideSlots(1))
}

func TestClaimsShareAnEmptyWorkerExactly(t *testing.T) {
	site := newTestSite(256, 3, 0)
	site.claimSlots(0, 256, 5, 3*time.Second)
	site.claimSlots(1, 10, 5, 2*time.Second)
	site.claimSlots(2, 256, 5, time.Second)
	require.Equal(t, []int{124, 10, 122}, site.divideSlots(256))

	// The requests of the other routers are in transit.
	for range 124 {
		site.sendRequest(0)
	}
	require.Equal(t, []int{0, 10, 122}, site.divideSlots(132))
	require.Equal(t, []int{1, 10, 122}, site.divideSlots(133))
}

func TestClaimOfALowerRankTakesAnUnusedShare(t *testing.T) {
	site := newTestSite(16, 2, 0)
	site.claimSlots(0, 8, 5, time.Second)
	require.Equal(t, []int{4, 0}, site.divideSlots(4))
	site.claimSlots(1, 1, 5, time.Minute)
	require.Equal(t, []int{4, 0}, site.divideSlots(4))
	site.claimSlots(1, 1, 4, 0)
	require.Equal(t, []int{3, 1}, site.divideSlots(4))
}

func TestStoppedRouterKeepsOneRoundsShareUntilItsClaimExpires(t *testing.T) {
	site := newTestSite(256, 2, 0)
	site.claimSlots(0, 256, 5, time.Minute)
	expiresAt := site.now.Add(ClaimLifetime)
	site.now = site.now.Add(time.Millisecond)
	site.claimSlots(1, 256, 5, 0)
	freeCount := 0
	for range 100 {
		if freeCount++; site.divideSlots(freeCount)[1] > 0 {
			site.sendRequest(1)
			freeCount--
		}
	}
	require.Equal(t, 4, freeCount)
	require.Equal(t, expiresAt, site.expiresAt)
	site.now = expiresAt
	require.Equal(t, []int{0, 4}, site.divideSlots(freeCount))
}

func TestLegacyRoutersGetTurnsInProportionToTheirNumber(t *testing.T) {
	const routerCount, legacyCount, slotCount = 4, 2, 600
	site, turnCount := newTestSite(16, routerCount, legacyCount), 0
	for range slotCount {
		for router := range routerCount {
			site.claimSlots(router, 16, 5, 0)
		}
		if site.divideSlots(1)[0] == 1 {
			site.sendRequest(0)
		} else {
			turnCount++
			site.sendRequest(routerCount)
		}
	}
	require.InDelta(t, slotCount*legacyCount/(routerCount+legacyCount), turnCount, 1)
}

func TestUnusedLegacyTurnReturnsItsSlot(t *testing.T) {
	site := newTestSite(1, 1, 1)
	site.claimSlots(0, 2, 5, 0)
	site.divideSlots(1)
	site.sendRequest(0)
	require.Zero(t, site.divideSlots(1)[0])
	site.now = site.expiresAt
	require.Equal(t, 1, site.divideSlots(1)[0])
}
