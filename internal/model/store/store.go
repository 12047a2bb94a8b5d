package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	versionsDirectoryName = "versions"
	filesDirectoryName    = "files"
	manifestFileName      = "manifest"

	// maxReadConcurrency and maxReadBufferBytes limit the scans of all versions
	// together, and each call of ReadPieces.
	maxReadConcurrency = 16
	maxReadBufferBytes = 4 * manifest.MaxBlockSize
)

var (
	// ErrCorrupt means that data does not match its digest in the manifest.
	ErrCorrupt = errors.New("data does not match its digest")
	// ErrNoSpace means that the disk or the quota cannot hold a version.
	ErrNoSpace = disk.ErrNoSpace
	// ErrClosed means that the version was removed or the store was closed.
	ErrClosed = errors.New("version is removed or its store is closed")
)

// Options configure a Store. The zero value is the real disk with no quota.
type Options struct {
	FS disk.FS
	// QuotaBytes limits GetUsedBytes; 0 is no limit.
	QuotaBytes int64
	Logger     *slog.Logger
}

// Store is the set of versions in a data directory. It is safe for concurrent
// use.
type Store struct {
	options   Options
	directory string
	scans     *scanBudget
	handles   *handleCache
	repairs   *repairQueue
	sharing   sharingMeter
	counters  counters
	memory    MemoryOptions
	// canLogBlocks is set by EnableCodedLogs.
	canLogBlocks     func() bool
	handleCodedBlock func(v *Version, index int, base core.Digest, coded *io.SectionReader)

	// changeMutex serializes Stage, Remove and Close, which do I/O. It is
	// acquired before mutex.
	changeMutex sync.Mutex
	closed      bool
	deletions   sync.WaitGroup
	unreadable  []core.Digest
	// scratch is nil, or the open file that may grow to scratchBytes.
	scratch      disk.File
	scratchBytes int64

	// baseMutex makes the creation of a coded log atomic with respect to the removal of its base.
	baseMutex sync.Mutex

	mutex    sync.RWMutex
	versions map[core.Digest]*Version
}

// Open loads the versions under dataDirectory and starts to rehash them. It
// succeeds on a full disk.
func Open(dataDirectory string, options Options) (*Store, error) {
	if options.FS == nil {
		options.FS = disk.System{}
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		options:          options,
		directory:        filepath.Join(dataDirectory, versionsDirectoryName),
		scans:            newScanBudget(),
		handles:          newHandleCache(),
		repairs:          &repairQueue{ready: wakeup.NewSignal()},
		counters:         newCounters(),
		canLogBlocks:     func() bool { return false },
		handleCodedBlock: func(*Version, int, core.Digest, *io.SectionReader) {},
		versions:         map[core.Digest]*Version{},
	}
	digests, err := s.ListDigests()
	if err != nil {
		return nil, err
	}
	s.resumeDeletions()
	for _, digest := range digests {
		if err := s.openVersion(digest); err != nil {
			// The files stay: Stage rehashes them when a peer supplies the manifest.
			options.Logger.Warn("stored manifest is unusable", "digest", digest, "error", err)
			if isReadFailure(err) {
				s.unreadable = append(s.unreadable, digest)
			}
		}
	}
	return s, nil
}

func (s *Store) openVersion(digest core.Digest) error {
	m, err := readManifest(s.options.FS, s.getVersionDirectory(digest), digest)
	if err != nil {
		return err
	}
	version := newVersion(s, m)
	_ = os.Remove(filepath.Join(version.files.directory, memoryLinkName)) // Nothing follows a link that remains.
	version.start(true, nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.versions[digest] = version
	return nil
}

// isReadFailure is false for a manifest that is absent or corrupt, which another read does not change.
func isReadFailure(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !errors.Is(err, fs.ErrNotExist)
}

// RetryUnreadable opens the versions whose manifest Open failed to read, and returns those that fail again.
func (s *Store) RetryUnreadable() []core.Digest {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	s.unreadable = slices.DeleteFunc(s.unreadable, func(digest core.Digest) bool {
		_, isStaged := s.Lookup(digest)
		return isStaged || !s.closed && !isReadFailure(s.openVersion(digest))
	})
	return slices.Clone(s.unreadable)
}

// InspectVersion returns a stored version's manifest and the directory of its
// files on the disk, without opening the store or verifying the files.
func InspectVersion(dataDirectory string, digest core.Digest) (m *manifest.Manifest, filesDirectory string, err error) {
	versionDirectory := filepath.Join(dataDirectory, versionsDirectoryName, digest.String())
	m, err = readManifest(disk.System{}, versionDirectory, digest)
	return m, filepath.Join(versionDirectory, filesDirectoryName), err
}

// FindMemoryDirectory returns the directory of the files of a version's memory copy, without opening the store.
func FindMemoryDirectory(dataDirectory string, digest core.Digest) (directory string, found bool) {
	directory, err := os.Readlink(filepath.Join(dataDirectory, versionsDirectoryName, digest.String(), memoryLinkName))
	if err != nil || !filepath.IsAbs(directory) {
		return "", false
	}
	_, err = os.Stat(directory)
	return directory, err == nil
}

func getReadConcurrency(bufferBytes int) int {
	return min(runtime.GOMAXPROCS(0), maxReadConcurrency, max(maxReadBufferBytes/bufferBytes, 1))
}

func (s *Store) getVersionDirectory(digest core.Digest) string {
	return filepath.Join(s.directory, digest.String())
}

// ListDigests returns the digests of List, and of the directories on disk that
// have no usable manifest.
func (s *Store) ListDigests() ([]core.Digest, error) {
	entries, err := s.options.FS.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list stored versions: %w", err)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	digests := slices.Collect(maps.Keys(s.versions))
	for _, entry := range entries {
		if digest, err := core.ParseDigest(entry.Name()); err == nil && s.versions[digest] == nil {
			digests = append(digests, digest)
		}
	}
	return digests, nil
}

func readManifest(fileSystem disk.FS, versionDirectory string, digest core.Digest) (*manifest.Manifest, error) {
	encoded, err := disk.ReadFile(fileSystem, filepath.Join(versionDirectory, manifestFileName), manifest.MaxEncodedSize)
	if err != nil {
		return nil, err
	}
	return manifest.Decode(encoded, digest)
}

// Lookup returns a version that was staged or found on disk.
func (s *Store) Lookup(digest core.Digest) (*Version, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	version, found := s.versions[digest]
	return version, found
}

// List returns all versions, complete or not, in no particular order.
func (s *Store) List() []*Version {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.versions))
}

