package dispatch

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/net/rawsocket"
)

const (
	// flushListLimit trades the cost of waking a flusher against the delay of the
	// last stream in its list, which is about 10 µs for each stream before it.
	flushListLimit = 32
	// flushQueueCapacity exceeds the streams of one router, each of which is in
	// one list at most. A full queue would only pause the upstreams' readers.
	flushQueueCapacity = 1 << 16
	// A flusher lets requests and frames in yieldsPerPass times while it works off
	// its share of the queue, but flushes at least minStreamsPerYield in between.
	// More frequent yields gained nothing (journal/stream-writing.md).
	yieldsPerPass      = 16
	minStreamsPerYield = 128
	// saturationStreamCount is the number of streams that wait for each flusher of
	// a saturated router, which merges a stream's waiting tokens into one event.
	saturationStreamCount = 1024
)

// flushList is streams that have unsent tokens.
type flushList struct {
	streams [flushListLimit]*Stream
	length  int
	// submittedAt is zero unless the router was saturated then.
	submittedAt time.Time
}

var flushLists = sync.Pool{New: func() any { return new(flushList) }}

// flusher writes the streams' buffered tokens, on one goroutine for each processor.
type flusher struct {
	metrics        *metrics
	goroutineCount int
	goroutines     sync.WaitGroup
	queue          chan *flushList
	// unflushedStreamCount is the streams in queue and in the goroutines' current lists.
	unflushedStreamCount atomic.Int64
	// delay is the wait of the latest list that was submitted at saturation.
	delay atomic.Int64
}

func newFlusher(metrics *metrics) *flusher {
	return &flusher{metrics: metrics, goroutineCount: runtime.GOMAXPROCS(0), queue: make(chan *flushList, flushQueueCapacity)}
}

// start must be followed by stop, also after an error.
func (f *flusher) start() error {
	for range f.goroutineCount {
		yielder, err := rawsocket.NewYielder()
		if err != nil {
			return err
		}
		f.goroutines.Go(func() {
			defer yielder.Close()
			f.flushLists(yielder)
		})
	}
	return nil
}

// stop requires that no link is running.
func (f *flusher) stop() {
	close(f.queue)
	f.goroutines.Wait()
}

// appendStream adds stream to list, which may be nil. It returns the list, or submits a full one and returns nil.
func (f *flusher) appendStream(list *flushList, stream *Stream) *flushList {
	if list == nil {
		list = flushLists.Get().(*flushList)
	}
	list.streams[list.length] = stream
	list.length++
	if list.length < flushListLimit {
		return list
	}
	f.submitList(list)
	return nil
}

// submitList ignores nil.
func (f *flusher) submitList(list *flushList) {
	if list != nil {
		f.unflushedStreamCount.Add(int64(list.length))
		if f.isSaturated() {
			list.submittedAt = time.Now()
		}
		f.queue <- list
	}
}

func (f *flusher) countQueuedPerGoroutine() int {
	return int(f.unflushedStreamCount.Load()) / f.goroutineCount
}

func (f *flusher) isSaturated() bool { return f.countQueuedPerGoroutine() >= saturationStreamCount }

// GetFlushDelay returns how long tokens wait to be written, or 0 unless the router is saturated.
func (d *Dispatcher) GetFlushDelay() time.Duration {
	if !d.flusher.isSaturated() {
		return 0
	}
	return time.Duration(d.flusher.delay.Load())
}

// flushLists has the lowest priority in the process. A saturated router then
// reads its links and its new requests promptly, and tokens wait in the flush
// queue alone, where they share writes.
func (f *flusher) flushLists(yielder *rawsocket.Yielder) {
	flushedCount := 0
	for list := range f.queue {
		flushedCount += list.length
		f.flushStreams(list)
		switch queuedCount := f.countQueuedPerGoroutine(); {
		case len(f.queue) == 0:
			flushedCount = 0
		case flushedCount >= max(queuedCount/yieldsPerPass, minStreamsPerYield):
			flushedCount = 0
			yielder.Yield()
		}
	}
}

func (f *flusher) flushStreams(list *flushList) {
	isSaturated := f.isSaturated()
	if !list.submittedAt.IsZero() {
		f.delay.Store(int64(time.Since(list.submittedAt)))
	}
	// In a short loop, the cache misses of several streams overlap.
	for _, stream := range list.streams[:list.length] {
		stream.response.sink.Prefetch()
	}
	for _, stream := range list.streams[:list.length] {
		stream.mutex.Lock()
		stream.isFlushPending = false
		if stream.state != stateDone {
			stream.flush(isSaturated)
		}
		stream.mutex.Unlock()
	}
	f.unflushedStreamCount.Add(-int64(list.length))
	f.metrics.flushes.Add(float64(list.length))
	*list = flushList{}
	flushLists.Put(list)
}
