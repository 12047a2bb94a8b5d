package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	maxReplayInterval = time.Minute
	// logWriteBackLaneCount writers decode as fast as a disk of 3 GB/s writes, although each waits for its own fsyncs.
	logWriteBackLaneCount = 8
)

// EnableCodedLogs must precede the first call of Stage. While isPermitted returns true, a version's coded blocks go to
// a log, from which they are decoded into the files only after the version is complete.
func (s *Store) EnableCodedLogs(isPermitted func() bool) { s.canLogBlocks = isPermitted }

// SetCodedBlockHandler must precede the first call of Stage. handle receives each block that is about to leave a log.
func (s *Store) SetCodedBlockHandler(handle func(v *Version, index int, base core.Digest, coded *io.SectionReader)) {
	s.handleCodedBlock = handle
}

// LogBlock stores a block that the caller has decoded from coded and base, which may be nil. If it reports false, the caller writes the block.
func (s *Store) LogBlock(v *Version, index int, block manifest.HashedBlock, base *Version, coded []byte) (isLogged bool) {
	isLoggable := s.canLogBlocks() && float64(len(coded)) <= maxLoggedShare*float64(len(block.Bytes())) &&
		checkBlockIndex(v.manifest, index) == nil && v.manifest.MatchesHashedBlock(index, block) && v.canLogBlock(index)
	return isLoggable && s.appendToLog(v, index, base, coded) && v.markLogged(index)
}

// UseLoggedBlock calls use with the coded form of a block, if the log has it, coded against base or, for a zero base, against none.
func (v *Version) UseLoggedBlock(index int, base core.Digest, use func(coded *io.SectionReader)) {
	if v.codedLog.hasBase(base) && v.IsLogged(index) {
		_ = v.codedLog.useRecord(index, func(_ core.Digest, coded *io.SectionReader) error { // The write-back finds a record that is lost.
			use(coded)
			return nil
		})
	}
}

func (s *Store) appendToLog(v *Version, index int, base *Version, coded []byte) (isLogged bool) {
	var baseDigest core.Digest
	if base != nil {
		baseDigest = base.manifest.Digest()
	}
	err := v.codedLog.createIfAbsent(func() {
		spareBytes, err := s.GetSpareBytes()
		s.baseMutex.Lock()
		defer s.baseMutex.Unlock()
		stored, _ := s.Lookup(baseDigest)
		if stored == base && (base == nil || base.GetStatus().Durable) && err == nil && spareBytes >= v.manifest.TotalBytes() {
			v.codedLog.baseVersion = base
			v.codedLog.base.Store(&baseDigest)
		}
	})
	if err == nil {
		isLogged, err = v.codedLog.appendBlock(index, baseDigest, coded)
	}
	if err != nil {
		_ = v.faults.recordWriteError(err) // The block's file is tried next.
		v.discardLog()
	}
	return isLogged
}

