package scenario

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/fault"
)

const header = "format_version: 1\n"

// loadFiles writes files into a new directory and loads its test.yaml.
func loadFiles(t *testing.T, files map[string]string) ([]Scenario, error) {
	t.Helper()
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return Load(filepath.Join(directory, "test.yaml"))
}

func TestCommittedScenariosAreValid(t *testing.T) {
	slowtest.SkipIfShort(t)
	caseCount := 0
	require.NoError(t, filepath.WalkDir("../../../scenarios", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".yaml" {
			return err
		}
		cases, err := Load(path)
		caseCount += len(cases)
		return err
	}))
	require.NotZero(t, caseCount)
}

func TestFaultSuiteCoversEveryKindInEveryPhase(t *testing.T) {
	slowtest.SkipIfShort(t)
	paths, err := filepath.Glob("../../../scenarios/faults/*.yaml")
	require.NoError(t, err)
	phases := make(map[fault.Kind][]Event)
	for _, path := range paths {
		cases, err := Load(path)
		require.NoError(t, err)
		for _, testCase := range cases {
			if step, exists := testCase.FindStep("fault"); exists {
				phases[step.Fault.Kind] = append(phases[step.Fault.Kind], step.At.Event)
			}
		}
	}
	for _, kind := range fault.ListKinds() {
		if kind != fault.SnapshotDisk {
			require.Subset(t, phases[kind], []Event{EventStaged, EventProposed, EventCommitted, EventWave}, kind)
		}
	}
}

func TestExtendsAndMatrixMergeByName(t *testing.T) {
	cases, err := loadFiles(t, map[string]string{
		"base.yaml": header + `
topology: {site_count: 4, workers: 7}
timeline: [{name: outage, until: 9s, targets: [site2]}]
matrix:
  - - {name: early, timeline: [{name: outage, at: 1s}]}
    - {name: late, timeline: [{name: outage, at: 5s}]}`,
		"test.yaml": header + `
extends: base.yaml
topology: {workers: 2}
matrix:
  - - {name: crash, timeline: [{name: outage, fault: {kind: crash, disk: erased}}]}
    - {name: pause, timeline: [{name: outage, until: null, fault: {kind: pause}}, {name: extra}]}`,
	})
	require.NoError(t, err)
	require.Len(t, cases, 4)
	selector := Selector{Targets: []string{"site2"}}
	require.Equal(t, "test/early/crash", cases[0].Name)
	require.Equal(t, NamedList[Step]{{
		Name: "outage", At: Trigger{Offset: time.Second}, Until: &Trigger{Offset: 9 * time.Second},
		Selector: selector, Fault: &fault.Spec{Kind: fault.Crash, Disk: fault.DiskErased},
	}}, cases[0].Timeline)
	require.Equal(t, "test/late/pause", cases[3].Name)
	require.Equal(t, NamedList[Step]{
		{Name: "outage", At: Trigger{Offset: 5 * time.Second}, Selector: selector, Fault: &fault.Spec{Kind: fault.Pause}},
		{Name: "extra"},
	}, cases[3].Timeline)
	require.Equal(t, 4, cases[3].Topology.SiteCount)
	require.Equal(t, 2, cases[3].Topology.WorkerCount)
}

func TestFileAsUsersSaveIt(t *testing.T) {
	content := header + `model: {size: 64 MiB}
timeline:
  - {name: upgrade, rollout: {version: v2}}
  - {name: outage, at: upgrade.Staged (40 %)+2 s, fault: {kind: Silent-Crash}}
`
	cases, err := loadFiles(t, map[string]string{"test.yaml": "\ufeff" + strings.ReplaceAll(content, "\n", "\r\n")})
	require.NoError(t, err)
	require.Equal(t, 64*units.MiB, cases[0].Model.Size)
	require.Equal(t, Trigger{"upgrade", EventStaged, 40, 0, 2 * time.Second}, cases[0].Timeline[1].At)
	require.Equal(t, fault.SilentCrash, cases[0].Timeline[1].Fault.Kind)
}

