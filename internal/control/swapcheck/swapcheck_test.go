package swapcheck

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// These are fragments of the text format. The current version has the digest "v".
const (
	scope       = `scope {profile: "p" platform: "gpu"}`
	fingerprint = `fingerprint {parameter_digest: "a" derived_digest: "d" logprobs: [-1, -2]}`
	passed      = `swap_verdicts {` + scope + ` result: RESULT_PASSED}`
	agreement   = `agreements {digest: "v" parameter_digest: "a"}`
	firstCheck  = `{id: 7 worker: "w0" digest: "v"}`
	audit       = `{id: 7 worker: "w0" digest: "v" is_audit: true}`
)

func formatWorker(state, engine string) string {
	return fmt.Sprintf(`versions {digest: "v" state: VERSION_STATE_%s engine {%s}}`, state, engine)
}

var (
	starting  = formatWorker("LOADING", `scope {profile: "p"} needs_check: true is_starting: true`)
	loading   = formatWorker("LOADING", scope+` needs_check: true`)
	unchecked = formatWorker("READY", scope+fingerprint+` needs_check: true`)
	swapped   = formatWorker("READY", scope+` swapped: true fingerprint {parameter_digest: "a"}`)
	outlier   = strings.Replace(swapped, `"a"`, `"b"`, 1)
)

// formatChecker returns a worker that has a sample of check. replacements edit the sample.
func formatChecker(check string, replacements ...string) string {
	return loading + strings.NewReplacer(replacements...).Replace(`swap_sample {check `+check+scope+fingerprint+`}`)
}

type situation struct {
	desired                                   string
	workers                                   []string
	isFull, isRollingOut, isAuditDue, isFirst bool
	drainedIndexes                            []int
}

func (s situation) computeUpdate(t *testing.T) *controlv1.UpdateSwaps {
	fleet := Fleet{Desired: &controlv1.DesiredState{}, ReadySlots: 96, StreamCount: 45, SlackShare: 0.15, IsRollingOut: s.isRollingOut, IsAuditDue: s.isAuditDue}
	require.NoError(t, prototext.Unmarshal([]byte(`epoch: 1 current {digest: "v"} `+s.desired), fleet.Desired))
	if s.isFull {
		fleet.StreamCount = 62 // Five workers carry this mean with its slack, but not its peaks.
	}
	if s.isFirst {
		fleet.Desired.Epoch = 0
	}
	for index, text := range s.workers {
		report := &controlv1.WorkerReport{}
		require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, `name: "w%d" %s`, index, text), report))
		fleet.Workers = append(fleet.Workers, Worker{Report: report, Slots: 16})
	}
	for _, index := range s.drainedIndexes {
		fleet.Workers[index].Slots = 0
	}
	return ComputeUpdate(fleet)
}

func describeUpdate(update *controlv1.UpdateSwaps) string {
	switch check := update.GetCheck(); {
	case update == nil:
		return "wait"
	case update.GetVerdict() != nil:
		return "verdict"
	case check == nil:
		return "end"
	case check.GetIsConfirmation():
		return "confirm " + check.GetWorker()
	case check.GetIsAudit():
		return "audit " + check.GetWorker()
	default:
		return "check " + check.GetWorker()
	}
}

