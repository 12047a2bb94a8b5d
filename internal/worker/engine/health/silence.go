package health

import "time"

// Silence dates an engine's lack of output, to within a tenth of the stall timeout.
type Silence struct {
	// LastOutputAt is the first observation after the engine's last output, or zero.
	LastOutputAt time.Time
	// ProbeStartedAt is zero unless a probe is unanswered. No later request can have blocked it.
	ProbeStartedAt time.Time
}

// GetSilence is safe for concurrent use.
func (m *Monitor) GetSilence() (silence Silence) {
	if lastOutputAt := m.lastOutputAt.Load(); lastOutputAt != nil {
		silence.LastOutputAt = *lastOutputAt
	}
	if open := m.probe.Load(); open != nil {
		silence.ProbeStartedAt = open.startedAt
	}
	return silence
}
