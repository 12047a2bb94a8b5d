package provision

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/node/launch"
)

func TestScalarsReachNodesAsTyped(t *testing.T) {
	arguments := []string{
		"--revision", "0123456", "1.10", "1e3", "0x1F", "1_000", "+5", ".5", "5.", "089", "-0", "12345678901234567890123",
		"2025-01-01", "2025-01-01T10:00:00+02:00", "True", "no", "null", "~", ".inf", ".NaN",
	}
	text := `
router: {model_name: 2025-01-01}
worker:
  engine: &engine
    type: openai
    probe_prompt: 1.50
    openai: {command: [serve, "{directory}", "{port}", ` + strings.Join(arguments, ", ") + `]}
nodes:
  - {name: control, role: control, site: "01", address: "127.0.0.1:1"}
  - {name: router, role: router, site: 01, address: "127.0.0.1:2", client_listen: "127.0.0.1:3"}
  - {name: 007, role: worker, site: 01, address: "127.0.0.1:4", slots: 1, settings: {engine: {<<: *engine, probe_prompt: 2.0}}}
`
	var description Description
	require.NoError(t, yamlfile.Decode([]byte(text), &description))
	// The second pass provisions from the stored description, as `node add` does.
	for range 2 {
		directory := t.TempDir()
		_, err := Provision(directory, description)
		require.NoError(t, err)
		worker, err := launch.LoadConfig(GetConfigPath(directory, "007"))
		require.NoError(t, err)
		require.Equal(t, arguments, worker.Worker.Engine.OpenAI.Command[3:])
		require.Equal(t, "2.0", worker.Worker.Engine.ProbePrompt)
		require.EqualValues(t, "01", worker.Node.Site)
		router, err := launch.LoadConfig(GetConfigPath(directory, "router"))
		require.NoError(t, err)
		require.Equal(t, "2025-01-01", router.Router.ModelName)

		description = Description{}
		require.NoError(t, yamlfile.Load(filepath.Join(directory, descriptionFile), &description))
	}
}
