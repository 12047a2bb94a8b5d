package relay_test

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const (
	modelBytes   = 4 << 20
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testModel struct {
	directory string
	manifest  *manifest.Manifest
}

func generateModel(t *testing.T, options synthetic.Options, blockSize int64) testModel {
	directory := t.TempDir()
	require.NoError(t, synthetic.Generate(t.Context(), directory, options))
	built, err := manifest.Build(t.Context(), directory, manifest.Options{BlockSize: blockSize, ChunkSize: 1 << 20})
	require.NoError(t, err)
	return testModel{directory: directory, manifest: built}
}

// testFleet runs relay services over mutual TLS, in memory and in virtual time.
type testFleet struct {
	t              *testing.T
	factory        *nodetest.Fleet
	model          testModel
	bases          []testModel
	nodes          []*testNode
	bandwidthLimit units.Bandwidth
}

type testNode struct {
	t          *testing.T
	member     core.Member
	node       *node.Node
	disk       *faultdisk.Disk
	store      *store.Store
	service    *relay.Service
	coding     relay.CodingScope
	stop       func()
	quotaBytes int64
}

// runWithFleet runs test with a fleet whose only node is an origin in the site "a" that holds the model.
func runWithFleet(t *testing.T, test func(t *testing.T, fleet *testFleet, origin *testNode)) {
	nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) {
		fleet := &testFleet{t: t, factory: nodes, model: generateModel(t, synthetic.Options{Size: modelBytes, Seed: 1}, 0)}
		origin := fleet.addNode("origin", core.RoleOrigin, "a")
		origin.storeModel(fleet.model)
		test(t, fleet, origin)
	})
}

func (f *testFleet) addNode(name core.NodeName, role core.Role, site core.SiteName) *testNode {
	added := &testNode{t: f.t, disk: faultdisk.New()}
	added.node, added.member = f.factory.NewNode(name, role, site)
	added.startService()
	f.nodes = append(f.nodes, added)
	return added
}

// addWorkers returns new workers in rank order, so the first ones own the stripes.
func (f *testFleet) addWorkers(site core.SiteName, count int) []*testNode {
	workers := make([]*testNode, count)
	for index := range workers {
		workers[index] = f.addNode(core.NodeName(site)+core.NodeName(rune('a'+index)), core.RoleWorker, site)
	}
	slices.SortFunc(workers, func(a, b *testNode) int { return scheduler.CompareRank(&a.member, &b.member) })
	return workers
}

func (f *testFleet) startRollout() {
	state := relay.DesiredState{Digests: []core.Digest{f.model.manifest.Digest()}, SiteBandwidthLimit: f.bandwidthLimit}
	for _, base := range f.bases {
		state.Digests = append(state.Digests, base.manifest.Digest())
	}
	for _, n := range f.nodes {
		state.Members = append(state.Members, n.member)
	}
	for _, n := range f.nodes {
		n.service.SetDesiredState(state)
	}
}

func (f *testFleet) waitForProgress(n *testNode, isExpected func(relay.Progress) bool) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return isExpected(n.service.GetProgress(f.model.manifest.Digest())) },
		waitTimeout, pollInterval, "progress of %s", n.member.Name)
}

// requireModel waits until each of nodes has the model, and compares its files with the originals.
func (f *testFleet) requireModel(nodes ...*testNode) {
	f.t.Helper()
	for _, n := range nodes {
		f.waitForProgress(n, func(progress relay.Progress) bool { return progress.VerifiedBytes == f.model.manifest.TotalBytes() })
		stored, _ := n.store.Lookup(f.model.manifest.Digest())
		rebuilt, err := manifest.Build(f.t.Context(), stored.Directory(),
			manifest.Options{BlockSize: int64(f.model.manifest.BlockSize()), ChunkSize: 1 << 20})
		require.NoError(f.t, err)
		require.Equal(f.t, f.model.manifest.Digest(), rebuilt.Digest(), "files of %s", n.member.Name)
	}
}

func (n *testNode) startService() {
	var err error
	n.store, err = store.Open(n.node.Config.DataDir, store.Options{FS: n.disk, QuotaBytes: n.quotaBytes})
	require.NoError(n.t, err)
	config := relay.DefaultConfig()
	config.Coding = cmp.Or(n.coding, config.Coding)
	n.service = relay.NewService(n.node, n.store, config)
	running := *n
	n.stop = nodetest.Start(n.t, func(ctx context.Context) error {
		defer running.node.Close()
		defer running.store.Close()
		var group errgroup.Group
		group.Go(func() error { return running.node.Serve(ctx) })
		group.Go(func() error { return running.service.Run(ctx) })
		return group.Wait()
	})
}

func (n *testNode) restartService() {
	n.stop()
	var err error
	n.node, err = node.New(n.node.Config, n.member.Role, io.Discard)
	require.NoError(n.t, err)
	n.startService()
}

func (n *testNode) storeModel(model testModel) {
	stored, err := n.store.Stage(n.t.Context(), model.manifest.Digest(), model.manifest.Bytes())
	require.NoError(n.t, err)
	for fileIndex, file := range model.manifest.Files() {
		content, err := os.ReadFile(filepath.Join(model.directory, file.Path))
		require.NoError(n.t, err)
		blocks := model.manifest.BlocksOfFile(fileIndex)
		for index := blocks.Start; index < blocks.End; index++ {
			extent := model.manifest.LocateBlock(index)
			require.NoError(n.t, stored.WriteBlock(index, content[extent.Offset:][:extent.Length]))
		}
	}
}

func (n *testNode) getMetric(name string) float64 {
	families, err := n.node.Metrics.Gather()
	require.NoError(n.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	require.Fail(n.t, "missing metric", name)
	return 0
}

func (n *testNode) countReceivedBytes() int64 {
	var total int64
	for _, traffic := range n.service.GetTraffic() {
		total += traffic.ReceivedBytes
	}
	return total
}
