package keeper

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

type faultyFile struct {
	record        atomic.Pointer[controlv1.EpochRecord]
	writeDuration time.Duration
	isReadOnly    atomic.Bool
}

func (f *faultyFile) GetRecord() *controlv1.EpochRecord { return f.record.Load() }

func (f *faultyFile) Save(record *controlv1.EpochRecord) error {
	if f.isReadOnly.Load() {
		return errors.New("read-only file system")
	}
	if record != f.GetRecord() {
		time.Sleep(f.writeDuration)
	}
	f.record.Store(record)
	return nil
}

func startRecordWriter(t *testing.T, file *faultyFile) *recordWriter {
	writer := newRecordWriter(file, slog.New(slog.DiscardHandler))
	go writer.run(t.Context())
	return writer
}

func TestUnreservedEpochWaitsForItsWrite(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		file := &faultyFile{writeDuration: 100 * time.Millisecond}
		startRecordWriter(t, file).saveRecord(&controlv1.EpochRecord{HighestEpoch: 8}, maxWriteWait)
		require.EqualValues(t, 8, file.GetRecord().GetHighestEpoch())
	})
}

func TestSlowWritesDelayRenewalsOnceAndAreReported(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		file, start := &faultyFile{writeDuration: 40 * time.Second}, time.Now()
		writer := startRecordWriter(t, file)
		for epoch := range uint64(5) {
			writer.saveRecord(&controlv1.EpochRecord{HighestEpoch: epoch + 2}, maxWriteWait)
		}
		require.Equal(t, maxWriteWait, time.Since(start))
		time.Sleep(9 * time.Second)
		require.Equal(t, "a write of the epoch record has taken 10s", writer.describeFault())

		time.Sleep(2 * file.writeDuration)
		require.EqualValues(t, 6, file.GetRecord().GetHighestEpoch())
		require.Empty(t, writer.describeFault())
	})
}

func TestFailedWriteIsReportedAndRepeated(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		file := &faultyFile{}
		file.isReadOnly.Store(true)
		writer := startRecordWriter(t, file)
		writer.saveRecord(&controlv1.EpochRecord{HighestEpoch: 8}, maxWriteWait)
		require.Equal(t, "read-only file system", writer.describeFault())

		file.isReadOnly.Store(false)
		time.Sleep(2 * writeRetryDelay)
		require.EqualValues(t, 8, file.GetRecord().GetHighestEpoch())
		require.Empty(t, writer.describeFault())
	})
}
