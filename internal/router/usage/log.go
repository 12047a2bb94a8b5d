package usage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/net/pki"
)

const (
	// writeTimeout bounds the wait of a response for its record.
	writeTimeout = 50 * time.Millisecond
	// syncInterval is also the longest delay before a failed write is repeated.
	syncInterval = time.Second
	// stallThreshold is the time for which records may wait for a write before operators learn of it.
	stallThreshold = 5 * time.Second
	// syncStallThreshold is that time for an fsync that has not returned. Other writers of a healthy disk can delay one by many seconds.
	syncStallThreshold = time.Minute
	// closeTimeout bounds the wait of a shutdown for the disk.
	closeTimeout = 10 * time.Second
	// maxUnwrittenSize bounds memory while the disk stalls or fails. That many bytes fit in one file.
	maxUnwrittenSize = 64 << 20
	maxReusedSize    = 1 << 20
)

// recordFile allows a Sync during a Write.
type recordFile interface {
	io.WriteCloser
	// Sync repeats the work of an earlier call that has failed, except for the lostCount records that it cannot write again.
	Sync() (lostCount int, err error)
}

// recordLog writes records at once, on its own goroutine, and keeps those that the file refuses.
type recordLog struct {
	file   recordFile
	router pki.Identity
	logger *slog.Logger
	onLoss func(recordCount int)
	added  wakeup.Signal
	stop   context.CancelFunc
	tasks  sync.WaitGroup
	// isInsideLine means that a failed write left the rest of a line. The writing goroutine owns it.
	isInsideLine bool

	mutex sync.Mutex
	// unwritten includes the bytes of the write in progress. It ends with a whole line.
	unwritten      []byte
	unwrittenCount int
	// progressAt is the end of the latest successful write, or when unwritten was last empty.
	progressAt time.Time
	// nextWrite is nil unless a response waits for the next write.
	nextWrite *pendingWrite
	// isSlow means that the latest write has failed or exceeded writeTimeout, so that no response waits.
	isSlow bool
	// unsyncedCount is the written records that no Sync has confirmed or lost. The first of them was written at about unsyncedAt.
	unsyncedCount int
	unsyncedAt    time.Time
	hasSyncFailed bool
}

// pendingWrite is what the responses of one write wait for.
type pendingWrite struct {
	done chan struct{}
	// timeout closes done, unless the writer stops it first.
	timeout *time.Timer
}

func startLog(file recordFile, router pki.Identity, logger *slog.Logger, onLoss func(recordCount int)) *recordLog {
	ctx, stop := context.WithCancel(context.Background())
	log := &recordLog{file: file, router: router, logger: logger, onLoss: onLoss, added: wakeup.NewSignal(), stop: stop}
	log.tasks.Go(func() {
		log.added.Serve(ctx, syncInterval, log.writeRecords, func(err error) { logger.Error("usage records not written", "error", err) })
	})
	log.tasks.Go(func() {
		for ticks := time.Tick(syncInterval); ctx.Err() == nil; {
			select {
			case <-ticks:
				_ = log.syncFile() // It logs the error.
			case <-ctx.Done():
			}
		}
	})
	return log
}

// addRequest returns the result of Recorder.RecordRequest.
func (l *recordLog) addRequest(request *Request) (written <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unwritten) >= maxUnwrittenSize {
		l.onLoss(1)
		return nil
	}
	if l.unwrittenCount == 0 {
		l.progressAt = time.Now()
	}
	l.unwritten, l.unwrittenCount = appendRecord(l.unwritten, request, l.router), l.unwrittenCount+1
	l.added.Notify()
	if l.isSlow {
		return nil
	}
	if l.nextWrite == nil {
		done := make(chan struct{})
		l.nextWrite = &pendingWrite{done, time.AfterFunc(writeTimeout, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.isSlow = l.isSlow || l.unwrittenCount > 0
			close(done)
		})}
	}
	return l.nextWrite.done
}

func (l *recordLog) writeRecords() error {
	l.mutex.Lock()
	lines, awaited := l.unwritten, l.nextWrite
	l.nextWrite = nil
	l.mutex.Unlock()
	if len(lines) == 0 {
		return nil
	}

	startedAt := time.Now()
	writtenSize, err := l.writeLines(lines)
	writtenCount := bytes.Count(lines[:writtenSize], []byte{'\n'})

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if writtenSize == len(l.unwritten) && writtenSize <= maxReusedSize && cap(l.unwritten) <= maxReusedSize {
		l.unwritten = l.unwritten[:0]
	} else if writtenSize > 0 {
		l.unwritten = bytes.Clone(l.unwritten[writtenSize:])
	}
	if l.unsyncedCount == 0 {
		l.unsyncedAt = time.Now()
	}
	l.unwrittenCount, l.unsyncedCount = l.unwrittenCount-writtenCount, l.unsyncedCount+writtenCount
	l.isSlow = err != nil || time.Since(startedAt) >= writeTimeout
	if err == nil {
		l.progressAt = time.Now()
	}
	if awaited != nil && awaited.timeout.Stop() {
		close(awaited.done)
	}
	return err
}

// writeLines completes a partial line in a write of its own, so that no rotation divides it.
func (l *recordLog) writeLines(lines []byte) (writtenSize int, err error) {
	for writtenSize < len(lines) && err == nil {
		part := lines[writtenSize:]
		if l.isInsideLine {
			part = part[:bytes.IndexByte(part, '\n')+1]
		}
		var partSize int
		if partSize, err = l.file.Write(part); partSize > 0 {
			writtenSize, l.isInsideLine = writtenSize+partSize, part[partSize-1] != '\n'
		}
	}
	return writtenSize, err
}

func (l *recordLog) syncFile() error {
	l.mutex.Lock()
	recordCount, startedAt := l.unsyncedCount, time.Now()
	l.mutex.Unlock()
	lostCount, err := l.file.Sync()
	if lostCount > 0 {
		l.onLoss(lostCount)
		l.logger.Error("usage records lost", "record_count", lostCount, "cause", "the file was rotated or collected before an fsync succeeded")
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		l.unsyncedCount, l.unsyncedAt = l.unsyncedCount-recordCount, startedAt
	} else {
		l.unsyncedCount -= min(lostCount, recordCount)
	}
	if err != nil && !l.hasSyncFailed {
		l.logger.Error("usage records not synced", "error", err)
	}
	l.hasSyncFailed = err != nil
	return err
}

// countDelayedRecords returns the records that wait for a write or an fsync which has been failing or stalled for its threshold.
func (l *recordLog) countDelayedRecords() (recordCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.progressAt) >= stallThreshold {
		recordCount = l.unwrittenCount
	}
	if age := time.Since(l.unsyncedAt); age >= syncStallThreshold || l.hasSyncFailed && age >= stallThreshold {
		recordCount += l.unsyncedCount
	}
	return recordCount
}

func (l *recordLog) close() {
	l.stop()
	result := make(chan error, 1)
	go func() {
		l.tasks.Wait()
		result <- errors.Join(l.writeRecords(), l.syncFile(), l.file.Close())
	}()
	var err error
	select {
	case err = <-result:
	case <-time.After(closeTimeout):
		err = fmt.Errorf("the disk has not completed the last writes within %v", closeTimeout)
	}
	if err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.onLoss(l.unwrittenCount + l.unsyncedCount)
		l.logger.Error("usage records lost", "record_count", l.unwrittenCount+l.unsyncedCount, "error", err)
	}
}
