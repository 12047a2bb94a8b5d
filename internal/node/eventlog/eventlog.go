// Package eventlog records a node's latest changes of state, from which `gulmora rollout timeline` explains a rollout.
// Nothing else depends on them, so a crash may lose the last seconds, and a damaged file all of them.
package eventlog

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/file/statefile"
)

const (
	fileName      = "events.json"
	formatVersion = 1
	// maxEventCount is about a hundred rollouts of a worker.
	maxEventCount = 1000
	// writeDelay lets the events of a cutover share one fsync.
	writeDelay = 5 * time.Second
	// blockSize is the unit of getrusage's counts of input and output.
	blockSize = 512
)

// State is what a node does about a subject.
type State string

const (
	// StateStarted has no subject, and ends every earlier state.
	StateStarted State = "started"
	// StateIdle ends a router's queue, a rollout's stall, or a worker's need for a version.
	StateIdle State = "idle"
	// StateQueueing has the subject QueueSubject.
	StateQueueing State = "queueing"
	// StateStalled is recorded by the leader. Its subject is the rollout's ID.
	StateStalled State = "stalled"
)

// The states of a worker. Their subject is a version's name.
const (
	StateFetching State = "fetching"
	// StateVerified waits for the planner.
	StateVerified State = "verified"
	// StateDraining waits for the streams of another version.
	StateDraining State = "draining"
	StateLoading  State = "loading"
	// StateConfirming waits for the reference table.
	StateConfirming State = "confirming"
	StateAsleep     State = "asleep"
	StateReady      State = "ready"
	StateFailed     State = "failed"
)

// QueueSubject is the subject of a router's events.
const QueueSubject = "queue"

// Event is the beginning of a state.
type Event struct {
	Time    time.Time `json:"time"`
	Subject string    `json:"subject,omitempty"`
	State   State     `json:"state"`
	// Reason explains StateFailed or StateStalled.
	Reason string `json:"reason,omitempty"`
	// PeakLength is that of the queue which StateIdle ends.
	PeakLength int `json:"peak_length,omitempty"`
	// CPUSeconds and DiskBytes are the totals of the node's process, without its engines.
	CPUSeconds float64 `json:"cpu_seconds"`
	DiskBytes  int64   `json:"disk_bytes"`
}

// Log is safe for concurrent use.
type Log struct {
	path    string
	logger  *slog.Logger
	changed wakeup.Signal

	mutex  sync.Mutex
	events []Event
}

// Open reads the events in dataDirectory, and records StateStarted.
func Open(dataDirectory string, logger *slog.Logger) *Log {
	log := &Log{path: filepath.Join(dataDirectory, fileName), logger: logger, changed: wakeup.NewSignal()}
	stored, err := statefile.Read[[]Event](log.path, formatVersion)
	if err != nil {
		logger.Warn("cannot read the events of earlier rollouts", "path", log.path, "error", err)
		stored = nil
	}
	log.events = stored
	log.appendLocked(Event{State: StateStarted})
	return log
}

// Record adds the time and the totals to event. It ignores an event whose subject is already in that state; a new subject is in StateIdle.
func (l *Log) Record(event Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := StateIdle
	for _, earlier := range slices.Backward(l.events) {
		if earlier.State == StateStarted {
			break
		}
		if earlier.Subject == event.Subject {
			state = earlier.State
			break
		}
	}
	if state != event.State {
		l.appendLocked(event)
		l.changed.Notify()
	}
}

func (l *Log) appendLocked(event Event) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	event.Time, event.DiskBytes = time.Now().UTC(), (usage.Inblock+usage.Oublock)*blockSize
	event.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	l.events = append(l.events[max(len(l.events)+1-maxEventCount, 0):], event)
}

// ListEvents returns the events from since to until, after the latest earlier one of each subject.
func (l *Log) ListEvents(since, until time.Time) (events []Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.events {
		if event.Time.Before(since) {
			events = slices.DeleteFunc(events, func(earlier Event) bool { return earlier.Subject == event.Subject || event.State == StateStarted })
		}
		if !event.Time.After(until) {
			events = append(events, event)
		}
	}
	return events
}

// Run stores the events until ctx ends.
func (l *Log) Run(ctx context.Context) {
	l.changed.Serve(ctx, time.Minute, func() error {
		_ = backoff.Sleep(ctx, writeDelay) // A shutdown writes at once.
		l.mutex.Lock()
		events := slices.Clone(l.events)
		l.mutex.Unlock()
		return statefile.Write(l.path, formatVersion, events)
	}, func(err error) { l.logger.Warn("cannot store the events of rollouts", "path", l.path, "error", err) })
}
