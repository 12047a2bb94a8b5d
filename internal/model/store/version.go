package store

import (
	"cmp"
	"context"
	"io"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/shm"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// Version is one stored version, complete or not. It is safe for concurrent use.
//
// Each of its parts depends only on those that are listed before it.
type Version struct {
	manifest *manifest.Manifest
	files    *fileSet
	// memoryCopy is nil if the version never had one.
	memoryCopy *memoryCopy
	codedLog   *codedLog
	*blockTable
	faults *faultRecorder
	layout *fileLayout
	*blockReader
	*blockWriter
	scanner     *blockScanner
	diskCopy    diskCopyVerifier
	reservation *spaceReservation
	// isReopened means that the files existed before this process found them.
	isReopened bool
	// lookupVersion finds another version of the store.
	lookupVersion func(core.Digest) (*Version, bool)

	handleCodedBlock func(index int, base core.Digest, coded *io.SectionReader)
	// isVerifiedInPageCache is set by Snapshot.MarkLocked.
	isVerifiedInPageCache atomic.Pointer[func() bool]
	needsScrub            atomic.Bool
	cancel                context.CancelFunc
	background            sync.WaitGroup
}

func newVersion(s *Store, m *manifest.Manifest) *Version {
	files := &fileSet{fs: s.options.FS, directory: s.getVersionDirectory(m.Digest()), manifest: m, handles: s.handles}
	table := newBlockTable(m, s.repairs)
	logger := s.options.Logger.With("digest", m.Digest())
	faults := &faultRecorder{manifest: m, table: table, counters: s.counters, logger: logger}
	layout := &fileLayout{files: files, table: table, faults: faults, logger: logger}
	log := openCodedLog(files)
	v := &Version{
		manifest: m, files: files, codedLog: log, blockTable: table, faults: faults, layout: layout, lookupVersion: s.Lookup,
		blockReader: &blockReader{manifest: m, files: files, table: table, faults: faults, codedLog: log, budget: s.scans},
		blockWriter: &blockWriter{manifest: m, files: files, table: table, faults: faults, layout: layout, activeWrites: semaphore.NewWeighted(math.MaxInt64)},
		scanner:     &blockScanner{manifest: m, budget: s.scans},
		reservation: &spaceReservation{files: files, table: table, layout: layout, logger: logger},
	}
	v.diskCopy = diskCopyVerifier{files: files, table: table, faults: faults, layout: layout, scanner: v.scanner}
	v.handleCodedBlock = func(index int, base core.Digest, coded *io.SectionReader) { s.handleCodedBlock(v, index, base, coded) }
	return v
}

// createMemoryCopy precedes start. After a failure the version uses only the disk.
func (v *Version) createMemoryCopy(options MemoryOptions, releaseReservation func()) {
	memory := &memoryCopy{manifest: v.manifest, files: []shm.File{}, releaseReservation: releaseReservation}
	if err := memory.createFiles(options.Owner, v.files); err != nil {
		memory.close()
		v.faults.recordMemoryFallback(err)
		return
	}
	v.memoryCopy, v.blockReader.memory, v.blockWriter.memory = memory, memory, memory
	v.blockTable.memory.phase = memoryActive
}

// start launches the background work, before any other goroutine has v.
func (v *Version) start(hasFiles bool, plan reusePlan) {
	v.setPending(func(index int) bool { return hasFiles || plan.hasSource(index) })
	ctx, cancel := context.WithCancel(context.Background())
	v.cancel, v.isReopened = cancel, hasFiles
	syncs := syncLoop{v.blockWriter, v.codedLog}
	resolver := pendingResolver{blockWriter: v.blockWriter, scanner: v.scanner, reservation: v.reservation, plan: plan}
	v.log.hasCounted = v.codedLog.base.Load() != nil
	v.background.Go(func() { v.maintainLog(ctx) })
	v.background.Go(func() { syncs.run(ctx) })
	if hasFiles {
		v.background.Go(func() {
			v.replayLog(ctx)
			resolver.rehashFiles(ctx)
			v.reservation.reserveSpace(ctx, plan)
		})
		return
	}
	if v.memoryCopy != nil {
		v.background.Go(func() { v.memoryCopy.allocateAll(ctx) })
		writeBack := writeBackLoop{blockWriter: v.blockWriter, reader: v.blockReader, plan: plan, verifier: v.diskCopy}
		v.background.Go(func() { writeBack.run(ctx) })
	}
	v.background.Go(func() { resolver.reuseBlocks(ctx) })
	v.background.Go(func() { v.reservation.reserveSpace(ctx, plan) })
}

func (v *Version) close() {
	v.cancel()
	v.layout.close()
	v.background.Wait()
	v.codedLog.close()
	v.files.close()
}

// Manifest returns the version's manifest.
func (v *Version) Manifest() *manifest.Manifest { return v.manifest }

// Directory returns the directory from which an engine loads the model's files. It changes
// once, from memory to the disk, so the caller reads it after PinDirectory and PrepareLoad.
func (v *Version) Directory() string {
	if v.isMemoryLoadable() {
		return filepath.Join(v.files.directory, memoryLinkName)
	}
	return filepath.Join(v.files.directory, filesDirectoryName)
}

// Reverify rehashes every verified block, and recreates deleted files. Corrupt
// blocks become missing, which is not an error: call WaitComplete afterward.
// Correct blocks stay readable throughout, and those that a passing read error made missing return.
func (v *Version) Reverify(ctx context.Context) error {
	layoutErr := v.layout.repair(ctx)
	v.checkMemoryCopy()
	v.rewriteIntactBlocks(ctx, v.getSuspectBlocks())
	return cmp.Or(layoutErr, v.scanner.verifyAllBlocks(ctx, v.scanner.budget.backgroundBytes, v.blockReader), v.diskCopy.verifyBlocks(ctx, func(int) bool { return true }))
}

// RequestScrub makes RunScrubLoop call Reverify soon.
func (v *Version) RequestScrub() {
	v.needsScrub.Store(true)
	v.repairs.ready.Notify()
}
