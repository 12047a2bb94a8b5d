package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// The figures cover 10 s, so those of the instant after the last reload are still the cutover's.
func TestQueueOfACutoverRaisesNoWarningAtTheEndOfItsLastReload(t *testing.T) {
	diagnoseSite := func(slots string) *controlv1.Health {
		return DiagnoseFleet(parseStatus(t, `rollout {state: ROLLOUT_STATE_ACTIVE} sites {name: "a" registered_slots: 100 `+slots+
			` active_streams: 80 traffic {first_token {sample_count: 50 p95_seconds: 5}}}`), DefaultLimits())
	}
	require.Empty(t, diagnoseSite("serving_slots: 90 reloading_slots: 10").GetProblems())
	problems := diagnoseSite("serving_slots: 100").GetProblems()
	expectedfailure.Run(t, "B441", func(t require.TestingT) { require.Empty(t, problems) })
}
