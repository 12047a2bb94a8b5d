package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// table is one section of the text and HTML reports.
type table struct {
	Title string
	// Rows starts with the header.
	Rows [][]string
}

func newTable(title string, header ...string) table {
	return table{Title: title, Rows: [][]string{header}}
}

func (t *table) addRow(values ...any) {
	row := make([]string, len(values))
	for index, value := range values {
		row[index] = formatValue(value)
	}
	t.addTextRow(row)
}

// addTextRow quotes a cell that has control characters, as some come from servers.
func (t *table) addTextRow(row []string) {
	for index := range row {
		if !strconv.CanBackquote(row[index]) {
			row[index] = strconv.Quote(row[index])
		}
	}
	t.Rows = append(t.Rows, row)
}

// WriteText writes the figures, and then the verdict.
func (r *Report) WriteText(output io.Writer) error {
	aligned := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, section := range r.buildTables() {
		fmt.Fprintln(aligned, section.Title)
		for _, row := range section.Rows {
			fmt.Fprintln(aligned, "  "+strings.Join(row, "\t"))
		}
		fmt.Fprintln(aligned)
	}
	fmt.Fprintln(aligned, r.describeCoverage())
	fmt.Fprintln(aligned, r.describeVerdict())
	return aligned.Flush()
}

func (r *Report) describeCoverage() string {
	checked := r.Checked
	text := fmt.Sprintf("Checked: responses %d, recomputed tokens %d, commits %d, site isolations %d",
		checked.ResponseCount, checked.TokenCount, checked.CommitCount, checked.IsolationCount)
	if checked.RegionalRecordCount > 0 {
		text += fmt.Sprintf(", workers' records of regional requests %d", checked.RegionalRecordCount)
	}
	if checked.HistoryCount > 1 {
		text += fmt.Sprintf("; epoch order across %d histories with a clock uncertainty of %v", checked.HistoryCount, checked.ClockUncertainty)
	}
	return text
}

func (r *Report) describeVerdict() string {
	verdict, metCount := "FAILED", 0
	if r.Err() == nil {
		verdict = "PASSED"
	}
	for _, result := range r.Expectations {
		if result.IsMet {
			metCount++
		}
	}
	return fmt.Sprintf("%s: %d violations, %d of %d expectations met", verdict, r.Violations.Count(), metCount, len(r.Expectations))
}

// buildTables returns the tables that have rows.
func (r *Report) buildTables() []table {
	return slices.DeleteFunc(slices.Concat(r.buildTimelineTables(), []table{
		r.buildHostTable(), r.buildDispatchTable(), r.buildRouterTable(), r.buildRouterSpreadTable(),
		r.buildLinkTable(), r.buildEpochTable(), r.buildThroughputTable(), r.buildTrafficTable(), r.buildLatencyTable(),
		r.buildErrorTable(), r.buildRolloutTable(), r.buildTransferTable(), r.buildMigrationTable(), r.buildClientTable(), r.buildExpectationTable(), r.buildViolationTable(),
	}), func(section table) bool { return len(section.Rows) == 1 })
}

func (r *Report) buildTimelineTables() (tables []table) {
	for _, measured := range r.Timelines {
		for index, rows := range [][][]string{measured.FormatPhases(), measured.FormatEvents()} {
			section := newTable([]string{measured.Describe(), "Its events"}[index], rows[0]...)
			for _, row := range rows[1:] {
				section.addTextRow(row)
			}
			tables = append(tables, section)
		}
	}
	return tables
}

func (r *Report) buildRolloutTable() table {
	section := newTable("Rollouts", "", "OUTCOME", "EPOCH", "WAVES", "TIME", "FLOOR", "RATIO", "ALL WORKERS")
	for _, result := range r.Rollouts {
		section.addRow(result.describe(), result.Outcome, replaceZero(result.Epoch), replaceZero(result.WaveCount), replaceZero(result.Time), replaceZero(result.Floor),
			replaceZero(result.FloorRatio), replaceZero(result.ReplicationTime))
	}
	return section
}

func (r *Report) buildTransferTable() table {
	section := newTable("Transfers", "", "PUSH", "NEW BYTES", "WIRE BYTES", "WIRE SHARE", "MINIMUM CUT", "WIRE FLOOR")
	for _, result := range r.Rollouts {
		if result.NewBytes > 0 {
			section.addRow(result.describe(), replaceZero(result.PushTime), result.NewBytes, replaceZero(result.WireBytes),
				fmt.Sprintf("%.2f%%", 100*float64(result.WireBytes)/float64(result.NewBytes)), replaceZero(result.MinimumCut), replaceZero(result.WireFloor))
		}
	}
	return section
}

func (r *Report) buildClientTable() table {
	section := newTable("Clients", "", "RESULT")
	for _, result := range r.Rollouts {
		if exposure := result.Exposure; exposure != nil {
			reach := "had no clients with IDs"
			if exposure.ActiveClientCount > 0 {
				reach = fmt.Sprintf("reached %d of %d active clients (%.2f%%)", exposure.ClientCount, exposure.ActiveClientCount, 100*exposure.ClientShare)
			}
			section.addRow(result.describe(), fmt.Sprintf("%s, and was gone after %v", reach, exposure.Time))
		}
		if measured := result.Return; measured != nil && measured.Time > 0 && measured.Share > 0 {
			section.addRow(result.describe(), fmt.Sprintf("the loaded capacity carried %.0f%% of the traffic, which returned in %v", 100*measured.Share, measured.Time))
		}
	}
	return section
}

