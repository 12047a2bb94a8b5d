package worker

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestOperatorSeesWhetherARolloutSwapsAlsoAfterAControlRestart(t *testing.T) {
	t.Parallel()
	layout := labtest.NewTopology()
	layout.Settings = topology.Settings{
		core.RoleWorker:  yamlfile.Settings{}.With("resident_version_limit", 1).With("engine.fake.swap_delay", "10ms"),
		core.RoleControl: yamlfile.Settings{}.With("swap_audit_delay", "1h"),
	}
	lab := labtest.Start(t, labtest.Options{Topology: layout, KeepEmpty: true})
	for name, files := range map[string]enginetest.Files{"v1": {"weights": {1}}, "v2": {"weights": {2}}, "v3": {"weights": {3}, "config.json": []byte("{}")}} {
		lab.Run(t, "model", "push", files.WriteDirectory(t), "--name", name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	waitForOutput := func(expected string, arguments ...string) {
		t.Helper()
		require.NoError(t, cluster.WaitUntil(ctx, func() error {
			if output, _ := lab.NewCommand(ctx, arguments...).Output(); !strings.Contains(string(output), expected) {
				return fmt.Errorf("the output of %q lacks %q: %s", arguments, expected, output)
			}
			return nil
		}))
	}
	lab.Run(t, "rollout", "start", "v1")
	const nextRelease = "For a release that changes only the weights' values, 4 workers will swap weights"
	waitForOutput(nextRelease+".", "status")
	control := string(lab.File.NodesWithRole(core.RoleControl)[0].Name)
	lab.Run(t, "lab", "fault", "kill", control)
	lab.Run(t, "lab", "fault", "start", control)
	lab.Run(t, "rollout", "start", "v2")
	waitForOutput(nextRelease+"; the latest swap awaits its audit.", "status")
	waitForOutput("swap in ", "node", "list")
	for _, worker := range lab.File.NodesWithRole(core.RoleWorker) {
		require.Positive(t, labtest.ReadMetric(t, worker, `gulmora_worker_loads_total{method="swap"}`))
	}

	lab.Run(t, "rollout", "start", "v3", "--stage-only")
	waitForOutput("will start an engine (config.json differs)", "status")
	waitForOutput(`"config.json differs"`, "node", "list")
}