var invalidScenarios = []struct{ content, expected string }{
	{"topolgy: {}", "topolgy"},
	{"extends: test.yaml", "circular"},
	{"name: ../escape", "relative path"},
	{"matrix: [[]]", "between 1 and 1000 cases"},
	{"matrix: [[{name: a}, {name: a}]]", "two cases"},
	{"matrix: [[{name: a, timout: 1s}]]", "timout"},
	{"model: {versions: [{name: v1, from: v0, changed: 0.1}]}", "earlier version"},
	{"timeline: [{name: a, fualt: {}}]", "fualt"},
	{"timeline: [{name: a}, {name: a}]", "repeated"},
	{"timeline: [{name: site1}]", "used twice"},
	{"timeline: [{name: a, at: 5}]", `trigger "5"`},
	{"timeline: [{name: a, at: b.end}]", `no step is named "b"`},
	{"timeline: [{name: a, at: b.end}, {name: b, at: a.end}]", "cycle"},
	{"timeline: [{name: a}, {name: b, at: a.committed}]", "not a rollout"},
	{"timeline: [{name: a}, {name: b, at: a.end - 1s}]", "negative offset"},
	{"timeline: [{name: a, at: a.staged(140%)}]", "at most 100"},
	{"timeline: [{name: a, at: a.moved(40)}]", "requires a percentage"},
	{"timeline: [{name: a, at: a.wave(0)}]", "a number from 1"},
	{"timeline: [{name: a, at: a.end(2)}]", "takes no argument"},
	{"timeline: [{name: a, rollout: {version: v2, canary: 1}}]", "expected a percentage"},
	{"timeline: [{name: a, rollout: {version: v2}, expect: {max_exposure: 1s}}]", "require the outcome rolled_back"},
	{"timeline: [{name: a, rollout: {version: v9}}]", `"v9" is not in model.versions`},
	{"timeline: [{name: a, rollback: {}, abort: a}]", "only one of"},
	{"timeline: [{name: a, rollback: {}, expect: {required_sites: [mars]}}]", `"mars" is neither`},
	{"timeline: [{name: a, fault: {kind: meteor}}]", `kind "meteor"`},
	{"timeline: [{name: a, fault: {kind: pause, disk: erased}}]", "does not take disk"},
	{"timeline: [{name: a, fault: {kind: slow_engine}}]", "requires factor"},
	{"timeline: [{name: a, fault: {kind: slow_engine, factor: .nan}}]", "factor is NaN"},
	{"timeline: [{name: a, fault: {kind: crash}, targets: [site9]}]", `"site9" is not a node`},
	{"timeline: [{name: a, fault: {kind: crash}, every: 1s}]", "for must be above 0"},
	{"windows: [{name: a, baseline: b}]", "not another window"},
}

func TestInvalidScenarioNamesFileAndCause(t *testing.T) {
	for _, invalid := range invalidScenarios {
		_, err := loadFiles(t, map[string]string{"test.yaml": header + invalid.content})
		require.ErrorContains(t, err, invalid.expected, invalid.content)
		require.ErrorContains(t, err, "test.yaml")
	}
	_, err := loadFiles(t, map[string]string{"test.yaml": "format_version: 2"})
	require.ErrorContains(t, err, "format_version is 2")
}

func FuzzParse(f *testing.F) {
	for _, invalid := range invalidScenarios {
		f.Add(header + "name: fuzz\n" + invalid.content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		parsed, err := Parse([]byte(content))
		if err != nil {
			return
		}
		for _, trigger := range parsed.ListTriggers() {
			_, exists := parsed.FindStep(trigger.Step)
			require.True(t, exists || trigger.Step == "")
		}
	})
}

func FuzzTrigger(f *testing.F) {
	for _, text := range []string{"5s", "a-b.end - 1.5s", "a.wave(2)", "upgrade.staged(33.3%) + 2s"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var parsed, reparsed Trigger
		if parsed.UnmarshalText([]byte(text)) == nil {
			require.NoError(t, reparsed.UnmarshalText([]byte(parsed.String())))
			require.Equal(t, parsed, reparsed)
		}
	})
}
