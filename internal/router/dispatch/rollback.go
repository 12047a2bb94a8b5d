package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/traffic"
)

// recordRollbackLocked must run before desired replaces d.desired. A rollback is a return to the previous version.
func (d *Dispatcher) recordRollbackLocked(desired *controlv1.DesiredState) {
	switch controlapi.GetDigest(desired.GetCurrent()) {
	case controlapi.GetDigest(d.desired.GetCurrent()):
	case controlapi.GetDigest(d.desired.GetPrevious()):
		d.rolledBackDigest = controlapi.GetDigest(d.desired.GetCurrent())
	case d.rolledBackDigest:
		d.rolledBackDigest = core.Digest{}
	}
}

func (d *Dispatcher) getRolledBackDigest() core.Digest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.rolledBackDigest
}

// restartAfterRollback admits a request again if rolledBackDigest has not answered it, and its cohort has
// left that version. A release that hangs would otherwise block the client, and its worker's reload,
// until the engine's idle_timeout.
func (s *Stream) restartAfterRollback(rolledBackDigest core.Digest, now time.Time) {
	if s.state != stateStarting || s.phase != phaseEmpty || s.label.Digest != rolledBackDigest ||
		s.attempt.upstream.isPeer() || now.Sub(s.lastProgressAt) <= traffic.StallThreshold {
		return
	}
	if admission, err := s.dispatcher.lease.Admit(s.getCohort()); err == nil && admission.Digest != rolledBackDigest {
		s.abandonAttempt(retryRolledBack)
	}
}