func (r *Report) buildEpochTable() table {
	section := newTable("Epochs, from "+r.Start.UTC().Format(time.RFC3339Nano), "EPOCH", "VERSION", "FIRST BYTE", "SERVING SITES", "LAST SITE")
	for _, result := range r.Epochs {
		var lastSiteTime Seconds
		if result.SiteCount > 0 {
			lastSiteTime = r.computeOffset(result.LastSiteAt)
		}
		for _, version := range result.Versions {
			section.addRow(result.Epoch, version, r.computeOffset(result.FirstByteAt), result.SiteCount, replaceZero(lastSiteTime))
		}
	}
	return section
}

func (r *Report) computeOffset(t time.Time) Seconds { return toSeconds(t.Sub(r.Start)) }

// buildThroughputTable covers the whole seconds between the first and last arrival.
func (r *Report) buildThroughputTable() table {
	section := newTable("Throughput", "", "MEDIAN", "PEAK")
	var requestCounts, streamCounts, tokenCounts []int
	for _, sample := range r.Series {
		if sample.UnixSecond > r.Start.Unix() && sample.UnixSecond < r.End.Unix() {
			requestCounts = append(requestCounts, sample.RequestCount)
			streamCounts = append(streamCounts, sample.OpenStreamCount)
			tokenCounts = append(tokenCounts, sample.TokenCount)
		}
	}
	addCounts := func(name string, counts []int) {
		if slices.Sort(counts); len(counts) > 0 {
			section.addRow(name, counts[len(counts)/2], slices.Max(counts))
		}
	}
	addCounts("requests/s", requestCounts)
	addCounts("open streams", streamCounts)
	addCounts("tokens/s", tokenCounts)
	return section
}

func (r *Report) listTraffic() []Traffic { return append([]Traffic{r.Traffic}, r.Windows...) }

func (r *Report) buildTrafficTable() table {
	section := newTable("Requests", "WINDOW", "LENGTH", "ARRIVED", "COMPLETED", "CANCELLED", "UNSERVED", "CUT", "LOCAL", "MAX TOKEN GAP")
	for _, traffic := range r.listTraffic() {
		section.addRow(traffic.Name, traffic.Duration, traffic.RequestCount, traffic.CompletedCount, traffic.CancelledCount,
			traffic.UnservedCount, traffic.CutCount, fmt.Sprintf("%.2f%%", 100*traffic.LocalFraction), traffic.MaxTokenGap)
	}
	return section
}

func (r *Report) buildLatencyTable() table {
	section := newTable("Latency", "WINDOW", "", "COUNT", "P50", "P90", "P99", "P99.9", "MAX")
	addPercentiles := func(window, name string, latency Percentiles) {
		if latency.Count > 0 {
			section.addRow(window, name, latency.Count, latency.P50, latency.P90, latency.P99, latency.P999, latency.Max)
		}
	}
	addPercentiles(r.Traffic.Name, "generator send delay", r.SendDelay)
	addPercentiles(r.Traffic.Name, "connecting", r.ConnectTime)
	for _, traffic := range r.listTraffic() {
		addPercentiles(traffic.Name, "first token", traffic.FirstToken)
		addPercentiles(traffic.Name, "first token, spilled", traffic.SpilledFirstToken)
		addPercentiles(traffic.Name, "refusal", traffic.Refusal)
		addPercentiles(traffic.Name, "longest gap of a stream", traffic.TokenGap)
	}
	return section
}

func (r *Report) buildErrorTable() table {
	section := newTable("Failed attempts", "CAUSE", "COUNT")
	for _, cause := range slices.Sorted(maps.Keys(r.Traffic.Errors)) {
		section.addRow(cause, r.Traffic.Errors[cause])
	}
	for _, outcome := range slices.Sorted(maps.Keys(r.InvalidOutcomes)) {
		section.addRow("invalid on purpose:"+outcome, r.InvalidOutcomes[outcome])
	}
	return section
}

func (r *Report) buildExpectationTable() table {
	section := newTable("Expectations", "RESULT", "SUBJECT", "KEY", "EXPECTED", "MEASURED")
	for _, result := range r.Expectations {
		status := "MISSED"
		if result.IsMet {
			status = "met"
		}
		section.addRow(status, result.Subject, result.Key, result.Limit, result.Measured)
	}
	return section
}

func (r *Report) buildViolationTable() table {
	section := newTable("Violations", "PROMISE", "KIND", "COUNT", "EXAMPLE")
	for _, kind := range r.Violations.ListKinds() {
		for _, example := range r.Violations[kind].Examples {
			section.addRow(strings.TrimPrefix(kind.DescribePromise(), "promise "), kind, r.Violations[kind].Count, example)
		}
	}
	return section
}

func (r *Report) buildLinkTable() table {
	// A site name cannot contain parentheses.
	const allSites core.SiteName = "(all)"
	section := newTable("MB on each link, from row to column", "")
	if len(r.Links) == 0 {
		return section
	}
	type sitePair struct{ from, to core.SiteName }
	totals := map[sitePair]units.Bytes{}
	var sites []core.SiteName
	for _, link := range r.Links {
		for _, key := range []sitePair{{link.From, link.To}, {link.From, allSites}, {allSites, link.To}, {allSites, allSites}} {
			totals[key] += link.Bytes
		}
		sites = append(sites, link.From, link.To)
	}
	slices.Sort(sites)
	sites = append(slices.Compact(sites), allSites)
	for _, from := range sites {
		section.Rows[0] = append(section.Rows[0], string(from))
		row := []any{from}
		for _, to := range sites {
			row = append(row, fmt.Sprintf("%.1f", float64(totals[sitePair{from, to}])/float64(units.MB)))
		}
		section.addRow(row...)
	}
	return section
}

// replaceZero returns a dash for a figure that was not measured.
func replaceZero[Value comparable](value Value) any {
	var zero Value
	if value == zero {
		return "-"
	}
	return value
}
