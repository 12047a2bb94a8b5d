// Package storeddata_test opens the data that earlier releases have stored.
package storeddata_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/released"
	"github.com/gulmora/gulmora/test/deployment/deploymenttest"
)

func TestStateOfEarlierClusterVersionsOpens(t *testing.T) {
	t.Parallel()
	for _, binary := range released.Binaries {
		t.Run(binary.Tag, func(t *testing.T) {
			t.Parallel()
			f := storedFleet{UpgradedFleet: deploymenttest.InstallRelease(t, deploymenttest.BuildRelease(t, binary), 2), hasRevocations: binary.ClusterVersion >= core.ClusterVersion3}
			f.writeData()
			f.restartTogether()
			f.checkHistory()
			f.restoreBackup()
		})
	}
}

// storedFleet has what an earlier release wrote.
type storedFleet struct {
	*deploymenttest.UpgradedFleet
	// hasRevocations is true from cluster version 3 on, which also added joined workers.
	hasRevocations bool
}

func (f storedFleet) writeData() {
	f.RunWithRelease("gulmora certificate operator alice alice")
	if f.hasRevocations {
		f.RunWithRelease(`gulmora key create old > old.secret
			gulmora key revoke old
			gulmora certificate operator bob bob
			gulmora certificate revoke bob
			gulmora node token --site east > east.token
			ssh joined sudo "$RELEASE/deploy/join-node" --token-file east.token --name joined --address joined:7400
			gulmora node wait joined`)
	}
	for _, router := range []string{"east-router-1", "east-router-2", "west-router-1", "west-router-2"} {
		f.WaitUntilServing(router, f.LoadCluster().APIKey)
	}
	f.RunWithRelease(`gulmora lab load --ca client.crt --rate 10 --duration 1s
		gulmora lab check history.jsonl --weights v2=v2 --summary history.summary --json > checked.json
		gulmora site drain north
		gulmora model list --json > models.json
		gulmora quorum backup control.backup`)
}

// restartTogether upgrades all nodes at once.
func (f storedFleet) restartTogether() {
	const weightHolders = "*-{origin,worker-?}"
	weightFiles := f.ListWeightFiles(weightHolders)
	f.RunScript(`for node in $(ls machines); do ssh "$node" sudo systemctl disable --now gulmora@any & done; wait
		gulmora init fleet/provisioned.yaml --dir fleet
		for node in $(ls machines); do deploy/install-node fleet "$node"; done
		until gulmora status; do :; done
		gulmora node wait $(ls machines)`)
	if f.hasRevocations {
		f.RequireUpgraded(1)
		f.RunScript("gulmora join --no-start --token-file east.token --name later --address later:7400 --dir later\ngulmora node remove later")
	} else {
		f.RequireUpgraded(0)
	}
	require.NotEmpty(f.T, weightFiles)
	require.Equal(f.T, weightFiles, f.ListWeightFiles(weightHolders), "a node has fetched weights again")
	f.RunScript("gulmora rollout undo")
	require.Equal(f.T, 3, f.GetStatus().Epoch)
	f.checkControlState()
}

func (f storedFleet) checkControlState() {
	type modelList struct {
		Versions []struct{ Name, Digest string }
	}
	stored := decodeJSON[modelList](f.T, f.RunScript("cat models.json"))
	require.Len(f.T, stored.Versions, 2)
	require.ElementsMatch(f.T, stored.Versions, decodeJSON[modelList](f.T, f.RunScript("gulmora model list --json 2>/dev/null")).Versions)
	type site struct {
		Name    string
		Drained bool
	}
	require.Contains(f.T, decodeJSON[struct{ Sites []site }](f.T, f.RunScript("gulmora status --json --cluster alice/cluster.json")).Sites, site{"north", true})
	f.WaitUntilServing("west-router-2", deploymenttest.ReadFile(f.T, f.GetPath("web.secret")))
	if f.hasRevocations {
		require.ErrorContains(f.T, f.RequestCompletion(f.GetURL("west-router-2"), deploymenttest.ReadFile(f.T, f.GetPath("old.secret"))), "status 401")
		require.Contains(f.T, f.RunScript("! gulmora status --cluster bob/cluster.json"), "is revoked")
	}
}

// checkHistory requires the earlier release's own result for its history and its summary.
func (f storedFleet) checkHistory() {
	type result struct {
		Checked struct{ Responses, Tokens int }
	}
	expected := decodeJSON[result](f.T, f.RunScript("cat checked.json"))
	require.Positive(f.T, expected.Checked.Tokens)
	for _, arguments := range []string{"history.jsonl --weights v2=v2", "history.summary"} {
		require.Equal(f.T, expected, decodeJSON[result](f.T, f.RunScript("gulmora lab check --json 2>/dev/null "+arguments)), arguments)
	}
}

func (f storedFleet) restoreBackup() {
	f.RunScript(`for node in east-control north-control west-control; do
			ssh "$node" sudo systemctl disable --now gulmora@control
			rm "data/$node/raft.db"
		done
		for node in east-control north-control west-control; do deploy/install-node fleet "$node"; done
		until gulmora quorum restore control.backup; do sleep 0.1; done
		until gulmora rollout start v2 --force; do sleep 0.1; done`)
	require.Greater(f.T, f.GetStatus().Epoch, 4)
	f.checkControlState()
}

func decodeJSON[Value any](t *testing.T, text string) (value Value) {
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}
