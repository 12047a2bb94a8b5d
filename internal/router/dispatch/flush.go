package dispatch

import (
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/rawsocket"
)

const (
	// flushListLimit trades the cost of waking a flusher against the delay of the
	// last stream in its list, which is about 10 µs for each stream before it.
	flushListLimit = 32
	// flushQueueCapacity exceeds the streams of one router, each of which is in
	// one list at most. A full queue would only pause the upstreams' readers.
	flushQueueCapacity = 1 << 16
	// flushTimeSlice is how long a flusher runs before it lets requests and frames in.
	flushTimeSlice = 2 * time.Millisecond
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

func (d *Dispatcher) isSaturated() bool {
	return int(d.unflushedStreamCount.Load()) >= saturationStreamCount*d.flusherCount
}

// runFlusher has the lowest priority in the process. A saturated router then
// reads its links and its new requests promptly, and tokens wait in the flush
// queue alone, where they share writes.
func (d *Dispatcher) runFlusher(yielder *rawsocket.Yielder) {
	for list := range d.flushQueue {
		if isQueueEmpty := d.flushForTimeSlice(list); !isQueueEmpty {
			yielder.Yield()
		}
	}
}

// flushForTimeSlice flushes list, and then queued lists until flushTimeSlice has passed.
func (d *Dispatcher) flushForTimeSlice(list *flushList) (isQueueEmpty bool) {
	for startedAt := time.Now(); list != nil; {
		d.flushStreams(list)
		if time.Since(startedAt) >= flushTimeSlice {
			return false
		}
		select {
		case list = <-d.flushQueue:
		default:
			list = nil
		}
	}
	return true
}

func (d *Dispatcher) flushStreams(list *flushList) {
	// The streams' cache misses overlap in this loop, which they cannot across system calls.
	for _, stream := range list.streams[:list.length] {
		stream.sink.Prefetch()
	}
	for _, stream := range list.streams[:list.length] {
		stream.mutex.Lock()
		if stream.isFlushPending = false; !stream.isDone {
			stream.flush()
		}
		stream.mutex.Unlock()
	}
	d.unflushedStreamCount.Add(-int64(list.length))
	d.metrics.flushes.Add(float64(list.length))
	*list = flushList{}
	flushLists.Put(list)
}
