package openai

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

// linkDirectory holds the symbolic links through which servers read their versions.
// A swap only has to replace a link. Its name selects the engine's compile cache, whose key includes
// the model's path. Compiled code can have constants from the weights, so only starts on equal weights share a name.
type linkDirectory struct {
	path string

	mutex sync.Mutex
	// inUse is nil until the first link is created.
	inUse map[string]bool
}

func newLinkDirectory(dataDirectory string) *linkDirectory {
	return &linkDirectory{path: filepath.Join(dataDirectory, "engines")}
}

// createLink must be called between startGate.beginStart and endStart, when no server of an earlier worker is left.
func (d *linkDirectory) createLink(name, target string) (string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inUse == nil {
		d.inUse = map[string]bool{}
		_ = os.RemoveAll(d.path) // replaceLink reports a read-only disk.
	}
	var link string
	for index := 0; link == "" || d.inUse[link]; index++ {
		link = filepath.Join(d.path, fmt.Sprintf("%s-%d", name, index))
	}
	if err := replaceLink(link, target); err != nil {
		return "", err
	}
	d.inUse[link] = true
	return link, nil
}

func (d *linkDirectory) removeLink(link string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.inUse, link)
	_ = os.Remove(link) // The next createLink replaces it.
}

// replaceLink is atomic. The link is relative, so it also works in a container that mounts the data directory.
func replaceLink(link, target string) error {
	relativeTarget, err := filepath.Rel(filepath.Dir(link), target)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(link), 0o750); err != nil {
		return err
	}
	temporary := link + ".tmp"
	_ = os.Remove(temporary) // Symlink fails if it remains.
	if err := os.Symlink(relativeTarget, temporary); err != nil {
		return err
	}
	return os.Rename(temporary, link)
}
