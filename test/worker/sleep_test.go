package worker

import (
	"testing"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestOperatorSeesWhetherEnginesWakeOrDoNotFit(t *testing.T) {
	t.Parallel()
	layout := labtest.NewTopology()
	layout.Settings = topology.Settings{
		core.RoleWorker: yamlfile.Settings{}.With("host_memory_limit", "10kB").With("engine.fake.sleep_delay", "10ms").With("engine.fake.wake_delay", "10ms"),
	}
	lab := labtest.Start(t, labtest.Options{Topology: layout, KeepEmpty: true})
	for name, size := range map[string]int{"v1": 1000, "v2": 2000, "large": 9000} {
		lab.Run(t, "model", "push", enginetest.Files{"weights": make([]byte, size)}.WriteDirectory(t), "--name", name)
	}
	lab.Run(t, "rollout", "start", "v1")
	lab.Run(t, "rollout", "start", "v2")
	lab.Run(t, "rollout", "start", "v1", "--stage-only")
	waitForOutput(t, lab, "will wake a sleeping engine", "status")
	waitForOutput(t, lab, "wake in ", "node", "list")
	lab.Run(t, "rollout", "abort")

	lab.Run(t, "rollout", "start", "large", "--stage-only")
	const problem = "the weights of two sleeping engines need 11 kB, above host_memory_limit 10 kB"
	waitForOutput(t, lab, "cannot keep an engine asleep ("+problem+")", "status")
	waitForOutput(t, lab, problem, "node", "list")
}
