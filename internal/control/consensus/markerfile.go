package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// sharedMemoryDirectory is a tmpfs on Linux.
const sharedMemoryDirectory = "/dev/shm"

// tmpfsMagic is the file system type that statfs(2) reports for tmpfs.
const tmpfsMagic = 0x01021994

var markerSize = binary.Size(Marker{})

// markerFile is the production MarkerStore. The file has the Marker, and then the path of its data directory.
type markerFile struct{ *os.File }

// openMarkerFile requires that the caller has locked the database in dataDirectory.
func openMarkerFile(memoryDirectory, dataDirectory string) (markerFile, error) {
	dataDirectory, err := filepath.Abs(dataDirectory)
	if err != nil {
		return markerFile{}, err
	}
	directory := filepath.Join(memoryDirectory, fmt.Sprint("gulmora-markers-", os.Getuid()))
	if err := createMarkerDirectory(directory); err != nil {
		return markerFile{}, err
	}
	removeOrphanedMarkers(directory)
	file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("%x", sha256.Sum256([]byte(dataDirectory)))), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return markerFile{}, err
	}
	if _, err := file.WriteAt([]byte(dataDirectory), int64(markerSize)); err != nil {
		return markerFile{}, errors.Join(err, file.Close())
	}
	return markerFile{file}, nil
}

// createMarkerDirectory fails unless path is in memory and only this user can write to it.
func createMarkerDirectory(path string) error {
	var fileSystem syscall.Statfs_t
	if err := syscall.Statfs(filepath.Dir(path), &fileSystem); err != nil || fileSystem.Type != tmpfsMagic {
		return errors.Join(fmt.Errorf("%s is not a tmpfs", filepath.Dir(path)), err)
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Getuid() || !info.IsDir() || info.Mode().Perm() != 0o700 {
		return fmt.Errorf("%s has owner %d and mode %v, expected a directory with owner %d and mode 0700", path, owner, info.Mode(), os.Getuid())
	}
	return nil
}

// removeOrphanedMarkers frees the memory of markers whose data directories were deleted, as those of a lab are.
func removeOrphanedMarkers(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		content, _ := os.ReadFile(path)
		if len(content) <= markerSize {
			continue
		}
		if _, err := os.Stat(string(content[markerSize:])); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path)
		}
	}
}

// LoadMarker returns the zero Marker if the file cannot be read.
func (f markerFile) LoadMarker() (marker Marker) {
	_ = binary.Read(io.NewSectionReader(f, 0, int64(markerSize)), binary.BigEndian, &marker)
	return marker
}

func (f markerFile) SaveMarker(marker Marker) error {
	return binary.Write(io.NewOffsetWriter(f, 0), binary.BigEndian, marker)
}
