package store

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path"
	"path/filepath"
	"sync"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// fileLayout keeps a version's directory equal to its manifest: the files, their sizes, and nothing else.
type fileLayout struct {
	files  *fileSet
	table  *blockTable
	faults *faultRecorder
	logger *slog.Logger

	// mutex serializes changes of the files' metadata. It is acquired before the table's.
	mutex    sync.Mutex
	isClosed bool
}

func (l *fileLayout) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.table.updateState(func() { l.table.closed = true })
}

// repair restores the manifest and the files' existence and sizes, and
// removes everything else. Blocks that were in a deleted file, or past the end of
// a truncated one, become missing, unless memory or the coded log has them.
func (l *fileLayout) repair(ctx context.Context) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return ErrClosed
	}
	return l.files.handles.useTransientSlot(func() error { return l.repairLocked(ctx) })
}

func (l *fileLayout) repairLocked(ctx context.Context) error {
	removalErr := l.removeForeignEntries()
	lostRanges, isIntact := l.files.findLostBlocks()
	var err error
	if !isIntact {
		for _, blocks := range lostRanges {
			l.markRangeLost(blocks)
		}
		err = l.files.createAll(ctx)
	}
	l.files.evictHandles()
	if err != nil {
		return l.faults.recordWriteError(err)
	}
	l.table.updateState(func() { l.table.durability.recordRepair(!isIntact, l.table.getUnwrittenBytesLocked()) })
	return removalErr
}

func (l *fileLayout) markRangeLost(blocks manifest.BlockRange) {
	cause := errors.New("the file was deleted or truncated")
	for index := blocks.Start; index < blocks.End; index++ {
		if !l.table.repeatWriteBack(index) && l.table.isWritten(index) {
			_ = l.faults.recordCorruption(index, cause)
		}
	}
}

// removeForeignEntries deletes what listForeignEntries returns. Engines select
// files by pattern, so an additional file changes the model.
func (l *fileLayout) removeForeignEntries() error {
	foreignPaths, err := l.files.listForeignEntries()
	if len(foreignPaths) > 0 {
		l.logger.Warn("removing entries that are not in the version's manifest", "first_path", foreignPaths[0], "entry_count", len(foreignPaths))
	}
	for _, foreignPath := range foreignPaths {
		err = errors.Join(err, l.files.fs.RemoveAll(foreignPath))
	}
	return err
}

// listExpectedEntries maps the path of everything that belongs in the files
// directory, itself included, to its type. Paths are relative to the version's
// directory.
func listExpectedEntries(m *manifest.Manifest) map[string]fs.FileMode {
	const regularFile fs.FileMode = 0
	entries := map[string]fs.FileMode{}
	for _, file := range m.Files() {
		filePath := path.Join(filesDirectoryName, file.Path)
		entries[filePath] = regularFile
		for parent := path.Dir(filePath); parent != "."; parent = path.Dir(parent) {
			entries[parent] = fs.ModeDir
		}
	}
	return entries
}

// listForeignEntries returns the paths in the files directory that the manifest
// lacks, or that have the wrong type. It follows no symbolic link.
func (f *fileSet) listForeignEntries() (foreignPaths []string, err error) {
	expected := listExpectedEntries(f.manifest)
	for queue := []string{"."}; len(queue) > 0; queue = queue[1:] {
		entries, err := f.fs.ReadDir(filepath.Join(f.directory, queue[0]))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			entryPath := path.Join(queue[0], entry.Name())
			expectedType, isExpected := expected[entryPath]
			switch {
			case !isExpected && queue[0] == ".": // No engine sees a sibling of the files directory.
			case !isExpected || entry.Type() != expectedType:
				foreignPaths = append(foreignPaths, filepath.Join(f.directory, entryPath))
			case entry.IsDir():
				queue = append(queue, entryPath)
			}
		}
	}
	return foreignPaths, nil
}
