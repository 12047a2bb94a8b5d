// Package upgrade_test upgrades the fleet of the previous release node by node, under load.
package upgrade_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/released"
	"github.com/gulmora/gulmora/test/deployment/deploymenttest"
)

func rollOutAndBack(f *deploymenttest.UpgradedFleet) {
	before := f.GetStatus()
	f.RunScript(f.NewRolloutScript() + "\ngulmora rollout undo")
	after := f.GetStatus()
	require.Equal(f.T, before.Epoch+2, after.Epoch)
	require.Equal(f.T, before.Version, after.Version)
}

func TestUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	release := deploymenttest.BuildRelease(t, released.Version5)
	for _, residentVersionLimit := range []int{2, 1} {
		t.Run(fmt.Sprint("resident_version_limit=", residentVersionLimit), func(t *testing.T) {
			t.Parallel()
			upgradeUnderLoad(deploymenttest.InstallRelease(t, release, residentVersionLimit))
		})
	}
	t.Run("swaps", func(t *testing.T) {
		t.Parallel()
		f := deploymenttest.InstallRelease(t, release, 1, "swap_delay: 10ms", "load_delay: 500ms")
		const waitForSwaps = "until gulmora status | grep 'workers will swap weights'; do sleep 0.2; done"
		f.RunWithRelease(waitForSwaps)
		upgradeUnderLoad(f)
		require.NotContains(t, f.RunScript(waitForSwaps), "will start an engine")
	})
}

func upgradeUnderLoad(f *deploymenttest.UpgradedFleet) {
	t := f.T
	balancer := startBalancer(f.Workstation)
	checkTraffic := startCheckedTraffic(f, balancer)
	f.RunScript("gulmora quorum backup before-upgrade.backup\ngulmora init fleet/provisioned.yaml --dir fleet")

	upgradeControlNodes(f)
	for _, role := range []core.Role{core.RoleOrigin, core.RoleWorker, core.RoleRouter} {
		for index, node := range f.ListNodes(role) {
			t.Logf("upgrading %s", node)
			files := f.ListWeightFiles(node)
			balancer.withdrawDuring(node, func() { f.RunScript("deploy/update-node fleet " + node) })
			if role == core.RoleOrigin {
				require.NotEmpty(t, files)
				require.Equal(t, files, f.ListWeightFiles(node), "weight files of %s", node)
			}
			if index == 0 {
				rollOutAndBack(f)
			}
		}
	}
	f.RequireUpgraded(0)
	rollOutAndBack(f)
	f.RunScript("gulmora rollout undo --to v1\ngulmora key create new > new.secret")
	for _, apiKey := range []string{deploymenttest.ReadFile(t, f.GetPath("new.secret")), deploymenttest.ReadFile(t, f.GetPath("web.secret")), f.LoadCluster().APIKey} {
		f.WaitUntilServing("west-router-2", apiKey)
	}
	require.Contains(t, f.RunWithRelease("gulmora status"), "Version:  v1")
	checkTraffic()
}

// upgradeControlNodes lets the first upgraded node lead a majority that is not upgraded.
func upgradeControlNodes(f *deploymenttest.UpgradedFleet) {
	controls := f.ListNodes(core.RoleControl)
	slices.Sort(controls)
	// The first voter in name order wins the election after a leader's failure.
	before := f.GetStatus()
	leader := before.Leader
	controls = append(slices.DeleteFunc(controls, func(name string) bool { return name == leader }), leader)
	f.RunScript("deploy/update-node fleet " + controls[0])
	for attempt := 0; leader != controls[0]; attempt++ {
		require.Less(f.T, attempt, 5, "elections that %s did not win", controls[0])
		leader = f.PauseUntilDeposed(leader)
	}
	// A member with an empty disk and the earlier binary must install the leader's snapshot.
	f.RunScript(fmt.Sprintf(`gulmora node wait %s
		ssh %s sudo systemctl disable --now gulmora@control
		rm data/%[2]s/raft.db
		ssh %[2]s sudo systemctl enable --now gulmora@control
		gulmora node wait %[2]s`, strings.Join(controls, " "), controls[1]))
	rollOutAndBack(f)
	require.Equal(f.T, before.ClusterVersion, f.GetStatus().ClusterVersion)
	for _, node := range controls[1:] {
		f.RunScript(fmt.Sprintf("gulmora node wait %s\ndeploy/update-node fleet %s", strings.Join(controls, " "), node))
	}
}

func TestFleetOfClusterVersion4IsRefusedAndKeepsServing(t *testing.T) {
	t.Parallel()
	f := deploymenttest.InstallRelease(t, deploymenttest.BuildRelease(t, released.Version4), 2)
	output := f.RunScript(`gulmora init fleet/provisioned.yaml --dir fleet
		ssh north-control sudo systemctl disable --now gulmora@control
		deploy/install-node fleet north-control
		until gulmora quorum status 2>&1 | grep 'below cluster version'; do sleep 0.2; done`)
	require.Contains(t, output, "east-control runs a binary below cluster version 5, which this binary refuses: upgrade the fleet to gulmora v0.5.0 first")
	f.RunWithRelease("gulmora rollout undo")
	f.WaitUntilServing("west-router-2", f.LoadCluster().APIKey)
}

// An autoscaler's image can have the earlier binary long after the control nodes are upgraded.
func TestWorkerOfThePreviousReleaseJoinsUnderARevokedName(t *testing.T) {
	t.Parallel()
	f := deploymenttest.InstallRelease(t, deploymenttest.BuildRelease(t, released.Version5), 2)
	f.RunScript(`gulmora init fleet/provisioned.yaml --dir fleet
		for node in $(ls fleet/nodes | grep -e -control -e east-router); do deploy/update-node fleet "$node"; done
		until gulmora status --json | grep -q '^  "cluster_version": 6'; do sleep 0.2; done
		gulmora node token --site east > east.token
		gulmora join --no-start --token-file east.token --name joined --address earlier:7400 --dir earlier
		gulmora node remove joined`)
	f.RunWithRelease(`ssh joined sudo "$RELEASE/deploy/join-node" --token-file east.token --name joined --address joined:7400
		gulmora node wait joined`)
	require.Regexp(t, `joined .*v2 ready`, f.RunScript("until gulmora node list | grep 'joined .* ready'; do sleep 0.2; done"))
}
