// Package mutation checks that the simulation or a unit test detects the removal of each safety rule.
// Two packages below it each run one Shard, because the timeout of `go test` applies to a whole package.
package mutation

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

const (
	// sourceRoot is internal/, relative to the package of a Shard.
	sourceRoot        = "../../../.."
	simulationPackage = "control/simulation"
)

// Shard is a part of the mutations. Each mutation belongs to exactly one.
type Shard int

const (
	// ShardCoordinator has the mutations whose first edit is in one of coordinatorPackages.
	ShardCoordinator Shard = iota
	// ShardProtocol has all others.
	ShardProtocol
)

var coordinatorPackages = []string{"control/history", "control/leader", "control/planner", "control/recovery", "control/state"}

var (
	mutationSeedCount     = flag.Uint64("mutation-seeds", 5000, "number of seeds within which TestMutations must detect each mutation")
	searchesRareMutations = flag.Bool("rare-mutations", false, "let TestSeeds detect the rare mutations too, instead of their unit tests")
)

var violationPattern = regexp.MustCompile(`seed (\d+) at \S+: violated "([^"]+)"`)

// mutation removes one safety rule from the production code.
type mutation struct {
	Name  string       `yaml:"name"`
	Rule  string       `yaml:"rule"`
	Edits []sourceEdit `yaml:"edits"`
	// Faults, if set, are the only kinds that TestSeeds injects. They shorten the search.
	Faults []string `yaml:"faults"`
	// UnitTest, if set, must detect the mutation instead of TestSeeds.
	UnitTest *unitTest `yaml:"unit_test"`
	// IsRare means that TestSeeds detects the mutation too, but needs hundreds of seeds.
	IsRare bool `yaml:"rare"`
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

func (m mutation) getShard() Shard {
	if slices.Contains(coordinatorPackages, filepath.Dir(m.Edits[0].File)) {
		return ShardCoordinator
	}
	return ShardProtocol
}

// RunShard runs a subtest for each mutation of shard, which fails unless that mutation is detected.
func RunShard(t *testing.T, shard Shard) {
	var mutations []mutation
	require.NoError(t, yamlfile.Load(filepath.Join(sourceRoot, simulationPackage, "testdata/mutations.yaml"), &mutations))
	// The overlay has the mutations of every shard, so that the shards share the build cache.
	overlayPath := writeOverlay(t, mutations)
	if testing.Short() {
		t.Skip("every edit applies, and -short runs no mutant")
	}
	binaries := newTestBinaries(t, overlayPath)
	for _, mutated := range mutations {
		if mutated.getShard() != shard {
			continue
		}
		t.Run(mutated.Name, func(t *testing.T) {
			t.Parallel()
			if test := mutated.UnitTest; test != nil && (!mutated.IsRare || !*searchesRareMutations) {
				require.Contains(t, binaries.runTest(t, "", *test), "--- PASS: "+test.Name)
				require.Contains(t, binaries.runTest(t, mutated.Name, *test), "--- FAIL: "+test.Name, "no failure without the rule %q", mutated.Rule)
				return
			}
			seeds := unitTest{Package: simulationPackage, Name: "TestSeeds"}
			flags := []string{"-test.cpu=2", "-ignore-liveness", "-faults", strings.Join(mutated.Faults, ",")}
			output := binaries.runTest(t, mutated.Name, seeds, append(flags, "-seeds", fmt.Sprint(*mutationSeedCount))...)
			match := violationPattern.FindStringSubmatch(output)
			require.NotNil(t, match, "no violation without the rule %q:\n%.2000s", mutated.Rule, output)
			require.Contains(t, binaries.runTest(t, "", seeds, append(flags, "-seeds=1", "-first-seed", match[1])...), "--- PASS: TestSeeds", "the seed fails without the mutation too")
			t.Logf("%s: seed %s violated %q", mutated.Name, match[1], match[2])
		})
	}
}

// testBinaries builds each package's tests once, with every mutation.
type testBinaries struct {
	ctx                    context.Context
	directory, overlayPath string
	// builds maps a package to the function that builds it and returns the compiler's error.
	builds sync.Map
}

func newTestBinaries(t *testing.T, overlayPath string) *testBinaries {
	return &testBinaries{ctx: t.Context(), directory: t.TempDir(), overlayPath: overlayPath}
}

// runTest returns the output of test under the mutation called mutationName, or under none if that is empty.
func (b *testBinaries) runTest(t *testing.T, mutationName string, test unitTest, flags ...string) string {
	path, packageDirectory := filepath.Join(b.directory, strings.ReplaceAll(test.Package, "/", "-")), filepath.Join(sourceRoot, test.Package)
	build, _ := b.builds.LoadOrStore(test.Package, sync.OnceValue(func() error {
		if output, err := exec.CommandContext(b.ctx, "go", "test", "-c", "-o", path, "-overlay", b.overlayPath, "-vet=off", packageDirectory).CombinedOutput(); err != nil {
			return fmt.Errorf("build %s: %w\n%s", test.Package, err, output)
		}
		return nil
	}))
	require.NoError(t, build.(func() error)())
	command := exec.CommandContext(t.Context(), path, append([]string{"-test.v", "-test.run", "^" + test.Name + "$"}, flags...)...)
	command.Dir, command.Env = packageDirectory, append(os.Environ(), mutationVariable+"="+mutationName)
	output, _ := command.CombinedOutput()
	return string(output)
}
