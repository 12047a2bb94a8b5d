package engines

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestWorkerKeepsServingWhenItCannotRunARelease(t *testing.T) {
	t.Parallel()
	lab := startFleet(t, fleetOptions{
		server: enginetest.GetMockServer(), sites: newSites(2),
		workerSettings: yamlfile.Settings{}.With("engine.openai.commands.absent", []string{"gulmora-absent-engine", "{directory}", "{port}"}),
	})
	for index, test := range []struct{ content, expected string }{
		{"engine: other", "engine other is not among the worker's commands"},
		{"engine: absent", "the engine's program is missing"},
		{"arguments: [--load-delay, 1s]", "--load-delay is not in the worker's allowed_arguments"},
	} {
		name := fmt.Sprint("unusable", index)
		lab.pushVersion(t, name, newMockRelease(3, test.content))
		lab.requireBlockedRollout(t, name, test.expected, "--urgent")
	}
	require.Equal(t, 2, lab.countEngineStarts(t))
}
