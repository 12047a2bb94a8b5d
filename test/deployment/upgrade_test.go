package deployment_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
)

// The last commits with these cluster versions.
const (
	version1Commit = "764dad2"
	version2Commit = "23dfd9f"
	version3Commit = "d2754fa"
	version4Commit = "141606f"
)

// buildRelease returns a checkout of commit, with its binary in bin/.
func buildRelease(t *testing.T, commit string) string {
	directory := t.TempDir()
	script := fmt.Sprintf("git -C ../.. archive %s | tar -x -C %q && go -C %[2]q list -deps ./cmd/gulmora", commit, directory)
	if output, err := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c", script).CombinedOutput(); err != nil {
		t.Skipf("commit %s or its modules are unavailable: %v\n%s", commit, err, output)
	}
	output, err := exec.CommandContext(t.Context(), "go", "-C", directory, "build", "-trimpath", "-ldflags=-s", "-o", "bin/", "./cmd/gulmora").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

// upgradedFleet is a fleet that an earlier release installed.
type upgradedFleet struct {
	*workstation
	releaseDirectory string
	versionCount     int
}

type fleetStatus struct {
	Epoch          int
	Version        string
	Leader         string
	ClusterVersion uint32 `json:"cluster_version"`
}

// installRelease returns a fleet that serves v2 at epoch 2, and has the API keys default and web.
func installRelease(t *testing.T, releaseDirectory string, residentVersionLimit int) *upgradedFleet {
	f := &upgradedFleet{workstation: newWorkstation(t), releaseDirectory: releaseDirectory}
	description := readFile(t, filepath.Join(releaseDirectory, "deploy/fleet.yaml"))
	require.Contains(t, description, "resident_version_limit: 2")
	description = strings.Replace(description, "resident_version_limit: 2", fmt.Sprint("resident_version_limit: ", residentVersionLimit), 1)
	f.writeFile("fleet.yaml", []byte(f.localize(description)))
	f.environment = append(f.environment, "GULMORA_CLUSTER="+f.getPath("fleet/cluster.json"), "RELEASE="+releaseDirectory)
	f.runWithRelease(`gulmora init fleet.yaml --dir fleet
		# Below cluster version 3 this edits a file that the routers get when they are installed.
		if [[ -e fleet/api-keys.yaml ]]; then gulmora key create web > web.secret; fi
		for router in fleet/nodes/*-router-*; do cp client.crt client.key "$router"; done
		for node in $(ls fleet/nodes); do "$RELEASE/deploy/install-node" fleet "$node"; done
		[[ -e web.secret ]] || gulmora key create web > web.secret`)
	for range 2 {
		f.runWithRelease(f.newRolloutScript())
	}
	return f
}

func (f *upgradedFleet) runWithRelease(script string) string {
	return f.runScript("PATH=$RELEASE/bin:$PATH\n" + script)
}

// newRolloutScript returns the commands that push and roll out the next version.
func (f *upgradedFleet) newRolloutScript() string {
	f.versionCount++
	source := "--size 6MB"
	if f.versionCount > 1 {
		source = fmt.Sprintf("--from v%d --changed 0.5", f.versionCount-1)
	}
	return fmt.Sprintf("gulmora model generate v%d %s --seed %[1]d\ngulmora model push v%[1]d --name v%[1]d\ngulmora rollout start v%[1]d --deadline 1m", f.versionCount, source)
}

func (f *upgradedFleet) getStatus() (status fleetStatus) {
	require.NoError(f.t, json.Unmarshal([]byte(f.runScript("gulmora status --json")), &status))
	return status
}

func (f *upgradedFleet) listNodes(role core.Role) (names []string) {
	for _, node := range f.loadCluster().NodesWithRole(role) {
		names = append(names, string(node.Name))
	}
	return names
}

func (f *upgradedFleet) rollOutAndBack() {
	before := f.getStatus()
	f.runScript(f.newRolloutScript() + "\ngulmora rollout undo")
	after := f.getStatus()
	require.Equal(f.t, before.Epoch+2, after.Epoch)
	require.Equal(f.t, before.Version, after.Version)
}

// requireUpgraded checks every node's binary, the cluster version and the origins' copies.
func (f *upgradedFleet) requireUpgraded() {
	ctx, cancel := context.WithTimeout(f.t.Context(), labtest.Timeout)
	defer cancel()
	require.NoError(f.t, cluster.WaitUntil(ctx, func() error {
		var list struct {
			Nodes []struct {
				Name   string
				Binary struct {
					ClusterVersion uint32 `json:"cluster_version"`
				}
			}
		}
		require.NoError(f.t, json.Unmarshal([]byte(f.runScript("gulmora node list --json")), &list))
		require.Len(f.t, list.Nodes, len(f.loadCluster().Nodes))
		for _, node := range list.Nodes {
			if node.Binary.ClusterVersion != core.LatestClusterVersion {
				return fmt.Errorf("node %s supports cluster version %d", node.Name, node.Binary.ClusterVersion)
			}
		}
		if version := f.getStatus().ClusterVersion; version != core.LatestClusterVersion {
			return fmt.Errorf("the cluster version is %d", version)
		}
		return nil
	}))
	f.runScript("gulmora node wait $(ls fleet/nodes)") // An origin is ready only with a complete copy of every version.
}

