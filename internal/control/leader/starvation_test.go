package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// starveLeader lets the leader run once after duration, before it reads any renewal.
func (f *fleet) starveLeader(duration time.Duration) {
	f.now = clock.Reading{Boot: f.now.Boot.Add(duration), Wall: f.now.Wall.Add(duration)}
	f.Advance(f)
	f.commitEntries()
}

func TestStarvedLeaderBlamesNoRouter(t *testing.T) {
	f := newFleet(t, true)
	f.sites[3].isPartitioned = true
	f.starveLeader(30 * time.Second)
	require.Len(t, f.GetState().ListHolders(), siteCount)
	status, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeNodes: true})
	require.NoError(t, err)
	for _, node := range status.GetNodes() {
		require.Equal(t, controlv1.NodeState_NODE_STATE_RUNNING, node.GetState(), node.GetName())
	}
	require.Zero(t, f.getRemainingLease(0), "a lease does not wait for the leader")

	f.runFor(2500 * time.Millisecond)
	require.Len(t, f.GetState().ListHolders(), siteCount-1)
}

func TestRepeatedStarvationStillExpiresADeadRouter(t *testing.T) {
	f := newFleet(t, true)
	f.sites[3].isPartitioned = true
	for range 14 {
		f.starveLeader(2 * time.Second)
		f.runStep()
	}
	require.Len(t, f.GetState().ListHolders(), siteCount-1)
}

func TestStarvedLeaderDoesNotCancelAnEarlyActivation(t *testing.T) {
	f := newFleet(t, true)
	f.execute(startV2)
	f.runUntilState("committed")
	require.Equal(t, controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING, f.getStatus().GetPhase())
	f.starveLeader(1500 * time.Millisecond)
	require.Equal(t, controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING, f.getStatus().GetPhase())
	requireAbout(t, 0, f.runUntilState("active"))
}
