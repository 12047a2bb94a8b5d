package usage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// faultyFile fails past capacity bytes, as a full disk does, and takes delay for each write.
type faultyFile struct {
	mutex                sync.Mutex
	content              bytes.Buffer
	capacity, syncedSize int
	delay                time.Duration
}

func (f *faultyFile) Write(data []byte) (int, error) {
	time.Sleep(f.delay)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	size, _ := f.content.Write(data[:min(len(data), f.capacity-f.content.Len())])
	if size < len(data) {
		return size, syscall.ENOSPC
	}
	return size, nil
}

func (f *faultyFile) Sync() (lostCount int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.syncedSize = f.content.Len()
	return 0, nil
}

func (*faultyFile) Close() error { return nil }

func (f *faultyFile) setCapacity(capacity int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.capacity = capacity
}

// listSyncedIDs requires that each line is valid.
func (f *faultyFile) listSyncedIDs(t *testing.T) (requestIDs []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for line := range strings.Lines(f.content.String()[:f.syncedSize]) {
		require.True(t, gjson.Valid(line), line)
		requestIDs = append(requestIDs, gjson.Get(line, "request_id").Str)
	}
	return requestIDs
}

func startTestLog(file recordFile, lostCount *int) *recordLog {
	return startLog(file, pki.Identity{}, slog.New(slog.DiscardHandler), func(recordCount int) { *lostCount += recordCount })
}

func TestRecordsWaitForAFullDiskAndAreSynced(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		file, lostCount := &faultyFile{}, 0
		log := startTestLog(file, &lostCount)
		var requestIDs []string
		for _, capacity := range []int{0, 400, 400, 410, 1000, 1 << 20} {
			file.setCapacity(capacity)
			for range 10 {
				requestIDs = append(requestIDs, fmt.Sprint(len(requestIDs)))
				log.addRequest(&Request{ID: requestIDs[len(requestIDs)-1]})
			}
			time.Sleep(3 * syncInterval)
		}
		require.Equal(t, requestIDs, file.listSyncedIDs(t))
		require.Zero(t, log.countDelayedRecords())
		log.close()
		require.Zero(t, lostCount)
	})
}

func TestEveryRecordIsWrittenWholeOrCountedAsLost(t *testing.T) {
	slowtest.SkipIfShort(t)
	const recordCount = 70
	for _, capacity := range []int{0, 2 * maxUnwrittenSize} {
		bubble.Run(t, func(t *testing.T) {
			file, lostCount := &faultyFile{}, 0
			log := startTestLog(file, &lostCount)
			for range recordCount {
				log.addRequest(&Request{KeyName: strings.Repeat("a", maxUnwrittenSize/64)})
			}
			require.Equal(t, recordCount-64, lostCount)
			file.setCapacity(capacity)
			log.close()
			require.Equal(t, recordCount, len(file.listSyncedIDs(t))+lostCount)
		})
	}
}

func TestStalledDiskDelaysOnlyTheFirstResponses(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		file, lostCount, startedAt := &faultyFile{capacity: 1 << 20, delay: stallThreshold + time.Second}, 0, time.Now()
		log := startTestLog(file, &lostCount)
		<-log.addRequest(&Request{ID: "first"})
		require.Equal(t, writeTimeout, time.Since(startedAt))
		require.Nil(t, log.addRequest(&Request{ID: "second"}))
		time.Sleep(stallThreshold)
		require.Equal(t, 2, log.countDelayedRecords())
		log.close()
		require.Equal(t, []string{"first", "second"}, file.listSyncedIDs(t))
	})
}

func TestPartialLineOfAnEarlierProcessCorruptsNoRecord(t *testing.T) {
	for earlier, expected := range map[string]string{"": "{}\n", "{}\n": "{}\n{}\n", `{"a`: "{\"a\n{}\n"} {
		path := filepath.Join(t.TempDir(), "usage.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(earlier), 0o600))
		file := LogConfig{File: path, FileCount: 2}.openFile("")
		_, err := file.Write([]byte("{}\n"))
		require.NoError(t, err)
		_, err = file.Sync()
		require.NoError(t, err)
		require.NoError(t, file.Close())
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}

func TestCloseCountsTheRecordsThatAHungDiskDoesNotTake(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		file, lostCount, startedAt := &faultyFile{capacity: 1 << 20, delay: time.Hour}, 0, time.Now()
		log := startTestLog(file, &lostCount)
		log.addRequest(&Request{})
		log.close()
		require.Less(t, time.Since(startedAt), time.Minute)
		require.Equal(t, 1, lostCount)
		time.Sleep(file.delay)
	})
}

func TestRecordsReachThePathAfterACollectorHasTakenTheFile(t *testing.T) {
	for name, collect := range map[string]func(path string) error{
		"delete":   os.Remove,
		"truncate": func(path string) error { return os.Truncate(path, 0) },
		"replace": func(path string) error {
			return errors.Join(os.Rename(path, path+".1"), os.WriteFile(path, nil, 0o600))
		},
	} {
		path := filepath.Join(t.TempDir(), "usage.jsonl")
		file := LogConfig{File: path, FileCount: 2}.openFile("")
		for index := range 3 {
			line := fmt.Sprintln(index)
			_, err := file.Write([]byte(line))
			require.NoError(t, err, name)
			content, err := os.ReadFile(path)
			require.NoError(t, err, name)
			require.Equal(t, line, string(content), name)
			require.NoError(t, collect(path))
		}
		require.NoError(t, file.Close())
	}
}
