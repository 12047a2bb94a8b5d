package faults_test

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/labtest"
)

// The second control node returns without its log, so the two that run elect no leader.
func TestSitesServeAndStatusShowsTheOutageWithoutAControlMajority(t *testing.T) {
	t.Parallel()
	topology := labtest.NewTopology()
	topology.SiteCount, topology.WorkerCount, topology.RouterCount, topology.ControlCount = 3, 1, 1, 3
	lab := labtest.Start(t, labtest.Options{Topology: topology})
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		require.JSONEq(attempt, `[3,[]]`, gjson.Get(lab.Run(t, "status", "--json"), "[witnesses.witnesses.#,witnesses.unresponsive_witnesses]").Raw)
	}, labtest.Timeout, pollInterval)
	restartOnEmptyDisk := func(role core.Role) {
		node := lab.File.NodesWithRole(role)[0]
		lab.Run(t, "lab", "fault", "kill", string(node.Name))
		require.NoError(t, os.RemoveAll(node.DataDir))
		lab.Run(t, "lab", "fault", "start", string(node.Name))
	}
	requireOutage := func(expectedCode string) {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			output, err := lab.NewCommand(t.Context(), "status", "--json").Output()
			require.EqualError(attempt, err, "exit status 1")
			require.Equal(attempt, expectedCode, gjson.GetBytes(output, "health.problems.0.code").String())
			require.JSONEq(attempt, `["initial",3,[1,1,1]]`, gjson.GetBytes(output, "outage.[version,voting_witness_count,sites.#.lease_count]").Raw)
			require.Greater(attempt, gjson.GetBytes(output, "outage.control_silence_seconds").Float(), 11.0)
			require.Greater(attempt, gjson.GetBytes(output, "outage.extension_remaining_seconds").Float(), (4 * time.Hour).Seconds())
		}, labtest.Timeout, pollInterval)
		for routerIndex := range topology.SiteCount {
			response, err := startCompletion(t.Context(), lab, routerIndex, `{"stream":true,"max_tokens":2,"prompt":"outage"}`)
			require.NoError(t, err)
			events, _ := io.ReadAll(response)
			require.NoError(t, response.Close())
			require.Contains(t, string(events), "data: [DONE]")
		}
	}

	lab.Run(t, "lab", "fault", "kill", "control3")
	restartOnEmptyDisk(core.RoleControl)
	requireOutage("quorum_lost")

	lab.Run(t, "lab", "fault", "kill", "control1")
	lab.Run(t, "lab", "fault", "kill", "control2")
	restartOnEmptyDisk(core.RoleRouter)
	requireOutage("control_unreachable")
}
