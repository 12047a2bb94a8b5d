package leader_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

var errNoReply = errors.New("the command has no reply yet")

// newWitnessedFleet returns a fleet whose four routers are witnesses, so that a quorum needs three. They do not call each other.
func newWitnessedFleet(t *testing.T) *fleet {
	f := newFleet(t, true)
	for _, s := range f.sites {
		s.holder.StartWitness(f.now)
	}
	f.runFor(5 * time.Second)
	require.Equal(t, []string{"s0-router", "s1-router", "s2-router", "s3-router"}, f.getStatus().GetWitnesses().GetWitnesses())
	require.False(t, f.getStatus().GetWitnesses().GetIsChanging())
	return f
}

// requestVotes makes the witnesses of sites promise the longest extension.
func (f *fleet) requestVotes(sites ...*site) {
	for _, s := range sites {
		extend := &controlv1.ExtendRequest{Barrier: controlapi.GetBarrierPosition(s.holder.GetDesiredState()), Length: durationpb.New(witness.MaxExtension)}
		request := &controlv1.CallWitnessRequest{Operation: &controlv1.CallWitnessRequest_Extend{Extend: extend}}
		require.NotNil(f.t, s.holder.HandleWitnessRequest(f.now, core.Member{Name: "s3-router", Site: "s3"}, request).GetVote())
	}
}

// startCommand returns the command's result, which is errNoReply until a later step sets it.
func (f *fleet) startCommand(text string) *error {
	command, result := &controlv1.Command{}, new(errNoReply)
	require.NoError(f.t, prototext.Unmarshal(fmt.Appendf(nil, `idempotency_key: "%d" %s`, f.now.Boot, text), command))
	f.Execute(&controlv1.ExecuteRequest{Command: command}, func(_ *controlv1.ExecuteResponse, err error) { *result = err })
	f.runStep()
	return result
}

func (f *fleet) awaitCommand(text string) error {
	result := f.startCommand(text)
	f.runUntil(func(*controlv1.Rollout) bool { return !errors.Is(*result, errNoReply) })
	return *result
}

// sendRenewal delivers request, and discards the response.
func (f *fleet) sendRenewal(request *controlv1.RenewRequest) {
	f.Renew(request, func(*controlv1.RenewResponse, error) {})
}

// newCurrentRenewal gives the router of s the leader's state, although it is partitioned, and returns its next renewal.
func (f *fleet) newCurrentRenewal(s *site) *controlv1.RenewRequest {
	s.holder.HandleDesiredState(f.NewWatchResponse(s.name, 0).GetDesiredState())
	return s.holder.NewRequest(f.now, s.sampleReport())
}

func TestWitnessesDoNotDelayHealthyCutover(t *testing.T) {
	var durations []time.Duration
	for _, f := range []*fleet{newFleet(t, true), newWitnessedFleet(t)} {
		f.execute(`start_rollout {version: "v2"}`)
		f.runUntil(func(rollout *controlv1.Rollout) bool { return rollout.GetEpoch() != 0 })
		durations = append(durations, f.runUntilState("active"))
		require.True(t, f.getStatus().GetRollout().GetReleasedEarly())
	}
	require.Equal(t, durations[0], durations[1])
}

func TestCutoverWaitsForPromisesWithoutPausingAdmission(t *testing.T) {
	f := newWitnessedFleet(t)
	f.requestVotes(f.sites...)
	f.runFor(4 * time.Second)
	f.beforeStep = func() {
		require.NotEqual(t, controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED, f.getStatus().GetPhase())
	}
	f.execute(`start_rollout {version: "v2"}`)
	requireAbout(t, 6*time.Second, f.runUntilState("active"))
	require.True(t, f.getStatus().GetRollout().GetReleasedEarly())
}

