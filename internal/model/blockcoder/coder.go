// Package blockcoder applies the codec to a node's stored versions.
//
// Coding is agreed on each hop. A receiver names the versions that it can use as a
// base. A sender forwards the coded block that it received if that fits, and may
// otherwise encode one. A block enters the cache or a log, from which it is forwarded, only
// after its decoded bytes have matched the manifest. A plain block is always a
// valid answer, so every failure here costs only bytes.
package blockcoder

import (
	"context"
	"runtime"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node/heapbudget"
)

// MaxBaseCount is the number of bases that a receiver may name. An origin keeps
// every version, and a fine-tune may derive from an old one.
const MaxBaseCount = 16

const (
	// maxConcurrency limits encoding, and separately decoding, to about 16 GB/s.
	maxConcurrency = 16
	// maxUncachedBytes bounds the coded blocks that are being sent from memory.
	maxUncachedBytes = 128 << 20
	maxPlannerCount  = 8
	maxRejectedCount = 4096
	idleCheckPeriod  = 5 * time.Second
)

// Options are the parameters of a Coder.
type Options struct {
	CacheBytes int64
	// CacheIdleTimeout is how long the cache outlives its last use.
	CacheIdleTimeout time.Duration
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Coder encodes and decodes the blocks of a store. It is safe for concurrent use.
type Coder struct {
	options  Options
	store    *store.Store
	cache    *cache
	planners *lru.Cache[planKey, *planner]
	// rejected has the blocks that are sent only plain, with a zero base.
	rejected     *lru.Cache[cacheKey, struct{}]
	encoderSlots chan struct{}
	// blockMutexes, by block index, make concurrent senders of a block encode it once.
	blockMutexes  [251]sync.Mutex
	uncachedBytes *semaphore.Weighted
	buffers       bufferpool.Pool
	memoryBytes   int64

	encodedBytes prometheus.Counter
	decodedBytes prometheus.Counter
}

// GetConcurrency returns the number of blocks that a node encodes, or decodes, at once.
func GetConcurrency() int { return min(runtime.GOMAXPROCS(0), maxConcurrency) }

// New returns the Coder of a store. It uses the store's scratch file.
func New(versions *store.Store, options Options) *Coder {
	// lru.New fails only for a size below 1.
	planners, _ := lru.New[planKey, *planner](maxPlannerCount)
	rejected, _ := lru.New[cacheKey, struct{}](maxRejectedCount)
	factory := promauto.With(options.Metrics)
	c := &Coder{
		options: options, store: versions, cache: &cache{store: versions, maxBytes: options.CacheBytes},
		planners: planners, rejected: rejected, memoryBytes: int64(heapbudget.ReadMemoryCap()),
		encoderSlots: make(chan struct{}, GetConcurrency()), uncachedBytes: semaphore.NewWeighted(maxUncachedBytes),
		encodedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "gulmora_codec_encoded_bytes_total", Help: "Raw bytes of the blocks that this node has encoded."}),
		decodedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "gulmora_codec_decoded_bytes_total", Help: "Raw bytes of the blocks that this node has decoded and stored."}),
	}
	versions.SetCodedBlockHandler(c.cacheLoggedBlock)
	return c
}

// Run frees the disk space and memory of finished transfers, until ctx ends.
func (c *Coder) Run(ctx context.Context) {
	for backoff.Sleep(ctx, idleCheckPeriod) == nil {
		c.buffers.Clear()
		hasClosed := c.cache.closeIfIdle(c.options.CacheIdleTimeout)
		if hasClosed {
			c.planners.Purge()
			c.rejected.Purge()
		}
	}
}

// CanCache reports whether the cache is open, and large enough for blocks of blockSize.
func (c *Coder) CanCache(blockSize int) bool {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	return c.cache.ring.canHold(int64(blockSize))
}

// SelectBases returns the first of digests that this node can use as a base.
func (c *Coder) SelectBases(digests []core.Digest) (bases []core.Digest) {
	for _, base := range c.findBases(nil, digests) {
		if base != nil {
			bases = append(bases, getDigest(base))
		}
	}
	return bases
}

func (c *Coder) findBases(target *store.Version, digests []core.Digest) (bases [MaxBaseCount]*store.Version) {
	for count := 0; len(digests) > 0 && count < len(bases); digests = digests[1:] {
		if base, found := c.store.Lookup(digests[0]); found && base != target && base.IsReadable() {
			bases[count] = base
			count++
		}
	}
	return bases
}

// getDigest returns zero for a nil base.
func getDigest(base *store.Version) core.Digest {
	if base == nil {
		return core.Digest{}
	}
	return base.Manifest().Digest()
}
