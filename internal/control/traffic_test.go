package control_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/lease/keeper"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// BenchmarkControlTraffic reports the renewal traffic between the leader and two
// real lease keepers in each site. The workers' reports are synthetic.
func BenchmarkControlTraffic(b *testing.B) {
	for _, size := range []struct{ siteCount, workerCount int }{{12, 5}, {12, 60}, {30, 200}} {
		for _, isStaging := range []bool{false, true} {
			b.Run(fmt.Sprintf("%dx%d/staging=%t", size.siteCount, size.workerCount, isStaging), func(b *testing.B) {
				leader := startReportingFleet(b, size.siteCount, size.workerCount, isStaging)
				const metric = "gulmora_control_renewal_bytes_total"
				startBytes := readMetric(b, leader, metric)
				for b.Loop() {
					time.Sleep(5 * time.Second)
				}
				b.ReportMetric((readMetric(b, leader, metric)-startBytes)/b.Elapsed().Seconds(), "B/s")
			})
		}
	}
}

// startReportingFleet returns the only control node, once every router has its registry and a lease.
func startReportingFleet(b *testing.B, siteCount, workerCount int, isStaging bool) *node.Node {
	fleet := nodetest.NewFleet(b)
	var members []core.Member
	newNode := func(name string, role core.Role, site core.SiteName) *node.Node {
		created, member := fleet.NewNode(core.NodeName(name), role, site)
		members = append(members, member)
		created.Logger, created.Config.Controls = slog.New(slog.DiscardHandler), members[:1]
		return created
	}
	leader := newNode("control", core.RoleControl, "site0")
	var keepers []*keeper.Keeper
	for siteIndex := range siteCount {
		site := core.SiteName(fmt.Sprintf("site%d", siteIndex))
		workers := make([]core.Member, workerCount)
		for index := range workers {
			workers[index] = core.Member{Name: core.NodeName(fmt.Sprintf("%s-worker%d", site, index)), Role: core.RoleWorker, Site: site, Address: "127.0.0.1:0", SlotCount: 1024}
		}
		members = append(members, workers...)
		for index := range 2 {
			leaseKeeper, err := keeper.New(newNode(fmt.Sprintf("%s-router%d", site, index), core.RoleRouter, site), keeper.Callbacks{
				OnDesiredState: func(*controlv1.DesiredState) {},
				SampleReport:   func() *controlv1.SiteReport { return newSyntheticReport(workers, siteCount, isStaging) },
			})
			require.NoError(b, err)
			keepers = append(keepers, leaseKeeper)
		}
	}
	require.NoError(b, control.Bootstrap(leader.Config.DataDir, "control", members))
	nodetest.Start(b, func(ctx context.Context) error {
		return control.Run(ctx, leader, control.DefaultConfig(), control.Dependencies{})
	})
	for _, leaseKeeper := range keepers {
		nodetest.Start(b, leaseKeeper.Run)
		require.Eventually(b, func() bool {
			_, err := leaseKeeper.Admit(core.DefaultCohort)
			return errors.Is(err, lease.ErrNoEpoch)
		}, waitTimeout, pollInterval)
	}
	time.Sleep(2 * lease.RenewalInterval)
	return leader
}

// newSyntheticReport gives each worker three versions. During staging, the last one changes with every report.
func newSyntheticReport(workers []core.Member, siteCount int, isStaging bool) *controlv1.SiteReport {
	const modelBytes = 140e9
	report := &controlv1.SiteReport{ActiveStreams: 35000, RequestCount: 1e9, ReceivedBytes: map[string]int64{}}
	report.Traffic = &controlv1.TrafficReport{
		Window: durationpb.New(10_123 * time.Millisecond), RequestCount: 17_000, RejectionCounts: map[string]uint64{"invalid_request": 10},
		FirstTokenCounts: slices.Repeat([]uint32{400}, 44), InterTokenCounts: slices.Repeat([]uint32{600}, 28),
	}
	for index := range siteCount - 1 {
		report.ReceivedBytes[fmt.Sprintf("site%d", index)] = modelBytes
	}
	if isStaging {
		report.Traffic.ReceivedBytes = report.ReceivedBytes
	}
	for _, member := range workers {
		worker := &controlv1.WorkerReport{Name: string(member.Name)}
		for index := range byte(3) {
			digest := core.Digest{index}
			worker.Versions = append(worker.Versions, &controlv1.WorkerVersion{Digest: digest[:], State: controlv1.VersionState_VERSION_STATE_READY, StagedBytes: modelBytes})
		}
		if isStaging {
			worker.Versions[2].StagedBytes = rand.Int64N(modelBytes)
		}
		report.Workers = append(report.Workers, worker)
	}
	return report
}
