package report

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFailingPageStatesItsCausesAboveThePlots(t *testing.T) {
	input := newInput(t)
	input.Rollouts[0].Outcome, input.Rollouts[0].Reason = OutcomeStalled, "site <west> has a full disk"
	var page strings.Builder
	require.NoError(t, buildReport(t, input).writeHTML(&page))
	abovePlots, _, _ := strings.Cut(page.String(), "<svg")
	for _, expected := range []string{"outcome is active, measured stalled", "site &lt;west&gt; has a full disk", "2 attempts failed with refused:no_capacity"} {
		require.Contains(t, abovePlots, expected)
	}
}
