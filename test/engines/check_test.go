package engines

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/cli"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/worker"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

const (
	responseSteps  = "stage start completion_usage chat_usage completion_resumption chat_resumption"
	sleepSteps     = "sleep start_beside_sleeper second_sleep wake"
	referenceSteps = "reference_start swap_from_random_weights reference_load"
	allSteps       = responseSteps + " swap " + sleepSteps + " " + referenceSteps
)

type checkReport struct {
	HasPassed bool               `json:"passed"`
	Steps     []worker.CheckStep `json:"steps"`
	Warnings  []string           `json:"warnings"`
}

// listSteps returns the names of the steps with outcome.
func (r checkReport) listSteps(outcome worker.CheckOutcome) string {
	var names []string
	for _, step := range r.Steps {
		if step.Outcome == outcome {
			names = append(names, step.Name)
		}
	}
	return strings.Join(names, " ")
}

// runEngineCheck takes the worker's engine key, in YAML.
func runEngineCheck(t *testing.T, engineSettings string, files enginetest.Files) (report checkReport) {
	dataDirectory, configPath := t.TempDir(), filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, "{data_dir: %q, worker: {engine: %s}}", dataDirectory, engineSettings), 0o600))
	var stdout, stderr bytes.Buffer
	status := cli.Execute(t.Context(), []string{"engine", "check", files.WriteDirectory(t), "--config", configPath, "--json"}, &stdout, &stderr)
	t.Log(&stdout, &stderr)
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &report))
	require.Equal(t, report.listSteps(worker.CheckFailed) == "", report.HasPassed)
	require.Equal(t, map[bool]int{true: 0, false: 1}[report.HasPassed], status)
	entries, err := os.ReadDir(dataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
	return report
}

func formatServer(t *testing.T, server enginetest.Server, arguments ...string) string {
	encoded, err := json.Marshal(map[string]any{"type": "openai", "openai": map[string]any{"command": append(server.Command, arguments...), "environment": server.Environment}})
	require.NoError(t, err)
	return string(encoded)
}

func TestEngineCheckFindsEachDefectOfTheFakeEngine(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const settings = "{type: fake, swap_timeout: %s, fake: {swap_delay: 10ms, sleep_delay: 10ms, wake_delay: 10ms, token_interval: 1ms}}"
	for name, test := range map[fake.Defect]struct {
		files           enginetest.Files
		timeout, failed string
	}{
		"":                             {},
		fake.DefectStartFailure:        {failed: "start"},
		fake.DefectRejectsChat:         {failed: "start"},
		fake.DefectRejectsSystemPrompt: {failed: "chat_usage chat_resumption"},
		fake.DefectError:               {failed: "completion_usage chat_usage completion_resumption chat_resumption"},
		fake.DefectCrash:               {failed: "completion_usage"},
		fake.DefectHang:                {failed: "completion_usage", timeout: "1s"},
		fake.DefectStaleSwap:           {failed: "swap"},
		fake.DefectSleepFreesNothing:   {failed: "sleep"},
		fake.DefectWakeOutOfMemory:     {failed: "wake"},
		fake.DefectCorruptWake:         {failed: "wake"},
		"unknown":                      {failed: "stage"},
		fake.DefectSlow: {failed: "start", files: enginetest.Files{
			release.FileName: []byte(`checks: [{name: sum, request: {prompt: "1+1=", max_tokens: 1}, expect: two}]`),
		}},
	} {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			files := enginetest.Files{"weights": []byte("values")}
			if maps.Copy(files, test.files); name != "" {
				files[fake.DefectFileName] = []byte(name)
			}
			report := runEngineCheck(t, fmt.Sprintf(settings, cmp.Or(test.timeout, "5m")), files)
			require.Equal(t, test.failed, report.listSteps(worker.CheckFailed))
			if test.failed == "" {
				require.Equal(t, allSteps, report.listSteps(worker.CheckPassed))
			}
		})
	}
}

// The mock reports one prompt token for any request, and no token IDs.
func TestEngineCheckFindsWrongUsage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := enginetest.GetMockServer()
	report := runEngineCheck(t, formatServer(t, server), server.GenerateModel(1))
	require.Equal(t, "completion_usage", report.listSteps(worker.CheckFailed))
	require.Equal(t, "completion_resumption chat_resumption swap sleep", report.listSteps(worker.CheckUnsupported))
}

func TestEngineCheckPassesLlamaServer(t *testing.T) {
	t.Parallel()
	server := enginetest.GetLlamaServer(t)
	report := runEngineCheck(t, formatServer(t, server), server.GenerateModel(1))
	require.Equal(t, responseSteps, report.listSteps(worker.CheckPassed))
	require.Equal(t, "swap sleep", report.listSteps(worker.CheckUnsupported))
}

// A swap of a version onto itself leaves the stale copy right, so only the swap from random weights fails.
func TestEngineCheckFindsOnlyTheStaleTensorOfVLLM(t *testing.T) {
	server, _ := enginetest.GetSwappingVLLMServer(t, "SLEEP=emulated", "VLLM_CPU_KVCACHE_SPACE=2", "DERIVED_TENSOR=closure")
	report := runEngineCheck(t, formatServer(t, server, "--enable-sleep-mode"), server.GenerateModel(1))
	require.Equal(t, "swap_from_random_weights", report.listSteps(worker.CheckFailed))
	require.Equal(t, strings.Replace(allSteps, " swap_from_random_weights", "", 1), report.listSteps(worker.CheckPassed))
	require.NotContains(t, strings.Join(report.Warnings, "\n"), "gulmora plugin")
}
