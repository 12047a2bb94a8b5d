package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

// evenStripes are those of the first owner of a small site.
const evenStripes StripeMask = 0b0101

// ownerFixture is the default owner of stripe 0 in a site of healthy workers.
type ownerFixture struct {
	*Scheduler
	members []core.Member
}

func newOwnerFixture(workerCount int, versions ...VersionKey) ownerFixture {
	members := make([]core.Member, workerCount)
	for index := range members {
		members[index] = core.Member{Name: core.NodeName(fmt.Sprint("worker", index)), Role: core.RoleWorker}
	}
	slices.SortFunc(members, func(a, b core.Member) int { return CompareRank(&a, &b) })
	fixture := ownerFixture{New(members[0], Options{}), members}
	fixture.setVersions(versions...)
	return fixture
}

func (f ownerFixture) setVersions(versions ...VersionKey) {
	f.SetDesiredState(f.now, DesiredState{Members: f.members, Versions: versions})
	f.Tick(f.now)
}

func (f ownerFixture) setHeldCount(heldCount uint) {
	f.SetInventory(f.now, testKey, Inventory{BlockCount: testBlockCount, Held: bitset.New(testBlockCount).FlipRange(0, heldCount)})
}

// runFor advances the time while every other worker reports neighborHeldCount blocks.
func (f ownerFixture) runFor(duration time.Duration, neighborHeldCount uint32) {
	for end := f.now + duration; f.now < end; {
		for _, p := range slices.Clone(f.peers.peers) {
			if !p.isConnected {
				f.HandleSourceConnected(f.now, p.member.Name)
			}
			f.HandleSourceMessage(f.now, p.member.Name, Announcement{Version: testKey, Status: Status{Health: HealthGood}, HeldCount: neighborHeldCount})
		}
		f.Tick(f.now + TickInterval)
	}
}

func (f ownerFixture) requireState(t *testing.T, health Health, ownedStripes StripeMask) {
	t.Helper()
	v := f.findVersion(testKey)
	require.Equal(t, health, v.getStatus().Health)
	require.Equal(t, ownedStripes, v.download.plan.ownedStripes)
}

func TestRestartedOwnerYieldsUntilItHasCaughtUp(t *testing.T) {
	// In a site of 8 workers the backup has no other role, so it keeps the stripe.
	for workerCount, expectedStripes := range map[int]StripeMask{4: evenStripes, 8: 0} {
		fixture := newOwnerFixture(workerCount, testKey)
		fixture.requireState(t, HealthLagging, 0)

		fixture.setHeldCount(40)
		fixture.runFor(2*yieldPeriod, 50)
		fixture.requireState(t, HealthLagging, 0)

		fixture.setHeldCount(50)
		fixture.runFor(time.Second, 50)
		fixture.requireState(t, HealthGood, expectedStripes)
	}
}

func TestOwnerYieldsWhileAMoreUrgentVersionPausesIt(t *testing.T) {
	fixture := newOwnerFixture(4)
	fixture.setVersions(testKey)
	fixture.requireState(t, HealthGood, evenStripes)

	fixture.setVersions(testKey+1, testKey)
	fixture.requireState(t, HealthLagging, 0)
}

func TestOwnerYieldsAsSoonAsAFreezeEnds(t *testing.T) {
	fixture := newOwnerFixture(4)
	fixture.setVersions(testKey)
	fixture.setHeldCount(40)
	fixture.runFor(10*time.Second, 40)
	fixture.requireState(t, HealthGood, evenStripes)

	fixture.Tick(fixture.now + 2*stallTimeout)
	fixture.runFor(TickInterval, 50)
	fixture.requireState(t, HealthLagging, 0)
}

func TestSecondFailoverGoesToAWorkerWithoutARole(t *testing.T) {
	local := newOwnerFixture(minLargeSiteWorkerCount).topology.local
	roleCount := local.countRoles()
	var thirdChoices []*core.Member
	for role := range roleCount {
		require.ElementsMatch(t, local.getRelayGroup(), local.listPreference(role))
		thirdChoices = append(thirdChoices, local.listPreference(role)[2])
	}
	require.ElementsMatch(t, local.getRelayGroup()[roleCount:], thirdChoices)
}

func TestSubscriberThatPrecedesTheMembershipGetsOffers(t *testing.T) {
	members := newOwnerFixture(minLargeSiteWorkerCount).members
	fixture := ownerFixture{New(members[0], Options{}), members}
	subscriber := Subscriber{ID: 1, Name: members[len(members)-1].Name}
	require.NoError(t, fixture.HandleSubscriberMessage(0, subscriber, Subscribe{Version: testKey, Stripes: AllStripes}))
	fixture.setVersions(testKey)
	fixture.setHeldCount(1)
	fixture.Tick(TickInterval)
	fixture.TakeEffects()

	fixture.wideAreaBlockAt = fixture.now
	fixture.announcer.offerBlock(fixture.findVersion(testKey), 0)
	require.Len(t, takeMessages[Announcement](fixture.Scheduler), 1)
}

func TestOwnerKeepsItsStripesWhileItCopiesMoreSlowlyThanItsNeighbors(t *testing.T) {
	const reusedCount = 90
	fixture := newOwnerFixture(4)
	fixture.setVersions(testKey)
	fixture.SetInventory(fixture.now, testKey, Inventory{BlockCount: testBlockCount, Pending: bitset.New(testBlockCount).FlipRange(0, reusedCount)})
	fixture.runFor(stallTimeout, reusedCount)
	fixture.requireState(t, HealthGood, evenStripes)
}
