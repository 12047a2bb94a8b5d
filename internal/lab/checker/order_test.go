package checker

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

func newClientResponse(client history.ClientID, sentSeconds float64, epoch core.Epoch) *history.Record {
	record := newResponse("east", sentSeconds, epoch, core.VersionName(fmt.Sprint("v", 2-epoch%2)))
	record.Client = client
	return record
}

func TestEpochsAreOrderedForEachClient(t *testing.T) {
	engineError := newClientResponse(7, 31, 1)
	engineError.StatusCode, engineError.Outcome = http.StatusBadRequest, history.ErrorStatus
	for name, testCase := range map[string]struct {
		historyName string
		record      *history.Record
		expected    []Kind
	}{
		"another client stays at the old epoch":      {"A", newClientResponse(8, 35, 1), nil},
		"a client moves before traffic without IDs":  {"A", newClientResponse(8, 18.5, 2), nil},
		"request sent before the first byte":         {"A", newClientResponse(7, 30.099, 1), nil},
		"other history within the clock uncertainty": {"B", newClientResponse(7, 30.149, 1), nil},
		"request sent after the first byte":          {"A", newClientResponse(7, 30.101, 1), []Kind{EpochRegression}},
		"other history beyond the clock uncertainty": {"B", newClientResponse(7, 30.151, 1), []Kind{EpochRegression}},
		"traffic without IDs is one client":          {"B", newClientResponse(0, 25, 1), []Kind{EpochRegression}},
		"engine error at the old epoch":              {"A", engineError, []Kind{EpochRegression}},
	} {
		t.Run(name, func(t *testing.T) {
			run := newTestRun()
			run.facts.ClockUncertainty = 50 * time.Millisecond
			run.add("A", newClientResponse(7, 30, 2))
			run.add(testCase.historyName, testCase.record)
			require.Equal(t, testCase.expected, run.check().ListKinds())
		})
	}
}

func TestEpochOrderAgreesWithComparingAllPairs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verdictCounts := map[bool]int{}
	for range 2000 {
		run := &testRun{histories: map[string][]*history.Record{}, facts: Facts{ClockUncertainty: 200 * time.Millisecond}}
		historyNames := map[*history.Record]string{}
		for range 8 {
			epoch := core.Epoch(1 + random.IntN(3))
			record := newClientResponse(history.ClientID(random.IntN(3)), float64(epoch)+3*random.Float64(), epoch)
			historyNames[record] = fmt.Sprint(random.IntN(3))
			run.add(historyNames[record], record)
		}
		hasRegression := false
		for higher, receiver := range historyNames {
			for lower, sender := range historyNames {
				overlap := lower.SentAt.Sub(higher.FirstByteAt)
				isLater := overlap > run.facts.ClockUncertainty || overlap > 0 && sender == receiver
				hasRegression = hasRegression || isLater && lower.Client == higher.Client && lower.Epoch < higher.Epoch
			}
		}
		require.Equal(t, hasRegression, run.check()[EpochRegression].Count > 0)
		verdictCounts[hasRegression]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 200)
}
