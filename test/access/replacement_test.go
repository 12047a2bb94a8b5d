package access_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestReplacementUnblocksARolloutAndItsCloneIsReported(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	token, directory, addresses := f.createToken("1h"), t.TempDir(), nodetest.ReserveAddresses(t, 2)
	const join = "join --token-file %s --name site1-worker1 --address %s --dir %s"
	f.requireFailure("it is running", join, token.path, addresses[0], directory)
	f.run("lab fault kill site1-worker1")
	f.run("model push %s --name v2", f.generateWeights())
	f.run("rollout start v2 --detach")
	f.run(join+" --no-start", token.path, addresses[0], directory)
	require.Regexp(t, `"state": "(staging|stalled)"`, f.run("rollout status --json"))
	f.start(join, token.path, addresses[0], directory)
	f.waitUntil(func(collect *assert.CollectT) {
		assert.Contains(collect, f.run("rollout status --json"), `"state": "active"`)
	})

	clone := t.TempDir()
	require.NoError(t, os.CopyFS(clone, os.DirFS(directory)))
	configPath := filepath.Join(clone, "config.yaml")
	config, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, []byte(strings.ReplaceAll(string(config), addresses[0], addresses[1])), 0o600))
	f.start("%s --config %s", core.RoleWorker, configPath)
	f.waitUntil(func(collect *assert.CollectT) {
		assert.Regexp(collect, "identity_shared.*"+addresses[1], f.run("status"))
	})
	require.Regexp(t, `site1-worker1 .*`+addresses[0]+` .*v2 ready`, f.run("node list"))
}
