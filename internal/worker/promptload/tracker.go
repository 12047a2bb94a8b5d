// Package promptload tells a site's routers which prompts a worker's engines have cached, and how much work its
// open streams are. It needs no events from an engine: it applies an LRU policy to the prompts that the worker starts.
//
// Routers get only the blocks that enter or leave the cache, so the traffic is proportional to the engine's prefill.
//
// The caller's duties, in order:
//
//  1. Call AddRouter for each link that accepts a streamlink.PromptLoad, and RemoveRouter when it closes.
//  2. Call AddVersion for each instance that accepts streams.
//  3. Call StartRequest, RecordTokens and EndRequest for each of its streams.
//  4. Call RemoveVersion after the last of them has ended, when the instance loses its cache.
package promptload

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	// A prefill of urgentSize, about 160 ms on current GPUs, is worth a frame of its own to each router.
	urgentSize = 16 << 10
	// An unstreamed request does not show the end of its prefill. It leaves the backlog at unstreamedPrefillRate bytes a second.
	// One below urgentSize does not enter it, because that report would often need a frame of its own.
	unstreamedPrefillRate = 100_000
	// The size of a token is a mean over about the last 256 prompts, which starts with priorTokenCount tokens of the usual size.
	sampleDecay, priorTokenCount = 1 - 1.0/256, 4096
)

// Router is the part of a streamlink.Session that a Tracker uses.
type Router interface {
	SendPromptLoad(load streamlink.PromptLoad, changes []streamlink.BlockChange)
	Flush()
	ScheduleFlush()
}

type backlog struct{ size, streamedCount int }

// Tracker is safe for concurrent use.
type Tracker struct {
	// outputTokenCount is the output of the open streams, and preemptibleTokenCount that of low priority.
	outputTokenCount, preemptibleTokenCount atomic.Int64

	mutex      sync.Mutex
	table      *blockTable
	capacities map[core.Digest]engine.Capacity
	// capacity has the maximums of capacities, because one version has most of the streams at any time.
	capacity engine.Capacity
	// routers has each router's own part of backlog.
	routers map[Router]*backlog
	backlog backlog
	// promptSize is the open prompts, and privateSize their part that is in no block of table.
	promptSize, privateSize int
	// preemptibleSize is the sum of Request.preemptibleSize.
	preemptibleSize int
	// The quotient of these decayed sums is the size of a token.
	sampledSize, sampledTokenCount float64
}

// Request is the Tracker's state for one request.
type Request struct {
	// outputTokenCount is negative after the request's end.
	outputTokenCount atomic.Int64

	router Router
	digest core.Digest
	blocks []*block
	// promptSize includes resumedSize, which is the output of earlier attempts.
	promptSize, resumedSize, cachedCount int
	// preemptibleSize is the KV memory that the prompt has added, or 0 unless isPreemptible.
	preemptibleSize int
	isPreemptible   bool
	// backlog is the request's part of Tracker.backlog, and of ownBacklog unless that is nil.
	backlog    backlog
	ownBacklog *backlog
	// timer is nil for a streamed request.
	timer *time.Timer
}

// NewTracker returns a Tracker without routers or versions.
func NewTracker() *Tracker {
	return &Tracker{
		table: newBlockTable(), capacities: map[core.Digest]engine.Capacity{}, routers: map[Router]*backlog{},
		sampledSize: priorTokenCount * openaiwire.BytesPerToken, sampledTokenCount: priorTokenCount,
	}
}

// AddRouter sends router the whole table, unless it has been added before.
func (t *Tracker) AddRouter(router Router) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.routers[router] == nil {
		t.routers[router] = &backlog{}
		router.SendPromptLoad(t.getLoadLocked(backlog{}), t.table.listBlocks())
		router.Flush()
	}
}

// RemoveRouter ignores a router that has not been added.
func (t *Tracker) RemoveRouter(router Router) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.routers, router)
}

// AddVersion adds an instance with an empty cache.
func (t *Tracker) AddVersion(digest core.Digest, capacity engine.Capacity) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.capacities[digest] = capacity
	t.updateCapacityLocked()
}

// RemoveVersion removes the blocks of digest from the routers' indexes.
func (t *Tracker) RemoveVersion(digest core.Digest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.capacities, digest)
	t.table.removeVersion(digest)
	t.updateCapacityLocked()
}

func (t *Tracker) updateCapacityLocked() {
	t.capacity = engine.Capacity{}
	for _, listed := range t.capacities {
		t.capacity = engine.Capacity{KVTokenCount: max(t.capacity.KVTokenCount, listed.KVTokenCount), CacheTokenCount: max(t.capacity.CacheTokenCount, listed.CacheTokenCount)}
	}
	t.publishLocked(nil, urgentSize)
}

