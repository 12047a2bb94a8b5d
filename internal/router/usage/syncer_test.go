package usage

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// writebackFixture is a log whose failed fsync zeroes the unsynced bytes, as the eviction of their pages would.
type writebackFixture struct {
	*recordLog
	path                 string
	isFailing, isHanging atomic.Bool
	lostCount, syncCount atomic.Int64
}

func startWritebackFixture(t *testing.T) *writebackFixture {
	f := &writebackFixture{path: filepath.Join(t.TempDir(), "usage.jsonl")}
	file := LogConfig{File: f.path, FileCount: 2}.openFile("")
	var syncedSize int64
	file.syncFile = func(synced *os.File) error {
		for f.isHanging.Load() {
			time.Sleep(time.Second)
		}
		f.syncCount.Add(1)
		info, err := synced.Stat()
		if err != nil || !f.isFailing.Load() {
			syncedSize = info.Size()
			return err
		}
		assert.NoError(t, os.Truncate(f.path, syncedSize))
		assert.NoError(t, os.Truncate(f.path, info.Size()))
		return syscall.EIO
	}
	f.recordLog = startLog(file, pki.Identity{}, slog.New(slog.DiscardHandler), func(recordCount int) { f.lostCount.Add(int64(recordCount)) })
	time.Sleep(syncInterval / 2) // No write coincides with an fsync.
	return f
}

// addRecord returns after the record's first fsync.
func (f *writebackFixture) addRecord(index int) {
	f.addRequest(&Request{ID: fmt.Sprint(index)})
	time.Sleep(syncInterval)
}

func TestRecordsOfAFailedFsyncAreReportedAndWrittenAgain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := startWritebackFixture(t)
		f.addRecord(0)
		f.isFailing.Store(true)
		f.addRecord(1)
		f.addRecord(2)
		time.Sleep(stallThreshold)
		assert.Equal(t, 2, f.countDelayedRecords())
		f.isFailing.Store(false)
		time.Sleep(syncInterval)
		assert.Zero(t, f.countDelayedRecords())
		f.addRecord(3)
		f.close()

		content, err := os.ReadFile(f.path)
		require.NoError(t, err)
		var requestIDs []string
		for line := range strings.Lines(string(content)) {
			require.True(t, gjson.Valid(line), "%q", line)
			requestIDs = append(requestIDs, gjson.Get(line, "request_id").Str)
		}
		require.Equal(t, []string{"0", "1", "2", "3"}, requestIDs)
		require.Zero(t, f.lostCount.Load())
	})
}

func TestRecordsOfAFailedFsyncAreCountedOnceTheyCannotBeWrittenAgain(t *testing.T) {
	for name, endRetries := range map[string]func(*testing.T, *writebackFixture){
		"shutdown": func(*testing.T, *writebackFixture) {},
		"truncation": func(t *testing.T, f *writebackFixture) {
			f.isFailing.Store(false)
			require.NoError(t, os.Truncate(f.path, 0))
			time.Sleep(syncInterval)
			f.addRecord(2)
			content, err := os.ReadFile(f.path)
			require.NoError(t, err)
			require.True(t, gjson.ValidBytes(content), "%q", content)
			require.Zero(t, f.countDelayedRecords())
		},
	} {
		bubble.Run(t, func(t *testing.T) {
			f := startWritebackFixture(t)
			f.isFailing.Store(true)
			f.addRecord(0)
			f.addRecord(1)
			endRetries(t, f)
			f.close()
			require.EqualValues(t, 2, f.lostCount.Load(), name)
		})
	}
}

func TestHungFsyncIsReported(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := startWritebackFixture(t)
		f.isHanging.Store(true)
		f.addRecord(0)
		time.Sleep(stallThreshold)
		assert.Zero(t, f.countDelayedRecords())
		time.Sleep(syncStallThreshold)
		assert.Equal(t, 1, f.countDelayedRecords())
		f.isHanging.Store(false)
		f.close()
	})
}

func TestFileThatACollectorHasMovedIsSynced(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := startWritebackFixture(t)
		<-f.addRequest(&Request{})
		require.NoError(t, os.Rename(f.path, f.path+".1"))
		time.Sleep(syncInterval)
		assert.EqualValues(t, 1, f.syncCount.Load())
		f.close()
	})
}
