package swapcheck

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	confirmation = `{id: 7 worker: "w0" digest: "v" is_audit: true is_confirmation: true}`
	// oldConfirmed has confirmed only the version "old".
	oldConfirmed = `swap_verdicts {` + scope + ` result: RESULT_PASSED references {digest: "old" parameter_digest: "o"}}`
	confirmed    = `swap_verdicts {` + scope + ` result: RESULT_PASSED references {digest: "v" parameter_digest: "a"} ` + agreement + `}`
	target       = `target {digest: "v"} `
	waiting      = `versions {digest: "v" state: VERSION_STATE_LOADING engine {` + scope + `} load_forecast {swaps: true unconfirmed_` + scope + `}}`
)

var (
	confirming = formatWorker("LOADING", scope+` is_confirming: true`)
	started    = formatWorker("READY", scope+fingerprint)
)

func TestOneWorkerWithAnIdleEngineConfirmsTheTarget(t *testing.T) {
	selected := target + passed + "swap_check " + confirmation
	for name, test := range map[string]struct {
		situation
		expected string
	}{
		"all wait":                   {situation{desired: target + passed, workers: []string{waiting, waiting}}, "confirm w0"},
		"one has begun":              {situation{desired: target + passed, workers: []string{waiting, confirming}}, "confirm w1"},
		"none waits":                 {situation{desired: target + passed, workers: []string{confirming, "single_resident: true " + waiting}}, "wait"},
		"an audit yields":            {situation{desired: target + passed + "swap_check " + audit, workers: []string{swapped, waiting}}, "confirm w1"},
		"the selected worker starts": {situation{desired: selected, workers: []string{confirming, waiting}}, "wait"},
		"it is lost":                 {situation{desired: selected, workers: []string{"", waiting}}, "end"},
		"it has only started":        {situation{desired: selected, workers: []string{started, waiting}}, "end"},
		"the version is confirmed":   {situation{desired: target + confirmed + "swap_check " + confirmation, workers: []string{formatChecker(confirmation), waiting, started}}, "end"},
	} {
		test.isRollingOut = true
		require.Equal(t, test.expected, describeUpdate(test.computeUpdate(t)), name)
	}
}

func TestMismatchedConfirmationStopsNoEngineOfAConfirmedVersion(t *testing.T) {
	for name, replacements := range map[string][]string{"logprobs": {"-2", "-2.04"}, "parameters": {`"a"`, `"b"`}} {
		workers := []string{formatChecker(confirmation), formatChecker(confirmation, replacements...), started}
		verdict := situation{desired: oldConfirmed, workers: workers}.computeUpdate(t).GetVerdict()
		require.Equal(t, controlv1.SwapVerdict_RESULT_MISMATCHED, verdict.GetResult(), name)
		require.Contains(t, verdict.GetReason(), name)
		require.NotContains(t, verdict.GetReason(), "served clients")
		require.False(t, controlapi.ContradictsSwap(verdict, []byte("old"), []byte("o")), name)
	}
}

func TestOnlyARepeatedErrorEndsAConfirmation(t *testing.T) {
	firstError := formatChecker(confirmation, fingerprint, `error: "out of memory" is_first_error: true`)
	require.Nil(t, situation{desired: passed, workers: []string{firstError, started}}.computeUpdate(t))
	for _, workers := range [][]string{{firstError, firstError}, {strings.Replace(firstError, "is_first_error: true", "", 1)}} {
		require.Equal(t, controlv1.SwapVerdict_RESULT_INCOMPLETE, situation{desired: passed, workers: workers}.computeUpdate(t).GetVerdict().GetResult())
	}
}

func TestAbortedReleasesDoNotEvictThePreviousVersionsConfirmation(t *testing.T) {
	references := `references {digest: "1" parameter_digest: "1"} references {digest: "2"} references {digest: "3"} references {digest: "4"}`
	desired := `previous {digest: "1"} swap_verdicts {` + scope + ` result: RESULT_PASSED ` + references + `}`
	verdict := situation{desired: desired, workers: []string{formatChecker(confirmation), started}}.computeUpdate(t).GetVerdict()
	require.Len(t, verdict.GetReferences(), maxReferenceCount)
	require.False(t, controlapi.NeedsSwapConfirmation(verdict, []byte("1")))
	require.False(t, controlapi.NeedsSwapConfirmation(verdict, []byte("v")))
}

func TestInterruptedAuditDoesNotBlockThatOfTheNextVersion(t *testing.T) {
	interrupted := swapped + `swap_sample {check {id: 7 worker: "w0" digest: "old" is_audit: true}` + scope + fingerprint + `}`
	require.Equal(t, "audit w0", describeUpdate(situation{desired: passed, workers: []string{interrupted, swapped}, isAuditDue: true}.computeUpdate(t)))
}

func TestFreshStartsThatDifferAreAMismatch(t *testing.T) {
	require.Nil(t, situation{desired: confirmed, workers: []string{started, swapped}}.computeUpdate(t))
	verdict := situation{desired: confirmed, workers: []string{started, strings.Replace(started, `"a"`, `"b"`, 1)}}.computeUpdate(t).GetVerdict()
	require.Equal(t, controlv1.SwapVerdict_RESULT_MISMATCHED, verdict.GetResult())
	require.Contains(t, verdict.GetReason(), "a fresh start on w1 has other parameters")
	require.False(t, controlapi.ContradictsSwap(verdict, []byte("v"), []byte("a")))
}

func TestMismatchThatOnlyAWorkerHasIsLoggedAgain(t *testing.T) {
	mismatch := `{` + scope + ` result: RESULT_MISMATCHED reason: "earlier"}`
	workers := []string{formatWorker("READY", scope+" lost_mismatch "+mismatch)}
	for _, desired := range []string{"", confirmed} {
		verdict := situation{desired: desired, workers: workers}.computeUpdate(t).GetVerdict()
		require.Equal(t, controlv1.SwapVerdict_RESULT_MISMATCHED, verdict.GetResult())
		require.Equal(t, "earlier", verdict.GetReason())
	}
	require.Nil(t, situation{desired: "swap_verdicts " + mismatch, workers: workers}.computeUpdate(t))
}
