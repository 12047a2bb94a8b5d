package processtest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// findNodes returns the nodes that each target, a node or a site, names.
func (f *testFleet) findNodes(targets ...string) (nodes []clusterfile.Node) {
	for _, target := range targets {
		found, err := f.FindNodes(target)
		require.NoError(f.t, err)
		nodes = append(nodes, found...)
	}
	return nodes
}

// setLeaseTTL edits the configuration of every control node, without restarting it.
func (f *testFleet) setLeaseTTL(ttl time.Duration) {
	setting := regexp.MustCompile(`lease_ttl: \S+`)
	for _, control := range f.controls {
		path := provision.GetConfigPath(f.FleetDirectory(), control.Name)
		config, err := os.ReadFile(path)
		require.NoError(f.t, err)
		require.Regexp(f.t, setting, string(config))
		require.NoError(f.t, os.WriteFile(path, setting.ReplaceAll(config, []byte("lease_ttl: "+ttl.String())), 0o600))
	}
}

func TestOverrideFindsEpochThatOnlyWorkersKnow(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFleetOfSize(t, 3, 3, func(fleet *testFleet) {
		startStaleNodes := fleet.injectFault(crash, fleet.findNodes("control3", "site3-router1")...)
		for range 3 {
			fleet.Run(t, "rollout", "start", string(fleet.publishNewVersion()))
		}
		fleet.waitForMetric("site3-worker1", "gulmora_worker_highest_epoch", 4)
		fleet.servedEpoch = 4
		startLostSites := fleet.injectFault(erasedDisk, fleet.findNodes("site1", "site2")...)
		startStaleNodes()
		fleet.waitForStatuses(func(statuses []consensus.NodeStatus) bool { return statuses[2].Phase == consensus.PhasePolling })

		fleet.Run(t, "quorum", "override")
		fleet.Run(t, "site", "drain", "site1")
		fleet.Run(t, "site", "drain", "site2")
		fleet.requireHigherEpoch("site3")
		startLostSites()
	})
}

func TestRestoreFindsEpochThatOnlyAStoppedControlNodeKnows(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFleetOfSize(t, 1, 3, func(fleet *testFleet) {
		backupPath := filepath.Join(t.TempDir(), "backup")
		fleet.Run(t, "quorum", "backup", backupPath)
		fleet.rollOutNewVersion()
		fleet.rollOutNewVersion()
		statuses, leaderIndex := fleet.waitForVoters(3)
		fleet.waitForStatuses(func(later []consensus.NodeStatus) bool {
			// The next entry's write also stores the commit index.
			return later[2].AppliedIndex > statuses[leaderIndex].LastPosition.Index
		})
		startControl := fleet.injectFault(crash, fleet.controls[2])
		fleet.restartNodes(erasedDisk, fleet.findNodes("control1", "control2", "site1-router1", "site1-worker1")...)
		fleet.waitForStatuses(func(statuses []consensus.NodeStatus) bool {
			return statuses[0].Phase == consensus.PhaseJoining && statuses[1].Phase == consensus.PhaseJoining
		})

		fleet.Run(t, "quorum", "restore", backupPath)
		require.NoError(t, cluster.WaitUntil(fleet.newContext(), func() error {
			status, err := fleet.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{})
			if err == nil && !strings.Contains(status.GetRecovery(), "control nodes control3:") {
				return fmt.Errorf("epoch is %d and recovery is %q", status.GetEpoch(), status.GetRecovery())
			}
			return err
		}))
		startControl()
		fleet.requireHigherEpoch()
	})
}

func TestRestoreOutlastsLeaseThatIsLongerThanTheBackupKnows(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const raisedTTL = 30 * time.Second
	runFleetOfSize(t, 3, 3, func(fleet *testFleet) {
		backupPath := filepath.Join(t.TempDir(), "backup")
		fleet.Run(t, "quorum", "backup", backupPath)
		fleet.setLeaseTTL(raisedTTL)
		fleet.restartNodes(crash, fleet.controls...)
		fleet.waitForMetric("site3-router1", "gulmora_router_lease_remaining_seconds", raisedTTL.Seconds()-3)

		heal := fleet.injectFault(fault.Spec{Kind: fault.Partition}, fleet.findNodes("site3")...)
		fleet.setLeaseTTL(leaseTTL)
		fleet.restartNodes(erasedDisk, fleet.controls...)
		// Otherwise the restore could run on the partitioned node.
		fleet.waitForStatuses(func(statuses []consensus.NodeStatus) bool { return statuses[0].Phase == consensus.PhaseJoining })
		fleet.Run(t, "quorum", "restore", backupPath)
		fleet.Run(t, "site", "drain", "site3")
		fleet.requireHigherEpoch("site1", "site2")
		require.Zero(t, fleet.readMetric("site3-router1", "gulmora_router_lease_remaining_seconds"))
		heal()
	})
}

func TestFleetRefusesAGroupThatWasFoundedAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFleetOfSize(t, 2, 3, func(fleet *testFleet) {
		fleet.rollOutNewVersion()
		startNodes := fleet.injectFault(crash, slices.Concat(fleet.controls, fleet.findNodes("site1-router1", "site1-worker1"))...)
		var members []core.Member
		for _, node := range fleet.File.Nodes {
			members = append(members, node.Member)
		}
		for _, node := range fleet.controls {
			dataDirectory := node.DataDir
			require.NoError(t, os.Remove(filepath.Join(dataDirectory, "raft.db")))
			require.NoError(t, control.Bootstrap(dataDirectory, node.Name, members))
		}
		startNodes()
		require.NoError(t, cluster.WaitUntil(fleet.newContext(), func() error {
			status, err := fleet.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{IncludeNodes: true})
			for _, problem := range status.GetHealth().GetProblems() {
				if problem.GetCode() == "control_state_lost" && slices.Contains(problem.GetNodes(), "site1-router1") {
					return nil
				}
			}
			return fmt.Errorf("the status is %v: %w", status, err)
		}))
		require.Zero(t, fleet.readMetric("site1-router1", "gulmora_router_lease_remaining_seconds"))

		fleet.Run(t, "quorum", "override")
		fleet.requireHigherEpoch()
	})
}

func TestRestoreOfABackupFromABakeKeepsTheFinishedRollout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFleetOfSize(t, 2, 1, func(fleet *testFleet) {
		backupPath := filepath.Join(t.TempDir(), "backup")
		fleet.Run(t, "rollout", "start", string(fleet.publishNewVersion()), "--canary", "5%", "--bake", "1h", "--detach")
		require.NoError(t, cluster.WaitUntil(fleet.newContext(), func() error {
			status, err := fleet.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{})
			if err == nil && status.GetRollout().GetBakeStarted() == nil {
				return fmt.Errorf("the rollout is %v", status.GetRollout())
			}
			return err
		}))
		fleet.Run(t, "quorum", "backup", backupPath)
		fleet.Run(t, "rollout", "promote", "--urgent")
		fleet.requireHigherEpoch()

		fleet.restartNodes(erasedDisk, fleet.controls...)
		fleet.waitForStatuses(func(statuses []consensus.NodeStatus) bool { return statuses[0].Phase == consensus.PhaseJoining })
		fleet.Run(t, "quorum", "restore", backupPath)
		fleet.requireHigherEpoch()
		status, err := fleet.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{})
		require.NoError(t, err)
		require.Equal(t, controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE, status.GetPhase())
	})
}
