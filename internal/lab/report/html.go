package report

import (
	"cmp"
	_ "embed" // for the page template
	"fmt"
	"html/template"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/gulmora/gulmora/internal/core"
)

//go:embed report.html.tmpl
var pageTemplate string

// writeHTML writes a page that needs no script and no network.
func (r *Report) writeHTML(output io.Writer) error {
	page, err := template.New("report").Parse(pageTemplate)
	if err != nil {
		return fmt.Errorf("parse the page template: %w", err)
	}
	var markers []marker
	events := newTable("Events", "MARKER", "TIME", "EVENT")
	for index, event := range r.Events {
		markers = append(markers, marker{Number: index + 1, Label: event.Label, X: float64(r.computeOffset(event.Time))})
		events.addRow(index+1, r.computeOffset(event.Time), event.Label)
	}
	var drawings []drawing
	for _, planned := range r.buildPlots() {
		if len(planned.lines) > 0 {
			drawings = append(drawings, planned.draw(float64(r.computeOffset(r.End)), markers))
		}
	}
	tables := r.buildTables()
	slices.Reverse(tables)
	if len(r.Events) > 0 {
		tables = slices.Insert(tables, 0, events)
	}
	return page.Execute(output, map[string]any{
		"Title": cmp.Or(r.Name, "gulmora run"), "HasPassed": r.Err() == nil,
		"Verdict": r.describeVerdict(), "Coverage": r.describeCoverage(), "Causes": r.listCauses(), "Drawings": drawings, "Tables": tables,
	})
}

// listCauses returns why the run failed, followed by what can explain it.
func (r *Report) listCauses() []string {
	err := r.Err()
	if err == nil {
		return nil
	}
	causes := strings.Split(err.Error(), "\n")
	for _, kind := range r.Violations.ListKinds() {
		causes = append(causes, fmt.Sprintf("%s: %s", kind, cmp.Or(r.Violations[kind].Examples...)))
	}
	for _, result := range r.Rollouts {
		if result.Reason != "" {
			causes = append(causes, fmt.Sprintf("%s is %s: %s", result.describe(), result.Outcome, result.Reason))
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(r.Traffic.Errors)) {
		causes = append(causes, fmt.Sprintf("%s failed with %s", english.Plural(r.Traffic.Errors[cause], "attempt", ""), cause))
	}
	return causes
}

func (r *Report) buildPlots() []plot {
	var epochLines []line
	for _, result := range r.Epochs {
		epochLines = append(epochLines, buildLine(r, fmt.Sprintf("epoch %d %v", result.Epoch, result.Versions),
			func(sample Sample) int { return sample.EpochCounts[result.Epoch] }))
	}
	return []plot{
		{"Bytes staged (%)", r.buildStagingLines()},
		{"Responses/s by epoch", epochLines},
		{"First token (ms)", []line{
			r.buildFirstTokenLine("p50", func(latency Percentiles) Seconds { return latency.P50 }),
			r.buildFirstTokenLine("p99", func(latency Percentiles) Seconds { return latency.P99 }),
			r.buildFirstTokenLine("max", func(latency Percentiles) Seconds { return latency.Max }),
		}},
		{"Requests/s", []line{
			buildLine(r, "arrived", func(sample Sample) int { return sample.RequestCount }),
			buildLine(r, "spilled", func(sample Sample) int { return sample.SpilledCount }),
			buildLine(r, "unserved", func(sample Sample) int { return sample.UnservedCount }),
			buildLine(r, "cut", func(sample Sample) int { return sample.CutCount }),
		}},
		{"Open streams", []line{buildLine(r, "all sites", func(sample Sample) int { return sample.OpenStreamCount })}},
		{"Token gap (ms)", []line{buildLine(r, "max", func(sample Sample) Seconds { return 1000 * sample.MaxTokenGap })}},
	}
}

// buildLine plots each second's value at the middle of that second.
func buildLine[Value int | Seconds](report *Report, name string, getValue func(Sample) Value) line {
	built := line{name: name}
	for _, sample := range report.Series {
		offset := report.computeOffset(time.Unix(sample.UnixSecond, 0).Add(time.Second / 2))
		built.points = append(built.points, point{float64(offset), float64(getValue(sample))})
	}
	return built
}

func (r *Report) buildFirstTokenLine(name string, getLatency func(Percentiles) Seconds) line {
	return buildLine(r, name, func(sample Sample) Seconds {
		if sample.FirstToken.Count == 0 {
			return Seconds(math.NaN())
		}
		return 1000 * getLatency(sample.FirstToken)
	})
}

func (r *Report) buildStagingLines() []line {
	pointsBySite := map[core.SiteName][]point{}
	for _, sample := range r.staging {
		pointsBySite[sample.Site] = append(pointsBySite[sample.Site], point{float64(r.computeOffset(sample.Time)), 100 * sample.Fraction})
	}
	var lines []line
	for _, site := range slices.Sorted(maps.Keys(pointsBySite)) {
		lines = append(lines, line{string(site), pointsBySite[site]})
	}
	return lines
}
