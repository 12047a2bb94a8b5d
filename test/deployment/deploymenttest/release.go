package deploymenttest

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/released"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
)

// BuildRelease returns a checkout of the commit of binary, with the program in bin/.
func BuildRelease(t *testing.T, binary released.Binary) string {
	slowtest.SkipIfShort(t)
	directory := t.TempDir()
	script := fmt.Sprintf("git -C ../.. archive %s | tar -x -C %q && go -C %[2]q list -deps ./cmd/gulmora", binary.Commit, directory)
	if output, err := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c", script).CombinedOutput(); err != nil {
		t.Skipf("the commit of %s or its modules are unavailable: %v\n%s", binary.Tag, err, output)
	}
	output, err := exec.CommandContext(t.Context(), "go", "-C", directory, "build", "-trimpath", "-ldflags=-s", "-o", "bin/", "./cmd/gulmora").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

// UpgradedFleet is a fleet that an earlier release installed.
type UpgradedFleet struct {
	*Workstation
	ReleaseDirectory string
	VersionCount     int
}

// FleetStatus has some fields of `status --json`.
type FleetStatus struct {
	Epoch          int
	Version        string
	Leader         string
	ClusterVersion uint32 `json:"cluster_version"`
}

// InstallRelease returns a fleet that serves v2 at epoch 2, and has the API keys default and web. fakeSettings are YAML members of engine.fake.
func InstallRelease(t *testing.T, releaseDirectory string, residentVersionLimit int, fakeSettings ...string) *UpgradedFleet {
	f := &UpgradedFleet{Workstation: NewWorkstation(t), ReleaseDirectory: releaseDirectory}
	description := ReadFile(t, filepath.Join(releaseDirectory, "deploy/fleet.yaml"))
	require.Contains(t, description, "resident_version_limit: 2")
	description = strings.Replace(description, "resident_version_limit: 2", fmt.Sprint("resident_version_limit: ", residentVersionLimit), 1)
	if len(fakeSettings) > 0 {
		require.Contains(t, description, "    type: fake")
		description = strings.Replace(description, "    type: fake", "    type: fake\n    fake: {"+strings.Join(fakeSettings, ", ")+"}", 1)
	}
	f.WriteFile("fleet.yaml", []byte(f.Localize(description)))
	f.Environment = append(f.Environment, "GULMORA_CLUSTER="+f.GetPath("fleet/cluster.json"), "RELEASE="+releaseDirectory)
	f.RunWithRelease(`gulmora init fleet.yaml --dir fleet
		# Below cluster version 3 this edits a file that the routers get when they are installed.
		if [[ -e fleet/api-keys.yaml ]]; then gulmora key create web > web.secret; fi
		for router in fleet/nodes/*-router-*; do cp client.crt client.key "$router"; done
		for node in $(ls fleet/nodes); do "$RELEASE/deploy/install-node" fleet "$node"; done
		[[ -e web.secret ]] || gulmora key create web > web.secret`)
	for range 2 {
		f.RunWithRelease(f.NewRolloutScript())
	}
	return f
}

// RunWithRelease is RunScript with the earlier release's binary first on PATH.
func (f *UpgradedFleet) RunWithRelease(script string) string {
	return f.RunScript("PATH=$RELEASE/bin:$PATH\n" + script)
}

// NewRolloutScript returns the commands that push and roll out the next version.
func (f *UpgradedFleet) NewRolloutScript() string {
	f.VersionCount++
	source := "--size 6MB"
	if f.VersionCount > 1 {
		source = fmt.Sprintf("--from v%d --changed 0.5", f.VersionCount-1)
	}
	return fmt.Sprintf("gulmora model generate v%d %s --seed %[1]d\ngulmora model push v%[1]d --name v%[1]d\ngulmora rollout start v%[1]d --deadline 1m", f.VersionCount, source)
}

// GetStatus requires a leader.
func (f *UpgradedFleet) GetStatus() (status FleetStatus) {
	require.NoError(f.T, json.Unmarshal([]byte(f.RunScript("gulmora status --json")), &status))
	return status
}

// ListNodes returns the names of the cluster file's nodes with role.
func (f *UpgradedFleet) ListNodes(role core.Role) (names []string) {
	for _, node := range f.LoadCluster().NodesWithRole(role) {
		names = append(names, string(node.Name))
	}
	return names
}

// RequireUpgraded checks every node's binary, the cluster version and the origins' copies.
func (f *UpgradedFleet) RequireUpgraded(joinedWorkerCount int) {
	ctx, cancel := context.WithTimeout(f.T.Context(), labtest.Timeout)
	defer cancel()
	require.NoError(f.T, cluster.WaitUntil(ctx, func() error {
		var list struct {
			Nodes []struct {
				Name   string
				Binary struct {
					ClusterVersion uint32 `json:"cluster_version"`
				}
			}
		}
		require.NoError(f.T, json.Unmarshal([]byte(f.RunScript("gulmora node list --json")), &list))
		require.Len(f.T, list.Nodes, len(f.LoadCluster().Nodes)+joinedWorkerCount)
		for _, node := range list.Nodes {
			if node.Binary.ClusterVersion != core.LatestClusterVersion {
				return fmt.Errorf("node %s supports cluster version %d", node.Name, node.Binary.ClusterVersion)
			}
		}
		if version := f.GetStatus().ClusterVersion; version != core.LatestClusterVersion {
			return fmt.Errorf("the cluster version is %d", version)
		}
		return nil
	}))
	f.RunScript("gulmora node wait $(ls fleet/nodes)") // An origin is ready only with a complete copy of every version.
}

// ListWeightFiles returns the inode and modification time of each weight file on node. They change if it is fetched again.
func (f *UpgradedFleet) ListWeightFiles(node string) string {
	return f.RunScript(fmt.Sprintf(`find data/%s -type f -size +1000k -printf '%%i %%T@\n' | sort -u`, node))
}

// PauseUntilDeposed returns the successor of leader.
func (f *UpgradedFleet) PauseUntilDeposed(leader string) string {
	f.RunScript(fmt.Sprintf(`kill -STOP "$(<machines/%s/pid)"`, leader))
	defer f.RunScript(fmt.Sprintf(`kill -CONT "$(<machines/%s/pid)"`, leader))
	f.RunScript("until gulmora status; do :; done")
	return f.GetStatus().Leader
}
