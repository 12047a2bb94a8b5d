package worker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestNewReleaseCostsOneStartAndItsRollbackNone(t *testing.T) {
	for name, test := range map[string]struct {
		residentVersionLimit int
		flags                []string
	}{"one resident version": {1, nil}, "urgent": {1, []string{"--urgent"}}, "two resident versions": {2, nil}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			layout := labtest.NewTopology()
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
			waitForOutput(t, lab, "a fresh start must first confirm the swap; 4 workers will swap weights.", "status")
			startCount := countStarts()

			lab.Run(t, "model", "push", enginetest.Files{"weights": {9}}.WriteDirectory(t), "--name", "new")
			lab.Run(t, append([]string{"rollout", "start", "new", "--detach"}, test.flags...)...)
			waitForOutput(t, lab, "waiting for a fresh start of new to confirm its swap", "status")
			lab.Run(t, "rollout", "status", "--watch")
			require.InDelta(t, startCount+1, countStarts(), 0)
			require.NotContains(t, lab.Run(t, "status"), "audit")
			lab.Run(t, "rollout", "undo")
			require.InDelta(t, startCount+1, countStarts(), 0)
		})
	}
}
