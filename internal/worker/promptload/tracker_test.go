package promptload

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	blockSize       = openaiwire.PromptBlockSize
	blockTokenCount = blockSize / openaiwire.BytesPerToken
)

var digest1, digest2 = core.Digest{1}, core.Digest{2}

// testRouter keeps a copy of the table, as a router does.
type testRouter struct {
	load                    streamlink.PromptLoad
	keys                    map[int]uint64
	changeCount, flushCount int
}

func (r *testRouter) SendPromptLoad(load streamlink.PromptLoad, changes []streamlink.BlockChange) {
	r.load, r.changeCount = load, r.changeCount+len(changes)
	for _, change := range changes {
		if r.keys[change.Index] = change.Key; change.Key == 0 {
			delete(r.keys, change.Index)
		}
	}
}

// copyLoad is for a test in which a timer of tracker can send a load.
func (r *testRouter) copyLoad(tracker *Tracker) streamlink.PromptLoad {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return r.load
}

func (r *testRouter) Flush() { r.flushCount++ }

func (*testRouter) ScheduleFlush() {}

// countBlocks returns the blocks of request that the copy has, and checks that those are its first.
func (r *testRouter) countBlocks(t *testing.T, digest core.Digest, request *workerv1.Request) (blockCount int) {
	isListed := map[uint64]bool{}
	for _, key := range r.keys {
		isListed[key] = true
	}
	for index, blockHash := range request.GetBlockHashes() {
		if isListed[streamlink.GetBlockKey(digest, blockHash)] {
			require.Equal(t, index, blockCount)
			blockCount++
		}
	}
	return blockCount
}

func addRouter(tracker *Tracker) *testRouter {
	added := &testRouter{keys: map[int]uint64{}}
	tracker.AddRouter(added)
	return added
}

func newTestTracker(blockCount int) (*Tracker, *testRouter) {
	tracker := NewTracker()
	tracker.AddVersion(digest1, engine.Capacity{KVTokenCount: blockCount * blockTokenCount, CacheTokenCount: blockCount * blockTokenCount})
	return tracker, addRouter(tracker)
}

// newRequest returns the first blockCount blocks of conversation.
func newRequest(conversation, blockCount int) *workerv1.Request {
	request := &workerv1.Request{IsStreamed: true, PromptSize: uint32(blockCount * blockSize)}
	for index := range blockCount {
		request.BlockHashes = append(request.BlockHashes, uint64(conversation<<32|index<<8))
	}
	return request
}

func runRequest(tracker *Tracker, digest core.Digest, request *workerv1.Request) {
	tracker.EndRequest(tracker.StartRequest(nil, digest, request), &workerv1.End{})
}

func TestLoadCountsCachedAndSharedBlocksOnce(t *testing.T) {
	tracker, source := newTestTracker(100)
	other := addRouter(tracker)
	first := tracker.StartRequest(source, digest1, newRequest(1, 20))
	second := tracker.StartRequest(other, digest1, newRequest(1, 23))
	expected := streamlink.PromptLoad{BacklogSize: 20 * blockSize, BacklogCount: 1, ContextSize: 43 * blockSize, KVUsedSize: 23 * blockSize, KVSize: 100 * blockSize}
	require.Equal(t, expected, other.load)
	require.Equal(t, 3*blockSize, source.load.BacklogSize, "a router counts its own requests")
	require.Equal(t, 2, other.flushCount, "only the table and the long prefill need a frame")

	tracker.RecordTokens(first, blockTokenCount)
	require.Equal(t, streamlink.PromptLoad{ContextSize: 44 * blockSize, KVUsedSize: 24 * blockSize, KVSize: 100 * blockSize}, other.load)
	tracker.EndRequest(first, &workerv1.End{})
	tracker.RecordTokens(first, 1)
	tracker.EndRequest(second, nil)
	require.Equal(t, streamlink.PromptLoad{KVSize: 100 * blockSize}, source.load)
	require.Equal(t, 20, source.countBlocks(t, digest1, newRequest(1, 23)), "a canceled prefill caches nothing")
}