// Stage returns the version with the digest, and creates its files if it is new.
// It retains encodedManifest. The error matches ErrNoSpace if the version does
// not fit, and manifest.ErrDigestMismatch if encodedManifest is wrong.
func (s *Store) Stage(ctx context.Context, digest core.Digest, encodedManifest []byte) (*Version, error) {
	m, err := manifest.Decode(encodedManifest, digest)
	if err != nil {
		return nil, err
	}
	// The reservation may wait for the removal of another version, so it precedes the lock.
	releaseMemory := s.reserveMemory(ctx, m)
	defer func() {
		if releaseMemory != nil {
			releaseMemory()
		}
	}()
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	if s.closed {
		return nil, ErrClosed
	}
	if version, found := s.Lookup(digest); found {
		return version, nil
	}
	version := newVersion(s, m)
	_, err = s.options.FS.Stat(version.Directory())
	hasFiles := !errors.Is(err, fs.ErrNotExist)
	plan := planReuse(m, s.List(), func() bool { return disk.CanClone(s.options.FS, s.directory) })
	if err := s.allocateVersion(ctx, version, hasFiles, plan); err != nil {
		return nil, fmt.Errorf("stage version %s: %w", digest.Short(), classifyError(err))
	}
	if !hasFiles && releaseMemory != nil {
		version.createMemoryCopy(s.memory, releaseMemory)
		releaseMemory = nil
	}
	version.start(hasFiles, plan)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.versions[digest] = version
	return version, nil
}

// allocateVersion checks the space and creates the files. A failure leaves no
// new directory behind, and never deletes files that existed.
func (s *Store) allocateVersion(ctx context.Context, version *Version, hasFiles bool, plan reusePlan) error {
	version.reservation.plannedSharedBytes.Store(plan.countSharedBytes(version.manifest))
	neededBytes := version.manifest.TotalBytes() - version.reservation.plannedSharedBytes.Load()
	if err := s.options.FS.MkdirAll(s.directory); err != nil {
		return err
	}
	if err := s.checkSpace(neededBytes, hasFiles); err != nil {
		return err
	}
	if hasFiles {
		return version.layout.repair(ctx)
	}
	version.reservation.unreservedBytes.Store(neededBytes)
	plan.createLinks(version.files)
	if err := version.files.createAll(ctx); err != nil {
		return errors.Join(err, s.options.FS.RemoveAll(version.files.directory))
	}
	return nil
}

// Remove deletes a version, if it exists. The methods of its Version then
// return ErrClosed. The error matches ErrInUse if it cannot be deleted yet.
func (s *Store) Remove(digest core.Digest) error {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	if s.closed {
		return ErrClosed
	}
	version, found := s.Lookup(digest)
	if err := s.forgetVersion(digest); err != nil {
		return fmt.Errorf("remove version %s: %w", digest.Short(), err)
	}
	if found {
		s.closeVersion(version)
		s.options.Logger.Info("removing stored version", "digest", digest)
	}
	if err := s.removeDirectory(s.getVersionDirectory(digest)); err != nil {
		return fmt.Errorf("remove version %s: %w", digest.Short(), err)
	}
	return nil
}

// closeVersion frees the memory in the background, because that takes seconds with small pages.
func (s *Store) closeVersion(version *Version) {
	version.close()
	if version.memoryCopy != nil {
		s.deletions.Go(version.memoryCopy.close)
	}
}

// RemoveExcept deletes every version on disk whose digest is not in keep.
func (s *Store) RemoveExcept(keep ...core.Digest) error {
	digests, err := s.ListDigests()
	for _, digest := range digests {
		if !slices.Contains(keep, digest) {
			err = errors.Join(err, s.Remove(digest))
		}
	}
	return err
}

// Close stops the background work and closes all files.
func (s *Store) Close() {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	s.closed = true
	for _, version := range s.List() {
		s.closeVersion(version)
	}
	s.closeScratchFileLocked()
	s.deletions.Wait()
}
