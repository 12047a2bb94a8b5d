// Package operator_test drives a cluster of real processes with the operator commands.
package operator_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/timeline"
)

// fleetStatus has the fields of `status --json` that outside programs rely on.
type fleetStatus struct {
	Epoch   core.Epoch
	Version string
	Leader  string
	Rollout struct {
		State, Version, Reason string
		BlockingSites          []core.SiteName `json:"blocking_sites"`
	}
	Sites []struct {
		Name core.SiteName
		Live bool
	}
}

func getStatus(t *testing.T, lab *labtest.Lab) (status fleetStatus) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(lab.Run(t, "status", "--json")), &status))
	return status
}

func fetchText(t *testing.T, url string) string {
	t.Helper()
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", url, body)
	return string(body)
}

func requireServing(t *testing.T, lab *labtest.Lab, epoch core.Epoch, version string) {
	t.Helper()
	status := getStatus(t, lab)
	require.Equal(t, epoch, status.Epoch)
	require.Equal(t, version, status.Version)
}

// startLab returns a cluster that serves its initial version at epoch 1, and has v2 pushed.
func startLab(t *testing.T) *labtest.Lab {
	t.Helper()
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
	weights := filepath.Join(t.TempDir(), "weights")
	lab.Run(t, "model", "generate", weights, "--size", "3MB", "--seed", "2")
	lab.Run(t, "model", "push", weights, "--name", "v2")
	return lab
}

func TestStagePromoteAndUndoAreSafeToRetry(t *testing.T) {
	lab := startLab(t)
	for range 2 {
		require.Contains(t, lab.Run(t, "rollout", "start", "v2", "--stage-only"), "gulmora rollout promote")
		requireServing(t, lab, 1, "initial")
	}
	for _, arguments := range [][]string{{"rollout", "promote"}, {"rollout", "promote"}, {"rollout", "start", "v2"}} {
		require.Contains(t, lab.Run(t, arguments...), "active as epoch 2")
		requireServing(t, lab, 2, "v2")
	}
	for range 2 {
		lab.Run(t, "rollout", "undo")
		requireServing(t, lab, 3, "initial")
	}
	require.Regexp(t, `(?s)v2 was epoch 2, and is superseded.*promoted +\S+ by operator.*verified +\S+ 100%.*rollback to initial`, lab.Run(t, "rollout", "history"))
	var measured timeline.Timeline
	require.NoError(t, json.Unmarshal([]byte(lab.Run(t, "rollout", "timeline", "v2", "--json")), &measured))
	require.Equal(t, "transfer", measured.Phases[0].Name)
	require.Equal(t, len(lab.File.NodesWithRole(core.RoleWorker)), measured.Phases[0].WorkerCount)
	require.Less(t, measured.Phases[0].Last, *measured.Ended)
	require.Empty(t, measured.MissingNodes)
	require.Contains(t, lab.Run(t, "__complete", "rollout", "start", ""), "initial\nv2\n")
}

func TestStallNamesItsCauseAndAbortFailsTheCommand(t *testing.T) {
	lab := startLab(t)
	worker := lab.File.NodesWithRole(core.RoleWorker)[0]
	lab.Run(t, "lab", "fault", "kill", string(worker.Name))
	var output bytes.Buffer
	start := lab.NewCommand(t.Context(), "rollout", "start", "v2")
	start.Stderr = &output
	require.NoError(t, start.Start())

	require.Eventually(t, func() bool { return getStatus(t, lab).Rollout.State == "stalled" }, labtest.Timeout, time.Second)
	stalled := getStatus(t, lab).Rollout
	require.Equal(t, []core.SiteName{worker.Site}, stalled.BlockingSites)
	require.Contains(t, stalled.Reason, string(worker.Name))
	require.Contains(t, stalled.Reason, "gulmora node remove")
	isStallListed := regexp.MustCompile(`(?s)transfer +\d.*stall +\S+ +open +[^\n]*gulmora node remove.*no events +` + string(worker.Name)).MatchString
	require.Eventually(t, func() bool { return isStallListed(lab.Run(t, "rollout", "timeline")) }, labtest.Timeout, time.Second)

	for range 2 {
		lab.Run(t, "rollout", "abort", "--reason", "wrong checkpoint")
	}
	require.EqualError(t, start.Wait(), "exit status 1")
	require.Contains(t, output.String(), "wrong checkpoint")
	require.NotContains(t, output.String(), "\x1b", "output that is not a terminal has no escape codes")
	requireServing(t, lab, 1, "initial")

	lab.Run(t, "node", "remove", string(worker.Name))
	lab.Run(t, "rollout", "start", "v2")
	requireServing(t, lab, 2, "v2")
}

func TestDashboardServesTheClustersState(t *testing.T) {
	lab := startLab(t)
	dashboard := lab.NewCommand(t.Context(), "dashboard", "--no-browser", "--json")
	output, err := dashboard.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dashboard.Start())
	var announcement struct{ URL string }
	require.NoError(t, json.NewDecoder(output).Decode(&announcement))

	state := fetchText(t, announcement.URL+"state.json")
	for _, node := range lab.File.Nodes {
		require.Contains(t, state, string(node.Name))
	}
	require.NoError(t, dashboard.Process.Signal(os.Interrupt))
	require.NoError(t, dashboard.Wait())
}

func TestWorkerAddedToALabFetchesTheCurrentVersion(t *testing.T) {
	lab := startLab(t)
	address := nodetest.ReserveAddresses(t, 1)[0]
	for range 2 {
		lab.Run(t, "node", "add", "extra", "--role", "worker", "--site", "site1", "--slots", "8", "--address", address)
	}
	worker := lab.NewCommand(t.Context(), "worker", "--config", provision.GetConfigPath(lab.File.FleetDirectory, "extra"))
	require.NoError(t, worker.Start())
	isReady := regexp.MustCompile(`extra .* initial ready`).MatchString
	require.Eventually(t, func() bool { return isReady(lab.Run(t, "node", "list")) }, labtest.Timeout, 500*time.Millisecond)
	require.NoError(t, worker.Process.Signal(os.Interrupt))
	require.NoError(t, worker.Wait())
}
