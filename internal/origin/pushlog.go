package origin

import (
	"errors"
	"log/slog"
	"maps"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/model/store"
)

const (
	pushLogFileName      = "pushes.json"
	pushLogFormatVersion = 1
)

// pushLog orders pushes against tombstones across restarts. Without it, a
// lagging control node could make the origin delete content that was removed and
// then pushed again.
type pushLog struct {
	path string
	// logIndexes has the control log index at each stored version's latest push.
	logIndexes map[core.Digest]uint64
}

// loadPushLog returns an empty log if the file is absent or corrupt.
func loadPushLog(dataDirectory string, logger *slog.Logger) (*pushLog, error) {
	l := &pushLog{path: filepath.Join(dataDirectory, pushLogFileName), logIndexes: map[core.Digest]uint64{}}
	stored, err := statefile.Read[map[core.Digest]uint64](l.path, pushLogFormatVersion)
	if errors.Is(err, statefile.ErrCorrupt) {
		logger.Warn("push log is unusable, and the next push replaces it", "error", err)
		return l, nil
	}
	maps.Copy(l.logIndexes, stored)
	return l, err
}

// recordPush durably adds an entry, and drops those of versions that are no
// longer stored.
func (l *pushLog) recordPush(digest core.Digest, logIndex uint64, versions *store.Store) error {
	maps.DeleteFunc(l.logIndexes, func(recorded core.Digest, _ uint64) bool {
		_, isStored := versions.Lookup(recorded)
		return !isStored
	})
	l.logIndexes[digest] = max(l.logIndexes[digest], logIndex)
	return statefile.Write(l.path, pushLogFormatVersion, l.logIndexes)
}