func TestRolloutStallsVisiblyWithoutWitnessMajority(t *testing.T) {
	f := newWitnessedFleet(t)
	f.sites[2].isPartitioned, f.sites[3].isPartitioned = true, true
	f.runFor(4 * time.Second)
	f.execute(`start_rollout {version: "v2"}`)
	f.runUntilState("stalled")
	status := f.getStatus()
	require.Contains(t, status.GetRollout().GetReason(), "no majority of witnesses reaches the leader (missing: s2-router, s3-router)")
	require.Equal(t, []string{"s2", "s3"}, status.GetRollout().GetBlockingSites())
	require.True(t, status.GetWitnesses().GetLacksQuorum())
	require.Empty(t, status.GetWitnesses().GetSuspendedSites())

	f.sites[2].isPartitioned = false
	f.runUntilState("active")
}

func TestRestrictionSucceedsOnlyOnceQuorumHasIt(t *testing.T) {
	f := newWitnessedFleet(t)
	require.NoError(t, f.awaitCommand(`revoke_credential {name: "alice"}`))
	f.sites[2].isPartitioned, f.sites[3].isPartitioned = true, true
	result := f.startCommand(`revoke_credential {name: "bob"}`)
	f.runFor(2 * time.Second)
	require.ErrorIs(t, *result, errNoReply)
	f.sites[2].isPartitioned = false
	f.runFor(100 * time.Millisecond)
	require.NoError(t, *result)

	f.sites[2].isPartitioned = true
	f.runFor(4 * time.Second)
	err := f.awaitCommand(`revoke_credential {name: "carol"}`)
	require.ErrorAs(t, err, &leader.RejectionError{})
	require.ErrorContains(t, err, "the command is committed, but routers that are cut off may ignore it")
	require.NoError(t, f.awaitCommand(newRegistration("v4", "v4")))
}

func TestSealCountsOnlyRecentRepliesOfReadyWitnesses(t *testing.T) {
	for name, test := range map[string]struct {
		delay      time.Duration
		isReady    bool
		isExpected bool
	}{"recent": {time.Second, true, true}, "expired": {witness.MaxExtension, true, false}, "unready": {time.Second, false, false}} {
		t.Run(name, func(t *testing.T) {
			f := newWitnessedFleet(t)
			f.sites[1].isPartitioned, f.sites[2].isPartitioned, f.sites[3].isPartitioned = true, true, true
			f.startCommand(`revoke_credential {name: "bob"}`)
			early := f.newCurrentRenewal(f.sites[2])
			early.Seal.IsReady = test.isReady
			f.sendRenewal(early)
			f.runFor(test.delay)
			f.sites[1].isPartitioned = false
			f.runFor(time.Second + 100*time.Millisecond)
			require.Equal(t, test.isExpected, f.HasSeal(early.GetSeal().GetBarrierIndex()))
		})
	}
}

func TestRemovedWitnessIsNotAnsweredForByNewRouterOfItsName(t *testing.T) {
	f := newWitnessedFleet(t)
	f.sites[2].isPartitioned = true
	f.sites[3].isPartitioned = true
	f.startCommand(`remove_node {name: "s3-router"}`)
	f.execute(`add_nodes {members {name: "s3-router" role: "router" site: "s3" address: "host:2"}}`)
	f.sites[3].isPartitioned = false
	f.runFor(2 * time.Second)
	require.False(t, f.HasSeal(f.GetState().GetFencing().GetBarrierIndex()))
	f.sites[2].isPartitioned = false
	f.runFor(2 * time.Second)
	require.False(t, f.getStatus().GetWitnesses().GetIsChanging())
	require.Len(t, f.getStatus().GetWitnesses().GetWitnesses(), 4)
	require.Empty(t, f.getStatus().GetWitnesses().GetUnresponsiveWitnesses())
}

func TestRemovalThatWouldEndQuorumNeedsDrain(t *testing.T) {
	f := newWitnessedFleet(t)
	const removal = `remove_nodes {names: ["s2-router", "s3-router"]}`
	require.ErrorContains(t, f.awaitCommand(removal), "run `gulmora node drain NAME` first")
	require.NoError(t, f.awaitCommand(`drain_nodes {names: ["s2-router", "s3-router"] drained: true}`))
	f.runFor(time.Second)
	require.Empty(t, f.getStatus().GetWitnesses().GetWitnesses(), "two sites have no witnesses")
	require.NoError(t, f.awaitCommand(removal))
}

