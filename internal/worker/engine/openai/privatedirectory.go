package openai

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// touchInterval is far below the days after which distributions delete temporary files.
const touchInterval = time.Hour

// createPrivateDirectory returns a directory of mode 0700 that has the vLLM plugin, or "" if none can be created.
func (s *server) createPrivateDirectory() string {
	directory, err := os.MkdirTemp("", "gulmora-engine-")
	if err == nil {
		s.cleanups = append(s.cleanups, func() { _ = os.RemoveAll(directory) }, preventExpiry(directory)) // It holds a few kilobytes.
		err = vllmplugin.Install(directory)
	}
	if err != nil {
		s.logger.Warn("the engine starts without the vLLM plugin", "error", err)
	}
	return directory
}

// preventExpiry protects directory from the periodic clean-up of temporary files, until stop is called.
// systemd-tmpfiles skips a locked directory. Its older versions and other programs compare only the files' times.
// Each measure backs up the other, so their errors are ignored.
func preventExpiry(directory string) (stop func()) {
	lock, err := os.Open(directory)
	if err == nil {
		_ = syscall.Flock(int(lock.Fd()), syscall.LOCK_SH)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for backoff.Sleep(ctx, touchInterval) == nil {
			_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
				_ = os.Chtimes(path, time.Now(), time.Now())
				return nil
			})
		}
	}()
	return func() {
		cancel()
		_ = lock.Close()
	}
}
