package keeper

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestNearRouterReleasesLater(t *testing.T) {
	for roundTripMilliseconds, expectedMilliseconds := range map[time.Duration]int64{0: 230, 80: 150, 250: 0} {
		bubble.Run(t, func(t *testing.T) {
			var scheduler releaseScheduler
			response := &controlv1.RenewResponse{ProcessingTime: durationpb.New(time.Second), LongestRoundTrip: durationpb.New(250 * time.Millisecond)}
			scheduler.recordRenewal(time.Second+roundTripMilliseconds*time.Millisecond, response)
			scheduler.recordRenewal(time.Minute, response)
			releasing := &controlv1.DesiredState{LogIndex: 5, Epoch: 2, Phase: controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING}
			start := time.Now()
			require.True(t, scheduler.deferState(releasing))
			require.False(t, scheduler.deferState(&controlv1.DesiredState{LogIndex: 6, Epoch: 2, Phase: controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE}))
			<-scheduler.due
			require.Equal(t, expectedMilliseconds, time.Since(start).Milliseconds())
			require.Same(t, releasing, scheduler.state)
			require.True(t, scheduler.deferState(&controlv1.DesiredState{LogIndex: 7, Epoch: 2, Phase: releasing.GetPhase(), ReleaseAttempt: 1}))
		})
	}
}
