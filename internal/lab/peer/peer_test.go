package peer

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
)

func newLargeTopology() topology.Topology {
	large := topology.Default()
	large.SiteCount, large.WorkerCount = 12, 5
	return large
}

func TestStripesShareNoLink(t *testing.T) {
	f, sites := newFleet(newLargeTopology()), map[core.NodeName]core.SiteName{}
	for _, node := range newLargeTopology().Nodes() {
		sites[node.Name] = node.Site
	}
	usedLinks := map[[2]core.SiteName]bool{}
	for torrentIndex := range f.remoteSites {
		for child, parents := range planTorrent(f, Stripes, torrentIndex).upstreams {
			if from, to := sites[parents[0]], sites[child]; from != to {
				usedLinks[[2]core.SiteName{from, to}] = true
			}
		}
	}
	require.Len(t, usedLinks, 11*11)
}

func TestTreesEnterEachSiteOnceAndFitUploadSlots(t *testing.T) {
	f := newFleet(newLargeTopology())
	for _, plan := range []*torrentPlan{planTorrent(f, Chain, 0), planTorrent(f, Stripes, 3)} {
		childCounts := map[core.NodeName]int{}
		for _, site := range f.remoteSites {
			workers, entryCount := f.workers[site], 0
			for _, worker := range workers {
				for node, depth := worker, 0; !slices.Contains(f.origins, node); node, depth = plan.upstreams[node][0], depth+1 {
					require.Len(t, plan.upstreams[node], 1)
					require.Less(t, depth, len(f.nodes), "%s is on a cycle", worker)
				}
				parent := plan.upstreams[worker][0]
				childCounts[parent]++
				require.LessOrEqual(t, childCounts[parent], uploadSlotCount)
				if !slices.Contains(workers, parent) {
					entryCount++
				}
			}
			require.Equal(t, 1, entryCount)
		}
	}
}

func TestAria2TransfersOverEmulatedLinks(t *testing.T) {
	if _, err := exec.LookPath("aria2c"); err != nil {
		t.Skip("aria2c is not installed")
	}
	small := labtest.NewTopology()
	small.SiteCount, small.Network.SiteBandwidth = 3, 8*units.Mbit
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	result, err := Measure(ctx, Options{
		Executable: labtest.BuildExecutable(t), Topology: small, Content: NewRandomContent(2 * units.MB), Arrangement: Stripes, TorrentCount: 2, PieceSize: 64 * units.KiB,
	})
	require.NoError(t, err)
	require.Greater(t, result.GateSeconds, 1.9, "the transfer was faster than the cap")
	require.InDelta(t, 1, result.WideAreaCopies, 0.1)
}

func TestTorrentsHoldTheFilesOfADirectory(t *testing.T) {
	modelDirectory, torrentDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(modelDirectory, fstest.MapFS{"a": {Data: []byte("12")}, "b": {}, "c/d": {Data: []byte("3456")}}))
	content, err := NewDirectoryContent(modelDirectory)
	require.NoError(t, err)
	require.EqualValues(t, 6, content.Size)
	for index, expected := range []string{"123", "456"} {
		created, err := createTorrent(torrentDirectory, &torrentPlan{torrentIndex: index}, content, 3, 2)
		require.NoError(t, err)
		data, err := os.ReadFile(filepath.Join(torrentDirectory, created.name))
		require.NoError(t, err)
		require.Equal(t, expected, string(data))
	}
}
