package origin

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	pushLogFileName      = "pushes.json"
	pushLogFormatVersion = 2
)

// pushPosition is a position in a control group's history. An ID is 0 if it is unknown.
type pushPosition struct {
	GroupID  uint64 `json:"group_id"`
	LeaderID uint64 `json:"leader_id"`
	LogIndex uint64 `json:"log_index"`
}

// precedes is false for positions of different groups, which have no order.
func (p pushPosition) precedes(other pushPosition) bool {
	return p.LogIndex < other.LogIndex && (p.GroupID == other.GroupID || p.GroupID == 0 || other.GroupID == 0)
}

func getPushPosition(state *controlv1.DesiredState) pushPosition {
	position := controlapi.GetPosition(nil, state)
	return pushPosition{GroupID: position.GetGroupId(), LeaderID: position.GetLeaderId(), LogIndex: position.GetLogIndex()}
}

// pushLog orders pushes and registrations against tombstones, across restarts. Without
// it, a lagging, restored or replaced control group could make the origin delete
// content that was removed and then pushed again.
type pushLog struct {
	path string

	mutex sync.Mutex
	// positions has the latest position at which each version was pushed, or was seen registered.
	positions map[core.Digest]pushPosition
	isDirty   bool
}

// HasData reports whether an origin has stored versions in dataDirectory.
func HasData(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, pushLogFileName))
	return err == nil
}

// loadPushLog returns an empty log if the file is absent or corrupt.
func loadPushLog(dataDirectory string, logger *slog.Logger) (*pushLog, error) {
	l := &pushLog{path: filepath.Join(dataDirectory, pushLogFileName), positions: map[core.Digest]pushPosition{}}
	if logIndexes, err := statefile.Read[map[core.Digest]uint64](l.path, 1); err == nil {
		for digest, logIndex := range logIndexes {
			l.positions[digest] = pushPosition{LogIndex: logIndex}
		}
		return l, nil
	}
	stored, err := statefile.Read[map[core.Digest]pushPosition](l.path, pushLogFormatVersion)
	if errors.Is(err, statefile.ErrCorrupt) {
		logger.Warn("push log is unusable, and the next write replaces it", "error", err)
		return l, nil
	}
	maps.Copy(l.positions, stored)
	return l, err
}

// recordPosition changes only the memory, until the next flush.
func (l *pushLog) recordPosition(digest core.Digest, position pushPosition) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if recorded, found := l.positions[digest]; !found || position != recorded && !position.precedes(recorded) {
		l.positions[digest], l.isDirty = position, true
	}
}

// isRemoved reports whether state has a tombstone that follows the version's position. It is false without a position.
func (l *pushLog) isRemoved(digest core.Digest, state *controlv1.DesiredState) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	recorded, found := l.positions[digest]
	position := &controlv1.HistoryPosition{GroupId: recorded.GroupID, LeaderId: recorded.LeaderID, LogIndex: recorded.LogIndex}
	return found && controlapi.IsRemovedAfter(state, digest, position)
}

// isAheadOf reports whether the version was pushed at a position that state has not reached.
func (l *pushLog) isAheadOf(digest core.Digest, state *controlv1.DesiredState) bool {
	return getPushPosition(state).precedes(l.getPosition(digest))
}

func (l *pushLog) getPosition(digest core.Digest) pushPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.positions[digest]
}

// dropEntries forgets the versions that match.
func (l *pushLog) dropEntries(matches func(core.Digest, pushPosition) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.positions, matches)
}

// flush makes the recorded positions durable. Calls must not be concurrent.
func (l *pushLog) flush() error {
	l.mutex.Lock()
	positions, isDirty := maps.Clone(l.positions), l.isDirty
	l.isDirty = false
	l.mutex.Unlock()
	if !isDirty {
		return nil
	}
	err := statefile.Write(l.path, pushLogFormatVersion, positions)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isDirty = l.isDirty || err != nil
	return err
}
