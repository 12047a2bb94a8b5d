package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestOperatorSeesHowLongAReleaseAndItsRollbackTake(t *testing.T) {
	t.Parallel()
	layout := labtest.NewTopology()
	layout.Settings = topology.Settings{
		core.RoleWorker: yamlfile.Settings{}.With("engine.fake.load_delay", "1s").With("engine.fake.sleep_delay", "10ms").With("engine.fake.wake_delay", "10ms"),
	}
	lab := labtest.Start(t, labtest.Options{Topology: layout, KeepEmpty: true})
	for name, size := range map[string]int{"v1": 1000, "v2": 2000} {
		lab.Run(t, "model", "push", enginetest.Files{"weights": make([]byte, size)}.WriteDirectory(t), "--name", name)
	}
	lab.Run(t, "rollout", "start", "v1")
	waitForOutput(t, lab, "A release that needs new engines would, after the transfer, take about ", "status")
	output, err := lab.NewCommand(t.Context(), "rollout", "start", "v2", "--stage-only").CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, `The rollout of v2 would, after the transfer, take about .*\. Its rollback would take about `, string(output))
	lab.Run(t, "rollout", "promote")
	waitForOutput(t, lab, "A rollback to v1 would take about ", "status")
}
