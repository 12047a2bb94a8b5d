package checker

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

var (
	testWeights    = map[core.VersionName]core.Digest{"v1": {1}, "v2": {2}}
	manifestDigest = core.Digest{22}
)

func toWallTime(seconds float64) time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

// newResponse returns a correct response whose first byte takes 100 ms.
func newResponse(site core.SiteName, sentSeconds float64, epoch core.Epoch, version core.VersionName) *history.Record {
	sentAt := history.TimeOf(toWallTime(sentSeconds))
	prompt := history.Prompt{Turn: uint32(sentAt), TokenCount: 100}
	return &history.Record{
		Request:     history.Request{ScheduledAt: sentAt, ClientSite: site, Prompt: prompt, MaxTokens: 5},
		IngressSite: site, ServingSite: site, Outcome: history.Completed, StatusCode: http.StatusOK,
		SentAt: sentAt, FirstByteAt: sentAt.Add(100 * time.Millisecond), FirstTokenAt: sentAt.Add(100 * time.Millisecond), EndedAt: sentAt.Add(time.Second),
		Epoch: epoch, Version: version, BodyEpochs: []core.Epoch{epoch},
		TextByteCount: 35, TextHash: computeTextHash(testWeights[version], prompt, 35),
	}
}

// testRun is a correct run of 40 s on the sites east and west, each with 100
// workers of one slot. In each site exactly 70 are ready at 10 s, and epoch 2 is
// committed between 18 s and 19 s and served from 20 s.
type testRun struct {
	histories map[string][]*history.Record
	facts     Facts
	// last is the last response, at epoch 2.
	last *history.Record
}

// In a testRun's WorkerRecords, these are the records of worker east-0.
const (
	verifiedRecordIndex = 0
	readyRecordIndex    = 1
)

func newTestRun() *testRun {
	run := &testRun{histories: map[string][]*history.Record{}, facts: Facts{
		LeaseTTL:    10 * time.Second,
		FinalEpochs: map[core.Epoch]core.VersionName{1: "v1", 2: "v2"},
		Commits: []Commit{{
			Epoch: 2, Version: "v2", Digest: manifestDigest,
			Earliest: toWallTime(18), Latest: toWallTime(19), LiveSites: []core.SiteName{"east", "west"},
		}},
	}}
	for _, site := range run.facts.Commits[0].LiveSites {
		for second := range 20 {
			run.add("A", newResponse(site, float64(second), 1, "v1"))
			run.add("A", newResponse(site, float64(20+second), 2, "v2"))
		}
		for index := range 100 {
			name := core.NodeName(fmt.Sprintf("%s-%d", site, index))
			run.facts.Workers = append(run.facts.Workers, core.Member{Name: name, Role: core.RoleWorker, Site: site, SlotCount: 1})
			if index < 70 {
				run.addWorkerRecord(name, WorkerVerified, 9)
				run.addWorkerRecord(name, WorkerReady, 10)
			}
		}
	}
	return run
}

func (r *testRun) add(historyName string, record *history.Record) {
	r.histories[historyName], r.last = append(r.histories[historyName], record), record
}

// addReferences leaves 69 of 98 serving workers ready.
func (r *testRun) addReferences() {
	r.addWorkerRecord("east-0", WorkerStopped, 12)
	r.addWorkerRecord("east-98", WorkerReference, 5)
	r.addWorkerRecord("east-98", WorkerStopped, 6)
	r.addWorkerRecord("east-99", WorkerReference, 5)
}

func (r *testRun) addWorkerRecord(name core.NodeName, event WorkerEvent, seconds float64) {
	r.facts.WorkerRecords = append(r.facts.WorkerRecords, WorkerRecord{toWallTime(seconds), name, event, manifestDigest, 1, "", false})
}

func (r *testRun) truncateLast(outcome history.Outcome) {
	r.last.Outcome, r.last.TextByteCount, r.last.TextHash = outcome, 14, computeTextHash(testWeights["v2"], r.last.Prompt, 14)
}

// check merges separate evidence for each record, so it also tests Merge.
func (r *testRun) check() Violations {
	merged := NewEvidence()
	for name, records := range r.histories {
		for _, record := range records {
			single := NewEvidence()
			single.Observe(Source{Name: name, Weights: testWeights}, record)
			merged.Merge(single)
		}
	}
	return Check(merged, r.facts)
}

