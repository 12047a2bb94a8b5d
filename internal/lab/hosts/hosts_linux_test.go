package hosts

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/net/loopback"
)

const loopbackScenario = `
format_version: 1
name: loopback
topology:
  {site_count: 2, workers: 4, routers: 2, controls: 3, client_tls: true,
   network: {min_round_trip: 10ms, max_round_trip: 10ms, site_bandwidth: 1MB/s}}
model: {size: 2MB}
traffic: {rate: 40, probes: 1, drain_timeout: 2s, mix: [{prompt_tokens: {mean: 10}, output_tokens: {mean: 10}}]}
timeline:
  - {name: upgrade, at: 1s, rollout: {version: v2}}
  - {name: restart, at: upgrade.start, for: 500ms, targets: [site2], role: worker, count: 1, fault: {kind: silent_crash}}
  - {name: cut, at: restart.end, for: 1s, targets: [site2], fault: {kind: partition}}
  - {name: leader-loss, at: upgrade.proposed + 300ms, for: 1s, targets: [leader], fault: {kind: crash}}
  - {name: quiet, at: 20s, for: 3s, targets: [site2], surge: {factor: 0}}
  - {name: listing, at: quiet.start, command: [node, list]}
windows:
  - {name: upgrade, from: upgrade.start, to: upgrade.end + 2s, max_failed: 0}
  - {name: quiet, from: quiet.start + 1s, to: quiet.end - 1s, sites: [site2]}
cooldown: 0s
`

func TestScenarioOnLoopbackHosts(t *testing.T) {
	slowtest.SkipIfShort(t)
	hostKeys := []string{
		"site: site1, roles: [operator, control, origin]", "site: site2, roles: [control]", "roles: [links]",
		"site: site1, roles: [router]", "site: site1, roles: [worker]", "site: site2, roles: [router, worker]", "site: site2, roles: [router, worker]",
	}
	reservation, err := loopback.Reserve(len(hostKeys), 16, false)
	require.NoError(t, err)
	defer reservation.Release()
	directory, executable := t.TempDir(), labtest.BuildExecutable(t)
	layout := fmt.Sprintf("format_version: 1\ndirectory: %s/state\nfirst_port: %d\nhosts:\n", directory, reservation.Layout.Address(0, 0).Port())
	var addresses []string
	for index, keys := range hostKeys {
		addresses = append(addresses, reservation.Layout.Address(index, 0).Addr().String())
		layout += fmt.Sprintf("  - {address: %s, %s}\n", addresses[index], keys)
	}
	planDirectory, outputDirectory := filepath.Join(directory, "plan"), filepath.Join(directory, "results")
	plan, err := CreatePlan(t.Context(), planDirectory, writeFile(t, loopbackScenario), writeFile(t, layout))
	require.NoError(t, err)
	runOnHosts := func(addresses []string, action string, flags ...string) {
		var commands errgroup.Group
		for _, address := range addresses {
			commands.Go(func() error {
				command := exec.Command(executable, append([]string{"lab", "hosts", action, planDirectory, address}, flags...)...)
				command.Stdout, command.Stderr = t.Output(), t.Output()
				defer time.AfterFunc(labtest.Timeout, func() { _ = command.Process.Kill() }).Stop()
				return command.Run()
			})
		}
		require.NoError(t, commands.Wait(), action)
	}
	defer runOnHosts(addresses, "stop")
	runOnHosts(addresses, "start")
	runOnHosts(addresses[:1], "push")
	runOnHosts(addresses[:1], "install")
	runOnHosts(addresses, "play", "--at", time.Now().Add(3*time.Second).Format(time.RFC3339Nano), "--output", outputDirectory)

	input, err := plan.MergeResults([]string{outputDirectory})
	require.NoError(t, err)
	merged, err := report.Build(t.Context(), input)
	require.NoError(t, err)
	require.NoError(t, merged.WriteText(t.Output()))
	require.NoError(t, merged.Err())
	require.Equal(t, []int{4, 1, 4}, []int{merged.Checked.HistoryCount, merged.Checked.CommitCount, len(merged.Traffic.Routers)})
	require.Positive(t, merged.Checked.TokenCount)
	require.Greater(t, merged.Rollouts[0].FloorRatio, 1.0)
	require.Greater(t, merged.Links[0].Bytes, 2*units.MB)
	require.Zero(t, merged.Windows[1].RequestCount)
	require.Len(t, merged.Timelines, 1)
	require.Positive(t, merged.Intervals[1].Dispatch.AttemptCount)

	checkResults := func() (string, error) {
		output, err := exec.CommandContext(t.Context(), executable, "lab", "check", "--plan", planDirectory, outputDirectory).CombinedOutput()
		return string(output), err
	}
	output, err := checkResults()
	require.NoError(t, err, output)
	require.NoError(t, os.RemoveAll(filepath.Join(outputDirectory, addresses[4])))
	output, err = checkResults()
	require.Error(t, err)
	require.True(t, strings.Contains(output, "its result is missing") && strings.Contains(output, "promise 4 is broken"), output)
}
