// Package shm keeps files in shared memory, under real paths that other processes can open.
// Many goroutines write one file at once, which no file system permits through write(2).
package shm

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	parentPath = "/dev/shm"
	// namePrefix is also in deploy/gulmora@.service.
	namePrefix = "gulmora-weights-"
	// The group may read the files, so that an engine can run as another user.
	directoryMode = 0o750
	// cleanerScript deletes the directory $0 when its input closes.
	cleanerScript = `trap '' HUP INT TERM; read -r _; exec rm -rf -- "$0"`
)

// Directory is a directory in shared memory that does not outlive this process. A child
// process deletes it when this one exits, however it does. If both are killed,
// RemoveOrphans deletes it.
type Directory struct {
	Path string
	// lock is the open directory, with an exclusive flock.
	lock         *os.File
	cleaner      *exec.Cmd
	cleanerInput io.Closer
}

// CreateDirectory creates an empty directory, whose name contains owner.
func CreateDirectory(owner string) (*Directory, error) {
	if err := checkSupport(); err != nil {
		return nil, err
	}
	d := &Directory{Path: filepath.Join(parentPath, namePrefix+owner+"-"+rand.Text())}
	d.cleaner = exec.Command("/bin/sh", "-c", cleanerScript, d.Path)
	// Its own session keeps the cleaner out of a signal to this process's group.
	d.cleaner.SysProcAttr, d.cleaner.Env = &syscall.SysProcAttr{Setsid: true}, []string{}
	var err error
	if d.cleanerInput, err = d.cleaner.StdinPipe(); err != nil {
		return nil, err
	}
	if err := d.cleaner.Start(); err != nil {
		return nil, fmt.Errorf("start the cleaner of %s: %w", d.Path, err)
	}
	if err = os.Mkdir(d.Path, directoryMode); err == nil {
		d.lock, err = lockDirectory(d.Path)
	}
	if err != nil {
		d.Remove()
		return nil, err
	}
	return d, nil
}

// Remove deletes the directory. A file's memory is free once no process has it open or mapped.
func (d *Directory) Remove() {
	_ = os.RemoveAll(d.Path) // After a failure the cleaner tries again, and then RemoveOrphans.
	_ = d.cleanerInput.Close()
	_ = d.cleaner.Wait()
	_ = d.lock.Close()
}

func lockDirectory(path string) (*os.File, error) {
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("flock %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// RemoveOrphans deletes the directories of owner whose process has ended.
func RemoveOrphans(owner string) {
	paths, _ := filepath.Glob(filepath.Join(parentPath, namePrefix+owner+"-*"))
	for _, path := range paths {
		// An empty directory may be between its creation and its lock.
		if entries, _ := os.ReadDir(path); len(entries) == 0 {
			continue
		}
		if lock, err := lockDirectory(path); err == nil {
			_ = os.RemoveAll(path) // It fails for the directory of another user.
			_ = lock.Close()
		}
	}
}
