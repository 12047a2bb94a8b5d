package launch

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
)

const (
	// logQueueSize bounds the bytes that wait for the log's reader.
	logQueueSize = 4 << 20
	// logFlushTimeout bounds the wait for that reader at a node's exit.
	logFlushTimeout = time.Second
)

// logQueue is a log output that never blocks. A node logs on the paths of its requests, leases
// and reports, which a stopped reader of a pipe, or a hung disk, would otherwise stop.
type logQueue struct {
	output  io.Writer
	name    core.NodeName
	changed wakeup.Signal
	flushed chan struct{}

	mutex   sync.Mutex
	pending []byte
	// droppedCount counts the lines after pending that did not fit.
	droppedCount int
	isClosed     bool
}

func startLogQueue(output io.Writer, name core.NodeName) *logQueue {
	q := &logQueue{output: output, name: name, changed: wakeup.NewSignal(), flushed: make(chan struct{})}
	go q.writeLines()
	return q
}

// Write queues one line, or drops it.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.droppedCount > 0 || len(q.pending)+len(line) > logQueueSize {
		q.droppedCount++
	} else {
		q.pending = append(q.pending, line...)
	}
	q.changed.Notify()
	return len(line), nil
}

func (q *logQueue) writeLines() {
	defer close(q.flushed)
	for isClosed := false; !isClosed; {
		<-q.changed
		q.mutex.Lock()
		lines, droppedCount := q.pending, q.droppedCount
		q.pending, q.droppedCount, isClosed = nil, 0, q.isClosed
		q.mutex.Unlock()
		// Separate writes keep the lines whole in a pipe that other processes share.
		for line := range bytes.Lines(lines) {
			_, _ = q.output.Write(line) // No other output could report the error.
		}
		if droppedCount > 0 {
			slog.New(slog.NewJSONHandler(q.output, nil)).Warn("log lines were dropped, because standard error was blocked", "node", q.name, "line_count", droppedCount)
		}
	}
}

// close returns once the queued lines are written, or after logFlushTimeout.
func (q *logQueue) close() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.changed.Notify()
	select {
	case <-q.flushed:
	case <-time.After(logFlushTimeout):
	}
}