func TestSiteRemovalIsStatementOnlyIfQuorumNeedsIt(t *testing.T) {
	f := newWitnessedFleet(t)
	f.sites[3].isPartitioned = true
	f.startCommand(`drain_site {name: "s3" drained: true}`)
	f.startCommand(`remove_site {name: "s3" is_stopped: true}`)
	changes := f.GetState().ListChanges()
	require.Equal(t, "name=s3", changes[len(changes)-1].GetArguments())
}

func TestStoppedSiteCountsTowardSealAfterLongestExtension(t *testing.T) {
	f := newWitnessedFleet(t)
	f.sites[2].isPartitioned, f.sites[3].isPartitioned = true, true
	f.runFor(15 * time.Second)
	f.execute(`start_rollout {version: "v2"}`)
	require.ErrorContains(t, f.awaitCommand(`remove_node {name: "s3-router"}`), "cannot be replaced")
	require.Error(t, f.awaitCommand(`drain_site {name: "s3" drained: true}`))

	// A vote for s3-router shows that it runs.
	f.requestVotes(f.sites[0])
	f.runFor(2 * time.Second)
	require.ErrorContains(t, f.awaitCommand(`remove_site {name: "s3"}`), "a router of it is running")
	f.runFor(witness.MaxExtension)
	require.NoError(t, f.awaitCommand(`remove_site {name: "s3"}`))
	require.InDelta(t, witness.MaxExtension.Seconds(), f.runUntilState("active").Seconds(), 1)
	f.runFor(time.Second)
	require.Equal(t, []string{"s0-router", "s1-router", "s2-router"}, f.getStatus().GetWitnesses().GetWitnesses())
}

func TestStoppedRouterCountsTowardSealAfterLongestExtension(t *testing.T) {
	f := newWitnessedFleet(t)
	f.sites[2].isPartitioned, f.sites[3].isPartitioned = true, true
	f.runFor(15 * time.Second)
	f.execute(`start_rollout {version: "v2"}`)
	require.ErrorContains(t, f.awaitCommand(`remove_nodes {names: ["s3-router"]}`), "`gulmora node remove --stopped NAME`")
	require.ErrorContains(t, f.awaitCommand(`remove_nodes {names: ["s1-router"] are_stopped: true}`), "--stopped does not hold for s1-router")

	// A vote for s3-router shows that it runs.
	const removal = `remove_nodes {names: ["s3-router"] are_stopped: true}`
	f.requestVotes(f.sites[0])
	f.runFor(2 * time.Second)
	require.ErrorContains(t, f.awaitCommand(removal), "--stopped does not hold for s3-router")
	f.runFor(witness.MaxExtension)
	require.NoError(t, f.awaitCommand(removal))
	require.InDelta(t, witness.MaxExtension.Seconds(), f.runUntilState("active").Seconds(), 1)
	f.runFor(time.Second)
	require.Equal(t, []string{"s0-router", "s1-router", "s2-router"}, f.getStatus().GetWitnesses().GetWitnesses())
}

func TestNodeRemovalIsStatementOnlyIfQuorumNeedsIt(t *testing.T) {
	f := newWitnessedFleet(t)
	f.sites[3].isPartitioned = true
	f.startCommand(`remove_nodes {names: ["s3-router"] are_stopped: true}`)
	require.Nil(t, controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "s3-router"))
	changes := f.GetState().ListChanges()
	require.NotContains(t, changes[len(changes)-1].GetArguments(), "are_stopped")
}

