package intake

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

var (
	modelSize = 2 * units.GB
	// blockSize defaults to that of a 140 GB model.
	blockSize = units.MiB
	// siteWorkerCount is the number of workers that forward to each other.
	siteWorkerCount = flag.Int("worker-count", 3, "number of workers in the larger case of BenchmarkTransfer")
)

func init() {
	flag.Var(&modelSize, "model-size", "size of the transferred model")
	flag.Var(&blockSize, "block-size", "size of a block")
}

// transferNode is the store and the relay of a node, without an engine.
type transferNode struct {
	member core.Member
	store  *store.Store
	relay  *relay.Service
	stop   func()
}

func startTransferNode(b *testing.B, fleet *nodetest.Fleet, role core.Role, index int) transferNode {
	n, member := fleet.NewNode(core.NodeName(fmt.Sprint(role, index)), role, "east")
	n.Logger = slog.New(slog.DiscardHandler)
	versions, err := store.Open(n.Config.DataDir, store.Options{})
	require.NoError(b, err)
	service := relay.NewService(n, versions, relay.DefaultConfig())
	stopServer, stopRelay := nodetest.Start(b, n.Serve), nodetest.Start(b, service.Run)
	return transferNode{member: member, store: versions, relay: service, stop: func() {
		stopRelay()
		stopServer()
		versions.Close()
		require.NoError(b, os.RemoveAll(n.Config.DataDir))
	}}
}

// syntheticModel is a generated and hashed model directory.
type syntheticModel struct {
	*manifest.Manifest
	directory string
	source    *manifest.Source
}

func generateModel(b *testing.B, algorithm manifest.Algorithm) syntheticModel {
	directory := b.TempDir()
	require.NoError(b, synthetic.Generate(b.Context(), directory, synthetic.Options{Size: int64(modelSize)}))
	source, err := manifest.ScanDirectory(directory)
	require.NoError(b, err)
	m, err := source.BuildManifest(b.Context(), manifest.Options{Algorithm: algorithm, BlockSize: int64(blockSize)}, func(int64) {})
	require.NoError(b, err)
	return syntheticModel{Manifest: m, directory: directory, source: source}
}

func (m syntheticModel) stageVersion(b *testing.B, versions *store.Store) *store.Version {
	version, err := versions.Stage(b.Context(), m.Digest(), m.Bytes())
	require.NoError(b, err)
	return version
}

func (m syntheticModel) writeBlocks(b *testing.B, version *store.Version, beforeWrite func(index int)) {
	buffer := make([]byte, blockSize)
	for index := range m.BlockCount() {
		data, err := m.source.ReadExtent(m.LocateBlock(index), buffer)
		require.NoError(b, err)
		beforeWrite(index)
		require.NoError(b, version.WriteBlock(index, data))
	}
}

func storeSyntheticModel(b *testing.B, versions *store.Store, algorithm manifest.Algorithm) *manifest.Manifest {
	m := generateModel(b, algorithm)
	version := m.stageVersion(b, versions)
	m.writeBlocks(b, version, func(int) {})
	require.NoError(b, os.RemoveAll(m.directory))
	require.NoError(b, version.WaitComplete(b.Context()))
	return m.Manifest
}

func setDesiredDigests(nodes []transferNode, digests ...core.Digest) {
	state := relay.DesiredState{Digests: digests}
	for _, n := range nodes {
		state.Members = append(state.Members, n.member)
	}
	for _, n := range nodes {
		n.relay.SetDesiredState(state)
	}
}

// BenchmarkTransfer sends a model from an origin to workers in this process, over
// TLS on loopback, until it is fsynced. Every received byte is sent once, so the
// process's CPU time for each stored byte is what one worker needs to receive,
// verify, store and forward it. Run it with -benchtime 1x.
func BenchmarkTransfer(b *testing.B) {
	for _, workerCount := range []int{1, *siteWorkerCount} {
		for _, algorithm := range []manifest.Algorithm{manifest.BLAKE3, manifest.SHA256} {
			b.Run(fmt.Sprintf("workers=%d/%s", workerCount, algorithm), func(b *testing.B) {
				for b.Loop() {
					measureTransfer(b, workerCount, algorithm)
				}
			})
		}
	}
}

func measureTransfer(b *testing.B, workerCount int, algorithm manifest.Algorithm) {
	fleet := nodetest.NewFleet(b)
	nodes := []transferNode{startTransferNode(b, fleet, core.RoleOrigin, 0)}
	for index := range workerCount {
		nodes = append(nodes, startTransferNode(b, fleet, core.RoleWorker, index))
	}
	setDesiredDigests(nodes)
	m := storeSyntheticModel(b, nodes[0].store, algorithm)

	storedBytes := int64(workerCount) * m.TotalBytes()
	touchFreeMemory(b, storedBytes)
	start := time.Now()
	transferCost := measureCPU(b, storedBytes, func() {
		setDesiredDigests(nodes, m.Digest())
		for _, n := range nodes {
			require.Eventually(b, func() bool { return len(n.store.List()) > 0 }, time.Minute, time.Millisecond)
			require.NoError(b, n.store.List()[0].WaitComplete(b.Context()))
		}
	})
	seconds := time.Since(start).Seconds()
	b.ReportMetric(float64(m.TotalBytes())/1e9/seconds, "GB/s")
	var sentBytes, receivedBytes int64
	for _, n := range nodes {
		n.stop()
		for _, traffic := range n.relay.GetTraffic() {
			sentBytes, receivedBytes = sentBytes+traffic.SentBytes, receivedBytes+traffic.ReceivedBytes
		}
	}
	b.ReportMetric(float64(sentBytes)/float64(storedBytes), "sent/stored")
	b.ReportMetric(float64(receivedBytes)/float64(storedBytes), "received/stored")

	busyCoreCount := transferCost * float64(storedBytes) / 1e9 / seconds
	b.ReportMetric(busyCoreCount, "cores")
	b.ReportMetric(transferCost, "cpu-s/GB")
	b.ReportMetric(transferCost/measureRooflines(b, m, 1, ""), "x-roofline")
	// Not the target's ratio: it shows how much a CPU second loses when other cores are busy.
	b.ReportMetric(transferCost/measureRooflines(b, m, max(int(busyCoreCount+0.5), 1), "parallel-"), "x-parallel-roofline")
}
