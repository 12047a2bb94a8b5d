// Package report turns the histories and observations of a run into a verdict and
// figures: rollout times against the floor, errors, latencies and expectations.
package report

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/model/relay/mincut"
	"github.com/gulmora/gulmora/internal/timeline"
)

const reportFormatVersion = 1

// overloadSendDelay is the p99 send delay above which a failure names the host as a possible cause.
const overloadSendDelay Seconds = 0.25

// Report is the result of one run.
type Report struct {
	FormatVersion int       `json:"format_version"`
	Name          string    `json:"name,omitempty"`
	Start         time.Time `json:"start"`
	End           time.Time `json:"end"`
	HasPassed     bool      `json:"passed"`

	Checked      Coverage           `json:"checked"`
	Violations   checker.Violations `json:"violations"`
	Expectations []Expectation      `json:"expectations,omitempty"`

	Rollouts []RolloutResult `json:"rollouts,omitempty"`
	// Timelines are those of `gulmora rollout timeline`.
	Timelines []timeline.Timeline `json:"timelines,omitempty"`
	Epochs    []EpochResult       `json:"epochs"`
	Traffic   Traffic             `json:"traffic"`
	Windows   []Traffic           `json:"windows,omitempty"`
	// Intervals has the hosts' figures, if the run had several hosts.
	Intervals []HostInterval `json:"host_intervals,omitempty"`
	// SendDelay is how late the generators started requests, and ConnectTime how long connecting took.
	SendDelay   Percentiles `json:"send_delay"`
	ConnectTime Percentiles `json:"connect_time"`
	// InvalidOutcomes counts the requests that were invalid on purpose.
	InvalidOutcomes map[string]int `json:"invalid_outcomes,omitempty"`
	Links           []LinkBytes    `json:"links,omitempty"`
	Migrations      Migrations     `json:"migrations,omitzero"`
	Events          []Event        `json:"events,omitempty"`
	Series          []Sample       `json:"series"`

	summary *summary
	staging []StagingSample
}

// Coverage says how much evidence the verdict rests on.
type Coverage struct {
	HistoryCount   int `json:"histories"`
	ResponseCount  int `json:"responses"`
	TokenCount     int `json:"tokens"`
	CommitCount    int `json:"commits"`
	IsolationCount int `json:"isolations"`
	// RegionalRecordCount is the arrivals of regional requests in the workers' logs.
	RegionalRecordCount int     `json:"regional_records,omitempty"`
	ClockUncertainty    Seconds `json:"clock_uncertainty_seconds"`
}

// Build checks every response of input's histories and computes the figures.
// Its error is about unreadable input; Report.Err gives the verdict.
func Build(ctx context.Context, input Input) (*Report, error) {
	if err := input.Validate(); err != nil {
		return nil, err
	}
	merged, err := summarizeInput(ctx, input)
	if err != nil {
		return nil, err
	}
	report := &Report{
		FormatVersion: reportFormatVersion,
		Name:          input.Name,
		Start:         cmp.Or(input.Start, merged.Statistics.FirstArrivalAt.UTC()),
		End:           cmp.Or(input.End, merged.Statistics.LastArrivalAt.UTC()),
		Checked: Coverage{
			HistoryCount: len(merged.HistoryIDs), ResponseCount: merged.Evidence.ResponseCount, TokenCount: merged.Evidence.TokenCount,
			CommitCount: len(input.Facts.Commits), IsolationCount: merged.Evidence.CountObservedIntervals(input.Facts.Isolations),
			ClockUncertainty: toSeconds(input.Facts.ClockUncertainty), RegionalRecordCount: input.Facts.CountRegionalRecords(),
		},
		Violations:      checker.Check(merged.Evidence, input.Facts),
		Expectations:    slices.Clone(input.Expectations),
		Epochs:          listEpochs(merged.Evidence),
		SendDelay:       merged.Statistics.SendDelay.computePercentiles(),
		ConnectTime:     merged.Statistics.ConnectTime.computePercentiles(),
		InvalidOutcomes: merged.Statistics.InvalidOutcomes,
		Links:           input.Links,
		Timelines:       input.Timelines,
		Migrations:      input.Migrations,
		Events:          input.Events,
		Series:          merged.Statistics.computeSeries(),
		summary:         merged,
		staging:         input.Staging,
	}
	report.addRollouts(input.Rollouts)
	report.addWindows(input.Windows)
	report.addHosts(input.Hosts, input.Windows)
	report.HasPassed = report.Err() == nil
	return report, nil
}

func (r *Report) addRollouts(rollouts []Rollout) {
	for _, rollout := range rollouts {
		result := measureRollout(rollout, r.listSites(rollout.NetworkPhases), r.summary.Evidence)
		result.Exposure, result.Return = r.summary.measureExposure(rollout), r.summary.measureReturn(rollout)
		r.Expectations = append(r.Expectations, rollout.Expect.evaluate(result, r.Rollouts)...)
		r.Rollouts = append(r.Rollouts, result)
	}
}

// listSites returns the sites of phases and those that received an attempt.
func (r *Report) listSites(phases []mincut.Phase) []core.SiteName {
	sites := slices.Collect(maps.Keys(r.summary.Evidence.Seconds))
	for _, phase := range phases {
		for _, site := range phase.Network.Sites {
			sites = append(sites, site.Name)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func (r *Report) addWindows(windows []Window) {
	r.Traffic = r.measureWindow(Window{Name: "whole run"})
	trafficByName := map[string]Traffic{}
	for _, window := range windows {
		trafficByName[window.Name] = r.measureWindow(window)
		r.Windows = append(r.Windows, trafficByName[window.Name])
	}
	for index, window := range windows {
		r.Expectations = append(r.Expectations, window.Limits.evaluate(r.Windows[index], trafficByName[window.Limits.Baseline])...)
	}
}

// Err returns nil if responses were checked, every promise held and every
// expectation was met.
func (r *Report) Err() error {
	var problems []error
	if r.Checked.ResponseCount == 0 {
		problems = append(problems, errors.New("no request was admitted, so no response could be checked"))
	}
	for _, kind := range r.Violations.ListKinds() {
		problems = append(problems, fmt.Errorf("%s is broken: %s (count %d)", kind.DescribePromise(), kind, r.Violations[kind].Count))
	}
	for _, result := range r.Expectations {
		if !result.IsMet {
			problems = append(problems, fmt.Errorf("%s: %s is %s, measured %s", result.Subject, result.Key, result.Limit, result.Measured))
		}
	}
	if len(problems) > 0 && r.SendDelay.P99 > overloadSendDelay {
		problems = append(problems, fmt.Errorf("a generator's host was overloaded, which distorts timings: 1%% of requests started over %.1fs late", float64(r.SendDelay.P99)))
	}
	return errors.Join(problems...)
}

// WriteFiles writes report.txt, report.json and report.html into directory.
func (r *Report) WriteFiles(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("create report directory: %w", err)
	}
	for name, write := range map[string]func(io.Writer) error{"report.txt": r.WriteText, "report.json": r.writeJSON, "report.html": r.writeHTML} {
		file, err := os.Create(filepath.Join(directory, name))
		if err != nil {
			return fmt.Errorf("create report: %w", err)
		}
		if err := errors.Join(write(file), file.Close()); err != nil {
			return fmt.Errorf("write %s: %w", file.Name(), err)
		}
	}
	return nil
}

func (r *Report) writeJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}
