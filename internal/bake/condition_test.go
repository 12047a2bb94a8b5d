package bake

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestOnlyAnAbnormalVersionIsReportedOutsideABake(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify     func(*modelRequest)
		isAbnormal bool
	}{
		"healthy": {func(*modelRequest) {}, false},
		"hung":    {func(r *modelRequest) { r.firstTokenTicks = infiniteTickCount }, true},
		"slow":    {func(r *modelRequest) { r.intervalTicks = 5 }, true},
	} {
		fleet := modelFleet{modify: func(r *modelRequest, _ *rand.Rand) {
			if r.isCandidate {
				testCase.modify(r)
			}
		}}
		fleet.runBake(0)
		recorder := fleet.recorders[0]
		require.Empty(t, recorder.ListReportedSamples(&controlv1.DesiredState{}), name)
		require.NotEmpty(t, recorder.ListReportedSamples(&controlv1.DesiredState{Baking: true}), name)
		require.Equal(t, testCase.isAbnormal, len(recorder.ListReportedSamples(&controlv1.DesiredState{Target: &controlv1.Version{}})) > 0, name)
	}
}