// listWeightFiles returns the inode and modification time of each weight file on node. They change if it is fetched again.
func (f *upgradedFleet) listWeightFiles(node string) string {
	return f.runScript(fmt.Sprintf(`find data/%s -type f -size +1000k -printf '%%i %%T@\n' | sort -u`, node))
}

func TestUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{version3Commit, version4Commit} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			release := buildRelease(t, commit)
			for _, residentVersionLimit := range []int{2, 1} {
				t.Run(fmt.Sprint("resident_version_limit=", residentVersionLimit), func(t *testing.T) {
					t.Parallel()
					upgradeUnderLoad(t, release, residentVersionLimit)
				})
			}
		})
	}
}

func upgradeUnderLoad(t *testing.T, release string, residentVersionLimit int) {
	f := installRelease(t, release, residentVersionLimit)
	balancer := startBalancer(f.workstation)
	checkTraffic := f.startCheckedTraffic(balancer)
	f.runScript("gulmora quorum backup before-upgrade.backup\ngulmora init fleet/provisioned.yaml --dir fleet")

	f.upgradeControlNodes()
	for _, role := range []core.Role{core.RoleOrigin, core.RoleWorker, core.RoleRouter} {
		for index, node := range f.listNodes(role) {
			t.Logf("upgrading %s", node)
			files := f.listWeightFiles(node)
			balancer.withdrawDuring(node, func() { f.runScript("deploy/update-node fleet " + node) })
			if role == core.RoleOrigin {
				require.NotEmpty(t, files)
				require.Equal(t, files, f.listWeightFiles(node), "weight files of %s", node)
			}
			if index == 0 {
				f.rollOutAndBack()
			}
		}
	}
	f.requireUpgraded()
	f.rollOutAndBack()
	f.runScript("gulmora rollout undo --to v1\ngulmora key create new > new.secret")
	for _, apiKey := range []string{readFile(t, f.getPath("new.secret")), readFile(t, f.getPath("web.secret")), f.loadCluster().APIKey} {
		f.waitUntilServing("west-router-2", apiKey)
	}
	require.Contains(t, f.runWithRelease("gulmora status"), "Version:  v1")
	checkTraffic()
}

// upgradeControlNodes lets the first upgraded node lead a majority that is not upgraded.
func (f *upgradedFleet) upgradeControlNodes() {
	controls := f.listNodes(core.RoleControl)
	slices.Sort(controls)
	// The first voter in name order wins the election after a leader's failure.
	before := f.getStatus()
	leader := before.Leader
	controls = append(slices.DeleteFunc(controls, func(name string) bool { return name == leader }), leader)
	f.runScript("deploy/update-node fleet " + controls[0])
	for attempt := 0; leader != controls[0]; attempt++ {
		require.Less(f.t, attempt, 5, "elections that %s did not win", controls[0])
		leader = f.pauseUntilDeposed(leader)
	}
	// A member with an empty disk and the earlier binary must install the leader's snapshot.
	f.runScript(fmt.Sprintf(`gulmora node wait %s
		ssh %s sudo systemctl disable --now gulmora@control
		rm data/%[2]s/raft.db
		ssh %[2]s sudo systemctl enable --now gulmora@control
		gulmora node wait %[2]s`, strings.Join(controls, " "), controls[1]))
	f.rollOutAndBack()
	require.Equal(f.t, before.ClusterVersion, f.getStatus().ClusterVersion)
	for _, node := range controls[1:] {
		f.runScript(fmt.Sprintf("gulmora node wait %s\ndeploy/update-node fleet %s", strings.Join(controls, " "), node))
	}
}

// pauseUntilDeposed returns the successor of leader.
func (f *upgradedFleet) pauseUntilDeposed(leader string) string {
	f.runScript(fmt.Sprintf(`kill -STOP "$(<machines/%s/pid)"`, leader))
	defer f.runScript(fmt.Sprintf(`kill -CONT "$(<machines/%s/pid)"`, leader))
	f.runScript("until gulmora status; do :; done")
	return f.getStatus().Leader
}

func TestStateOfEarlierClusterVersionsOpens(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{version1Commit, version2Commit} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			restartAndRestore(t, installRelease(t, buildRelease(t, commit), 2))
		})
	}
}

// restartAndRestore upgrades all nodes together, and then restores the earlier release's backup.
func restartAndRestore(t *testing.T, f *upgradedFleet) {
	f.runWithRelease("gulmora quorum backup control.backup")
	f.runScript(`for node in $(ls fleet/nodes); do ssh "$node" sudo systemctl disable --now gulmora@any & done; wait
		gulmora init fleet/provisioned.yaml --dir fleet
		for node in $(ls fleet/nodes); do deploy/install-node fleet "$node"; done
		until gulmora status; do :; done`)
	f.requireUpgraded()
	f.runScript("gulmora rollout undo")
	require.Equal(t, 3, f.getStatus().Epoch)
	f.waitUntilServing("west-router-2", readFile(t, f.getPath("web.secret")))

	f.runScript(`for node in east-control north-control west-control; do
			ssh "$node" sudo systemctl disable --now gulmora@control
			rm "data/$node/raft.db"
		done
		for node in east-control north-control west-control; do deploy/install-node fleet "$node"; done
		until gulmora quorum restore control.backup; do sleep 0.1; done
		until gulmora rollout start v2 --force; do sleep 0.1; done`)
	require.Greater(t, f.getStatus().Epoch, 4)
}
