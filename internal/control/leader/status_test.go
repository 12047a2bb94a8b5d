package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

func TestStatusOrdersNamesByTheirNumbers(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`add_nodes {members {name: "s10-router" role: "router" site: "s10" address: "host:1"}}`)
	status, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeNodes: true})
	require.NoError(t, err)
	require.Equal(t, "s10", status.GetSites()[siteCount].GetName())
	require.Equal(t, "s10-router", status.GetNodes()[len(status.GetNodes())-1].GetName())
}

func TestCopyCountIncludesVersionsThatAreOnlyOnDisk(t *testing.T) {
	f := newFleet(t, true)
	versions := f.getStatus().GetVersions()
	f.sites[0].sampleReport = func() *controlv1.SiteReport {
		report := f.sites[0].newStaticReport(workersPerSite)
		for _, worker := range report.Workers {
			worker.StoredDigests = [][]byte{versions[0].GetDigest(), versions[2].GetDigest()}
		}
		return report
	}
	f.runFor(3 * time.Second)
	copyCounts := map[string]int64{}
	for _, version := range f.getStatus().GetVersions() {
		copyCounts[version.GetName()] = version.GetVerifiedWorkerCount()
	}
	require.Equal(t, map[string]int64{"v1": workersPerSite, "v2": 0, "v3": workersPerSite}, copyCounts, "the other sites have v1 only in memory")
}

func TestCommittedRolloutNamesUnresponsiveSites(t *testing.T) {
	f := newFleet(t, true)
	f.execute(startV2)
	f.runUntilState("committed")
	require.Empty(t, f.getStatus().GetRollout().GetReason())
	f.sites[1].isPartitioned = true
	f.runFor(2 * time.Second)
	require.Equal(t, []string{"s1"}, f.getStatus().GetRollout().GetBlockingSites())
	require.Equal(t, "waiting up to 10s for the leases of unresponsive routers in s1 to expire", f.getStatus().GetRollout().GetReason())
	f.runUntilState("active")
	require.Empty(t, f.getStatus().GetRollout().GetReason())
}

func TestStatusOfANewerRolloutIsRetryable(t *testing.T) {
	f := newFleet(t, true)
	latestID := f.getStatus().GetRollout().GetId()
	_, err := f.GetStatus(&controlv1.GetStatusRequest{RolloutId: latestID + 1})
	require.ErrorContains(t, err, "newer than the history")
	require.NotErrorAs(t, err, &leader.RejectionError{})
	_, err = f.GetStatus(&controlv1.GetStatusRequest{RolloutId: latestID - 1})
	require.ErrorAs(t, err, &leader.RejectionError{})
}

func TestStatusNamesARouterThatOutlivedTheLog(t *testing.T) {
	erased, f := newFleet(t, true), newFleet(t, true)
	erased.runFor(10 * time.Second)
	erased.execute(`start_rollout {version: "v3"}`)
	erased.runUntilState("active")
	f.sites[1].holder = erased.sites[1].holder
	f.sites[1].holder.RequestRenewal()
	f.execute(startV2)
	f.runUntilState("stalled")

	status, err := f.GetStatus(&controlv1.GetStatusRequest{IncludeNodes: true})
	require.NoError(t, err)
	require.Contains(t, status.GetRollout().GetReason(), "router s1-router has stored epoch 2 of control group")
	for _, node := range status.GetNodes() {
		require.Equal(t, node.GetName() == "s1-router", node.GetState() == controlv1.NodeState_NODE_STATE_NOT_READY, node.GetName())
	}

	f.sites[1].holder = lease.NewHolder("s1-router", "s1", 2, f.sites[1].holder.GetEpochRecord())
	f.runFor(30 * time.Second)
	require.Equal(t, "stalled", f.getRolloutState(), "a restart must not discard the router's history")

	f.sites[1].holder = lease.NewHolder("s1-router", "s1", 3, nil)
	f.runUntilState("active")
}
