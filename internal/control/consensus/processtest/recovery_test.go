package processtest

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/fault"
)

var (
	crash        = fault.Spec{Kind: fault.Crash}
	erasedDisk   = fault.Spec{Kind: fault.Crash, Disk: fault.DiskErased}
	restoredDisk = fault.Spec{Kind: fault.Crash, Disk: fault.DiskRestored}
)

func TestEmptyAndRestoredDisksRejoin(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFleet(t, func(fleet *testFleet) {
		fleet.waitForVoters(5)
		fleet.injectFault(fault.Spec{Kind: fault.SnapshotDisk}, fleet.controls...)
		fleet.rollOutNewVersion()
		before, erasedIndex := fleet.waitForVoters(5)
		restoredIndex := (erasedIndex + 1) % len(before)
		fleet.restartNodes(restoredDisk, fleet.controls[restoredIndex])
		fleet.restartNodes(erasedDisk, fleet.controls[erasedIndex])

		after, _ := fleet.waitForVoters(5)
		require.NotEqual(t, before[erasedIndex].RaftID, after[erasedIndex].RaftID)
		for _, status := range after {
			require.Greater(t, status.LastPosition.Index, before[erasedIndex].AppliedIndex)
		}
		// A commit now needs both repaired nodes.
		fleet.injectFault(crash, fleet.controls[(erasedIndex+2)%len(before)], fleet.controls[(erasedIndex+3)%len(before)])
		fleet.rollOutNewVersion()
	})
}

func TestRollingAndWholeClusterRestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFleet(t, func(fleet *testFleet) {
		before, _ := fleet.waitForVoters(5)
		for _, control := range fleet.controls {
			fleet.restartNodes(fault.Spec{Kind: fault.Shutdown}, control)
			require.NoError(t, cluster.WaitUntilReady(fleet.newContext(), fleet.controls))
		}
		fleet.restartNodes(crash, fleet.controls...)
		after, _ := fleet.waitForVoters(5)
		for index, status := range after {
			require.Equal(t, before[index].RaftID, status.RaftID, "an intact disk keeps its Raft ID")
		}
		fleet.rollOutNewVersion()
		require.EqualValues(t, 2, fleet.servedEpoch)
	})
}

func TestLeaderIsRemovedAndAddedAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFleet(t, func(fleet *testFleet) {
		_, leaderIndex := fleet.waitForVoters(5)
		leader := fleet.controls[leaderIndex]
		require.NoError(t, fleet.Operator.RemoveNode(fleet.newContext(), leader.Name))
		statuses, _ := fleet.waitForVoters(4)
		require.False(t, statuses[leaderIndex].IsLeader)

		fleet.replaceRevokedCertificate(leader.Member)
		fleet.restartNodes(erasedDisk, leader)
		require.NoError(t, fleet.Operator.AddNodes(fleet.newContext(), []core.Member{leader.Member}))
		fleet.waitForVoters(5)
		fleet.rollOutNewVersion()
	})
}

func TestOverrideNeverRepeatsLostEpoch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFleet(t, func(fleet *testFleet) {
		fleet.waitForVoters(5)
		fleet.requireRefusal("the quorum is not lost", "quorum", "override")
		startSurvivors := fleet.injectFault(crash, fleet.controls[:2]...)
		fleet.rollOutNewVersion()
		// Only the majority that is lost now has stored that commit.
		startMajority := fleet.injectFault(crash, fleet.controls[2:]...)
		startSurvivors()
		fleet.waitForStatuses(func(statuses []consensus.NodeStatus) bool {
			return strings.Contains(statuses[0].Reason, "[control3 control4 control5] did not answer")
		})

		fleet.Run(t, "quorum", "override")
		fleet.requireHigherEpoch()
		startMajority()
		fleet.waitForVoters(5)
		fleet.rollOutNewVersion()
	})
}

func TestRestoreNeverRepeatsLostEpoch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runFleet(t, func(fleet *testFleet) {
		backupPath, truncatedPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "truncated")
		fleet.Run(t, "quorum", "backup", backupPath)
		backup, err := os.ReadFile(backupPath)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(truncatedPath, backup[:len(backup)/2], 0o600))
		fleet.rollOutNewVersion()
		fleet.rollOutNewVersion()
		fleet.restartNodes(erasedDisk, fleet.controls...)

		fleet.requireRefusal("data is corrupt", "quorum", "restore", truncatedPath)
		fleet.Run(t, "quorum", "restore", backupPath)
		fleet.requireHigherEpoch()
		fleet.waitForVoters(5)
		fleet.rollOutNewVersion()
	})
}

func TestRunningMajorityRecoversWithoutOperator(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the write marker needs a tmpfs")
	}
	runFleetOfSize(t, 2, 3, func(fleet *testFleet) {
		fleet.waitForVoters(3)
		fleet.restartNodes(crash, fleet.controls[0])
		fleet.injectFault(crash, fleet.controls[1])
		fleet.rollOutNewVersion()
		fleet.injectFault(fault.Spec{Kind: fault.SnapshotDisk}, fleet.controls[2])
		fleet.restartNodes(fault.Spec{Kind: fault.Shutdown}, fleet.controls[2])
		fleet.rollOutNewVersion()

		fleet.restartNodes(restoredDisk, fleet.controls[2])
		fleet.waitForStatuses(func(statuses []consensus.NodeStatus) bool {
			return statuses[2].Phase == consensus.PhasePolling && strings.Contains(statuses[2].Reason, "[control2] did not answer")
		})
	})
}
