package runner

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

const smallScenario = `
format_version: 1
name: test
topology:
  {site_count: 2, workers: 2, routers: 1, controls: 1,
   network: {min_round_trip: 10ms, max_round_trip: 10ms, site_bandwidth: 1MB/s}}
model: {size: 2MB, versions: [{name: v1, size: 100KB}, {name: v2}]}
traffic: {rate: 20, mix: [{prompt_tokens: {mean: 10}, output_tokens: {mean: 10}}]}
cooldown: 0s
timeout: 3m
timeline:
  - {name: upgrade, at: 200ms, rollout: {version: v2}}
`

func runSmallScenario(t *testing.T, furtherSteps string, shareIP bool) *report.Report {
	t.Helper()
	plan, err := scenario.Parse([]byte(smallScenario + furtherSteps))
	require.NoError(t, err)
	return runScenario(t, plan, shareIP)
}

func runScenario(t *testing.T, plan scenario.Scenario, shareIP bool) *report.Report {
	t.Helper()
	options := Options{Executable: labtest.BuildExecutable(t), OutputDirectory: t.TempDir(), ShareIP: shareIP, Progress: t.Output()}
	result, err := Run(t.Context(), plan, options)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(options.OutputDirectory, "report.json"))
	require.NoDirExists(t, filepath.Join(options.OutputDirectory, "weights"))
	return result
}

func TestRolloutOnOneLoopbackAddress(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	result := runSmallScenario(t, `
  - {name: outage, at: upgrade.staged(60%), for: 200ms, targets: [site2], role: worker, count: 1, fault: {kind: crash}}
  - {name: recovery, at: upgrade.end, targets: [outage], catch_up: {deadline: 1m}}
  - {name: listing, at: upgrade.proposed, command: [node, list]}`, true)
	require.NoError(t, result.Err())
	require.Equal(t, 1, result.Checked.CommitCount)
	rollout := result.Rollouts[0]
	require.Equal(t, core.Epoch(2), rollout.Epoch)
	require.InDelta(t, 2, float64(rollout.Floor), 0.001)
	require.Greater(t, rollout.FloorRatio, 1.0)
	require.Greater(t, result.Links[0].Bytes, 2*units.MB)
}

func TestABadReleaseIsRolledBackAndAGoodOneIsNot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	plan, err := scenario.Parse([]byte(smallScenario + `
  - {name: bad, at: upgrade.end, rollout: {version: v2, canary: 25%, bake: 2m}, expect: {outcome: rolled_back}}`))
	require.NoError(t, err)
	plan.Model.Size, plan.Timeline[1].Rollout.Version = 100*units.KB, "v3"
	plan.Model.Versions = append(plan.Model.Versions, scenario.Version{Name: "v3", Defect: fake.DefectRejectsSystemPrompt})
	plan.Timeline[0].Rollout.Bake = new(3 * time.Second)
	plan.Traffic.ClientIDs.Fraction, plan.Traffic.HasSystemPrompt, plan.Traffic.InvalidRate = 1, true, 20
	plan.Traffic.Clients.UsesHTTP2 = true
	result := runScenario(t, plan, false)
	require.NoError(t, result.Err())
	require.Contains(t, result.Rollouts[1].Reason, "engine rejections")
	require.Equal(t, []any{core.VersionName("v2"), core.Epoch(4)}, []any{result.Rollouts[2].Version, result.Rollouts[2].Epoch})
	require.Positive(t, result.InvalidOutcomes["error_status:invalid_request"])
}

func TestUnfiredTriggerFailsTheReport(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	result := runSmallScenario(t, "  - {name: never, at: upgrade.aborted}", false)
	require.ErrorContains(t, result.Err(), `trigger "upgrade.aborted" never fired`)
	require.Empty(t, result.Violations)
}
