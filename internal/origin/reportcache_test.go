package origin

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

// runWithSilentOrigins runs test on three origins, of which the last silentCount have stopped after an answer to the first.
func runWithSilentOrigins(t *testing.T, silentCount int, test func(*testing.T, *testFleet)) {
	runWithFleet(t, 3, DefaultConfig(), func(t *testing.T, f *testFleet) {
		f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		time.Sleep(10 * time.Second)
		for _, origin := range f.origins[len(f.origins)-silentCount:] {
			origin.stop()
		}
		time.Sleep(20 * time.Second)
		require.NoError(t, f.origins[0].node.CheckReadiness())
		test(t, f)
	})
}

func (c *fakeControl) finishRecovery() {
	registry := c.getState().GetRegistry()
	registry.LogIndex = 1001
	c.replaceState(registry, &controlv1.Lineage{RecoveryIndex: 1000})
}

func (c *fakeControl) removeMember(name string) {
	c.updateRegistry(func(registry *controlv1.Registry) {
		registry.Members = slices.DeleteFunc(registry.Members, func(member *controlv1.Member) bool { return member.GetName() == name })
	})
}

func TestOriginDistrustsAnswersFromBeforeARecovery(t *testing.T) {
	slowtest.SkipIfShort(t)
	recoverGroup := func(f *testFleet) { f.control.finishRecovery() }
	removeOrigin := func(f *testFleet) { f.control.removeMember("origin3") }
	revertGroup := func(f *testFleet) {
		f.control.leaderStatus.Store(&controlv1.Status{HistoryState: controlv1.HistoryState_HISTORY_STATE_LOST})
	}
	for name, steps := range map[string][]func(*testFleet){
		"recovery":                {recoverGroup},
		"removal after recovery":  {recoverGroup, removeOrigin},
		"removal before recovery": {removeOrigin, recoverGroup},
		"reverted group":          {revertGroup},
	} {
		t.Run(name, func(t *testing.T) {
			// The lost history may have confirmed a push on the two silent origins after their last answers.
			runWithSilentOrigins(t, 2, func(t *testing.T, f *testFleet) {
				for _, step := range steps {
					step(f)
					time.Sleep(20 * time.Second)
				}
				require.ErrorContains(t, f.origins[0].node.CheckReadiness(), "origin origin2 has not answered")

				f.origins[1].restart(t)
				f.control.removeMember("origin3")
				f.origins[0].waitForReadiness(t, "<nil>")
			})
		})
	}
}

func TestOriginsStayReadyThroughARecoveryWithOneSilentPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithSilentOrigins(t, 1, func(t *testing.T, f *testFleet) {
		f.control.finishRecovery()
		time.Sleep(20 * time.Second)
		require.NoError(t, f.origins[0].node.CheckReadiness())
		require.NoError(t, f.origins[1].node.CheckReadiness())
	})
}

func TestEmptyOriginTakesNoErrorForAConfirmation(t *testing.T) {
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		for _, origin := range f.origins {
			origin.stop()
		}
		f.control.statusError.Store(connect.NewError(connect.CodeUnavailable, errors.New("no leader")))
		f.origins[0].restart(t)
		time.Sleep(time.Minute)
		require.ErrorContains(t, f.origins[0].node.CheckReadiness(), "origin origin2 has not answered")

		f.control.statusError.Store(nil)
		f.origins[0].waitForReadiness(t, "<nil>")
	})
}

func TestOriginOfARecoveredFleetNeedsNoRouteToItself(t *testing.T) {
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		origin := f.origins[0]
		f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		origin.stop()
		_, unreachable := f.nodes.NewNode("unreachable", core.RoleOrigin, "east")
		f.control.updateRegistry(func(registry *controlv1.Registry) {
			for _, member := range registry.GetMembers() {
				if member.GetName() == string(origin.node.Config.Name) {
					member.Address = unreachable.Address
				}
			}
		})
		f.control.finishRecovery()
		origin.restart(t)
		time.Sleep(time.Minute)
		require.NoError(t, origin.node.CheckReadiness())
	})
}

func TestEmptyOriginWaitsForASilentPeerAfterARecoveryThatNoLineageRecords(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		backup, empty, holder := f.control.getState().GetRegistry(), f.origins[0], f.origins[1]
		digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		empty.stop()
		holder.stop()
		backup.LogIndex = uint64(time.Now().UnixMicro())
		f.control.replaceState(backup, nil)
		require.NoError(t, os.RemoveAll(empty.node.Config.DataDir))
		empty.restart(t)
		time.Sleep(time.Minute)
		require.ErrorContains(t, empty.node.CheckReadiness(), "origin origin2 has not answered")

		holder.restart(t)
		empty.waitForReadiness(t, "<nil>")
		require.True(t, empty.hasCopy(digest))
	})
}
