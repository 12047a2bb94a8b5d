package origin

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/file/disk"
)

const refillMarkerFileName = "refilling"

// refillMarker is set from a start with an empty disk until the origin has what every other one lists. It outlasts restarts.
type refillMarker struct {
	path  string
	isSet atomic.Bool
}

// openRefillMarker returns a usable marker also with an error, so that an origin can start on a full disk.
func openRefillMarker(dataDirectory string, isEmpty bool) (*refillMarker, error) {
	marker := &refillMarker{path: filepath.Join(dataDirectory, refillMarkerFileName)}
	_, err := os.Stat(marker.path)
	marker.isSet.Store(isEmpty || !errors.Is(err, fs.ErrNotExist))
	if isEmpty {
		return marker, disk.ReplaceFile(disk.System{}, marker.path, nil)
	}
	return marker, nil
}

// clear ignores an error, because a file that remains only makes the next start wait for the other origins.
func (m *refillMarker) clear() {
	if m.isSet.Swap(false) {
		_ = os.Remove(m.path)
	}
}
