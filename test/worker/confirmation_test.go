package worker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/swapcheck"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

func TestNewReleaseStartsEnginesOnlyWithoutAReferenceAndItsRollbackNone(t *testing.T) {
	const byStart, byReference = "a fresh start must first confirm the swap; 4 workers will swap weights.", "9 workers will swap weights; a reference engine on"
	for name, test := range map[string]struct {
		siteWorkerCount, residentVersionLimit int
		flags                                 []string
		expectedStatus                        string
		expectedStartCount                    float64
	}{
		"one resident version":             {2, 1, nil, byStart, swapcheck.ConfirmerCount},
		"urgent":                           {2, 1, []string{"--urgent"}, byStart, swapcheck.ConfirmerCount},
		"two resident versions":            {2, 2, nil, byStart, swapcheck.ConfirmerCount},
		"reference":                        {5, 1, nil, byReference, 0},
		"reference, two resident versions": {5, 2, nil, byReference, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			layout := labtest.NewTopology()
			layout.WorkerCount = test.siteWorkerCount
			layout.Settings = topology.Settings{core.RoleWorker: yamlfile.Settings{}.
				With("resident_version_limit", test.residentVersionLimit).With("engine.fake.load_delay", "4s").With("engine.fake.swap_delay", "10ms")}
			lab := labtest.Start(t, labtest.Options{Topology: layout, KeepEmpty: true})
			countStarts := func() (startCount float64) {
				_, err := lab.Operator.WaitUntilCurrent(t.Context(), lab.File.Nodes)
				require.NoError(t, err)
				for _, worker := range lab.File.NodesWithRole(core.RoleWorker) {
					startCount += labtest.ReadMetric(t, worker, `gulmora_worker_loads_total{method="start"}`)
				}
				return startCount
			}
			for index := range test.residentVersionLimit {
				version := fmt.Sprint("old", index)
				lab.Run(t, "model", "push", enginetest.Files{"weights": {byte(index)}}.WriteDirectory(t), "--name", version)
				_, err := lab.Operator.RollOutVersion(t.Context(), core.VersionName(version))
				require.NoError(t, err)
			}
			waitForOutput(t, lab, test.expectedStatus, "status")
			startCount := countStarts()

			lab.Run(t, "model", "push", enginetest.Files{"weights": {9}}.WriteDirectory(t), "--name", "new")
			lab.Run(t, append([]string{"rollout", "start", "new", "--detach"}, test.flags...)...)
			if test.expectedStartCount > 0 {
				waitForOutput(t, lab, "waiting for a fresh start of new to confirm its swap", "status")
			}
			lab.Run(t, "rollout", "status", "--watch")
			require.InDelta(t, startCount+test.expectedStartCount, countStarts(), 0)
			lab.Run(t, "rollout", "undo")
			require.InDelta(t, startCount+test.expectedStartCount, countStarts(), 0)
		})
	}
}

func TestSitesOfOneWorkerTakeTurnsToConfirmAStaleSwap(t *testing.T) {
	t.Parallel()
	layout := labtest.NewTopology()
	layout.WorkerCount = 1
	layout.Settings = topology.Settings{core.RoleWorker: yamlfile.Settings{}.
		With("resident_version_limit", 1).With("engine.fake.load_delay", "2s").With("engine.fake.swap_delay", "500ms")}
	lab := labtest.Start(t, labtest.Options{Topology: layout, KeepEmpty: true})
	lab.Run(t, "model", "push", enginetest.Files{"weights": {1}}.WriteDirectory(t), "--name", "old")
	_, err := lab.Operator.RollOutVersion(t.Context(), "old")
	require.NoError(t, err)
	stale := enginetest.Files{"weights": {9}, fake.DefectFileName: []byte(fake.DefectStaleSwap)}
	lab.Run(t, "model", "push", stale.WriteDirectory(t), "--name", "stale")
	lab.Run(t, "rollout", "start", "stale")
	require.Contains(t, lab.Run(t, "status"), "differed from a fresh start")
}
