package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/history"
)

var runStart = time.Unix(1_800_000_000, 0)

// newRecord returns a local response of 40 tokens that streams for 2 s.
func newRecord(site core.SiteName, offset, latency time.Duration, epoch core.Epoch) *history.Record {
	sentAt := history.TimeOf(runStart.Add(offset))
	return &history.Record{
		Request:     history.Request{ScheduledAt: sentAt, ClientSite: site, MaxTokens: 40},
		IngressSite: site, ServingSite: site, Outcome: history.Completed, StatusCode: http.StatusOK,
		SentAt: sentAt, FirstByteAt: sentAt.Add(latency), FirstTokenAt: sentAt.Add(latency), EndedAt: sentAt.Add(latency + 2*time.Second),
		Epoch: epoch, Version: core.VersionName(fmt.Sprint("v", epoch)), BodyEpochs: []core.Epoch{epoch},
		TextByteCount: 40 * history.OutputTokenByteCount,
	}
}

func newRefusal(offset time.Duration, isRetried bool) *history.Record {
	request := newRecord("west", offset, 0, 0).Request
	return &history.Record{
		Request: request, IngressSite: "west", IsRetried: isRetried, Outcome: history.Refused, Detail: "no_capacity",
		SentAt: request.ScheduledAt, EndedAt: request.ScheduledAt.Add(10 * time.Millisecond),
	}
}

func writeHistory(t *testing.T, records ...*history.Record) string {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	writer, err := history.Create(path)
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, writer.Write(record))
	}
	require.NoError(t, writer.Close())
	return path
}

// newInput returns 20 s of 10 requests/s at each of two sites, one history for each.
// Epoch 2 starts at 10 s. West spills until 14 s, which takes 300 ms instead of
// 50 ms, and afterward cuts one stream and refuses two attempts.
func newInput(t *testing.T) Input {
	var east, west []*history.Record
	for index := range 200 {
		offset, epoch := time.Duration(index)*100*time.Millisecond, core.Epoch(1+index/100)
		east = append(east, newRecord("east", offset, 50*time.Millisecond, epoch))
		west = append(west, newRecord("west", offset, 50*time.Millisecond, epoch))
		if index >= 100 && index < 140 {
			west[index] = newRecord("west", offset, 300*time.Millisecond, epoch)
			west[index].ServingSite = "east"
		}
	}
	west[150].Outcome = history.ConnectionLost
	west[151].MaxTokenGap, west[151].MaxTokenGapAt = time.Second, west[151].EndedAt
	west = append(west, newRefusal(16*time.Second, true), newRefusal(17*time.Second, false))
	return Input{
		Start: runStart, End: runStart.Add(20 * time.Second), SkipTokenCheck: true,
		HistoryPaths: []string{writeHistory(t, east...), writeHistory(t, west...)},
		Rollouts: []Rollout{{
			Version: "v2", Epoch: 2, Outcome: OutcomeActive, Start: runStart.Add(2 * time.Second),
			ReplicatedAt: runStart.Add(15 * time.Second), NewBytes: 900, MinimumCut: 100, LoadTime: time.Second,
		}},
	}
}

func buildReport(t *testing.T, input Input) *Report {
	built, err := Build(t.Context(), input)
	require.NoError(t, err)
	return built
}

func TestFigures(t *testing.T) {
	built := buildReport(t, newInput(t))
	require.NoError(t, built.Err())

	rollout := built.Rollouts[0]
	require.InDeltaSlice(t, []float64{12.05, 10, 1.205, 13},
		[]float64{float64(rollout.Time), float64(rollout.Floor), rollout.FloorRatio, float64(rollout.ReplicationTime)}, 1e-9,
		"spilled tokens must not end a rollout")
	require.Equal(t, Counts{RequestCount: 401, CompletedCount: 399, CutCount: 1, UnservedCount: 1, AdmittedAttemptCount: 400, FailedAttemptCount: 3}, built.Traffic.Counts)
	require.Equal(t, map[string]int{"connection_lost": 1, "refused:no_capacity": 2}, built.Traffic.Errors)
	require.InDelta(t, 0.9, built.Traffic.LocalFraction, 1e-9)
	steady := built.Series[5]
	require.Equal(t, []int{20, 40, 800, 20}, []int{steady.RequestCount, steady.OpenStreamCount, steady.TokenCount, steady.EpochCounts[1]})
}

