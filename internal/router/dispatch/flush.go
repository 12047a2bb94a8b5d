package dispatch

import (
	"sync"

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
}

var flushLists = sync.Pool{New: func() any { return new(flushList) }}

func (u *upstream) scheduleFlush(stream *Stream) {
	if u.frame.flushList == nil {
		u.frame.flushList = flushLists.Get().(*flushList)
	}
	list := u.frame.flushList
	list.streams[list.length] = stream
	if list.length++; list.length == flushListLimit {
		u.submitFlushList()
	}
}

func (u *upstream) submitFlushList() {
	if list := u.frame.flushList; list != nil {
		u.frame.flushList = nil
		u.dispatcher.unflushedStreamCount.Add(int64(list.length))
		u.dispatcher.flushQueue <- list
	}
}

func (d *Dispatcher) countQueuedPerFlusher() int {
	return int(d.unflushedStreamCount.Load()) / d.flusherCount
}

func (d *Dispatcher) isSaturated() bool { return d.countQueuedPerFlusher() >= saturationStreamCount }

// runFlusher has the lowest priority in the process. A saturated router then
// reads its links and its new requests promptly, and tokens wait in the flush
// queue alone, where they share writes.
func (d *Dispatcher) runFlusher(yielder *rawsocket.Yielder) {
	flushedCount := 0
	for list := range d.flushQueue {
		flushedCount += list.length
		d.flushStreams(list)
		switch queuedCount := d.countQueuedPerFlusher(); {
		case len(d.flushQueue) == 0:
			flushedCount = 0
		case flushedCount >= max(queuedCount/yieldsPerPass, minStreamsPerYield):
			flushedCount = 0
			yielder.Yield()
		}
	}
}

func (d *Dispatcher) flushStreams(list *flushList) {
	isSaturated := d.isSaturated()
	for _, stream := range list.streams[:list.length] {
		stream.mutex.Lock()
		if stream.isFlushPending = false; stream.state != stateDone {
			stream.flush(isSaturated)
		}
		stream.mutex.Unlock()
	}
	d.unflushedStreamCount.Add(-int64(list.length))
	d.metrics.flushes.Add(float64(list.length))
	*list = flushList{}
	flushLists.Put(list)
}
