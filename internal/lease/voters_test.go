package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/lease/sitelease"
)

// site has two routers and five workers. Messages take no time.
type site struct {
	milliseconds int
	state        *controlv1.DesiredState
	logIndex     uint64
	routers      [2]*siteRouter
	// voters lacks the workers that do not answer.
	voters        map[core.NodeName]*sitelease.Voter
	blockRequests []*controlv1.HolderBlock
}

type siteRouter struct {
	*lease.Holder
	isPaused, lacksControl bool
	// request and grantIndex are those of the latest grant.
	request    *controlv1.RenewRequest
	grantIndex uint64
}

// newSite returns a site whose routers have named voters.
func newSite(t *testing.T) *site {
	s := &site{state: newState(1, active), logIndex: 100, voters: map[core.NodeName]*sitelease.Voter{}}
	var members []core.Member
	for _, name := range []core.NodeName{"w1", "w2", "w3", "w4", "w5"} {
		members, s.voters[name] = append(members, core.Member{Name: name, Role: core.RoleWorker, Site: "east"}), sitelease.NewVoter(readClock(0))
	}
	s.state.ClusterVersion, s.state.Registry = core.ClusterVersion6, &controlv1.Registry{LogIndex: 1, Members: controlapi.EncodeMembers(members)}
	for index, name := range []core.NodeName{"first", "second"} {
		s.routers[index] = &siteRouter{Holder: lease.NewHolder(name, "east", incarnation, nil)}
	}
	s.runFor(10 * time.Second)
	require.Empty(t, s.listVoters(), "a worker abstains for one TTL after its start")
	s.runFor(4 * time.Second)
	require.Len(t, s.listVoters(), 3)
	return s
}

func (s *site) listVoters() []string { return s.routers[0].request.GetRenewal().GetVoters() }

func (s *site) describeAdmission() string {
	return describeAdmission(s.routers[0].Holder, s.milliseconds)
}

func (s *site) runFor(duration time.Duration) {
	for range duration.Milliseconds() / tickMilliseconds {
		s.milliseconds += tickMilliseconds
		for _, router := range s.routers {
			if !router.isPaused {
				s.runRouter(router)
			}
		}
	}
}

func (s *site) runRouter(router *siteRouter) {
	now := readClock(s.milliseconds)
	if !router.lacksControl && router.IsRenewalDue(now) {
		s.logIndex++
		router.request, router.grantIndex = router.NewRequest(now, nil), s.logIndex
		response := newResponse(router.request, proto.CloneOf(s.state), 0, 0)
		response.LogIndex, response.BlockRequests = s.logIndex, s.blockRequests
		router.HandleResponse(now, response)
	}
	for _, call := range router.ListVoterCalls(now) {
		if voter := s.voters[call.Recipient.Name]; voter != nil {
			router.HandleVoterResponse(now, call, voter.HandleRequest(now, call.Request))
		}
	}
}

func (s *site) requestBlock() {
	s.blockRequests = []*controlv1.HolderBlock{{Router: "first", Incarnation: incarnation, GrantIndex: s.routers[0].grantIndex, Workers: s.listVoters()}}
}

func (s *site) isBlocked() bool { return len(s.routers[1].request.GetBlockVotes()) > 0 }

func TestSilentRouterAdmitsNothingOnceItIsBlocked(t *testing.T) {
	s := newSite(t)
	s.routers[0].isPaused = true
	s.requestBlock()
	for pausedAt := s.milliseconds; !s.isBlocked(); s.runFor(tickMilliseconds * time.Millisecond) {
		require.Less(t, s.milliseconds-pausedAt, 2500)
	}
	require.Equal(t, lease.ErrPaused.Error(), s.describeAdmission())

	s.routers[0].isPaused, s.routers[0].lacksControl = false, true
	for _, voter := range s.listVoters()[:2] {
		s.voters[core.NodeName(voter)] = sitelease.NewVoter(readClock(s.milliseconds))
	}
	for range 150 {
		s.runFor(tickMilliseconds * time.Millisecond)
		require.NotEqual(t, "epoch 1", s.describeAdmission())
	}
	s.routers[0].lacksControl = false
	s.runFor(200 * time.Millisecond)
	require.Equal(t, "epoch 1", s.describeAdmission())
}

func TestRouterThatOnlyLacksTheLeaderIsNotBlocked(t *testing.T) {
	s := newSite(t)
	s.routers[0].lacksControl = true
	s.requestBlock()
	s.runFor(8 * time.Second)
	require.False(t, s.isBlocked())
	require.Equal(t, "epoch 1", s.describeAdmission())
}

func TestRestartedVoterKeepsThePromiseOfItsEarlierProcess(t *testing.T) {
	s := newSite(t)
	s.routers[0].isPaused = true
	for name := range s.voters {
		s.voters[name] = sitelease.NewVoter(readClock(s.milliseconds))
	}
	s.requestBlock()
	s.runFor(sitelease.Duration)
	require.False(t, s.isBlocked())
}

func TestRouterKeepsAdmittingWhileItsVotersFail(t *testing.T) {
	s := newSite(t)
	for _, step := range []struct{ failureCount, expectedVoterCount int }{{1, 3}, {3, 0}} {
		failed := s.listVoters()[:step.failureCount]
		for _, voter := range failed {
			delete(s.voters, core.NodeName(voter))
		}
		for range 50 {
			s.runFor(tickMilliseconds * time.Millisecond)
			require.Equal(t, "epoch 1", s.describeAdmission())
		}
		require.Len(t, s.listVoters(), step.expectedVoterCount)
		require.NotContains(t, s.listVoters(), failed[0])
	}
}