func TestOneWorkerChecksWhenClientsCanSpareIt(t *testing.T) {
	audited := `swap_verdicts {` + scope + ` result: RESULT_PASSED references {digest: "v" parameter_digest: "a"} ` + agreement + `}`
	otherPlatform := strings.Replace(unchecked, "gpu", "cpu", 1)
	for name, test := range map[string]struct {
		situation
		expected string
	}{
		"a start beside another":           {situation{workers: []string{starting, loading}, isFull: true, isRollingOut: true}, "check w0"},
		"a sole start":                     {situation{workers: []string{starting}}, "wait"},
		"a sole start before any client":   {situation{workers: []string{starting}, isFirst: true}, "check w0"},
		"starts that are far along":        {situation{workers: []string{loading, loading}}, "wait"},
		"spare slots":                      {situation{workers: []string{loading, unchecked}}, "check w1"},
		"reports that predate the verdict": {situation{desired: passed, workers: []string{starting, unchecked}}, "wait"},
		"no spare slots":                   {situation{workers: []string{unchecked, unchecked}, isFull: true}, "wait"},
		"a rollout needs its workers":      {situation{workers: []string{unchecked, unchecked}, isRollingOut: true}, "wait"},
		"one check at a time":              {situation{desired: "swap_check " + firstCheck, workers: []string{loading, starting}}, "wait"},
		"the checker is lost":              {situation{desired: "swap_check " + firstCheck, workers: []string{"", unchecked}}, "end"},
		"the peer is still starting":       {situation{desired: "swap_check " + firstCheck, workers: []string{formatChecker(firstCheck), loading}}, "wait"},
		"no peer has the platform":         {situation{desired: "swap_check " + firstCheck, workers: []string{formatChecker(firstCheck), otherPlatform}}, "end"},
		"the checker restarts to compare":  {situation{workers: []string{formatChecker(firstCheck), starting}}, "wait"},
		"an audit before its delay":        {situation{desired: passed, workers: []string{swapped, swapped}}, "wait"},
		"an audit after its delay":         {situation{desired: passed, workers: []string{swapped, swapped}, isAuditDue: true}, "audit w0"},
		"an audit without spare slots":     {situation{desired: passed, workers: []string{swapped, swapped}, isAuditDue: true, isFull: true}, "wait"},
		"an audited version":               {situation{desired: audited, workers: []string{swapped, swapped}, isAuditDue: true}, "wait"},
		"a rollout revokes an audit":       {situation{desired: passed + "swap_check " + audit, workers: []string{swapped, swapped}, isRollingOut: true}, "end"},
		"an audit that has stopped":        {situation{desired: passed + "swap_check " + audit, workers: []string{formatChecker(audit), swapped}, isRollingOut: true}, "wait"},
		"workers disagree":                 {situation{desired: passed, workers: []string{swapped, outlier, swapped}, isFull: true, isRollingOut: true}, "audit w1"},
		"a disagreement outlasts rollouts": {situation{desired: passed + "swap_check " + audit, workers: []string{outlier, swapped}, isRollingOut: true}, "wait"},
	} {
		require.Equal(t, test.expected, describeUpdate(test.computeUpdate(t)), name)
	}
}

func TestVerdictNamesTheDifferenceAndStopsDoubtfulEngines(t *testing.T) {
	for name, test := range map[string]struct {
		checker, earlier string
		expected         controlv1.SwapVerdict_Result
		reason           string
		// stopsEqualParameters applies to a swapped engine whose parameters equal the fresh start's.
		stopsEqualParameters bool
	}{
		"equal":                  {checker: formatChecker(firstCheck), expected: controlv1.SwapVerdict_RESULT_PASSED},
		"rounding":               {checker: formatChecker(firstCheck, "-2", "-2.001"), expected: controlv1.SwapVerdict_RESULT_PASSED},
		"audit, scratch tensors": {checker: formatChecker(audit, `"d"`, `""`), expected: controlv1.SwapVerdict_RESULT_PASSED},
		"parameters":             {checker: formatChecker(audit, `"a"`, `"b"`), expected: controlv1.SwapVerdict_RESULT_MISMATCHED, reason: "its parameters"},
		"derived":                {checker: formatChecker(firstCheck, `"d"`, `"e"`), expected: controlv1.SwapVerdict_RESULT_MISMATCHED, reason: "derives", stopsEqualParameters: true},
		"logprobs":               {checker: formatChecker(audit, "-2", "-2.2"), expected: controlv1.SwapVerdict_RESULT_MISMATCHED, reason: "by 0.1 on average", stopsEqualParameters: true},
		"NaN":                    {checker: formatChecker(firstCheck, "-2", "nan"), expected: controlv1.SwapVerdict_RESULT_MISMATCHED, reason: "logprobs", stopsEqualParameters: true},
		"error":                  {checker: formatChecker(firstCheck, fingerprint, `error: "out of memory"`), expected: controlv1.SwapVerdict_RESULT_INCOMPLETE, reason: "out of memory"},
		"a mismatch is final": {
			checker: formatChecker(firstCheck), earlier: `swap_verdicts {` + scope + ` result: RESULT_MISMATCHED reason: "earlier"}`,
			expected: controlv1.SwapVerdict_RESULT_MISMATCHED, reason: "earlier", stopsEqualParameters: true,
		},
	} {
		update := situation{desired: test.earlier + "swap_check " + firstCheck, workers: []string{test.checker, unchecked}}.computeUpdate(t)
		require.Nil(t, update.GetCheck(), name)
		require.Equal(t, test.expected, update.GetVerdict().GetResult(), name)
		require.Contains(t, update.GetVerdict().GetReason(), test.reason, name)
		require.Equal(t, test.stopsEqualParameters, controlapi.ContradictsSwap(update.GetVerdict(), []byte("v"), []byte("a")), name)
		require.Equal(t, name != "error", controlapi.ContradictsSwap(update.GetVerdict(), []byte("v"), []byte("b")), name)
	}
}
