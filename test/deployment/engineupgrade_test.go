package deployment_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
	"github.com/gulmora/gulmora/test/deployment/deploymenttest"
)

func TestMain(m *testing.M) {
	mockserver.RunIfRequested()
	m.Run()
}

// formatEngineCommand returns a sleeping mock of SGLang as a YAML value. Each machine has a device of its own.
func formatEngineCommand(t *testing.T, flags ...string) string {
	wrapper := []string{"sh", "-c", `exec "$@" --device-directory "$MACHINE"`, "sh"}
	encoded, err := json.Marshal(append(wrapper, mockserver.GetCommand(append(flags, "--enable-memory-saver", "--enable-weights-cpu-backup")...)...))
	require.NoError(t, err)
	return string(encoded)
}

func installSleepingFleet(t *testing.T) *deploymenttest.Workstation {
	w := deploymenttest.NewWorkstation(t)
	for _, worker := range []string{"east-worker-1", "east-worker-2", "west-worker-1"} {
		require.NoError(t, os.MkdirAll(w.GetPath("machines/"+worker), 0o700))
		require.NoError(t, mockserver.WriteNVIDIASMI(w.GetPath("machines/"+worker)))
	}
	w.WriteFile("fleet.yaml", []byte(strings.NewReplacer("resident_version_limit: 2", "resident_version_limit: 1",
		"type: fake", "type: openai\n    openai:\n      command: "+formatEngineCommand(t)).Replace(deploymenttest.ReadFile(t, w.GetPath("deploy/fleet.yaml")))))
	w.Environment = append(w.Environment, "GULMORA_CLUSTER="+w.GetPath("fleet/cluster.json"))
	w.RunScript(`gulmora init fleet.yaml --dir fleet
		for router in fleet/nodes/*-router-*; do cp client.crt client.key "$router"; done
		for node in $(ls fleet/nodes); do PATH=$PATH:$MACHINES/$node deploy/install-node fleet "$node"; done
		mkdir weights
		printf token > weights/token.txt
		gulmora model push weights --name v1
		gulmora rollout start v1 --deadline 1m`)
	return w
}

// editSettings applies a replacement to the fleet's description, as the operator's editor would, and runs `gulmora init`.
func editSettings(w *deploymenttest.Workstation, pattern, replacement string) {
	description := deploymenttest.ReadFile(w.T, w.GetPath("fleet.yaml"))
	require.Contains(w.T, description, pattern)
	w.WriteFile("fleet.yaml", []byte(strings.Replace(description, pattern, replacement, 1)))
	w.RunScript("gulmora init fleet.yaml --dir fleet")
}

func requestCompletion(w *deploymenttest.Workstation) string {
	request, err := http.NewRequest(http.MethodPost, w.GetURL("west-router-1")+"/v1/completions", strings.NewReader(`{"model":"gulmora","prompt":"a","max_tokens":1}`))
	require.NoError(w.T, err)
	request.Header.Set("Authorization", "Bearer "+w.LoadCluster().APIKey)
	response, err := w.Client.Do(request)
	require.NoError(w.T, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(w.T, err)
	require.Equal(w.T, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

func TestEngineUpgradeAndItsRollbackRestartNoWorker(t *testing.T) {
	w := installSleepingFleet(t)
	stopTraffic := startTraffic(w, w.LoadCluster().APIKey)
	const listProcesses, countStarts = "cat machines/*/pid", "cat machines/*/log | grep -c 'engine started'"
	processIDs := w.RunScript(listProcesses)

	editSettings(w, "    openai:\n", fmt.Sprintf("    openai:\n      commands: {next: %s}\n", formatEngineCommand(t, "--token-suffix=-next")))
	require.Contains(t, w.RunScript("gulmora node list"), "differs")
	require.Contains(t, w.RunScript("gulmora node update --no-restart"), "updated: 3, failed: 0")
	require.NotContains(t, w.RunScript("gulmora node list"), "differs")
	w.RunScript(`echo 'engine: next' > weights/gulmora-release.yaml
		gulmora model push weights --name v2
		gulmora rollout start v2 --deadline 1m
		until [[ $(gulmora node list | grep -c 'v2 ready') == 3 ]]; do sleep 0.2; done`)
	require.Contains(t, requestCompletion(w), "-next")
	require.Equal(t, "6\n", w.RunScript(countStarts))

	w.RunScript(`gulmora rollout undo
		until [[ $(gulmora node list | grep -c 'v1 ready') == 3 ]]; do sleep 0.2; done`)
	require.NotContains(t, requestCompletion(w), "-next")
	require.Equal(t, "6\n", w.RunScript(countStarts), "the rollback must only wake engines")
	require.Equal(t, processIDs, w.RunScript(listProcesses))
	stopTraffic()
}

func TestUpdateReplacesAnInstalledFileAfterItsSettingsAreReverted(t *testing.T) {
	w := installSleepingFleet(t)
	const countEditedFiles = "cat machines/*-worker-*/etc/gulmora/worker/config.yaml | grep -c stop_timeout || true"
	const original, edited = "    openai:\n", "    openai:\n      stop_timeout: 1s\n"
	editSettings(w, original, edited)
	require.Contains(t, w.RunScript("! gulmora node update --no-restart"), "remaining: 3")
	require.Equal(t, "3\n", w.RunScript(countEditedFiles))

	editSettings(w, edited, original)
	require.Contains(t, w.RunScript("gulmora node update --no-restart"), "updated: 3, failed: 0")
	require.Equal(t, "0\n", w.RunScript(countEditedFiles))
	require.NotContains(t, w.RunScript("gulmora node list"), "differs")
}
