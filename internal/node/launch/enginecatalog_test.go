package launch

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node/fingerprint"
	"github.com/gulmora/gulmora/internal/worker/engine/openai"
)

func TestWorkerAdoptsNewEngineCommandsAndNeverRedefinesOne(t *testing.T) {
	const base = `{role: worker, name: w, site: s, listen: "127.0.0.1:1", address: "127.0.0.1:1", data_dir: data, tls: {ca: a, certificate: b, key: c}, controls: [{name: c, role: control, site: s, address: "127.0.0.1:2"}],
		worker: {engine: {type: openai, openai: {command: [old, "{directory}", "{port}"]`
	const next = `, commands: {next: [new, "{directory}", "{port}"]}`
	bubble.Run(t, func(t *testing.T) {
		var process atomic.Pointer[controlv1.Process]
		process.Store(&controlv1.Process{SettingsHash: "initial"})
		watcher := catalogWatcher{
			path: filepath.Join(t.TempDir(), "config.yaml"), running: DefaultConfig(), logger: slog.New(slog.DiscardHandler),
			process: &process,
		}
		require.NoError(t, yamlfile.Decode([]byte(base+"}}}}"), &watcher.running))
		engine := &watcher.running.Worker.Engine.OpenAI
		engine.Catalog = new(openai.Catalog)
		go watcher.run(t.Context())
		time.Sleep(catalogPollInterval / 2)
		writeKeys := func(keys string, pollCount time.Duration) (isComplete bool) {
			content := []byte(base + keys + "}}}}")
			require.NoError(t, os.WriteFile(watcher.path, content, 0o600))
			time.Sleep(pollCount * catalogPollInterval)
			hash, _ := fingerprint.HashSettings(content)
			return hash == process.Load().GetSettingsHash()
		}

		require.False(t, writeKeys(`, commands: {next: [partial, "{directory}", "{port}"]}`, 1))
		require.False(t, writeKeys(`, commands: {next: [new]}`, 2))
		require.False(t, writeKeys(`, commands: [`, 2))
		require.Empty(t, engine.GetCurrent().Commands)

		require.True(t, writeKeys(next+`, allowed_arguments: {--fast: ""}`, 2))
		require.Contains(t, engine.GetCurrent().AllowedArguments, "--fast")
		require.True(t, writeKeys(next, 2))
		require.Empty(t, engine.GetCurrent().AllowedArguments)

		for _, keys := range []string{`, commands: {next: [other, "{directory}", "{port}"]}`, "", next + ", stop_timeout: 1s", ", commands: ["} {
			require.False(t, writeKeys(keys, 2), keys)
			require.True(t, process.Load().GetHasPendingSettings(), keys)
			require.Equal(t, "new", engine.GetCurrent().Commands["next"][0])
			require.Equal(t, openai.DefaultConfig().StopTimeout, engine.GetCurrent().StopTimeout)
		}
		require.True(t, writeKeys(next, 2))
		require.False(t, process.Load().GetHasPendingSettings())
	})
}
