package origin

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	pushedMetric = "gulmora_origin_pushed_bytes_total"
	// fetchedMetric omits blocks that were requested again because a response was late.
	fetchedMetric = "gulmora_relay_new_bytes_total"
)

// A push uploads to the first two sites, so the third origin fetches from them.
var threeSites = []core.SiteName{"east", "west", "north"}

// getMetricShare returns the sum of a counter's series, divided by modelSize.
func (o *testOrigin) getMetricShare(t *testing.T, name string) (share float64) {
	families, err := o.node.Metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			for _, metric := range family.GetMetric() {
				share += metric.GetCounter().GetValue() / modelSize
			}
		}
	}
	return share
}

func (o *testOrigin) getFetchedShare(t *testing.T) float64 {
	return o.getMetricShare(t, fetchedMetric)
}

// measurePush returns the wire bytes, divided by modelSize, of the push's mean
// upload and of the third origin's download.
func (f *testFleet) measurePush(t *testing.T, request push.Request) (pushedShare, fetchedShare float64) {
	getPushedShare := func() float64 {
		return (f.origins[0].getMetricShare(t, pushedMetric) + f.origins[1].getMetricShare(t, pushedMetric)) / 2
	}
	pushedShare, fetchedShare = getPushedShare(), f.origins[2].getFetchedShare(t)
	f.origins[2].waitForCopy(t, f.publishVersion(t, request), true)
	f.origins[2].waitForReadiness(t, "<nil>")
	return getPushedShare() - pushedShare, f.origins[2].getFetchedShare(t) - fetchedShare
}

// newFineTunePair returns a model that is coded to 0.68 of its size, and a fine-tune
// that is coded to 0.3 against it.
func newFineTunePair(t *testing.T) (base, tuned push.Request) {
	base = newRequest(t, "base", synthetic.Options{Recipe: &synthetic.Recipe{}})
	return base, newRequest(t, "tuned", synthetic.Options{From: base.Directory, Seed: 1, Recipe: &synthetic.Recipe{Drift: 2e-4}})
}

func TestCopyBetweenSitesIsCodedAgainstAnOldVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hasLocalBase := range []bool{true, false} {
		t.Run(fmt.Sprint("hasLocalBase=", hasLocalBase), func(t *testing.T) {
			runWithFleetInSites(t, threeSites, DefaultConfig(), func(t *testing.T, f *testFleet) {
				base, tuned := newFineTunePair(t)
				base.History = push.History(t.TempDir())
				_, fetchedShare := f.measurePush(t, base)
				require.InDelta(t, 0.7, fetchedShare, 0.06)
				for seed := range uint64(5) {
					unrelated := newRequest(t, core.VersionName(fmt.Sprint("unrelated", seed)), synthetic.Options{Seed: seed + 2, Recipe: &synthetic.Recipe{}})
					unrelated.History = base.History
					f.measurePush(t, unrelated)
				}
				if hasLocalBase {
					tuned.History = base.History
				}
				var usesBase atomic.Bool
				tuned.ReportProgress = func(progress push.Progress) { usesBase.CompareAndSwap(false, progress.Base == base.Name) }
				_, fetchedShare = f.measurePush(t, tuned)
				require.InDelta(t, 0.3, fetchedShare, 0.06)
				require.Equal(t, hasLocalBase, usesBase.Load())
			})
		})
	}
}

func TestEmptiedOriginRefillsWithCodedBlocks(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleetInSites(t, threeSites, DefaultConfig(), func(t *testing.T, f *testFleet) {
		base, tuned := newFineTunePair(t)
		first, second := f.publishVersion(t, base), f.publishVersion(t, tuned)
		origin := f.origins[2]
		origin.stop()
		require.NoError(t, os.RemoveAll(origin.node.Config.DataDir))

		origin.restart(t)
		origin.waitForReadiness(t, "<nil>")
		require.True(t, origin.hasCopy(first) && origin.hasCopy(second))
		require.InDelta(t, 0.7+0.3, origin.getFetchedShare(t), 0.12)
	})
}

