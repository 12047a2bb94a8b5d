package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// The figures cover 10 s, so those of the instant after the last reload are still the cutover's.
func TestQueueOfACutoverRaisesNoWarningAtTheEndOfItsLastReload(t *testing.T) {
	diagnoseSite := func(cutover, slots string) *controlv1.Health {
		return DiagnoseFleet(parseStatus(t, cutover+` sites {name: "a" registered_slots: 100 `+slots+
			` active_streams: 80 traffic {first_token {sample_count: 50 p95_seconds: 5}}}`), DefaultLimits())
	}
	const active, stalled = "rollout {state: ROLLOUT_STATE_ACTIVE}", "rollout {state: ROLLOUT_STATE_STALLED}"
	require.Empty(t, diagnoseSite(active, "serving_slots: 90 reloading_slots: 10").GetProblems())
	require.Empty(t, diagnoseSite(active+" has_cutover_queue: true", "serving_slots: 100").GetProblems())
	for _, cutover := range []string{active, stalled + " has_cutover_queue: true"} {
		require.Contains(t, diagnoseSite(cutover, "serving_slots: 100").String(), "first_token_slow")
	}
}
