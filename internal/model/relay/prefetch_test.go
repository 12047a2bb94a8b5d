package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/relay"
)

func TestOneWorkerOfASiteFetchesTheManifestBeforeTheRollout(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		workers, digests := fleet.addWorkers("b", 3), []core.Digest{fleet.model.manifest.Digest()}
		state := relay.DesiredState{Upcoming: digests}
		for _, n := range fleet.nodes {
			state.Members = append(state.Members, n.member)
		}
		for _, worker := range workers {
			worker.service.SetDesiredState(state)
		}
		// The origin learns of the version later, and leaves the first request unanswered.
		time.Sleep(time.Second)
		origin.service.SetDesiredState(relay.DesiredState{Members: state.Members, Digests: digests})
		time.Sleep(time.Minute)
		manifestBytes := int64(len(fleet.model.manifest.Bytes()))
		require.InDelta(t, manifestBytes, workers[0].countReceivedBytes(), float64(manifestBytes)/4)
		require.Less(t, workers[1].countReceivedBytes(), manifestBytes/4)
		require.Empty(t, workers[0].store.List())

		origin.stop()
		state.Digests = digests
		for _, worker := range workers {
			worker.service.SetDesiredState(state)
		}
		for _, worker := range workers {
			fleet.waitForProgress(worker, func(progress relay.Progress) bool { return progress.HasManifest })
		}
	})
}
