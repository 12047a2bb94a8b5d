package swapcheck

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// runTieBreak runs workers against the leader until neither changes anything. Each of loadSequences has the parameter digests of one worker's first
// and second load. It returns the parameter digests that serve in the end, and the number of restarts. fleet has no workers and no verdict.
func runTieBreak(t *testing.T, fleet situation, verdictFields string, loadSequences ...string) (serving string, restartCount int) {
	verdict := &controlv1.SwapVerdict{}
	require.NoError(t, prototext.Unmarshal([]byte(scope+verdictFields), verdict))
	hasRestarted := make([]bool, len(loadSequences))
	for range 10 {
		current, desired := fleet, &controlv1.DesiredState{SwapVerdicts: []*controlv1.SwapVerdict{verdict}}
		current.desired += " swap_verdicts {" + prototext.Format(verdict) + "}"
		serving = ""
		for index, sequence := range loadSequences {
			parameterDigest, earlier := sequence[:1], ""
			if !hasRestarted[index] && controlapi.HasTieBreak(desired, verdict.GetScope(), []byte("v"), []byte(parameterDigest)) {
				hasRestarted[index], restartCount = true, restartCount+1
			}
			if hasRestarted[index] {
				parameterDigest, earlier = sequence[1:], parameterDigest
			}
			engine := scope + strings.Replace(fingerprint, `"a"`, fmt.Sprintf("%q", parameterDigest), 1)
			if controlapi.IsParameterOutlier(desired, verdict.GetScope(), []byte("v"), []byte(parameterDigest)) {
				current.workers = append(current.workers, `versions {digest: "v" state: VERSION_STATE_FAILED rejected_load {`+engine+`}}`)
				continue
			}
			serving += parameterDigest
			current.workers = append(current.workers, formatWorker("READY", engine+fmt.Sprintf("earlier_parameter_digest: %q", earlier)))
		}
		if verdict = current.computeUpdate(t).GetVerdict(); verdict == nil {
			return serving, restartCount
		}
		require.LessOrEqual(t, len(verdict.GetTieBreaks()), 1)
	}
	require.FailNow(t, "the verdict keeps changing")
	return "", 0
}

func TestTwoWorkersThatDifferRestartInTurn(t *testing.T) {
	const mismatched = "result: RESULT_MISMATCHED"
	rollout := situation{desired: `target {digest: "new"}`, isRollingOut: true}
	for name, test := range map[string]struct {
		fleet                            situation
		verdict, loadSequences, expected string
		expectedRestartCount             int
	}{
		"equal loads":                       {situation{}, mismatched, "aa aa", "aa", 0},
		"a transient fault of the first":    {situation{}, mismatched, "ab bb", "bb", 1},
		"a transient fault of the second":   {situation{}, mismatched, "aa ba", "aa", 2},
		"the faulty start is the reference": {situation{}, mismatched + ` references {digest: "v" parameter_digest: "b"}`, "aa ba", "aa", 2},
		"an incomplete check":               {situation{}, "result: RESULT_INCOMPLETE", "ab bb", "bb", 1},
		"a version without a reference":     {situation{}, "result: RESULT_PASSED", "ab bb", "bb", 1},
		"the first corrupts every load":     {situation{}, mismatched, "ac bb", "b", 2},
		"the second corrupts every load":    {situation{}, mismatched, "aa bc", "a", 2},
		"loads that are not reproducible":   {situation{}, mismatched, "ac bd", "cd", 2},
		"an agreement decides":              {situation{}, mismatched + " " + agreement, "aa bb", "a", 0},
		"a third worker":                    {situation{}, mismatched, "aa bb cc", "abc", 0},
		"the incoming version":              {situation{isRollingOut: true}, mismatched, "ab bb", "bb", 1},
		"the first is drained":              {situation{drainedIndexes: []int{0}}, mismatched, "aa ba", "ab", 1},
		"the second is drained":             {situation{drainedIndexes: []int{1}}, mismatched, "ac ba", "aa", 1},
		"an outgoing version":               {rollout, mismatched, "ac bd", "ab", 0},
	} {
		t.Run(name, func(t *testing.T) {
			serving, restartCount := runTieBreak(t, test.fleet, test.verdict, strings.Fields(test.loadSequences)...)
			require.Equal(t, test.expected, serving)
			require.Equal(t, test.expectedRestartCount, restartCount)
		})
	}
}

func TestTieBreakWaitsUntilTheOtherWorkerServes(t *testing.T) {
	reloading := formatWorker("LOADING", scope+` fingerprint {parameter_digest: "b"} earlier_parameter_digest: "b"`)
	require.Nil(t, situation{desired: `swap_verdicts {` + scope + ` result: RESULT_MISMATCHED}`, workers: []string{started, reloading}}.computeUpdate(t))
}

func TestOneOfTwoWorkersThatRepeatTheirDifferenceStops(t *testing.T) {
	serving, _ := runTieBreak(t, situation{}, "result: RESULT_MISMATCHED", "aa", "bb")
	expectedfailure.Run(t, "B125", func(t require.TestingT) { require.NotContains(t, serving, "ab") })
}
