package store

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

const (
	// writeBackLaneCount is the number of concurrent writers. They start far apart, which is usually
	// in different files, because the kernel serializes the writes of one file.
	writeBackLaneCount = 4
	writeBackRunBytes  = 16 << 20
	// maxWriteBackDirtyBytes keeps each fsync short. A long one would delay the others on the disk, and a removal.
	maxWriteBackDirtyBytes = 2 * maxSyncBytes
	// fileCheckInterval is the time between checks of the disk's files.
	fileCheckInterval = time.Second
)

// writeBackLoop copies the blocks of a memory copy to the disk, and releases the copy.
type writeBackLoop struct {
	*blockWriter
	reader   *blockReader
	plan     reusePlan
	verifier diskCopyVerifier
}

func (l writeBackLoop) run(ctx context.Context) {
	verified := newFileMetadata(l.files)
	for checkTime := time.Now().Add(fileCheckInterval); ctx.Err() == nil; {
		// Most files are hashed soon after their last write, while the page cache has them.
		if time.Until(checkTime) <= 0 && l.table.isMemoryLoadable() {
			l.verifier.verifyChangedFiles(ctx, verified)
			checkTime = time.Now().Add(fileCheckInterval)
		}
		runs, delay := l.table.selectWriteBack()
		switch {
		case delay > 0:
			_ = backoff.Sleep(ctx, delay)
		case len(runs) > 0:
			l.verifier.scanner.budget.yieldToForegroundReads(ctx)
			l.writeRuns(ctx, runs)
		case l.releaseMemory(ctx, verified):
			if l.table.wasPinned() && l.memory.diskMetadata.Load() != nil {
				l.memory.replaceLargeFiles(l.files)
			} else {
				l.memory.close()
			}
			return
		default:
			select {
			case <-ctx.Done():
			case <-l.table.memory.workReady:
			case <-time.After(fileCheckInterval):
			}
		}
	}
}

// selectWriteBack returns the blocks for each writer, or the time until a failed disk is tried again.
func (t *blockTable) selectWriteBack() (runs [][]int, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.memory.unwrittenBytes == 0 || t.durability.dirtyBytes >= maxWriteBackDirtyBytes {
		return nil, 0
	}
	if delay := time.Until(t.durability.retryTime); delay > 0 {
		return nil, delay
	}
	remaining := t.memory.unwritten.Clone()
	for lane := range writeBackLaneCount {
		index, found := remaining.NextSet(uint(lane * t.manifest.BlockCount() / writeBackLaneCount))
		if !found {
			index, found = remaining.NextSet(0)
		}
		var run []int
		for ; found && len(run)*t.manifest.BlockSize() < writeBackRunBytes; index, found = remaining.NextSet(index) {
			run = append(run, int(index))
			remaining.Clear(index)
		}
		if run != nil {
			runs = append(runs, run)
		}
	}
	return runs, 0
}

func (l writeBackLoop) writeRuns(ctx context.Context, runs [][]int) {
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range runs {
		group.Go(func() error {
			return l.memory.buffers.UseBuffer(l.manifest.BlockSize(), func(buffer []byte) (err error) {
				for ; len(run) > 0 && err == nil && ctx.Err() == nil; run = run[1:] {
					err = l.writeBack(run[0], buffer[:l.manifest.BlockLength(run[0])])
				}
				return err
			})
		})
	}
	if err := group.Wait(); err != nil && !errors.Is(err, ErrClosed) {
		l.table.updateState(l.table.durability.delayRetry)
	}
}

// writeBack hashes the block again, so that a page that has become corrupt never counts as durable.
func (l writeBackLoop) writeBack(index int, buffer []byte) error {
	// A write to a file that another version shares would restart that version's engine.
	if l.plan.isShared(index) && l.files.hasCorrectBlock(index, buffer) {
		l.table.markWritten(index)
		return nil
	}
	if err := l.reader.readVerifiedBlock(index, buffer); needsFetch(err) {
		return nil
	} else if err != nil {
		return err
	}
	return l.writeToDisk(index, buffer, func() { l.table.markWritten(index) })
}

// releaseMemory makes the version use only the disk, if the table permits that.
func (l writeBackLoop) releaseMemory(ctx context.Context, verified *fileMetadata) (isReleased bool) {
	l.table.mutex.Lock()
	isPossible, isDamaged := l.table.canReleaseMemoryLocked(), l.table.memory.phase == memoryAbandoned
	if isDamaged && l.table.durability.dirtyBytes > 0 && l.table.memory.unwrittenBytes == 0 {
		l.table.durability.syncRequests.Notify()
	}
	l.table.mutex.Unlock()
	if !isPossible {
		return false
	}
	// This writes a deleted file again while memory still has it. A failure is in Status.Err.
	_ = l.layout.repair(ctx)
	if !isDamaged && !l.verifier.verifyChangedFiles(ctx, verified) {
		l.table.updateState(l.table.durability.delayRetry)
		return false
	}
	isUnmodified := l.memory.metadata.checkFiles() == nil
	l.table.updateState(func() {
		if isReleased = l.table.canReleaseMemoryLocked(); !isReleased {
			return
		}
		if isUnmodified && l.table.memory.phase == memoryActive {
			l.memory.diskMetadata.Store(verified) // Without it, an engine that has loaded the copy restarts.
		}
		l.table.memory.phase = memoryAbsent
		l.table.memory.blocks.ClearAll()
	})
	if isReleased {
		_ = redirectLink(l.files) // No later load uses the link.
	}
	return isReleased
}
