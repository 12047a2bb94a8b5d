// Package slotcredit divides a worker's free slots among the routers of its site. It has no I/O and reads no clock.
//
// A router whose requests wait claims slots. The claims share the free slots in rounds, most urgent first, so a single
// freed slot belongs to the site's first request. A router keeps its share until it uses it, its claim ends, or a claim
// of a lower rank has none. All routers may use the slots that no claim needs, but for a burst only an equal part of them.
//
// The caller's duties, in order:
//
//  1. Call AddRouter for each link, and RemoveRouter when it closes.
//  2. Pass each of its claims to SetClaim, and each of its requests, served or not, to RecordRequest.
//  3. Call DivideSlots after each of those, when the free slots change, and at the time that it returns.
package slotcredit

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/net/streamlink"
)

const (
	// ClaimLifetime is the longest time for which a router that has stopped keeps slots from the others.
	ClaimLifetime = 500 * time.Millisecond
	// A claim's share of a round is one in roundShareDivisor slots, or at least one. With streams of 10 s, a router that
	// answers after 150 ms can so take every freed slot, and one that does not answer gets no more than that.
	roundShareDivisor = 64
	// legacyTurnDuration exceeds the time for which a router of cluster version 5 leaves a freed slot to others.
	legacyTurnDuration = 25 * time.Millisecond
)

// Claim is a router's queued requests. Rank and ArrivedAt are those of the first.
type Claim struct {
	RequestCount int
	Rank         uint8
	ArrivedAt    time.Time
}

type account[Router comparable] struct {
	router       Router
	requestCount uint64
	claim        Claim
	// claimedAt is zero until the first claim. A router of cluster version 5 sends none, and accepts no credit.
	claimedAt time.Time
	// share is the free slots that the claim owns.
	share  int
	credit streamlink.Credit
	// hasCredit means that the router has been sent credit.
	hasCredit bool
}

func (a *account[Router]) isLegacy() bool { return a.claimedAt.IsZero() }

// Ledger is not safe for concurrent use.
type Ledger[Router comparable] struct {
	roundShare int
	accounts   []*account[Router]
	// claimants is the accounts that had a claim in the latest division, most urgent first.
	claimants []*account[Router]
	// Each slot that a claimant takes entitles the legacy routers to a proportional part of a turn.
	// No claim gets the first free slot during a turn.
	legacyTurnCount  float64
	legacyTurnEndsAt time.Time
}

// NewLedger returns the Ledger of a worker with slotCount slots.
func NewLedger[Router comparable](slotCount int) *Ledger[Router] {
	return &Ledger[Router]{roundShare: max(slotCount/roundShareDivisor, 1)}
}

// AddRouter adds a router without a claim.
func (l *Ledger[Router]) AddRouter(router Router) {
	l.accounts = append(l.accounts, &account[Router]{router: router})
}

// RemoveRouter also removes its claim.
func (l *Ledger[Router]) RemoveRouter(router Router) {
	l.accounts = slices.DeleteFunc(l.accounts, func(listed *account[Router]) bool { return listed.router == router })
}

func (l *Ledger[Router]) findAccount(router Router) *account[Router] {
	return l.accounts[slices.IndexFunc(l.accounts, func(listed *account[Router]) bool { return listed.router == router })]
}

// HasClaims reports whether any router had a claim in the latest division.
func (l *Ledger[Router]) HasClaims() bool { return len(l.claimants) > 0 }

// SetClaim replaces the claim of router.
func (l *Ledger[Router]) SetClaim(router Router, claim Claim, now time.Time) {
	claimant := l.findAccount(router)
	claimant.claim, claimant.claimedAt = claim, now
	for _, listed := range l.accounts {
		if claim.RequestCount > 0 && claimant.share == 0 && listed.claim.Rank > claim.Rank {
			listed.share = 0
		}
	}
}

// RecordRequest counts a request against the credit and the claim of router.
func (l *Ledger[Router]) RecordRequest(router Router) {
	sender := l.findAccount(router)
	sender.requestCount++
	sender.claim.RequestCount, sender.share = max(sender.claim.RequestCount-1, 0), max(sender.share-1, 0)
	if sender.isLegacy() {
		l.legacyTurnEndsAt = time.Time{}
	} else if l.HasClaims() {
		l.legacyTurnCount += float64(l.countLegacyRouters()) / float64(len(l.claimants))
	}
}

