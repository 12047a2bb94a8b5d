package usage

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

const (
	retentionInterval = 10 * time.Second
	// reservedSize stays free for the router's other files, and for the records of one retentionInterval.
	reservedSize = 512 << 20
	// minRotatedCount files are kept even on a disk that other data has filled.
	minRotatedCount = 9
	// warningHorizon is how long before the first deletion operators learn of it, at the recent rate of records.
	warningHorizon = 6 * time.Hour
	// rateMemory is the time constant of that rate, so that a burst raises no warning.
	rateMemory = 5 * time.Minute
)

// retention deletes the oldest rotated files of a log, but only once its disk has no room.
type retention struct {
	path         string
	getFreeBytes func(directory string) (int64, error)
	// takeWrittenSize returns the bytes written since its previous call.
	takeWrittenSize func() int64
	logger          *slog.Logger

	bytesPerSecond float64
	isDiskFilling  atomic.Bool
}

func (r *retention) run(ctx context.Context) {
	for ; ctx.Err() == nil; _ = backoff.Sleep(ctx, retentionInterval) {
		// The directory exists from the first record on.
		if err := r.checkDisk(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			r.logger.Error("free space for usage records not checked", "error", err)
		}
	}
}

func (r *retention) checkDisk() error {
	r.bytesPerSecond += (float64(r.takeWrittenSize()) - r.bytesPerSecond*retentionInterval.Seconds()) / rateMemory.Seconds()
	freeSize, err := r.getFreeBytes(filepath.Dir(r.path))
	if err != nil {
		return err
	}
	r.isDiskFilling.Store(float64(freeSize) < 2*reservedSize+r.bytesPerSecond*warningHorizon.Seconds())
	if freeSize >= reservedSize {
		return nil
	}
	rotated, err := r.listRotatedFiles()
	// A deleted file that a collector has open frees its space later, so the free space is not read again.
	for ; err == nil && freeSize < reservedSize && len(rotated) > minRotatedCount; rotated = rotated[1:] {
		if err = os.Remove(rotated[0]); err == nil {
			freeSize += fileSizeMiB << 20
			r.logger.Error("usage records deleted, because the disk is full", "file", rotated[0])
		}
	}
	return err
}

// listRotatedFiles returns the paths, oldest first.
func (r *retention) listRotatedFiles() (paths []string, err error) {
	directory, name := filepath.Split(r.path)
	extension := filepath.Ext(name)
	pattern := regexp.MustCompile(`^` + regexp.QuoteMeta(strings.TrimSuffix(name, extension)) + `-\d{4}-\d\d-\d\dT[\d.-]+-size(_\d+)?` + regexp.QuoteMeta(extension) + `$`)
	entries, err := os.ReadDir(filepath.Clean(directory))
	for _, entry := range entries {
		if pattern.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}
