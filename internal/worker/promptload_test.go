package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

// HandlePromptLoad implements streamlink.PromptLoadReceiver.
func (r *testRouter) HandlePromptLoad(load streamlink.PromptLoad, changes []streamlink.BlockChange) {
	for _, change := range changes {
		if change.Key == 0 {
			r.blockCount.Add(-1)
		} else {
			r.blockCount.Add(1)
		}
	}
	r.promptLoad.Store(&load)
}

func TestRoutersLearnOfEachOthersPromptsUntilTheCacheIsLost(t *testing.T) {
	const blockCount = 3
	configure := func(config *Config) { config.ResidentVersionLimit, config.Engine.Fake.Timing = 1, fake.TimingBatched }
	runWithFixture(t, configure, func(t *testing.T, f *fixture) {
		version := f.activateVersion(f.pushVersion("v1"))
		observer := f.connectRouter()
		observer.client.SendClaim(&workerv1.SlotClaim{})
		open := f.sendRequest(t, &workerv1.Request{
			Epoch: 1, Digest: version.GetDigest(), Endpoint: workerv1.Endpoint_ENDPOINT_COMPLETIONS, Body: []byte(`{"prompt":"Hi"}`), MaxTokens: endlessTokenCount,
			IsStreamed: true, PromptSize: blockCount * openaiwire.PromptBlockSize, BlockHashes: []uint64{1, 2, 3},
		})
		f.waitForTokens(open, 10)
		load := observer.promptLoad.Load()
		require.EqualValues(t, blockCount, observer.blockCount.Load())
		require.Zero(t, load.BacklogSize)
		require.InDelta(t, blockCount*openaiwire.PromptBlockSize, load.KVUsedSize, 100)
		require.Equal(t, f.config.Engine.Fake.Batched.KVTokenCount*openaiwire.BytesPerToken, load.KVSize)
		require.Nil(t, f.promptLoad.Load(), "a router of cluster version 5 sends no claim, and would close its link")

		f.client.Cancel(open.streamID)
		f.waitUntil(func() bool { return observer.promptLoad.Load().KVUsedSize == 0 })
		require.EqualValues(t, blockCount, observer.blockCount.Load())
		f.activateVersion(f.pushVersion("v2"))
		f.waitUntil(func() bool { return observer.blockCount.Load() == 0 })
	})
}