func TestPercentilesAreUpperBoundsWithinTwoPercent(t *testing.T) {
	var samples histogram
	for milliseconds := range time.Duration(1000) {
		samples.observe((milliseconds + 1) * time.Millisecond)
	}
	measured := samples.computePercentiles()
	for expected, actual := range map[Seconds]Seconds{0.5: measured.P50, 0.9: measured.P90, 0.99: measured.P99, 0.999: measured.P999, 1: measured.Max} {
		require.IsNonDecreasing(t, []Seconds{expected, actual, min(expected*binRatio, 1)})
	}
}

func TestEachWindowLimitPassesAndFails(t *testing.T) {
	input := newInput(t)
	evaluate := func(limitsYAML string) error {
		limits := Limits{Baseline: "before"}
		require.NoError(t, yamlfile.Decode([]byte(limitsYAML), &limits))
		cutoverAt := runStart.Add(10 * time.Second)
		input.Windows = []Window{{Name: "after", From: cutoverAt, To: input.End, Limits: limits}, {Name: "before", To: cutoverAt}}
		return buildReport(t, input).Err()
	}
	for key, values := range map[string]struct{ met, missed string }{
		"max_failed":            {"2", "1"},
		"max_failed_fraction":   {"0.01", "0.009"},
		"max_unserved_fraction": {"0.005", "0.004"},
		"max_cut":               {"1", "0"},
		"max_failed_attempts":   {"3", "2"},
		"max_served":            {"200", "199"},
		"max_first_token_p99":   {"300ms", "299ms"},
		"max_first_token":       {"300ms", "299ms"},
		"max_token_gap":         {"1s", "999ms"},
		"max_refusal_p99":       {"10ms", "9ms"},
		"min_local_fraction":    {"0.8", "0.81"},
		"min_completed_rate":    {"19.9", "20"},
		"max_p99_increase":      {"251ms", "249ms"},
		"max_first_token_delay": {"251ms", "249ms"},
	} {
		require.NoError(t, evaluate(key+": "+values.met))
		require.ErrorContains(t, evaluate(key+": "+values.missed), key)
	}
	require.NoError(t, evaluate("{max_failed: 0, excluded_sites: [west]}"))
	require.ErrorContains(t, evaluate("{max_failed: 0, sites: [wets]}"), "attempts is at least 1")
	require.ErrorContains(t, evaluate("max_spilled_p99_increase: 1h"), "no samples")
}

func TestWindowOfClientsThatFailedOverNeedsACompletedRequestAndNoLimit(t *testing.T) {
	var moved Traffic
	require.Len(t, Limits{}.evaluate(moved, Traffic{}), 1)
	moved.CompletedCount = 1
	require.Empty(t, Limits{}.evaluate(moved, Traffic{}))
	require.Len(t, Limits{MaxFailedAttempts: new(0)}.evaluate(moved, Traffic{}), 2)
}