func TestLeastRecentlyUsedPromptLosesItsEndFirst(t *testing.T) {
	tracker, router := newTestTracker(25)
	for _, conversation := range []int{1, 2, 1, 3} {
		runRequest(tracker, digest1, newRequest(conversation, 10))
	}
	for conversation, expected := range map[int]int{1: 10, 2: 5, 3: 10} {
		require.Equal(t, expected, router.countBlocks(t, digest1, newRequest(conversation, 10)))
	}
	require.Equal(t, 35, router.changeCount, "a cached prompt changes no block")
}

func TestRemovedVersionLosesOnlyItsOwnBlocks(t *testing.T) {
	tracker, router := newTestTracker(100)
	tracker.AddVersion(digest2, engine.DefaultCapacity())
	request := newRequest(1, 10)
	runRequest(tracker, digest1, request)
	runRequest(tracker, digest2, request)
	tracker.RemoveVersion(digest1)
	require.Equal(t, []int{0, 10}, []int{router.countBlocks(t, digest1, request), router.countBlocks(t, digest2, request)})
}

func TestEveryPromptIsUncachedWithoutACacheOrHashes(t *testing.T) {
	for name, example := range map[string]struct {
		capacity engine.Capacity
		request  *workerv1.Request
	}{
		"no cache":                    {engine.Capacity{}, newRequest(1, 10)},
		"router of cluster version 5": {engine.DefaultCapacity(), &workerv1.Request{IsStreamed: true, Body: make([]byte, 10*blockSize)}},
	} {
		tracker := NewTracker()
		tracker.AddVersion(digest1, example.capacity)
		router := addRouter(tracker)
		runRequest(tracker, digest1, example.request)
		tracker.StartRequest(nil, digest1, example.request)
		require.Equal(t, 10*blockSize, router.load.BacklogSize, name)
		require.Empty(t, router.keys, name)
	}
}

func TestUnstreamedPromptLeavesTheBacklogByItself(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		tracker, router := newTestTracker(1000)
		request := newRequest(1, 100)
		request.IsStreamed = false
		tracker.StartRequest(router, digest1, request)
		require.Equal(t, 100*blockSize, router.copyLoad(tracker).BacklogSize)
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.Equal(t, []int{0, 100 * blockSize}, []int{router.load.BacklogSize, router.load.KVUsedSize})
	})
}

func TestSizeOfATokenFollowsTheEnginesCounts(t *testing.T) {
	tracker, router := newTestTracker(100)
	for range 1000 {
		tracker.EndRequest(tracker.StartRequest(router, digest1, newRequest(1, 10)), &workerv1.End{PromptTokenCount: 5 * blockSize})
	}
	require.InEpsilon(t, 50*blockSize, router.load.KVSize, 0.01)
}

func TestTableIsBoundedAndEqualAtEveryRouter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tracker, early := newTestTracker(10 * streamlink.MaxBlockCount)
	var open []*Request
	for range 2000 {
		open = append(open, tracker.StartRequest(early, digest1, newRequest(random.IntN(200), 1+random.IntN(1000))))
		for len(open) > random.IntN(200) {
			index := random.IntN(len(open))
			tracker.EndRequest(open[index], []*workerv1.End{nil, {}}[random.IntN(2)])
			open = slices.Delete(open, index, index+1)
		}
	}
	require.Equal(t, early.keys, addRouter(tracker).keys)
	require.Greater(t, len(early.keys), streamlink.MaxBlockCount/2)
	for index := range early.keys {
		require.Less(t, index, streamlink.MaxBlockCount)
	}
	for _, request := range open {
		tracker.EndRequest(request, nil)
	}
	tracker.RemoveVersion(digest1)
	require.Empty(t, early.keys)
	require.Zero(t, early.load)
}

func TestVersionIsRemovedWhileAnotherHoldsACollidingBlock(t *testing.T) {
	tracker, router := newTestTracker(100)
	tracker.AddVersion(digest2, engine.Capacity{CacheTokenCount: 100 * blockTokenCount})
	request := newRequest(1, 1)
	runRequest(tracker, digest1, request)
	request.BlockHashes[0] ^= uint64(digest1[0] ^ digest2[0])
	open := tracker.StartRequest(router, digest2, request)
	require.Len(t, router.keys, 1)
	tracker.RemoveVersion(digest1)
	tracker.EndRequest(open, &workerv1.End{})
	require.Zero(t, router.load.KVUsedSize)
}
