package intake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

const (
	cpuMetric      = "process_cpu_seconds_total"
	residentMetric = "process_resident_memory_bytes"
	heapMetric     = "go_memstats_heap_inuse_bytes"
	// peakHeapMetric is the address space ever mapped for the heap, which bounds
	// its peak from above.
	peakHeapMetric = "go_memstats_heap_sys_bytes"

	idleDelay = 15 * time.Second
)

func readMaximumMegabytes(b *testing.B, lab *labtest.Lab, role core.Role, metric string) (megabytes float64) {
	for _, node := range lab.File.NodesWithRole(role) {
		megabytes = max(megabytes, labtest.ReadMetric(b, node, metric)/1e6)
	}
	return megabytes
}

func publishModel(b *testing.B, lab *labtest.Lab, name core.VersionName, seed uint64) {
	require.NoError(b, lab.Operator.PublishVersion(b.Context(), name, synthetic.Options{Size: int64(modelSize), Seed: seed}, blockSize))
}

// commitModel starts a rollout and returns at its commit, which needs the workers
// to have the version fsynced, loaded and probed.
func commitModel(b *testing.B, lab *labtest.Lab, name core.VersionName) {
	_, err := lab.Operator.StartRollout(b.Context(), name, &controlv1.RolloutOptions{})
	require.NoError(b, err)
	require.Eventually(b, func() bool {
		status, _ := lab.Operator.GetStatus(b.Context(), &controlv1.GetStatusRequest{})
		return status.GetVersion() == string(name)
	}, labtest.Timeout, 10*time.Millisecond)
}

// BenchmarkWorkerProcess times a rollout to one worker process on loopback, up to
// the commit: transfer, fsync, and the fake engine's read and SHA-256.
func BenchmarkWorkerProcess(b *testing.B) {
	single := labtest.NewTopology()
	single.SiteCount, single.WorkerCount = 1, 1
	for b.Loop() {
		lab := labtest.Start(b, labtest.Options{Topology: single})
		worker := lab.File.NodesWithRole(core.RoleWorker)[0]
		publishModel(b, lab, "large", 1)
		touchFreeMemory(b, int64(modelSize))
		startCPU, start := labtest.ReadMetric(b, worker, cpuMetric), time.Now()
		commitModel(b, lab, "large")
		seconds, cpuSeconds := time.Since(start).Seconds(), labtest.ReadMetric(b, worker, cpuMetric)-startCPU
		gigabytes := float64(modelSize) / 1e9
		b.ReportMetric(gigabytes/seconds, "GB/s")
		b.ReportMetric(cpuSeconds/seconds, "cores")
		b.ReportMetric(cpuSeconds/gigabytes, "cpu-s/GB")
	}
}

// BenchmarkMemory reports each role's peak heap over two uncapped rollouts, and
// a worker's memory when idle before and after them. Memory depends on the block
// count, so -model-size 2.3GB -block-size 16KiB stands for 140 GB.
func BenchmarkMemory(b *testing.B) {
	for b.Loop() {
		lab := labtest.Start(b, labtest.Options{Topology: labtest.NewTopology()})
		b.ReportMetric(readMaximumMegabytes(b, lab, core.RoleWorker, residentMetric), "idle-before-rss-MB")
		for seed, name := range []core.VersionName{"first", "second"} {
			publishModel(b, lab, name, uint64(seed+1))
			_, err := lab.Operator.RollOutVersion(b.Context(), name)
			require.NoError(b, err)
		}
		for _, role := range []core.Role{core.RoleControl, core.RoleRouter, core.RoleOrigin, core.RoleWorker} {
			b.ReportMetric(readMaximumMegabytes(b, lab, role, peakHeapMetric), string(role)+"-peak-heap-MB")
		}
		time.Sleep(idleDelay)
		b.ReportMetric(readMaximumMegabytes(b, lab, core.RoleWorker, heapMetric), "idle-after-heap-MB")
		b.ReportMetric(readMaximumMegabytes(b, lab, core.RoleWorker, residentMetric), "idle-after-rss-MB")
	}
}
