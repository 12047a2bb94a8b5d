package launch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/gofrs/flock"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/origin"
)

const (
	// lockTimeout outlasts the exit of a killed predecessor.
	lockTimeout      = 3 * time.Second
	lockPollInterval = 20 * time.Millisecond
)

// lockDataDirectory keeps other nodes out of directory. Two would overwrite each other's records, and a
// worker deletes every version that it does not need. The lock is on the directory, so it works on a full disk.
func lockDataDirectory(ctx context.Context, directory string, role core.Role) (*flock.Flock, error) {
	if role == core.RoleWorker && origin.HasData(directory) {
		return nil, fmt.Errorf("data_dir %s has an origin's versions, which a worker would delete: give each node its own directory", directory)
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	// Any other error means that the file system cannot lock a directory, as NFS cannot.
	if _, err := lock.TryLockContext(ctx, lockPollInterval); errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("data_dir %s is in use by another running node: give each node its own directory", directory)
	}
	return lock, nil
}
