package timeline

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/gulmora/gulmora/internal/core/units"
)

// maxListedCount bounds the names and the groups in a text. The JSON has all of them.
const maxListedCount = 3

// Describe returns one sentence about the whole rollout.
func (t Timeline) Describe() string {
	text := fmt.Sprintf("The %s to %s (ID %d) is %s", t.Kind, t.Version, t.ID, t.State)
	if t.Committed != nil {
		text += fmt.Sprintf(", committed at %v", *t.Committed)
	}
	if t.Ended != nil {
		text += fmt.Sprintf(", ended at %v", *t.Ended)
	}
	return text
}

// FormatPhases returns a table whose first row is its header.
func (t Timeline) FormatPhases() [][]string {
	rows := [][]string{{"PHASE", "WORKERS", "HALF", "90%", "LAST", "MEDIAN TIME", "CPU CORES", "DISK", "WHY THE LAST WERE LAST"}}
	for _, phase := range t.Phases {
		rows = append(rows, []string{
			phase.Name, fmt.Sprint(phase.WorkerCount), phase.Half.String(), phase.Most.String(), phase.Last.String(), phase.MedianDuration.String(),
			fmt.Sprintf("%.2f", phase.CPUCores), units.Bytes(phase.DiskBytesPerSecond).String() + "/s", describeGroups(phase.Tail),
		})
	}
	return rows
}

// FormatEvents returns a table of everything but the phases, whose first row is its header.
func (t Timeline) FormatEvents() [][]string {
	rows := [][]string{{"EVENT", "FROM", "TO", "DETAIL"}}
	for _, stall := range t.Stalls {
		rows = append(rows, []string{"stall", stall.Began.String(), formatEnd(stall.Ended), stall.Reason})
	}
	if queue := t.Queue; queue != nil {
		detail := "at " + english.Plural(queue.RouterCount, "router", "")
		if queue.PeakLength > 0 {
			detail += fmt.Sprintf("; the longest had %s, at %s", english.Plural(queue.PeakLength, "request", ""), queue.PeakRouter)
		}
		rows = append(rows, []string{"queue", queue.Began.String(), formatEnd(queue.Ended), detail})
	}
	if len(t.FailedLoads) > 0 {
		rows = append(rows, []string{"failed loads", "", "", describeGroups(t.FailedLoads)})
	}
	if len(t.UnfinishedWorkers) > 0 {
		rows = append(rows, []string{"not serving", "", "", describeGroups(t.UnfinishedWorkers)})
	}
	if names := slices.Sorted(maps.Keys(t.MissingNodes)); len(names) > 0 {
		rows = append(rows, []string{"no events", "", "", fmt.Sprintf("%s; %s: %s", formatList(names, ", "), names[0], t.MissingNodes[names[0]])})
	}
	return rows
}

func formatEnd(ended *Seconds) string {
	if ended == nil {
		return "open"
	}
	return ended.String()
}

func describeGroups(groups []WorkerGroup) string {
	var texts []string
	for _, group := range groups {
		workers := formatList(group.Workers, ", ")
		if len(group.Workers) > maxListedCount && group.Site != "" {
			workers = fmt.Sprintf("%d workers in %s", len(group.Workers), group.Site)
		}
		texts = append(texts, fmt.Sprintf("%s (%s)", group.Cause, workers))
	}
	return formatList(texts, "; ")
}

func formatList[Text ~string](texts []Text, separator string) string {
	var listed []string
	for _, text := range texts[:min(len(texts), maxListedCount)] {
		listed = append(listed, string(text))
	}
	if len(texts) > maxListedCount {
		listed = append(listed, fmt.Sprintf("%d more", len(texts)-maxListedCount))
	}
	return strings.Join(listed, separator)
}
