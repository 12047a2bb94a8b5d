package engines

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

func TestEngineUpgradeNeedsNoRestartOfAWorker(t *testing.T) {
	t.Parallel()
	lab := startFleet(t, fleetOptions{server: enginetest.GetMockServer(), residentVersionLimit: 1, sites: newSites(2)})
	lab.pushVersion(t, "upgrade", newMockRelease(3, "engine: next"))
	lab.requireBlockedRollout(t, "upgrade", "engine next is not among the worker's commands")
	for _, worker := range lab.File.NodesWithRole(core.RoleWorker) {
		path := filepath.Join(filepath.Dir(worker.DataDir), provision.ConfigFile)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var settings yamlfile.Settings
		require.NoError(t, yamlfile.Decode(content, &settings))
		content, err = yamlfile.Encode(settings.With("worker.engine.openai.commands.next", mockserver.GetCommand("--token-suffix=-next")))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	lab.Run(t, "rollout", "start", "upgrade")
	lab.requireToken(t, " m3w0-next")
	lab.Run(t, "rollout", "undo")
	lab.requireToken(t, " m1w0")
}
