package streamlink

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/net/rawsocket"
)

// A Session whose load is 0 only answers frames, which its Client sends every
// pingInterval. Otherwise the Session sends one at least every
// busyHeartbeatInterval, and the Client at least every busyPingInterval.
// An idle worker thus wakes once a second (journal/worker-link.md).
const (
	pingInterval          = time.Second
	busyPingInterval      = 5 * time.Second
	busyHeartbeatInterval = 250 * time.Millisecond
	// Heartbeats fall on multiples of heartbeatAlignment, so that those of workers
	// with synchronized clocks wake a router once.
	heartbeatAlignment = busyHeartbeatInterval / 5
	// catchUpDuration is how long after a stall this end may still read what arrived during it.
	catchUpDuration = 500 * time.Millisecond
)

// computeHeartbeatDelay returns at most busyHeartbeatInterval, with any wall clock.
func computeHeartbeatDelay(now time.Time) time.Duration {
	return now.Add(busyHeartbeatInterval).Truncate(heartbeatAlignment).Sub(now)
}

// liveness configures one end's failure detector.
type liveness struct {
	checkInterval  time.Duration
	silenceTimeout time.Duration
	sendsPings     bool
}

// SinceLastReceive bounds the age of what this end knows of the peer: it is the time since it last read bytes, or since
// the start of its own stall, if those bytes may have waited through one. A failure detector uses GetSilence.
func (l *link) SinceLastReceive() time.Duration {
	readAt := l.source.getLastReadTime()
	if stallStart, hasStalled := l.clock.FindStallStart(readAt.Add(-catchUpDuration), readAt); hasStalled {
		return time.Since(stallStart)
	}
	return time.Since(readAt)
}

// GetSilence returns the time for which this end was ready to read and the peer sent nothing.
func (l *link) GetSilence() time.Duration {
	if rawsocket.PeekInput(l.conn) == rawsocket.InputUnread {
		return 0
	}
	offset := l.source.readStartOffset.Load()
	if offset == betweenReads {
		return 0
	}
	return l.clock.Since(l.source.createdAt.Add(time.Duration(offset)))
}

// IsSilent reports whether GetSilence exceeds timeout, plus the longer heartbeat interval
// of a peer whose load is 0. It makes no system call for a peer that has sent in time.
func (l *link) IsSilent(now time.Time, timeout time.Duration) bool {
	timeout += l.getIdleAllowance()
	return now.Sub(l.source.getLastReadTime()) > timeout && l.GetSilence() > timeout
}

func (l *link) getIdleAllowance() time.Duration {
	if l.peerLoad.Load() > 0 {
		return 0
	}
	return pingInterval - busyHeartbeatInterval
}

func (l *link) sendHeartbeat() {
	l.heartbeatDue.Store(true)
	l.flushSignal.Notify()
}

// monitorPeer returns when the link must close.
func (l *link) monitorPeer(ctx context.Context) error {
	interval := l.liveness.checkInterval
	var sincePing, sinceWrite time.Duration
	for {
		// Checks and pings fall on multiples of their interval, so that one
		// wake-up serves all links of a process. Any wall clock keeps the delay
		// between 0.5 and 1.5 intervals.
		now := time.Now()
		checkTime := now.Round(interval).Add(interval)
		l.clock.Tick(checkTime.Sub(now))
		if l.IsSilent(now, l.liveness.silenceTimeout) {
			return fmt.Errorf("%w for %v", ErrPeerSilent, l.SinceLastReceive().Round(time.Millisecond))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-l.closed:
			return l.closeCause
		case <-time.After(checkTime.Sub(now)):
		}
		sincePing += interval
		sinceWrite += interval
		hasWritten := l.hasWritten.Swap(false)
		if hasWritten {
			sinceWrite = interval
		}
		isPingDue := sincePing >= pingInterval || checkTime.Equal(checkTime.Truncate(pingInterval))
		// Pings to all busy workers at once would delay their tokens.
		if l.liveness.sendsPings && isPingDue && (l.peerLoad.Load() == 0 || sinceWrite >= busyPingInterval-pingInterval) {
			sincePing = 0
			l.sendHeartbeat()
		}
	}
}

// activityReader records when bytes last arrived, so that a large frame on a
// slow network is not mistaken for silence.
type activityReader struct {
	reader    io.Reader
	createdAt time.Time
	// lastReadOffset is in nanoseconds after createdAt.
	lastReadOffset atomic.Int64
	// readStartOffset is likewise the start of the pending Read, or betweenReads.
	readStartOffset atomic.Int64
}

// betweenReads means that this end processes a frame, and so cannot see bytes arrive.
const betweenReads = -1

func (r *activityReader) getLastReadTime() time.Time {
	return r.createdAt.Add(time.Duration(r.lastReadOffset.Load()))
}

func (r *activityReader) Read(buffer []byte) (int, error) {
	r.readStartOffset.Store(int64(time.Since(r.createdAt)))
	byteCount, err := r.reader.Read(buffer)
	r.readStartOffset.Store(betweenReads)
	if byteCount > 0 {
		r.lastReadOffset.Store(int64(time.Since(r.createdAt)))
	}
	return byteCount, err
}
