package worker

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func waitForOutput(t *testing.T, lab *labtest.Lab, expected string, arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntil(ctx, func() error {
		if output, _ := lab.NewCommand(ctx, arguments...).Output(); !strings.Contains(string(output), expected) {
			return fmt.Errorf("the output of %q lacks %q: %s", arguments, expected, output)
		}
		return nil
	}))
}

func TestOperatorSeesWhetherARolloutSwapsAlsoAfterAControlRestart(t *testing.T) {
	t.Parallel()
	layout := labtest.NewTopology()
	layout.Settings = topology.Settings{core.RoleWorker: yamlfile.Settings{}.With("resident_version_limit", 1).With("engine.fake.swap_delay", "10ms")}
	lab := labtest.Start(t, labtest.Options{Topology: layout, KeepEmpty: true})
	for name, files := range map[string]enginetest.Files{"v1": {"weights": {1}}, "v2": {"weights": {2}}, "v3": {"weights": {3}, "config.json": []byte("{}")}} {
		lab.Run(t, "model", "push", files.WriteDirectory(t), "--name", name)
	}
	lab.Run(t, "rollout", "start", "v1")
	const nextRelease = "For a release that changes only the weights' values, a fresh start must first confirm the swap; 4 workers will swap weights."
	waitForOutput(t, lab, nextRelease, "status")
	control := string(lab.File.NodesWithRole(core.RoleControl)[0].Name)
	lab.Run(t, "lab", "fault", "kill", control)
	lab.Run(t, "lab", "fault", "start", control)
	lab.Run(t, "rollout", "start", "v2")
	waitForOutput(t, lab, nextRelease, "status")
	waitForOutput(t, lab, "swap in ", "node", "list")
	for _, worker := range lab.File.NodesWithRole(core.RoleWorker) {
		require.Positive(t, labtest.ReadMetric(t, worker, `gulmora_worker_loads_total{method="swap"}`))
	}

	lab.Run(t, "rollout", "start", "v3", "--stage-only")
	waitForOutput(t, lab, "will start an engine (config.json differs)", "status")
	waitForOutput(t, lab, `"config.json differs"`, "node", "list")
}

func TestFleetInWhichOnlySomeWorkersSwap(t *testing.T) {
	t.Parallel()
	layout := labtest.NewTopology()
	layout.Settings = topology.Settings{core.RoleWorker: yamlfile.Settings{}.With("resident_version_limit", 1).With("engine.fake.swap_delay", "10ms")}
	lab := labtest.Start(t, labtest.Options{Topology: layout})
	workers := lab.File.NodesWithRole(core.RoleWorker)
	for _, worker := range workers[2:] {
		path := filepath.Join(filepath.Dir(worker.DataDir), provision.ConfigFile)
		config, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.Replace(config, []byte("swap_delay"), []byte("load_delay"), 1), 0o600))
		lab.Run(t, "lab", "fault", "kill", string(worker.Name))
		lab.Run(t, "lab", "fault", "start", string(worker.Name))
	}
	waitForOutput(t, lab, "2 workers will swap weights; 2 workers will start an engine (the fake engine has no swap_delay)", "status")
	initial, _ := lab.Operator.GetVersion(cluster.InitialVersion)
	require.NoError(t, lab.Operator.PublishVersion(t.Context(), "next", synthetic.Options{From: initial.Directory, Seed: 2, ChangedFraction: 1}, 0))
	_, err := lab.Operator.RollOutVersion(t.Context(), "next")
	require.NoError(t, err)
	for _, worker := range workers[:2] {
		require.Positive(t, labtest.ReadMetric(t, worker, `gulmora_worker_loads_total{method="swap"}`))
	}
	for _, worker := range workers[2:] {
		require.GreaterOrEqual(t, labtest.ReadMetric(t, worker, `gulmora_worker_loads_total{method="start"}`), 2.0)
	}
}
