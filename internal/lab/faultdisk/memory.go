package faultdisk

import "github.com/gulmora/gulmora/internal/file/shm"

// CreateMemoryFile implements disk.FS.
func (d *Disk) CreateMemoryFile(path string, size, groupBytes int64) (shm.File, error) {
	file, err := d.System.CreateMemoryFile(path, size, groupBytes)
	if err != nil {
		return nil, err
	}
	return faultyMemoryFile{File: file, disk: d}, nil
}

type faultyMemoryFile struct {
	shm.File
	disk *Disk
}

func (f faultyMemoryFile) WriteAt(data []byte, offset int64) (int, error) {
	faults := f.disk.getFaults()
	if faults.FullMemory {
		return 0, shm.ErrNoMemory
	}
	return f.File.WriteAt(faults.corruptData(data), offset)
}
