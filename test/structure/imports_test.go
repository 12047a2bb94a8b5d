// Package structure_test enforces the rules for imports, and checks the links and the configuration files of the manual.
package structure_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/gulmora/gulmora/internal/"

// listDependencies maps each internal package to the paths in the named field of `go list`, without internalPrefix.
func listDependencies(t *testing.T, field string) map[string][]string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, internalPrefix+"...").Output()
	require.NoError(t, err)
	dependencies := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), internalPrefix, "")) {
		fields := strings.Fields(line)
		dependencies[fields[0]] = fields[1:]
	}
	return dependencies
}

func getTopDirectory(path string) string {
	directory, _, _ := strings.Cut(path, "/")
	return directory
}

func TestForbiddenDependencies(t *testing.T) {
	roles := []string{"control", "router", "worker", "origin"}
	dependencies := listDependencies(t, "Deps")
	require.Contains(t, dependencies["node/launch"], "router")
	for importer, paths := range dependencies {
		for _, path := range paths {
			from, to := getTopDirectory(importer), getTopDirectory(path)
			switch {
			case to == "lab" && from != "lab" && importer != "cli" && importer != "cli/labcli":
				t.Errorf("production package %s depends on %s", importer, path)
			case from != to && slices.Contains(roles, from) && slices.Contains(roles, to):
				t.Errorf("role package %s depends on %s", importer, path)
			case importer == "lab/checker" && slices.Contains([]string{"worker", "model"}, to):
				t.Errorf("the checker shares %s with the code that it checks", path)
			}
		}
	}
}

func TestProtocolPackagesHaveNoIO(t *testing.T) {
	imports := listDependencies(t, "Imports")
	for _, importer := range []string{"bake", "control/state", "control/planner", "control/swapcheck", "lease", "control/leader", "control/history", "control/recovery", "controlapi", "model/relay/scheduler", "router/balance", "router/suspect", "router/prefill", "router/spill", "router/retry", "router/waitqueue", "net/openaiwire", "worker/lifecycle"} {
		require.NotEmpty(t, imports[importer])
		for _, path := range imports[importer] {
			if (importer == "control/leader" || importer == "control/recovery") && path == "log/slog" {
				continue // Its caller supplies the logger.
			}
			require.NotContains(t, []string{"os", "net", "syscall", "context", "log", "transport", "node"}, getTopDirectory(path), "imported by %s", importer)
		}
	}
}