var violationCases = []struct {
	name     string
	expected Kind
	mutate   func(*testRun)
}{
	{"no epoch header", MissingLabel, func(r *testRun) { r.last.Epoch = 0 }},
	{"chunk without an epoch", MissingLabel, func(r *testRun) { r.last.BodyEpochs = []core.Epoch{2, 0} }},
	{"chunks of two epochs", MixedEpochs, func(r *testRun) { r.last.BodyEpochs = []core.Epoch{2, 1} }},
	{"old weights under the new label", WrongTokens, func(r *testRun) { r.last.TextHash = computeTextHash(testWeights["v1"], r.last.Prompt, 35) }},
	{"answer to another prompt", WrongTokens, func(r *testRun) { r.last.Prompt.Turn++ }},
	{"too many tokens", WrongTokens, func(r *testRun) { r.last.MaxTokens = 4 }},
	{"wrong text in a cancelled stream", WrongTokens, func(r *testRun) { r.truncateLast(history.Cancelled); r.last.TextHash++ }},
	{"version without weights", UnknownVersion, func(r *testRun) { r.add("A", newResponse("east", 50, 3, "v3")); r.facts.FinalEpochs[3] = "v3" }},
	{"one epoch with two versions", AmbiguousEpoch, func(r *testRun) { r.add("B", newResponse("east", 30, 2, "v1")); r.facts.FinalEpochs = nil }},
	{"served version differs from the commit", AmbiguousEpoch, func(r *testRun) { r.facts.Commits[0].Version = "v9"; r.facts.FinalEpochs = nil }},
	{"old epoch 1 ms after the first byte, despite clock uncertainty", EpochRegression, func(r *testRun) {
		r.add("A", newResponse("west", 20.101, 1, "v1"))
		r.facts.ClockUncertainty = 50 * time.Millisecond
	}},
	{"old epoch in another history, beyond clock uncertainty", EpochRegression, func(r *testRun) {
		r.add("B", newResponse("west", 20.151, 1, "v1"))
		r.facts.ClockUncertainty = 50 * time.Millisecond
	}},
	{"site without a verified worker serves", UnverifiedServing, func(r *testRun) { r.last.ServingSite = "north" }},
	{"later wave after a worker of a serving site was lost", GateNotMet, func(r *testRun) {
		r.addWorkerRecord("east-0", WorkerStopped, 21)
		r.facts.Commits = append(r.facts.Commits, Commit{Epoch: 2, WaveIndex: 1, Version: "v2", Digest: manifestDigest, Earliest: toWallTime(30), Latest: toWallTime(31)})
	}},
	{"commit is missing at the end", LostEpoch, func(r *testRun) { delete(r.facts.FinalEpochs, 2) }},
	{"69 percent ready", GateNotMet, func(r *testRun) { r.facts.WorkerRecords[readyRecordIndex].Time = toWallTime(19.5) }},
	{"ready without verifying", GateNotMet, func(r *testRun) { r.facts.WorkerRecords[verifiedRecordIndex].Digest = core.Digest{9} }},
	{"ready after a restart without verifying again", GateNotMet, func(r *testRun) { r.addWorkerRecord("east-0", WorkerStarted, 9.5) }},
	{"dead worker counted", GateNotMet, func(r *testRun) { r.addWorkerRecord("east-0", WorkerStopped, 12) }},
	{"unready worker counted", GateNotMet, func(r *testRun) { r.addWorkerRecord("east-0", WorkerUnready, 12) }},
	{"reference counted", GateNotMet, func(r *testRun) { r.addWorkerRecord("east-0", WorkerReference, 11) }},
	{"former reference omitted", GateNotMet, func(r *testRun) {
		r.addReferences()
		r.addWorkerRecord("east-99", WorkerReturned, 12)
	}},
	{"serving site omitted from the live set", GateNotMet, func(r *testRun) {
		r.addWorkerRecord("east-0", WorkerStopped, 12)
		r.facts.Commits[0].LiveSites = []core.SiteName{"west"}
	}},
	{"no live site", GateNotMet, func(r *testRun) { r.histories, r.facts.Commits[0].LiveSites = nil, nil }},
	{"canary before the commit", ServedBeforeCommit, func(r *testRun) {
		r.facts.Commits[0].Earliest, r.facts.Commits[0].Latest = toWallTime(21), toWallTime(22)
	}},
	{"clean end without DONE", SilentTruncation, func(r *testRun) { r.truncateLast(history.Truncated) }},
	{"short answer reported as success", SilentTruncation, func(r *testRun) { r.truncateLast(history.Completed) }},
	{"malformed response", MalformedResponse, func(r *testRun) { r.last.Outcome = history.Malformed }},
	{"stall outside any outage of its site", StalledRequest, func(r *testRun) {
		r.truncateLast(history.Stalled)
		r.facts.Outages = []SiteInterval{{Site: "east", From: toWallTime(1)}, {Site: "west", From: toWallTime(1), To: toWallTime(38)}}
	}},
	{"isolated site serves past its TTL", ServedWithoutLease, func(r *testRun) { r.facts.Isolations = []SiteInterval{{Site: "west", From: toWallTime(28.9)}} }},
}

