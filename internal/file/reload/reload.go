// Package reload keeps a value in step with the files that define it, so that
// keys and certificates rotate without a restart.
package reload

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// CheckInterval is the longest time for which Get ignores a changed file.
const CheckInterval = time.Second

// retryInterval is the time after which content that did not parse is parsed again. A certificate can become valid meanwhile.
const retryInterval = 10 * time.Second

// Value is the parsed content of some files. It is safe for concurrent use.
type Value[T any] struct {
	paths     []string
	parse     func(contents [][]byte) (T, error)
	createdAt time.Time
	current   atomic.Pointer[T]
	nextCheck atomic.Int64 // Nanoseconds after createdAt.

	// refreshing is set by the one call that reloads, which owns the fields below. Its context ends with the reload, or after CheckInterval.
	refreshing atomic.Pointer[context.Context]
	contents   [][]byte  // The last contents read, whether or not they parsed.
	failedAt   time.Time // Zero if contents parsed.
}

// Open reads the files at paths and passes their contents to parse, in order.
func Open[T any](parse func(contents [][]byte) (T, error), paths ...string) (*Value[T], error) {
	value := &Value[T]{paths: paths, parse: parse, createdAt: time.Now()}
	if err := value.refresh(); err != nil {
		return nil, err
	}
	return value, nil
}

// Get returns the latest value that parsed. A missing or invalid file is
// logged and leaves the previous value in force.
func (v *Value[T]) Get() T {
	if int64(time.Since(v.createdAt)) >= v.nextCheck.Load() {
		v.refreshOrWait()
	}
	return *v.current.Load()
}

// refreshOrWait limits its wait for a concurrent reload, so that a hung disk blocks only one call.
func (v *Value[T]) refreshOrWait() {
	ctx, cancel := context.WithTimeout(context.Background(), CheckInterval)
	defer cancel()
	if !v.refreshing.CompareAndSwap(nil, &ctx) {
		if concurrent := v.refreshing.Load(); concurrent != nil {
			<-(*concurrent).Done()
		}
		return
	}
	defer v.refreshing.Store(nil)
	if err := v.refresh(); err != nil {
		slog.Warn("reload failed; keeping the previous content", "error", err)
	}
}

func (v *Value[T]) refresh() error {
	nextCheck := time.Since(v.createdAt) + CheckInterval
	defer v.nextCheck.Store(int64(nextCheck)) // Until then, concurrent calls of Get wait.
	contents := make([][]byte, len(v.paths))
	for index, path := range v.paths {
		var err error
		if contents[index], err = os.ReadFile(path); err != nil {
			return err
		}
	}
	if slices.EqualFunc(contents, v.contents, bytes.Equal) && (v.failedAt.IsZero() || time.Since(v.failedAt) < retryInterval) {
		return nil
	}
	v.contents, v.failedAt = contents, time.Time{}
	parsed, err := v.parse(contents)
	if err != nil {
		v.failedAt = time.Now()
		return fmt.Errorf("%s: %w", strings.Join(v.paths, ", "), err)
	}
	v.current.Store(&parsed)
	return nil
}
