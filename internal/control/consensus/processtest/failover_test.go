package processtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// partitionLength is long enough for every connection to time out.
const partitionLength = 8 * time.Second

// BenchmarkFailover silently partitions the leader's site at round trips of
// 80-250 ms. It reports the time until another leader has committed an entry, and
// from the end of the partition until the old leader is ready.
func BenchmarkFailover(b *testing.B) {
	fiveSites := topology.Default()
	fiveSites.SiteCount, fiveSites.ControlCount, fiveSites.WorkerCount, fiveSites.RouterCount = 5, 5, 1, 1
	lab := labtest.Start(b, labtest.Options{Topology: fiveSites, KeepEmpty: true})
	dialer, err := lab.File.NewDialer()
	require.NoError(b, err)
	defer dialer.Close()
	client := consensus.Client{Dialer: dialer, Controls: lab.File.MembersWithRole(core.RoleControl)}
	var statuses []consensus.NodeStatus
	measureUntil := func(isFound bool, matches func(consensus.NodeStatus) bool) time.Duration {
		start := time.Now()
		require.Eventually(b, func() bool {
			statuses = client.ListStatuses(b.Context())
			return slices.ContainsFunc(statuses, matches) == isFound
		}, labtest.Timeout, 10*time.Millisecond)
		return time.Since(start)
	}
	isUnready := func(status consensus.NodeStatus) bool { return status.Reason != "" }
	isLeader := func(status consensus.NodeStatus) bool { return status.IsLeader }

	var failovers, reconnections []time.Duration
	measureUntil(false, isUnready)
	for b.Loop() {
		time.Sleep(partitionLength / 2) // The remaining connections are established meanwhile.
		measureUntil(true, isLeader)
		leader := statuses[slices.IndexFunc(statuses, isLeader)]
		injection, err := lab.InjectFault(fault.Spec{Kind: fault.Partition}, []clusterfile.Node{{Member: leader.Node}})
		require.NoError(b, err)
		partitionEnd := time.After(partitionLength)
		failovers = append(failovers, measureUntil(true, func(status consensus.NodeStatus) bool { return status.IsLeader && status.Term > leader.Term }))
		<-partitionEnd
		require.NoError(b, lab.RemoveFault(b.Context(), injection))
		reconnections = append(reconnections, measureUntil(false, isUnready))
	}
	reportDurations(b, "failover", failovers)
	reportDurations(b, "reconnection", reconnections)
}

func reportDurations(b *testing.B, name string, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(durations[0].Seconds(), name+"-min-s")
	b.ReportMetric(durations[len(durations)/2].Seconds(), name+"-median-s")
	b.ReportMetric(slices.Max(durations).Seconds(), name+"-max-s")
}
