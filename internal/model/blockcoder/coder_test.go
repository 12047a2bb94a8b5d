package blockcoder_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/model/blockcoder"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

const blockSize = 16 << 10

type testModel struct {
	*manifest.Manifest
	source *manifest.Source
}

func generatePair(t *testing.T) (base, target testModel) {
	generate := func(directory string, options synthetic.Options) testModel {
		require.NoError(t, synthetic.Generate(t.Context(), directory, options))
		source, err := manifest.ScanDirectory(directory)
		require.NoError(t, err)
		m, err := source.BuildManifest(t.Context(), manifest.Options{BlockSize: blockSize}, func(int64) {})
		require.NoError(t, err)
		return testModel{m, source}
	}
	directory := t.TempDir()
	return generate(directory, synthetic.Options{Size: 4 << 20, Recipe: &synthetic.Recipe{}}),
		generate(t.TempDir(), synthetic.Options{From: directory, Seed: 1, Recipe: &synthetic.Recipe{Drift: 1e-3}})
}

// storeBlocks stages m with its blocks from start.
func (m testModel) storeBlocks(t *testing.T, versions *store.Store, start int) *store.Version {
	version, err := versions.Stage(t.Context(), m.Digest(), m.Bytes())
	require.NoError(t, err)
	for index := start; index < m.BlockCount(); index++ {
		data, err := m.source.ReadExtent(m.LocateBlock(index), make([]byte, blockSize))
		require.NoError(t, err)
		require.NoError(t, version.WriteBlock(index, data))
	}
	return version
}

func getCodedBlock(coder *blockcoder.Coder, target *store.Version, index int, base testModel, mayEncode bool) (coded []byte, err error) {
	receiver := blockcoder.Receiver{Bases: []core.Digest{base.Digest()}, MayEncode: mayEncode}
	err = coder.SendBlock(target, index, receiver, func(_ core.Digest, reader *io.SectionReader) error {
		coded, err = io.ReadAll(reader)
		return err
	})
	return coded, err
}

func TestSmallCacheForwardsOnlyIntactRecentBlocks(t *testing.T) {
	base, target := generatePair(t)
	bubble.Run(t, func(t *testing.T) {
		senderStore, receiverStore := enginetest.OpenStore(t), enginetest.OpenStore(t)
		sender := blockcoder.New(senderStore, blockcoder.Options{})
		receiver := blockcoder.New(receiverStore, blockcoder.Options{CacheBytes: 1 << 20, CacheIdleTimeout: time.Minute})
		go receiver.Run(t.Context())
		base.storeBlocks(t, senderStore, 0)
		sent, receiverBase, received := target.storeBlocks(t, senderStore, 0), base.storeBlocks(t, receiverStore, 0), target.storeBlocks(t, receiverStore, target.BlockCount())
		codedBlocks := map[int][]byte{}
		for index := range target.BlockCount() {
			if coded, err := getCodedBlock(sender, sent, index, base, true); err == nil {
				require.ErrorIs(t, receiver.StoreBlock(received, index, receiverBase, coded[:len(coded)-1]), store.ErrCorrupt)
				require.NoError(t, receiver.StoreBlock(received, index, receiverBase, coded))
				codedBlocks[index] = coded
			}
		}
		countCachedBytes := func() (byteCount int) {
			for index, expected := range codedBlocks {
				if coded, err := getCodedBlock(receiver, received, index, base, false); err == nil {
					require.Equal(t, expected, coded)
					byteCount += len(coded)
				}
			}
			return byteCount
		}
		require.InEpsilon(t, 768<<10, countCachedBytes(), 0.03)
		time.Sleep(2 * time.Minute)
		require.Zero(t, countCachedBytes())
	})
}

func TestPartialVersionIsCodedOnceItsHeaderArrives(t *testing.T) {
	base, target := generatePair(t)
	bubble.Run(t, func(t *testing.T) {
		versions, index := enginetest.OpenStore(t), target.BlockCount()/2
		coder := blockcoder.New(versions, blockcoder.Options{})
		base.storeBlocks(t, versions, 0)
		stored := target.storeBlocks(t, versions, index)
		synctest.Wait()
		blocks := target.BlocksOfFile(target.LocateBlock(index).FileIndex)
		require.False(t, stored.HasBlock(blocks.Start))
		_, err := getCodedBlock(coder, stored, index, base, true)
		require.ErrorIs(t, err, blockcoder.ErrNotCoded)

		target.storeBlocks(t, versions, blocks.Start)
		coded, err := getCodedBlock(coder, stored, index, base, true)
		require.NoError(t, err)
		require.Less(t, len(coded), blockSize/2)
	})
}

func TestLoggedBlocksAreForwardedBeforeAndAfterTheirWriteBack(t *testing.T) {
	base, target := generatePair(t)
	bubble.Run(t, func(t *testing.T) {
		senderStore, receiverStore := enginetest.OpenStore(t), enginetest.OpenStore(t)
		receiverStore.EnableCodedLogs(func() bool { return true })
		sender, receiver := blockcoder.New(senderStore, blockcoder.Options{}), blockcoder.New(receiverStore, blockcoder.Options{CacheBytes: 8 << 20})
		base.storeBlocks(t, senderStore, 0)
		sent, receiverBase, received := target.storeBlocks(t, senderStore, 0), base.storeBlocks(t, receiverStore, 0), target.storeBlocks(t, receiverStore, target.BlockCount())
		require.NoError(t, receiverBase.WaitDurable(t.Context()))
		index := target.BlockCount() / 2
		expected, err := getCodedBlock(sender, sent, index, base, true)
		require.NoError(t, err)
		require.NoError(t, receiver.StoreBlock(received, index, receiverBase, expected))
		for _, isLogged := range []bool{true, false} {
			require.Equal(t, isLogged, received.IsLogged(index))
			coded, err := getCodedBlock(receiver, received, index, base, false)
			require.NoError(t, err)
			require.Equal(t, expected, coded)
			target.storeBlocks(t, receiverStore, 0)
			require.NoError(t, received.WaitDurable(t.Context()))
		}
	})
}