func TestEachKindOfViolationIsRejected(t *testing.T) {
	var testedKinds []Kind
	for _, testCase := range violationCases {
		testedKinds = append(testedKinds, testCase.expected)
		t.Run(testCase.name, func(t *testing.T) {
			run := newTestRun()
			testCase.mutate(run)
			require.Equal(t, []Kind{testCase.expected}, run.check().ListKinds())
		})
	}
	for kind := range promiseNumbers {
		require.True(t, slices.Contains(testedKinds, kind), "no test case has kind %s", kind)
	}
}

func TestPermittedBehaviorIsAccepted(t *testing.T) {
	for name, mutate := range map[string]func(*testRun){
		"exactly 70 percent ready":                 func(*testRun) {},
		"explicit error after some tokens":         func(r *testRun) { r.truncateLast(history.ErrorEvent) },
		"old epoch sent before the new first byte": func(r *testRun) { r.add("A", newResponse("west", 20.099, 1, "v1")) },
		"old epoch within the clock uncertainty": func(r *testRun) {
			r.add("B", newResponse("west", 20.149, 1, "v1"))
			r.facts.ClockUncertainty = 50 * time.Millisecond
		},
		"rollback as a higher epoch":            func(r *testRun) { r.add("A", newResponse("west", 50, 3, "v1")); r.facts.FinalEpochs[3] = "v1" },
		"references count on neither side":      (*testRun).addReferences,
		"worker dies while its report is fresh": func(r *testRun) { r.addWorkerRecord("east-0", WorkerStopped, 15) },
		"isolated site serves within its TTL":   func(r *testRun) { r.facts.Isolations = []SiteInterval{{Site: "west", From: toWallTime(29.1)}} },
		"site serves after its isolation ends":  func(r *testRun) { r.facts.Isolations = []SiteInterval{{"west", toWallTime(1), toWallTime(5)}} },
		"stall at a paused router": func(r *testRun) {
			r.truncateLast(history.Stalled)
			r.facts.Outages = []SiteInterval{{Site: "west", From: toWallTime(39.5)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run := newTestRun()
			mutate(run)
			require.Empty(t, run.check())
		})
	}
}

const workerLog = `panic: not JSON
{"time":"2027-01-15T08:00:01Z","msg":"loaded","event":7}
{"time":"2027-01-15T08:00:02Z","msg":"gate record","event":"started","incarnation":5,"slots":8}
{"time":"2027-01-15T08:00:03Z","msg":"gate record","event":"rea`

func TestReadWorkerRecords(t *testing.T) {
	records, err := ReadWorkerRecords(strings.NewReader(workerLog), "w1")
	require.NoError(t, err)
	require.Equal(t, []WorkerRecord{{Time: toWallTime(2).UTC(), Worker: "w1", Event: WorkerStarted, SlotCount: 8}}, records)
	_, err = ReadWorkerRecords(strings.NewReader(workerLog+"\n"), "w1")
	require.ErrorContains(t, err, "worker w1, line 4")
}

func FuzzReadWorkerRecords(f *testing.F) {
	f.Add(workerLog)
	f.Fuzz(func(t *testing.T, log string) {
		records, _ := ReadWorkerRecords(strings.NewReader(log), "w1")
		require.LessOrEqual(t, len(records), strings.Count(log, "gate record"))
	})
}