func (l *Ledger[Router]) countLegacyRouters() (routerCount int) {
	for _, listed := range l.accounts {
		if listed.isLegacy() {
			routerCount++
		}
	}
	return routerCount
}

// DivideSlots calls sendCredit for each router whose credit has changed. It returns the time at which the
// division changes by itself, or the zero time.
func (l *Ledger[Router]) DivideSlots(freeCount int, now time.Time, sendCredit func(Router, streamlink.Credit)) (expiresAt time.Time) {
	expiresAt = l.sortClaimants(now)
	unownedCount := l.limitShares(max(freeCount, 0))
	isLegacyTurn := l.updateLegacyTurn(unownedCount, now)
	if isLegacyTurn {
		unownedCount, expiresAt = max(unownedCount-1, 0), l.legacyTurnEndsAt
	}
	unclaimedCount := l.raiseShares(unownedCount)
	for _, listed := range l.accounts {
		ownLimit, burstShare := listed.requestCount+uint64(listed.share), (unclaimedCount+len(l.accounts)-1)/len(l.accounts)
		credit := streamlink.Credit{StartLimit: ownLimit + uint64(unclaimedCount), BurstLimit: ownLimit + uint64(burstShare), MaxRank: streamlink.MaxRank}
		if listed.share > 0 && unclaimedCount == 0 {
			// The router's later requests would otherwise overtake the other claims.
			credit.MaxRank = listed.claim.Rank
		}
		if !listed.isLegacy() && (!listed.hasCredit || credit != listed.credit) {
			listed.credit, listed.hasCredit = credit, true
			sendCredit(listed.router, credit)
		}
	}
	return expiresAt
}

// sortClaimants returns the first expiry of their claims, or the zero time.
func (l *Ledger[Router]) sortClaimants(now time.Time) (expiresAt time.Time) {
	l.claimants = l.claimants[:0]
	for _, listed := range l.accounts {
		if claimEndsAt := listed.claimedAt.Add(ClaimLifetime); listed.claim.RequestCount > 0 && now.Before(claimEndsAt) {
			l.claimants = append(l.claimants, listed)
			if expiresAt.IsZero() || claimEndsAt.Before(expiresAt) {
				expiresAt = claimEndsAt
			}
		} else {
			listed.share = 0
		}
	}
	slices.SortStableFunc(l.claimants, func(a, b *account[Router]) int {
		return cmp.Or(cmp.Compare(a.claim.Rank, b.claim.Rank), a.claim.ArrivedAt.Compare(b.claim.ArrivedAt))
	})
	return expiresAt
}

// updateLegacyTurn starts a turn that is due, and reports whether one lasts.
func (l *Ledger[Router]) updateLegacyTurn(unownedCount int, now time.Time) (isLegacyTurn bool) {
	switch {
	case !l.HasClaims():
		l.legacyTurnCount, l.legacyTurnEndsAt = 0, time.Time{}
	case l.legacyTurnCount >= 1 && unownedCount > 0 && !now.Before(l.legacyTurnEndsAt):
		l.legacyTurnCount, l.legacyTurnEndsAt = min(l.legacyTurnCount-1, float64(len(l.accounts))), now.Add(legacyTurnDuration)
	}
	return now.Before(l.legacyTurnEndsAt)
}

// limitShares reduces the shares to their claims, and the least urgent ones to freeCount. It returns the slots without an owner.
func (l *Ledger[Router]) limitShares(freeCount int) (unownedCount int) {
	for _, claimant := range l.claimants {
		claimant.share = min(claimant.share, claimant.claim.RequestCount, freeCount)
		freeCount -= claimant.share
	}
	return freeCount
}

// raiseShares raises the smallest shares first, and returns the part of unownedCount that no claim needs.
func (l *Ledger[Router]) raiseShares(unownedCount int) (unclaimedCount int) {
	isShort := func(claimant *account[Router]) bool { return claimant.share < claimant.claim.RequestCount }
	for level := l.roundShare; unownedCount > 0 && slices.ContainsFunc(l.claimants, isShort); level += l.roundShare {
		for _, claimant := range l.claimants {
			addedCount := max(min(level, claimant.claim.RequestCount, claimant.share+unownedCount)-claimant.share, 0)
			claimant.share, unownedCount = claimant.share+addedCount, unownedCount-addedCount
		}
	}
	return unownedCount
}
