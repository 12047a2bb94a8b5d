// Package engines tests clusters of real processes whose engine is llama-server, vLLM or a mock of them.
package engines

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func TestMain(m *testing.M) {
	mockserver.RunIfRequested()
	runProxyIfRequested()
	m.Run()
}

type fleetOptions struct {
	server enginetest.Server
	// residentVersionLimit defaults to 1.
	residentVersionLimit int
	// slotCount defaults to enginetest.SlotCount.
	slotCount int
	// sites defaults to two sites of two workers.
	sites []topology.Site
	// removedWorker, if set, never loads an engine.
	removedWorker string
	// These settings override the others.
	workerSettings, controlSettings, routerSettings yamlfile.Settings
}

// fleet is a cluster that serves the version v1, and has v2 on its origins.
type fleet struct {
	*labtest.Lab
	nodes, routers []clusterfile.Node
	// clients has an SDK client without retries for each router.
	clients []openai.Client
}

func startFleet(t *testing.T, options fleetOptions) *fleet {
	layout := labtest.NewTopology()
	layout.SlotCount, layout.Sites = cmp.Or(options.slotCount, enginetest.SlotCount), options.sites
	layout.Settings = topology.Settings{
		core.RoleControl: yamlfile.Settings{}.With("stall_timeout", "2s").Merge(options.controlSettings),
		core.RoleRouter:  options.routerSettings,
		core.RoleWorker: yamlfile.Settings{}.
			With("resident_version_limit", cmp.Or(options.residentVersionLimit, 1)).
			With("engine.type", "openai").
			With("engine.openai.command", options.server.Command).
			With("engine.openai.environment", options.server.Environment).
			Merge(options.workerSettings),
	}
	f := &fleet{Lab: labtest.Start(t, labtest.Options{Topology: layout, KeepEmpty: true})}
	t.Cleanup(func() {
		for _, worker := range f.File.NodesWithRole(core.RoleWorker) {
			for _, line := range f.listLogLines(t, worker.Name, "engine failed") {
				t.Logf("engine failure: %s", line)
			}
		}
	})
	if name := options.removedWorker; name != "" {
		f.Run(t, "lab", "fault", "kill", name)
		f.Run(t, "node", "remove", name)
	}
	f.nodes = slices.DeleteFunc(slices.Clone(f.File.Nodes), func(node clusterfile.Node) bool { return string(node.Name) == options.removedWorker })
	f.pushVersion(t, "v1", options.server.GenerateModel(1))
	f.pushVersion(t, "v2", options.server.GenerateModel(2))
	f.Run(t, "rollout", "start", "v1")
	f.waitUntilCurrent(t)
	f.routers = f.File.NodesWithRole(core.RoleRouter)
	for _, router := range f.routers {
		f.clients = append(f.clients, newClient(router.URL+"/v1", f.File.APIKey))
	}
	return f
}

func (f *fleet) pushVersion(t *testing.T, name string, files enginetest.Files) {
	f.Run(t, "model", "push", files.WriteDirectory(t), "--name", name)
}

// waitUntilCurrent returns when every worker has the current version ready.
func (f *fleet) waitUntilCurrent(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	_, err := f.Operator.WaitUntilCurrent(ctx, f.nodes)
	require.NoError(t, err)
}

// requireBlockedRollout starts a rollout that must report expected without a commit, and aborts it.
func (f *fleet) requireBlockedRollout(t *testing.T, version, expected string, flags ...string) {
	f.Run(t, append([]string{"rollout", "start", version, "--detach"}, flags...)...)
	waitUntil(t, func() error {
		if status := f.Run(t, "rollout", "status"); !strings.Contains(status, expected) {
			return fmt.Errorf("rollout status lacks %q: %s", expected, status)
		}
		return nil
	})
	f.Run(t, "rollout", "abort")
	f.waitUntilCurrent(t)
}

// engineEvent is a line of a worker's log.
type engineEvent struct {
	Time      time.Time `json:"time"`
	Digest    string    `json:"digest"`
	ProcessID int       `json:"pid"`
	Port      int       `json:"port"`
	Model     string    `json:"model"`
}

func (s engineEvent) getBaseURL() string { return fmt.Sprintf("http://127.0.0.1:%d/v1", s.Port) }

func (f *fleet) listLogLines(t *testing.T, node core.NodeName, message string) [][]byte {
	content, err := os.ReadFile(f.LogPath(node))
	require.NoError(t, err)
	return regexp.MustCompile(`.*"msg":"`+message+`".*\n`).FindAll(content, -1)
}

func (f *fleet) listEngineStarts(t *testing.T, worker core.NodeName) []engineEvent {
	return f.listEngineEvents(t, worker, "engine process started")
}

func (f *fleet) listEngineEvents(t *testing.T, worker core.NodeName, message string) []engineEvent {
	lines := f.listLogLines(t, worker, message)
	events := make([]engineEvent, len(lines))
	for index, line := range lines {
		require.NoError(t, json.Unmarshal(line, &events[index]))
	}
	return events
}

func (f *fleet) countEngineStarts(t *testing.T) (startCount int) {
	for _, node := range f.nodes {
		startCount += len(f.listEngineStarts(t, node.Name))
	}
	return startCount
}

// waitForEngineStarts returns when the fleet has started expected engines in all, and every worker is ready.
func (f *fleet) waitForEngineStarts(t *testing.T, expected int) {
	waitUntil(t, func() error {
		if actual := f.countEngineStarts(t); actual < expected {
			return fmt.Errorf("%d engines have started, expected %d", actual, expected)
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilReady(ctx, f.nodes))
}

func waitUntil(t *testing.T, check func() error) {
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntil(ctx, check))
}

// newSites returns the sites site1, site2 and so on.
func newSites(workerCounts ...int) (sites []topology.Site) {
	for index, workerCount := range workerCounts {
		sites = append(sites, topology.Site{Name: core.SiteName(fmt.Sprint("site", index+1)), WorkerCount: workerCount})
	}
	return sites
}

func newClient(baseURL, apiKey string) openai.Client {
	return openai.NewClient(option.WithBaseURL(baseURL), option.WithAPIKey(apiKey), option.WithMaxRetries(0))
}

// sendChat returns the first token of the answer to prompt.
func sendChat(t *testing.T, client openai.Client, prompt string, options ...option.RequestOption) (string, error) {
	chat := newChat(1)
	chat.Messages[0] = openai.UserMessage(prompt)
	completion, err := client.Chat.Completions.New(t.Context(), chat, options...)
	if err != nil {
		return "", err
	}
	return completion.Choices[0].Message.Content, nil
}
