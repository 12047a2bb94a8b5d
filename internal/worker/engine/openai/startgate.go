package openai

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/node/subprocess"
)

// lockFileName is an empty file in the data directory.
const lockFileName = "engines.lock"

// startGate lets a server start only while no other is loading or exiting,
// including those of the worker's previous process. An engine sizes its cache
// from the GPU memory that is free at its start.
type startGate struct {
	lockPath string
	starting *semaphore.Weighted
	// stopping is read-locked by each server that is exiting.
	stopping sync.RWMutex

	mutex sync.Mutex
	// lockFile is open and locked while userCount, the starts and trees, is
	// positive. Each tree inherits the lock, and so keeps it if the worker is killed.
	lockFile  *os.File
	userCount int
}

func newStartGate(dataDirectory string) *startGate {
	return &startGate{lockPath: filepath.Join(dataDirectory, lockFileName), starting: semaphore.NewWeighted(1)}
}

// WaitForServers returns when every server process of the stopped worker that
// used dataDirectory has exited.
func WaitForServers(ctx context.Context, dataDirectory string) error {
	gate := newStartGate(dataDirectory)
	if _, err := os.Stat(gate.lockPath); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := gate.beginStart(ctx); err != nil {
		return err
	}
	gate.endStart()
	return nil
}

// beginStart waits for the gate. After success, the caller calls endStart once its server is ready or stopped.
func (g *startGate) beginStart(ctx context.Context) error {
	if err := g.starting.Acquire(ctx, 1); err != nil {
		return err
	}
	err := g.addUser()
	for errors.Is(err, syscall.EWOULDBLOCK) && backoff.Sleep(ctx, startPollInterval) == nil {
		err = g.addUser()
	}
	if err != nil {
		g.starting.Release(1)
	}
	return err
}

func (g *startGate) endStart() {
	g.removeUser()
	g.starting.Release(1)
}

func (g *startGate) startTree(options subprocess.TreeOptions) (*subprocess.Tree, error) {
	g.stopping.Lock()
	defer g.stopping.Unlock()
	options.HeldFiles = []*os.File{g.lockFile}
	tree, err := subprocess.StartTree(options)
	if err != nil {
		return nil, err
	}
	return tree, g.addUser()
}

func (g *startGate) stopTree(tree *subprocess.Tree, timeout time.Duration) {
	g.stopping.RLock()
	defer g.stopping.RUnlock()
	tree.Stop(timeout)
	g.removeUser()
}

func (g *startGate) addUser() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.userCount == 0 {
		// A read-only descriptor can be locked, and opens on a read-only disk.
		file, err := os.OpenFile(g.lockPath, os.O_CREATE|os.O_RDONLY, 0o600)
		if err != nil {
			return err
		}
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
			return errors.Join(fmt.Errorf("lock %s: %w", g.lockPath, err), file.Close())
		}
		g.lockFile = file
	}
	g.userCount++
	return nil
}

func (g *startGate) removeUser() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.userCount--; g.userCount == 0 {
		_ = g.lockFile.Close()
	}
}
