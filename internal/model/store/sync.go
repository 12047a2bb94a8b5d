package store

import (
	"context"
	"time"

	"github.com/bits-and-blooms/bitset"
)

const syncRetryDelay = time.Second

// syncLoop performs the fsyncs that a version's durability requests.
type syncLoop struct {
	*blockWriter
	codedLog *codedLog
}

func (l syncLoop) run(ctx context.Context) {
	var retry <-chan time.Time
	// lost has the blocks that failed fsyncs have made missing since the last retry.
	var lost bitset.BitSet
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.table.durability.syncRequests:
		case <-retry:
			_ = l.layout.repair(ctx) // A failure is in Status.Err, and fails the fsync too.
			l.rewriteIntactBlocks(ctx, &lost)
			retry, lost = nil, bitset.BitSet{}
		}
		if err := l.syncDirtyFiles(&lost); err != nil {
			l.faults.logger.Error("fsync failed, and its blocks will be written again", "error", err)
			retry = time.After(syncRetryDelay)
		}
	}
}

// syncDirtyFiles makes the dirty blocks durable. After a failed fsync the kernel
// may drop the pages and report success the next time, so those blocks become
// missing, unless memory has them, and must be written again. It adds the missing ones to lost.
func (l syncLoop) syncDirtyFiles(lost *bitset.BitSet) error {
	var blocks *bitset.BitSet
	var includesLayout bool
	l.table.updateMemory(func() { blocks, includesLayout = l.table.durability.beginSync() })
	paths := l.listPathsOfBlocks(blocks)
	if includesLayout {
		paths = l.files.listAllPaths()
	}
	err := l.files.syncPaths(paths)
	if err == nil && len(paths) > 0 {
		err = l.codedLog.sync()
	}
	if err != nil {
		err = l.faults.recordWriteError(err)
		l.waitForActiveWrites()
		l.table.updateState(func() {
			// The failure may also have dropped the pages that were written since beginSync.
			laterBlocks, _ := l.table.durability.beginSync()
			blocks.InPlaceUnion(laterBlocks)
			if l.codedLog.base.Load() != nil {
				l.table.discardLogLocked() // It may have lost a record, and a replay would end there.
			}
			for index := range blocks.EachSet() {
				if !l.table.repeatWriteBackLocked(int(index)) {
					l.table.markMissingLocked(int(index))
					lost.Set(index)
				}
			}
			l.table.durability.abandonSync()
		})
		return err
	}
	l.table.updateMemory(func() { l.table.durability.finishSync(l.table.getUnwrittenBytesLocked()) })
	return nil
}

func (l syncLoop) listPathsOfBlocks(blocks *bitset.BitSet) []string {
	var paths []string
	for index, found := blocks.NextSet(0); found; {
		fileIndex := l.files.manifest.LocateBlock(int(index)).FileIndex
		paths = append(paths, l.files.getPath(fileIndex))
		index, found = blocks.NextSet(uint(l.files.manifest.BlocksOfFile(fileIndex).End))
	}
	return paths
}
