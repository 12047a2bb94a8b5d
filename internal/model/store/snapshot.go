package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// Snapshot is the metadata of a version's files and directories before another
// process loads them. That process reads at unknown times, so a hash describes
// what it read only if nothing changed since a snapshot that precedes both. A disk's own
// corruption changes no metadata, so the hash must also follow the process's last read.
// A memory copy's metadata predates the verification of its blocks, so it needs no second hash.
//
// The caller starts the process right after PrepareLoad. It calls Verify and then CheckLoaded
// when the load has ended, and CheckUnchanged periodically while the process runs.
type Snapshot struct {
	version    *Version
	lossCount  int
	metadata   *fileMetadata
	isInMemory bool
}

var errMemoryAbandoned = errors.New("the version's copy in memory is damaged")

// PrepareLoad waits until Directory has exactly the manifest's files, with no
// block missing. It does not wait for the rehash that follows Open, which Verify
// replaces.
func (v *Version) PrepareLoad(ctx context.Context) (*Snapshot, error) {
	for {
		lossCount := v.getLossCount()
		isLoadable := func() bool { return v.presumedIntact || v.isCompleteLocked() }
		if err := v.waitUntil(ctx, isLoadable); err != nil {
			return nil, err
		}
		if v.checkMemoryCopy() {
			return &Snapshot{version: v, lossCount: lossCount, metadata: v.memoryCopy.metadata, isInMemory: true}, nil
		}
		if err := v.layout.repair(ctx); err != nil {
			return nil, err
		}
		if v.getLossCount() == lossCount && v.getMemoryPhase() != memoryAbandoned {
			metadata, err := readFileMetadata(v.files)
			if err != nil {
				return nil, err
			}
			// Verify must read the files of the snapshot, not ones that they replaced.
			v.files.evictHandles()
			return &Snapshot{version: v, lossCount: lossCount, metadata: metadata}, nil
		}
	}
}

// checkMemoryCopy reports whether engines get the memory copy. It abandons one that another process has modified.
func (v *Version) checkMemoryCopy() (isLoadable bool) {
	if !v.isMemoryLoadable() {
		return false
	}
	if err := v.memoryCopy.metadata.checkAll(); err != nil {
		v.faults.abandonMemory(err)
	}
	return v.isMemoryLoadable()
}

// IsInMemory reports whether the files are locked in memory, and were verified there.
func (s *Snapshot) IsInMemory() bool { return s.isInMemory }

// MarkLocked declares that the files were locked in the page cache before Verify succeeded. While
// isIntact confirms the lock and the files, no snapshot of the version needs another hash.
func (s *Snapshot) MarkLocked(isIntact func() bool) {
	isStillVerified := func() bool { return s.version.getLossCount() == s.lossCount && isIntact() }
	s.version.isVerifiedInPageCache.Store(&isStillVerified)
}

func (s *Snapshot) needsHash() bool {
	if s.isInMemory {
		return !s.version.checkMemoryCopy()
	}
	isVerified := s.version.isVerifiedInPageCache.Load()
	return isVerified == nil || !(*isVerified)() || s.version.getLossCount() != s.lossCount
}

// Verify hashes every block, unless memory has held them unmodified since an earlier hash. A corrupt
// one becomes missing, and the error then matches ErrCorrupt.
func (s *Snapshot) Verify(ctx context.Context) error {
	if !s.needsHash() {
		return nil
	}
	defer s.version.scanner.budget.beginForegroundRead()()
	if err := s.version.scanner.verifyAllBlocks(ctx, s.version.scanner.budget.loadBytes, s.version.blockReader); err != nil {
		return err
	}
	return s.checkLossCount()
}

// LockAndVerify is Verify with a call of lock for each block before it is hashed, so that a disk is read once, at its
// own speed. Unless an engine is loading this version, it yields to the loads of others.
func (s *Snapshot) LockAndVerify(ctx context.Context, lock func(manifest.Extent) error) error {
	v := s.version
	err := v.scanner.scanBlocks(ctx, semaphore.NewWeighted(maxReadBufferBytes), func(blocks manifest.BlockRange, buffer []byte) error {
		if v.IsPinned() {
			defer v.scanner.budget.beginForegroundRead()()
		} else {
			v.scanner.budget.yieldToForegroundReads(ctx)
		}
		for index := blocks.Start; index < blocks.End; index++ {
			if err := lock(v.manifest.LocateBlock(index)); err != nil {
				return err
			}
			if err := v.readVerifiedBlock(index, buffer); err != nil && !needsFetch(err) {
				return err
			}
		}
		return nil
	})
	return cmp.Or(err, s.checkLossCount())
}

func (s *Snapshot) checkLossCount() error {
	if s.version.getLossCount() != s.lossCount {
		return fmt.Errorf("the staged files need repair: %w", ErrCorrupt)
	}
	return nil
}

// CheckLoaded fails if a file was modified, or if a directory had an additional
// entry at any time since the snapshot.
func (s *Snapshot) CheckLoaded() error {
	err := s.metadata.checkAll()
	if !s.isInMemory {
		return err
	}
	switch phase := s.version.getMemoryPhase(); {
	case err != nil:
		s.version.faults.abandonMemory(err)
		return err
	case phase == memoryAbsent:
		return errMemoryReleased
	case phase == memoryAbandoned:
		return errMemoryAbandoned
	}
	return nil
}

// CheckUnchanged fails if a file of the manifest was modified, replaced or deleted.
// After the release of a memory copy, it checks the files on the disk.
func (s *Snapshot) CheckUnchanged() error {
	err := s.metadata.checkFiles()
	if !s.isInMemory {
		return err
	}
	phase, diskMetadata := s.version.getMemoryPhase(), s.version.memoryCopy.diskMetadata.Load()
	switch {
	case phase == memoryActive:
		return err
	case phase == memoryAbsent && diskMetadata != nil:
		return errors.Join(diskMetadata.checkFiles(), s.version.memoryCopy.checkSmallFiles())
	default:
		return errors.Join(err, errMemoryAbandoned)
	}
}
