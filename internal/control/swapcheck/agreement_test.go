package swapcheck

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestOnlyParametersThatNoSecondWorkerHasAreOutliers(t *testing.T) {
	const (
		mismatched   = `result: RESULT_MISMATCHED references {digest: "v" parameter_digest: "a"} `
		confirmedByA = `result: RESULT_PASSED references {digest: "v" parameter_digest: "a"} `
		rejectedLoad = `versions {digest: "v" state: VERSION_STATE_FAILED rejected_load {` + scope + fingerprint + `}}`
	)
	// formatWorkers returns a copy of worker for each letter of parameterDigests.
	formatWorkers := func(worker, parameterDigests string) (workers []string) {
		for _, parameterDigest := range parameterDigests {
			workers = append(workers, strings.Replace(worker, `"a"`, fmt.Sprintf(`"%c"`, parameterDigest), 1))
		}
		return workers
	}
	for name, test := range map[string]struct {
		verdict string
		workers []string
		// expected has those of the parameter digests a, b and c that may serve.
		expected string
	}{
		"two against one":                      {mismatched, formatWorkers(started, "abb"), "b"},
		"a version without a reference":        {"result: RESULT_PASSED", formatWorkers(started, "aab"), "a"},
		"two kinds of machine":                 {mismatched, formatWorkers(started, "aabbbc"), "ab"},
		"one against a passed check":           {confirmedByA, append(formatWorkers(rejectedLoad, "b"), started), "a"},
		"two against a passed check":           {confirmedByA, append(formatWorkers(rejectedLoad, "bb"), started), "b"},
		"the agreeing workers have stopped":    {mismatched + agreement, formatWorkers(rejectedLoad, "b"), "a"},
		"loads that are not reproducible":      {mismatched + agreement, slices.Concat(formatWorkers(started, "aa"), formatWorkers(rejectedLoad, "bcd")), "abc"},
		"unconfirmed swaps":                    {"result: RESULT_PASSED", []string{outlier, outlier, started}, "abc"},
		"a confirmed swap":                     {mismatched, append(formatWorkers(started, "ab"), swapped), "a"},
		"another platform has no say":          {mismatched, append(formatWorkers(strings.Replace(started, "gpu", "cpu", 1), "bb"), started), "abc"},
		"another version has other parameters": {mismatched + `agreements {digest: "old" parameter_digest: "a"}`, formatWorkers(started, "b"), "abc"},
	} {
		require.Equal(t, test.expected, listServingParameters(t, test.verdict, test.workers), name)
	}
}

// listServingParameters applies the leader's update to the verdict of scope, after which there must be no other.
func listServingParameters(t *testing.T, verdictFields string, workers []string) (parameterDigests string) {
	verdict := &controlv1.SwapVerdict{}
	require.NoError(t, prototext.Unmarshal([]byte(scope+verdictFields), verdict))
	computeVerdict := func() *controlv1.SwapVerdict {
		return situation{desired: "swap_verdicts {" + prototext.Format(verdict) + "}", workers: workers}.computeUpdate(t).GetVerdict()
	}
	if next := computeVerdict(); next != nil {
		verdict = next
	}
	require.Nil(t, computeVerdict())
	desired := &controlv1.DesiredState{SwapVerdicts: []*controlv1.SwapVerdict{verdict}}
	for _, parameterDigest := range []string{"a", "b", "c"} {
		if !controlapi.IsParameterOutlier(desired, verdict.GetScope(), []byte("v"), []byte(parameterDigest)) {
			parameterDigests += parameterDigest
		}
	}
	return parameterDigests
}