const tensorBytes = modelSize / 4

// tensorFormat is an element type in a safetensors or GGUF file.
type tensorFormat struct {
	elementType tensor.Type
	isGGUF      bool
	ggmlType    uint32
	// groupElementCount is the number of elements in elementType.GroupSize() bytes.
	groupElementCount int64
}

// writeShards writes one file for each element of shards, which has indexes into contents.
func (f tensorFormat) writeShards(t *testing.T, contents [][]byte, shards ...[]int) (directory string) {
	const ggufAlignment = 32
	groupSize := int64(f.elementType.GroupSize())
	groupCount := tensorBytes / groupSize / ggufAlignment * ggufAlignment
	directory = t.TempDir()
	for shardIndex, indexes := range shards {
		var tensors []tensor.Tensor
		var data []byte
		ggufFields := []any{[]byte("GGUF"), uint32(3), uint64(len(indexes)), uint64(0)}
		for _, index := range indexes {
			entry := tensor.Tensor{Name: fmt.Sprint("layer", index), Type: f.elementType, Shape: []int64{groupCount * f.groupElementCount}, Length: groupCount * groupSize}
			ggufFields = append(ggufFields, uint64(len(entry.Name)), []byte(entry.Name), uint32(1), entry.Shape, f.ggmlType, uint64(len(data)))
			tensors, data = append(tensors, entry), append(data, contents[index][:entry.Length]...)
		}
		header, err := tensor.EncodeSafetensorsHeader(tensors)
		require.NoError(t, err)
		extension := ".safetensors"
		if f.isGGUF {
			header, extension = nil, ".gguf"
			for _, field := range ggufFields {
				header, err = binary.Append(header, binary.LittleEndian, field)
				require.NoError(t, err)
			}
			header = append(header, make([]byte, -len(header)&(ggufAlignment-1))...)
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint("shard", shardIndex, extension)), slices.Concat(header, data), 0o600))
	}
	return directory
}

func TestEveryFormatIsCodedAfterResharding(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, format := range []tensorFormat{
		{elementType: tensor.F16, groupElementCount: 1},
		{elementType: tensor.F32, groupElementCount: 1},
		{elementType: tensor.F8E4M3, groupElementCount: 1},
		{elementType: tensor.F8E5M2, groupElementCount: 1},
		{elementType: tensor.F16, groupElementCount: 1, isGGUF: true, ggmlType: 1},
		{elementType: "Q8_0", groupElementCount: 32, isGGUF: true, ggmlType: 8},
		{elementType: "Q4_0", groupElementCount: 32, isGGUF: true, ggmlType: 2},
		{elementType: "NVFP4", groupElementCount: 64, isGGUF: true, ggmlType: 40},
		{elementType: "unknown", groupElementCount: 2, isGGUF: true, ggmlType: 200},
	} {
		t.Run(fmt.Sprintf("%s,isGGUF=%t", format.elementType, format.isGGUF), func(t *testing.T) {
			runWithFleetInSites(t, threeSites, DefaultConfig(), func(t *testing.T, f *testFleet) {
				// Random bytes are incompressible, so only the base can reduce the wire bytes.
				contents, random := make([][]byte, modelSize/tensorBytes), rand.NewChaCha8([32]byte{})
				for index := range contents {
					contents[index] = make([]byte, tensorBytes)
					_, _ = random.Read(contents[index])
				}
				request := push.Request{Manifest: manifestOptions, StallTimeout: testTimeout, History: push.History(t.TempDir())}
				request.Name, request.Directory = "v1", format.writeShards(t, contents, []int{0, 1, 2, 3})
				f.measurePush(t, request)

				for _, content := range contents {
					for offset := 0; offset < len(content); offset += 499 {
						content[offset]++
					}
				}
				request.Name, request.Directory = "v2", format.writeShards(t, contents, []int{3, 1}, []int{2, 0})
				pushedShare, fetchedShare := f.measurePush(t, request)
				require.Less(t, pushedShare, 0.1)
				require.Less(t, fetchedShare, 0.1)
			})
		})
	}
}
