package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const maxReplayInterval = time.Minute

// WriteDecodedBlock is WriteHashedBlock for a block that the caller has decoded from coded and base. A version with
// a write buffer logs coded, and defers the write-back of the block until it is complete. base may be nil.
func (s *Store) WriteDecodedBlock(v *Version, index int, block manifest.HashedBlock, base *Version, coded []byte) error {
	isLoggable := s.memory.IsWriteBuffer && s.memory.CanLogBlocks() && base != nil && len(coded)*minLoggedRatio <= len(block.Bytes()) &&
		checkBlockIndex(v.manifest, index) == nil && v.manifest.MatchesHashedBlock(index, block) &&
		v.getMemoryPhase() == memoryActive && !v.HasBlock(index)
	if isLoggable && s.logBlock(v, index, base, coded) && v.writeToMemory(index, block.Bytes(), true) {
		return nil
	}
	return v.WriteHashedBlock(index, block)
}

func (s *Store) logBlock(v *Version, index int, base *Version, coded []byte) (isLogged bool) {
	baseDigest := base.manifest.Digest()
	isLogged, err := v.codedLog.appendBlock(index, baseDigest, coded, func() {
		spareBytes, err := s.GetSpareBytes()
		s.baseMutex.Lock()
		defer s.baseMutex.Unlock()
		if stored, _ := s.Lookup(baseDigest); stored == base && base.GetStatus().Durable && err == nil && spareBytes >= v.manifest.TotalBytes() {
			v.codedLog.base.Store(&baseDigest)
		}
	})
	if err != nil {
		v.faults.abandonMemory(v.faults.recordWriteError(err))
	}
	return isLogged
}

// forgetVersion removes a version from the store's map, unless a log that counts as a copy needs it as its base.
func (s *Store) forgetVersion(digest core.Digest) error {
	s.baseMutex.Lock()
	defer s.baseMutex.Unlock()
	for _, dependent := range s.List() {
		if dependent.codedLog.hasBase(digest) && !dependent.cancelCodedCopy() {
			return fmt.Errorf("%w: it is the base of version %s until that is written to the disk", ErrInUse, dependent.manifest.Digest().Short())
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.versions, digest)
	return nil
}

// cancelCodedCopy keeps the log from ever counting as a copy. It reports false if that is too late.
func (t *blockTable) cancelCodedCopy() (isCancelled bool) {
	t.updateState(func() {
		if isCancelled = !t.memory.hasCountedLog || t.isDurableLocked(); !t.memory.hasCountedLog {
			t.abandonMemoryLocked()
		}
	})
	return isCancelled
}

// countLogIfDurable makes the version complete once each block is fsynced in the log or in its file, and starts the deferred write-back.
func (t *blockTable) countLogIfDurable() {
	t.mutex.Lock()
	isDurable := t.isLogDurableLocked()
	t.mutex.Unlock()
	if isDurable {
		t.updateState(func() {
			if t.isLogDurableLocked() {
				t.memory.isRecoverable, t.memory.hasCountedLog = true, true
				t.memory.resumeDeferredBlocks()
			}
		})
	}
}

func (t *blockTable) isLogDurableLocked() bool {
	return t.memory.deferredBytes > 0 && t.getUnwrittenBytesLocked() == 0 && t.durability.isSynced()
}

// maintainLog removes the log once the files are durable, or once it cannot come to count as a copy.
// Until then it restores from the log the blocks that the version lacks, as after the repair of a corrupt base.
func (v *Version) maintainLog(ctx context.Context) {
	isUnused := func() bool {
		return v.isDurableLocked() || !v.blockTable.memory.hasCountedLog && v.blockTable.memory.phase != memoryActive
	}
	for delay := (backoff.Backoff{Min: syncRetryDelay, Max: maxReplayInterval}); ctx.Err() == nil; {
		waitCtx, cancel := context.WithTimeout(ctx, delay.Next())
		err := v.waitUntil(waitCtx, isUnused)
		cancel()
		switch {
		case err == nil:
			v.codedLog.remove()
			return
		case errors.Is(err, ErrClosed):
			return
		case v.canRestoreFromLog():
			v.replayLog(ctx)
		}
	}
}

// canRestoreFromLog reports whether the version has lost blocks that its log and an intact base may have.
func (v *Version) canRestoreFromLog() bool {
	v.mutex.Lock()
	hasLostBlocks := v.blockTable.memory.hasCountedLog && v.getMissingBytesLocked() > 0 && v.pending.None()
	v.mutex.Unlock()
	baseDigest := v.codedLog.base.Load()
	if !hasLostBlocks || baseDigest == nil {
		return false
	}
	base, found := v.lookupVersion(*baseDigest)
	return found && base.GetStatus().Durable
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
