package usage

import (
	"bytes"
	"cmp"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/DeRuina/timberjack"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/pki"
)

const (
	fileSizeMiB   = 100
	maxFileCount  = 100_000
	flushInterval = 250 * time.Millisecond
	// maxQueuedCount bounds memory while the disk stalls. That many records fit in one file.
	maxQueuedCount = 1 << 16
)

// LogConfig is the usage_log section of a router's configuration.
type LogConfig struct {
	IsEnabled bool `yaml:"enabled"`
	// File defaults to usage/usage.jsonl in the data directory.
	File string `yaml:"file,omitempty"`
	// FileCount is the number of files kept, the current one included.
	FileCount int `yaml:"file_count"`
}

// DefaultLogConfig keeps about 2.5 million records.
func DefaultLogConfig() LogConfig { return LogConfig{IsEnabled: true, FileCount: 10} }

// Validate reports the first invalid key.
func (c LogConfig) Validate() error {
	return core.CheckRange("file_count", c.FileCount, 2, maxFileCount)
}

// openFile creates the file and its directory at the first write.
func (c LogConfig) openFile(dataDirectory string) io.WriteCloser {
	path := cmp.Or(c.File, filepath.Join(dataDirectory, "usage", "usage.jsonl"))
	return &timberjack.Logger{Filename: path, MaxSize: fileSizeMiB, MaxBackups: c.FileCount - 1}
}

// recordLog encodes and writes records in batches, on its own goroutine.
type recordLog struct {
	router pki.Identity
	// onLoss gets a nil cause for a record that found the queue full.
	onLoss  func(recordCount int, cause error)
	closing chan struct{}
	writer  sync.WaitGroup

	mutex  sync.Mutex
	queued []Request

	// The writing goroutine owns the remaining fields.
	file io.WriteCloser
	// unwritten is empty between batches, unless a failed write left the rest of a line.
	unwritten bytes.Buffer
}

func startLog(file io.WriteCloser, router pki.Identity, onLoss func(recordCount int, cause error)) *recordLog {
	log := &recordLog{file: file, router: router, onLoss: onLoss, closing: make(chan struct{})}
	log.writer.Go(log.writeUntilClosed)
	return log
}

func (l *recordLog) addRequest(request Request) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queued) == maxQueuedCount {
		l.onLoss(1, nil)
		return
	}
	l.queued = append(l.queued, request)
}

func (l *recordLog) writeUntilClosed() {
	defer l.file.Close()
	var batch []Request
	for ticks, isClosing := time.Tick(flushInterval), false; !isClosing; {
		select {
		case <-ticks:
		case <-l.closing:
			isClosing = true
		}
		l.mutex.Lock()
		batch, l.queued = l.queued, batch[:0]
		l.mutex.Unlock()
		l.writeBatch(batch)
	}
}

func (l *recordLog) writeBatch(batch []Request) {
	isInsideLine := l.unwritten.Len() > 0
	for index := range batch {
		l.unwritten.Write(appendRecord(l.unwritten.AvailableBuffer(), &batch[index], l.router))
	}
	if l.unwritten.Len() == 0 {
		return
	}
	writtenSize, err := l.file.Write(l.unwritten.Bytes())
	if written := l.unwritten.Next(writtenSize); len(written) > 0 {
		isInsideLine = written[len(written)-1] != '\n'
	}
	if err == nil {
		return
	}
	// The next batch completes a partial line, so that every line stays valid JSON.
	retainedSize := 0
	if isInsideLine {
		retainedSize = bytes.IndexByte(l.unwritten.Bytes(), '\n') + 1
	}
	l.onLoss(bytes.Count(l.unwritten.Bytes()[retainedSize:], []byte("\n")), err)
	l.unwritten.Truncate(retainedSize)
}

func (l *recordLog) close() {
	close(l.closing)
	l.writer.Wait()
}