// StartRequest begins to follow request, which router has sent for the version with digest.
func (t *Tracker) StartRequest(router Router, digest core.Digest, request *workerv1.Request) *Request {
	started := &Request{router: router, digest: digest, resumedSize: int(request.GetResumeTokenCount()) * openaiwire.BytesPerToken}
	started.promptSize = openaiwire.GetPromptSize(request) + started.resumedSize
	started.isPreemptible = core.Priority(request.GetPriority()) == core.PriorityLow
	t.mutex.Lock()
	defer t.mutex.Unlock()
	earlierSize := t.getPromptKVSizeLocked()
	if blockHashes := request.GetBlockHashes(); t.capacities[digest].CacheTokenCount > 0 {
		started.blocks, started.cachedCount = t.table.acquireBlocks(&digest, blockHashes[:min(len(blockHashes), started.promptSize/openaiwire.PromptBlockSize)])
	}
	t.promptSize, t.privateSize = t.promptSize+started.promptSize, t.privateSize+started.getPrivateSize()
	if started.isPreemptible {
		started.preemptibleSize = t.getPromptKVSizeLocked() - earlierSize
		t.preemptibleSize += started.preemptibleSize
	}
	switch uncachedSize := started.promptSize - started.cachedCount*openaiwire.PromptBlockSize; {
	case request.GetIsStreamed():
		started.backlog, started.ownBacklog = backlog{uncachedSize, 1}, t.routers[router]
	case uncachedSize >= urgentSize:
		started.backlog = backlog{size: uncachedSize}
		started.timer = time.AfterFunc(time.Duration(uncachedSize)*time.Second/unstreamedPrefillRate, func() { t.endPrefill(started) })
	}
	t.addBacklogLocked(started, 1)
	changedSize := started.backlog.size
	if request.GetIsMigration() {
		// All routers migrate the streams of one worker at the same time, and each chooses its targets by their backlogs.
		changedSize = urgentSize
	}
	t.publishLocked(router, changedSize)
	return started
}

// LacksKVMemory reports whether the open streams exceed the usable KV memory. It is false if open would not fit an idle engine either.
func (t *Tracker) LacksKVMemory(open *Request) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	load := t.getLoadLocked(backlog{})
	return load.KVSize > 0 && open.promptSize <= load.KVSize && load.KVUsedSize > load.GetUsableKVSize()
}

func (t *Tracker) getPromptKVSizeLocked() int {
	return t.table.countReferenced()*openaiwire.PromptBlockSize + t.privateSize
}

func (t *Tracker) addOutputTokens(open *Request, tokenCount int64) {
	t.outputTokenCount.Add(tokenCount)
	if open.isPreemptible {
		t.preemptibleTokenCount.Add(tokenCount)
	}
}

func (r *Request) getPrivateSize() int {
	return r.promptSize - len(r.blocks)*openaiwire.PromptBlockSize
}

func (t *Tracker) addBacklogLocked(open *Request, sign int) {
	for _, sum := range []*backlog{&t.backlog, open.ownBacklog} {
		if sum != nil {
			sum.size, sum.streamedCount = sum.size+sign*open.backlog.size, sum.streamedCount+sign*open.backlog.streamedCount
		}
	}
}

// RecordTokens adds tokenCount tokens, above 0, of a streamed request. It ignores a request that has ended.
func (t *Tracker) RecordTokens(open *Request, tokenCount int) {
	total := open.outputTokenCount.Add(int64(tokenCount))
	if total > 0 {
		t.addOutputTokens(open, int64(tokenCount))
	}
	if total == int64(tokenCount) {
		t.endPrefill(open)
	}
}

func (t *Tracker) endPrefill(open *Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if size := open.backlog.size; open.backlog != (backlog{}) {
		t.addBacklogLocked(open, -1)
		open.backlog = backlog{}
		t.publishLocked(open.router, size)
	}
}

// EndRequest removes ended. end is nil for a cancellation.
func (t *Tracker) EndRequest(ended *Request, end *workerv1.End) {
	const endedTokenCount = -1 << 62
	t.addOutputTokens(ended, -ended.outputTokenCount.Swap(endedTokenCount))
	if ended.timer != nil {
		ended.timer.Stop()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	computedCount, backlogSize := len(ended.blocks), ended.backlog.size
	if hasSucceeded := end != nil && end.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED; backlogSize > 0 && !hasSucceeded {
		computedCount = ended.cachedCount
	}
	if tokenCount := end.GetPromptTokenCount(); tokenCount > 0 {
		t.sampledSize = t.sampledSize*sampleDecay + float64(ended.promptSize-ended.resumedSize)
		t.sampledTokenCount = t.sampledTokenCount*sampleDecay + float64(tokenCount)
	}
	t.promptSize, t.privateSize = t.promptSize-ended.promptSize, t.privateSize-ended.getPrivateSize()
	t.preemptibleSize -= ended.preemptibleSize
	t.table.releaseBlocks(ended.blocks, computedCount)
	t.addBacklogLocked(ended, -1)
	ended.backlog, ended.blocks = backlog{}, nil
	t.publishLocked(ended.router, backlogSize)
}

func (t *Tracker) convertToSizeLocked(tokenCount int) int {
	return int(float64(tokenCount) * t.sampledSize / t.sampledTokenCount)
}

func (t *Tracker) getLoadLocked(own backlog) streamlink.PromptLoad {
	outputSize := t.convertToSizeLocked(int(t.outputTokenCount.Load()))
	return streamlink.PromptLoad{
		BacklogSize: t.backlog.size - own.size, BacklogCount: t.backlog.streamedCount - own.streamedCount, ContextSize: t.promptSize + outputSize,
		KVUsedSize: t.getPromptKVSizeLocked() + outputSize, KVSize: t.convertToSizeLocked(t.capacity.KVTokenCount),
		PreemptibleKVSize: t.preemptibleSize + t.convertToSizeLocked(int(t.preemptibleTokenCount.Load())),
	}
}

// publishLocked follows a change of the backlog by changedSize. source is the router whose request has caused it, and which has counted that itself.
func (t *Tracker) publishLocked(source Router, changedSize int) {
	cacheSize := t.convertToSizeLocked(t.capacity.CacheTokenCount-int(t.outputTokenCount.Load())) - t.privateSize
	t.table.evictBlocks(cacheSize / openaiwire.PromptBlockSize)
	for router, own := range t.routers {
		router.SendPromptLoad(t.getLoadLocked(*own), t.table.changes)
		switch {
		case changedSize >= urgentSize:
			router.Flush()
		case router != source:
			router.ScheduleFlush()
		}
	}
	t.table.changes = t.table.changes[:0]
}