func TestRolloutExpectations(t *testing.T) {
	input := newInput(t)
	for expectYAML, expectedError := range map[string]string{
		"{outcome: either, deadline: 13s, max_floor_ratio: 1.25}": "",
		"{deadline: 9s, excluded_sites: [west]}":                  "",
		"outcome: aborted":                                        "outcome is aborted, measured active",
		"deadline: 12s":                                           "deadline is 12s, measured 12.05s",
		"max_floor_ratio: 1.1":                                    "measured 1.205",
		"required_sites: [east, north]":                           "none from [north]",
	} {
		input.Rollouts[0].Expect = RolloutExpectation{}
		require.NoError(t, yamlfile.Decode([]byte(expectYAML), &input.Rollouts[0].Expect))
		if err := buildReport(t, input).Err(); expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func TestRolloutOfAnEpochThatWasAlreadyServedFails(t *testing.T) {
	input := newInput(t)
	input.Rollouts[0].Epoch = 1
	require.ErrorContains(t, buildReport(t, input).Err(), "first served after the start")
}

func TestRunWithoutResponsesFails(t *testing.T) {
	built := buildReport(t, Input{HistoryPaths: []string{writeHistory(t, newRefusal(0, false))}})
	require.ErrorContains(t, built.Err(), "no response could be checked")
	require.NoError(t, built.WriteFiles(t.TempDir()))
}

// replaceHistoriesWithSummaries summarizes each history separately.
func replaceHistoriesWithSummaries(t *testing.T, input Input) Input {
	for _, path := range input.HistoryPaths {
		require.NoError(t, buildReport(t, Input{HistoryPaths: []string{path}, SkipTokenCheck: true}).WriteSummary(path+".summary"))
		input.SummaryPaths = append(input.SummaryPaths, path+".summary")
	}
	input.HistoryPaths = nil
	return input
}

func TestSummariesGiveTheSameReportAsHistories(t *testing.T) {
	input := newInput(t)
	stale := newRecord("east", 11*time.Second, time.Millisecond, 1)
	stale.Outcome = history.Truncated
	input.HistoryPaths = append(input.HistoryPaths, writeHistory(t, stale))
	var expected, actual bytes.Buffer
	require.NoError(t, buildReport(t, input).writeJSON(&expected))

	input = replaceHistoriesWithSummaries(t, input)
	merged := buildReport(t, input)
	require.NoError(t, merged.writeJSON(&actual))
	require.JSONEq(t, expected.String(), actual.String())
	require.Equal(t, []checker.Kind{checker.EpochRegression, checker.SilentTruncation}, merged.Violations.ListKinds())

	input.SummaryPaths = append(input.SummaryPaths, input.SummaryPaths[0])
	_, err := Build(t.Context(), input)
	require.ErrorContains(t, err, "also in an earlier file")
}

func TestSummaryOfTwelveMinutesIsUnderOneMegabyte(t *testing.T) {
	slowtest.SkipIfShort(t)
	random, observed := rand.New(rand.NewPCG(1, 2)), newSummary(summaryBucketWidth)
	for offset := time.Duration(0); offset < 12*time.Minute; offset += time.Duration(random.ExpFloat64() * float64(time.Millisecond)) {
		site := core.SiteName("site0")
		if random.Float64() < 0.05 {
			site = core.SiteName(fmt.Sprint("site", random.IntN(12)))
		}
		record := newRecord(site, offset, time.Duration(math.Exp(random.NormFloat64()/2)*float64(100*time.Millisecond)), 1)
		observed.Evidence.Observe(checker.Source{SkipTokenCheck: true}, record)
		observed.Statistics.observe(record)
	}
	path := filepath.Join(t.TempDir(), "a.summary")
	require.NoError(t, (&Report{summary: observed}).WriteSummary(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	t.Logf("%d bytes for %d responses", info.Size(), observed.Evidence.ResponseCount)
	require.Less(t, info.Size(), int64(1_000_000))
}

func TestWriteFilesEscapesText(t *testing.T) {
	input := newInput(t)
	input.Events = []Event{{runStart.Add(5 * time.Second), "<script>kill</script>"}}
	input.Links = []LinkBytes{{"east", "west", 12_300_000}}
	input.Staging = []StagingSample{{runStart, "east", 0}, {runStart.Add(10 * time.Second), "east", 1}}
	input.Expectations = []Expectation{{Subject: "step \x1b[2J"}}
	directory := t.TempDir()
	require.NoError(t, buildReport(t, input).WriteFiles(directory))
	readFile := func(name string) string {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		return string(content)
	}
	require.NotContains(t, readFile("report.html"), "<script>")
	require.Contains(t, readFile("report.html"), `<line x1="25%"`, "the marker is at a quarter of the run")
	require.Contains(t, readFile("report.html"), `d="M0,180h0L50,0"`, "staging completes at half of the run")
	require.Regexp(t, `(?s)east +0.0 +12.3 .*rollout of v2 +active +2 +- +12.05s +10.00s +1.205.*FAILED: 0 violations, 1 of 2`, readFile("report.txt"))
	require.NotContains(t, readFile("report.txt"), "\x1b")
	require.True(t, json.Valid([]byte(readFile("report.json"))))
}

func FuzzSummary(f *testing.F) {
	f.Add(`{"format_version":1,"evidence":{"epochs":{"1":null}},"statistics":{"bucket_width":1000000000,"buckets":{"a":{"1":null}},"seconds":{"1":null}}}`)
	f.Add(`{"format_version":2}`)
	f.Fuzz(func(t *testing.T, content string) {
		var compressed bytes.Buffer
		compressor := gzip.NewWriter(&compressed)
		fmt.Fprint(compressor, content)
		require.NoError(t, compressor.Close())
		path := filepath.Join(t.TempDir(), "a.summary")
		require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o644))
		if built, err := Build(t.Context(), Input{SummaryPaths: []string{path}}); err == nil {
			require.NoError(t, built.WriteText(&compressed))
		}
	})
}

func TestOutcomeIgnoresLetterCase(t *testing.T) {
	var expectation RolloutExpectation
	require.NoError(t, yamlfile.Decode([]byte("outcome: Aborted"), &expectation))
	require.Equal(t, OutcomeAborted, expectation.Outcome)
}
