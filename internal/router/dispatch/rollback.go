package dispatch

import (
	"bytes"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/traffic"
)

func isRolledBack(desired *controlv1.DesiredState, digest core.Digest) bool {
	return slices.ContainsFunc(desired.GetRolledBackDigests(), func(listed []byte) bool { return bytes.Equal(listed, digest[:]) })
}

func (d *Dispatcher) getDesiredState() *controlv1.DesiredState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.desired
}

// restartAfterRollback admits a request again if a rolled-back version has not answered it, and its cohort has
// left that version. A release that hangs would otherwise block the client, and its worker's reload,
// until the engine's idle_timeout.
func (s *Stream) restartAfterRollback(desired *controlv1.DesiredState, now time.Time) {
	if s.state != stateStarting || s.phase != phaseEmpty || !isRolledBack(desired, s.label.Digest) ||
		s.attempt.upstream.isPeer() || now.Sub(s.lastProgressAt) <= traffic.StallThreshold {
		return
	}
	if admission, err := s.dispatcher.lease.Admit(s.getCohort()); err == nil && admission.Digest != s.label.Digest {
		s.abandonAttempt(retryRolledBack)
	}
}