func TestRecoveryOutlastsPromises(t *testing.T) {
	f := newWitnessedFleet(t)
	f.sites[3].isPartitioned = true
	f.restoreBackup(f.takeBackup())
	f.runFor(15 * time.Second)
	f.requestVotes(f.sites[3])
	f.sites[3].isPartitioned = false
	requireAbout(t, witness.MaxExtension, f.runUntilRecovered())
	f.runFor(5 * time.Second)
	require.Len(t, f.getStatus().GetWitnesses().GetWitnesses(), 4)
}

func TestRecoveryOutlastsPromisesOfStoppedRouter(t *testing.T) {
	f := newWitnessedFleet(t)
	f.sites[3].isPartitioned = true
	f.restoreBackup(f.takeBackup())
	for _, s := range f.sites {
		f.reportWorkerRecords(s, s.holder.GetEpochRecord())
	}
	f.runFor(15 * time.Second)
	f.execute(`drain_site {name: "s3" drained: true}`)
	requireAbout(t, witness.MaxExtension, f.runUntilRecovered())
}

func TestRecoveryNeedsEveryRouterInOneRound(t *testing.T) {
	f := newWitnessedFleet(t)
	f.sites[3].isPartitioned = true
	f.restoreBackup(f.takeBackup())
	f.runFor(2 * time.Second)
	f.sites[2].isPartitioned = true
	f.runFor(witness.MaxExtension)
	f.sites[3].isPartitioned = false
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "waiting for routers s2-router to end their votes")
	f.sites[2].isPartitioned = false
	require.Less(t, f.runUntilRecovered(), 2*time.Second)
}

// newFleetOfThreeSites returns a fleet whose routers, routerCount in each site, are all witnesses. Each has an element in sites.
func newFleetOfThreeSites(t *testing.T, routerCount int) *fleet {
	f := newFleetWithLayout(t, true, slices.Repeat([]int{workersPerSite}, 3), slices.Repeat([]int{slotsPerWorker}, 3))
	f.stepInterval = 100 * time.Millisecond
	for _, first := range slices.Clone(f.sites) {
		for index := 1; index < routerCount; index++ {
			name := fmt.Sprint(first.name, "-router", index)
			added := &site{name: first.name, holder: lease.NewHolder(core.NodeName(name), first.name, 1, nil), getTargetState: first.getTargetState}
			added.sampleReport = func() *controlv1.SiteReport { return added.newStaticReport(workersPerSite) }
			f.execute(fmt.Sprintf(`add_nodes {members {name: %q role: "router" site: %q address: "host:2"}}`, name, first.name))
			f.sites = append(f.sites, added)
		}
	}
	for _, s := range f.sites {
		s.holder.StartWitness(f.now)
	}
	f.runFor(5 * time.Second)
	require.Len(t, f.getStatus().GetWitnesses().GetWitnesses(), 3*routerCount)
	return f
}

func TestRolloutNeedsNoOperatorAfterAnyTwoRoutersStopTogether(t *testing.T) {
	for first := range 6 {
		for second := range first {
			f := newFleetOfThreeSites(t, 2)
			f.sites[first].isPartitioned, f.sites[second].isPartitioned = true, true
			f.runFor(11 * time.Second)
			f.execute(startV2)
			require.Less(t, f.runUntilState("active"), 2*time.Second, "routers %d and %d", first, second)
		}
	}
}

func TestWitnessesOfOneSiteAreNoMajorityHoweverManyTheyAre(t *testing.T) {
	f := newFleetOfThreeSites(t, 3)
	setPartitioned(f.sites[5:], true) // The leader then names only the first routers of s1 and s2.
	f.runFor(5 * time.Second)
	require.Equal(t, []string{"s0-router", "s0-router1", "s0-router2", "s1-router", "s2-router"}, f.getStatus().GetWitnesses().GetWitnesses())
	setPartitioned(f.sites[1:3], true)
	f.runFor(5 * time.Second)
	require.True(t, f.getStatus().GetWitnesses().GetLacksQuorum())

	for _, s := range f.sites[:5] {
		s.isPartitioned = s.name == "s0"
	}
	f.runFor(2 * time.Second)
	require.False(t, f.getStatus().GetWitnesses().GetLacksQuorum())
}