// forgetVersion removes a version from the store's map, unless a log that counts as a copy needs it as its base.
func (s *Store) forgetVersion(digest core.Digest) error {
	s.baseMutex.Lock()
	defer s.baseMutex.Unlock()
	for _, dependent := range s.List() {
		if dependent.codedLog.hasBase(digest) && !dependent.discardLog() {
			return fmt.Errorf("%w: it is the base of version %s until that is written to the disk", ErrInUse, dependent.manifest.Digest().Short())
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.versions, digest)
	return nil
}

// maintainLog writes the log's blocks to the files once the version is complete, and removes the log once those are durable.
// Until then it restores from the log the blocks that the version lacks, as after the repair of a corrupt base.
func (v *Version) maintainLog(ctx context.Context) {
	var hasLoggedBlocks, isUnused bool
	hasWork := func() bool {
		hasLoggedBlocks, isUnused = v.log.hasCounted && v.log.byteCount > 0, v.isDurableLocked() || v.log.isDiscarded
		return hasLoggedBlocks || isUnused
	}
	for delay := (backoff.Backoff{Min: syncRetryDelay, Max: maxReplayInterval}); ctx.Err() == nil; {
		waitCtx, cancel := context.WithTimeout(ctx, delay.Next())
		err := v.waitUntil(waitCtx, hasWork)
		cancel()
		switch {
		case errors.Is(err, ErrClosed):
			return
		case isUnused:
			v.codedLog.remove()
			return
		case hasLoggedBlocks:
			if err := v.writeBackLog(ctx); err != nil {
				_ = backoff.Sleep(ctx, syncRetryDelay) // The error is in Status.Err.
			}
		case v.canRestoreFromLog():
			v.replayLog(ctx)
		}
	}
}

func (v *Version) writeBackLog(ctx context.Context) error {
	var buffers bufferpool.Pool
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(logWriteBackLaneCount)
	for _, run := range listSpans(v.manifest, max(writeBackRunBytes, v.manifest.BlockSize())) {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			return buffers.UseBuffer(v.manifest.BlockSize(), func(buffer []byte) error { return v.writeBackLoggedBlocks(run.blocks, buffer) })
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	v.updateState(func() { v.durability.lastErr = nil })
	// This finds a deleted file while the log can still restore it.
	return v.layout.repair(ctx)
}

// writeBackLoggedBlocks decodes, verifies, writes and fsyncs the logged ones of a run of one file's blocks.
func (v *Version) writeBackLoggedBlocks(blocks manifest.BlockRange, buffer []byte) error {
	if err := v.repairSuspectLayout(); err != nil {
		return err
	}
	path := v.files.getPath(v.manifest.LocateBlock(blocks.Start).FileIndex)
	// Lanes share files, and Linux reports a failed write-back only to the descriptors that were open at that time.
	err := disk.UseFile(v.files.fs, path, os.O_RDWR, func(file disk.File) error {
		written, err := v.writeLoggedBlocks(file, blocks, buffer)
		if err != nil || len(written) == 0 {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		return v.markWrittenBack(file, path, written)
	})
	if err != nil {
		return v.faults.recordWriteError(err)
	}
	return nil
}

// markWrittenBack removes blocks from the log, unless a repair of the layout has replaced the file that has them.
func (v *Version) markWrittenBack(file disk.File, path string, written []int) error {
	v.layout.mutex.Lock()
	defer v.layout.mutex.Unlock()
	expected, fileErr := file.Stat()
	actual, pathErr := v.files.fs.Stat(path)
	if err := cmp.Or(fileErr, pathErr); err != nil {
		return err
	}
	if !os.SameFile(expected, actual) {
		return fmt.Errorf("%s was replaced during its write-back", path)
	}
	v.updateState(func() {
		for _, index := range written {
			v.removeFromLogLocked(index)
		}
	})
	return nil
}

func (v *Version) writeLoggedBlocks(file disk.File, blocks manifest.BlockRange, buffer []byte) (written []int, err error) {
	for index := blocks.Start; index < blocks.End; index++ {
		if !v.IsLogged(index) {
			continue
		}
		err := v.readVerifiedBlock(index, buffer)
		if needsFetch(err) {
			v.codedLog.requestBaseScrub()
			continue
		}
		if err == nil {
			extent := v.manifest.LocateBlock(index)
			_, err = file.WriteAt(buffer[:extent.Length], extent.Offset)
		}
		if err != nil {
			return nil, err
		}
		if base := v.codedLog.base.Load(); base != nil {
			v.UseLoggedBlock(index, *base, func(coded *io.SectionReader) { v.handleCodedBlock(index, *base, coded) })
		}
		written = append(written, index)
	}
	return written, nil
}

// canRestoreFromLog reports whether the version has lost blocks that its log and an intact base may have.
func (v *Version) canRestoreFromLog() bool {
	v.mutex.Lock()
	hasLostBlocks := v.log.hasCounted && v.getMissingBytesLocked() > 0 && v.pending.None()
	v.mutex.Unlock()
	baseDigest := v.codedLog.base.Load()
	if !hasLostBlocks || baseDigest == nil {
		return false
	}
	base, found := v.lookupVersion(*baseDigest)
	return baseDigest.IsZero() || found && base.GetStatus().Durable
}

// replayLog writes the log's blocks that are not verified. It retries while the disk fails.
func (v *Version) replayLog(ctx context.Context) {
	base := v.codedLog.base.Load()
	if base == nil {
		return
	}
	_ = v.layout.repair(ctx) // A failure also fails the writes.
	for {
		err := v.codedLog.replay(ctx, *base, v.HasBlock, v.WriteBlock)
		if err == nil || ctx.Err() != nil {
			return
		}
		v.faults.logger.Error("cannot restore the version from its coded blocks", "error", err)
		if v.GetStatus().Err == nil || backoff.Sleep(ctx, syncRetryDelay) != nil {
			return
		}
	}
}
