package keeper

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	roundTripSampleCount = 8
	// releaseMargin keeps an error in the estimates from making a near router the last to acknowledge.
	releaseMargin = 20 * time.Millisecond
	// maxReleaseDelay keeps one router's bad link from using up the early activation timeout.
	maxReleaseDelay = 300 * time.Millisecond
)

// releaseScheduler shortens the pause of an early activation. The leader waits for
// the farthest router, so a nearer one keeps admitting for the difference of
// their round trips. To the protocol, that is only a delayed message.
type releaseScheduler struct {
	roundTrips       []time.Duration // The latest samples.
	longestRoundTrip time.Duration
	// The caller applies state when due fires.
	state *controlv1.DesiredState
	due   <-chan time.Time
}

func (s *releaseScheduler) recordRenewal(elapsed time.Duration, response *controlv1.RenewResponse) {
	s.roundTrips = append(s.roundTrips, elapsed-response.GetProcessingTime().AsDuration())
	s.roundTrips = s.roundTrips[max(len(s.roundTrips)-roundTripSampleCount, 0):]
	s.longestRoundTrip = response.GetLongestRoundTrip().AsDuration()
}

// getRoundTrip returns the smallest sample, which excludes handshakes and hedging.
func (s *releaseScheduler) getRoundTrip() time.Duration {
	if len(s.roundTrips) == 0 {
		return 0
	}
	return slices.Min(s.roundTrips)
}

func (s *releaseScheduler) getDelay() time.Duration {
	return min(s.longestRoundTrip-s.getRoundTrip()-releaseMargin, maxReleaseDelay)
}

// deferState reports whether the caller must leave desired until due fires.
func (s *releaseScheduler) deferState(desired *controlv1.DesiredState) bool {
	if desired.GetPhase() != controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING {
		return false
	}
	if cmp.Or(cmp.Compare(desired.GetEpoch(), s.state.GetEpoch()), cmp.Compare(desired.GetWaveIndex(), s.state.GetWaveIndex()),
		cmp.Compare(desired.GetReleaseAttempt(), s.state.GetReleaseAttempt())) > 0 {
		s.state, s.due = desired, time.After(s.getDelay())
	}
	return desired.GetLogIndex() == s.state.GetLogIndex()
}
