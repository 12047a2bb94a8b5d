// Package worker tests worker behavior that needs a real control group.
package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestWorkerWithoutARouterFollowsControl(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
	lab.Run(t, "lab", "fault", "pause", "site2-router1")
	directory := enginetest.Files{"weights": []byte("polled")}.WriteDirectory(t)
	lab.Run(t, "model", "push", directory, "--name", "polled")
	lab.Run(t, "rollout", "start", "polled", "--detach")

	expected, err := manifest.Build(t.Context(), directory, manifest.Options{})
	require.NoError(t, err)
	workers, err := lab.FindNodes("site2-worker1")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, _, err := store.InspectVersion(workers[0].DataDir, expected.Digest())
		return err == nil
	}, labtest.Timeout, 50*time.Millisecond)
}
