// Package engines tests clusters of real processes whose engine is llama-server, vLLM or a mock of them.
package engines

import (
	"cmp"
	"context"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func TestMain(m *testing.M) {
	mockserver.RunIfRequested()
	m.Run()
}

type fleetOptions struct {
	server enginetest.Server
	// residentVersionLimit defaults to 1.
	residentVersionLimit int
	// sites defaults to two sites of two workers.
	sites []topology.Site
	// workerSettings override the others.
	workerSettings yamlfile.Settings
}

// fleet is a cluster that serves the version v1, and has v2 on its origins.
type fleet struct {
	*labtest.Lab
	routers []clusterfile.Node
	// clients has an SDK client without retries for each router.
	clients []openai.Client
}

func startFleet(t *testing.T, options fleetOptions) *fleet {
	layout := labtest.NewTopology()
	layout.SlotCount, layout.Sites = enginetest.SlotCount, options.sites
	layout.Settings = topology.Settings{
		core.RoleControl: yamlfile.Settings{}.With("stall_timeout", "2s"),
		core.RoleWorker: yamlfile.Settings{}.
			With("resident_version_limit", cmp.Or(options.residentVersionLimit, 1)).
			With("engine.type", "openai").
			With("engine.openai.command", options.server.Command).
			With("engine.openai.environment", options.server.Environment).
			Merge(options.workerSettings),
	}
	f := &fleet{Lab: labtest.Start(t, labtest.Options{Topology: layout, KeepEmpty: true})}
	f.pushVersion(t, "v1", options.server.GenerateModel(1))
	f.pushVersion(t, "v2", options.server.GenerateModel(2))
	f.Run(t, "rollout", "start", "v1")
	f.waitUntilCurrent(t)
	f.routers = f.File.NodesWithRole(core.RoleRouter)
	for _, router := range f.routers {
		f.clients = append(f.clients, openai.NewClient(option.WithBaseURL(router.URL+"/v1"), option.WithAPIKey(f.File.APIKey), option.WithMaxRetries(0)))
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
	_, err := f.Operator.WaitUntilCurrent(ctx, f.File.Nodes)
	require.NoError(t, err)
}
