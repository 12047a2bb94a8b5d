package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

var mutationSeedCount = flag.Uint64("mutation-seeds", 0, "number of seeds within which TestMutations must detect each mutation; 0 only checks that the edits apply")

var violationPattern = regexp.MustCompile(`seed (\d+) at \S+: violated "([^"]+)"`)

// mutation removes one safety rule from the production code.
type mutation struct {
	Name  string       `yaml:"name"`
	Rule  string       `yaml:"rule"`
	Edits []sourceEdit `yaml:"edits"`
	// UnitTest, if set, must detect the mutation instead of TestSeeds.
	UnitTest *unitTest `yaml:"unit_test"`
}

type unitTest struct {
	Package string `yaml:"package"`
	Name    string `yaml:"name"`
}

type sourceEdit struct {
	File string `yaml:"file"`
	Old  string `yaml:"old"`
	New  string `yaml:"new"`
}

func TestMutations(t *testing.T) {
	var mutations []mutation
	require.NoError(t, yamlfile.Load("testdata/mutations.yaml", &mutations))
	for _, mutated := range mutations {
		t.Run(mutated.Name, func(t *testing.T) {
			overlayPath := writeOverlay(t, mutated.Edits)
			if *mutationSeedCount == 0 {
				return
			}
			if test := mutated.UnitTest; test != nil {
				require.Contains(t, runMutatedTest(t, overlayPath, test.Name, "../../"+test.Package), "--- FAIL: "+test.Name)
				t.Logf("%s: %s failed", mutated.Name, test.Name)
				return
			}
			output := runMutatedTest(t, overlayPath, "TestSeeds", ".", "-ignore-liveness", "-seeds", fmt.Sprint(*mutationSeedCount))
			match := violationPattern.FindStringSubmatch(output)
			require.NotNil(t, match, "no violation without the rule %q:\n%.2000s", mutated.Rule, output)
			t.Logf("%s: seed %s violated %q", mutated.Name, match[1], match[2])
		})
	}
}

// runMutatedTest returns the output of `go test`. arguments are a package and its flags.
func runMutatedTest(t *testing.T, overlayPath, testName string, arguments ...string) string {
	arguments = append([]string{"test", "-overlay", overlayPath, "-vet=off", "-timeout=0", "-run", "^" + testName + "$"}, arguments...)
	output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	return string(output)
}

// writeOverlay writes edited copies of source files, and returns the argument of `go test -overlay`.
func writeOverlay(t *testing.T, edits []sourceEdit) string {
	contents := map[string]string{}
	for _, edit := range edits {
		path := filepath.Join("../..", edit.File)
		if contents[path] == "" {
			original, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(original)
		}
		require.Equal(t, 1, strings.Count(contents[path], edit.Old), "occurrences of %q in %s: update testdata/mutations.yaml", edit.Old, edit.File)
		contents[path] = strings.Replace(contents[path], edit.Old, edit.New, 1)
	}
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = writeTemporaryFile(t, filepath.Base(path), []byte(content))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	return writeTemporaryFile(t, "overlay.json", overlay)
}

func writeTemporaryFile(t *testing.T, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}
