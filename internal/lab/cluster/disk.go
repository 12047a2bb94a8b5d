package cluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// corruptedBlockCount is the number of blocks that fault.CorruptFiles changes.
const corruptedBlockCount = 8

// snapshotDisk copies the data directory while the node is stopped, as a
// snapshot of its volume would.
func (m *machine) snapshotDisk() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process != nil {
		if err := m.process.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
	}
	return errors.Join(replaceDirectory(m.snapshotDirectory, m.node.DataDir), m.applyRunState())
}

func (m *machine) replaceDisk(state fault.DiskState) error {
	switch state {
	case fault.DiskErased:
		return os.RemoveAll(m.node.DataDir)
	case fault.DiskRestored:
		if _, err := os.Stat(m.snapshotDirectory); err != nil {
			return fmt.Errorf("a restored disk requires an earlier %s fault: %w", fault.SnapshotDisk, err)
		}
		return replaceDirectory(m.node.DataDir, m.snapshotDirectory)
	default:
		return nil
	}
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

func (c *Cluster) corruptVersion(node clusterfile.Node, name core.VersionName) error {
	version, exists := c.Operator.GetVersion(name)
	if !exists {
		return fmt.Errorf("the lab did not publish version %q", name)
	}
	if err := faultdisk.CorruptVersion(node.DataDir, version.Manifest.Digest(), corruptedBlockCount); err != nil {
		return fmt.Errorf("corrupt %s on %s: %w", name, node.Name, err)
	}
	return nil
}
