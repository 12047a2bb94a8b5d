package hosts

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/timeline"
)

const (
	resultFormatVersion = 1
	// resultFile is written last, so the other files are complete if it exists.
	resultFile       = "result.json"
	summaryExtension = ".summary"
	gzipExtension    = ".gz"
	// maxRepeatCount is how often an output's log has one message in one minute.
	maxRepeatCount = 100
)

// result is what one host has observed, besides its clients' histories.
type result struct {
	FormatVersion int                 `json:"format_version"`
	Host          string              `json:"host"`
	Start         time.Time           `json:"start"`
	Failures      []string            `json:"failures,omitempty"`
	Faults        []faultRecord       `json:"faults,omitempty"`
	Samples       []report.HostSample `json:"samples"`
	// WorkerRecords is keyed by worker.
	WorkerRecords map[core.NodeName][]checker.WorkerRecord `json:"worker_records,omitempty"`
	// Links comes from the links host, and the remaining fields from the operator's.
	Links  []linkRecord                    `json:"links,omitempty"`
	Steps  map[string]stepRecord           `json:"steps,omitempty"`
	Pushes map[core.VersionName]pushRecord `json:"pushes,omitempty"`
	// History is an encoded controlv1.GetHistoryResponse.
	History   []byte              `json:"history,omitempty"`
	Timelines []timeline.Timeline `json:"timelines,omitempty"`
}

// faultRecord is when an action's fault was in effect at one node, or at the links if Node is empty.
type faultRecord struct {
	ActionIndex int           `json:"action"`
	Node        core.NodeName `json:"node,omitempty"`
	From        time.Time     `json:"from"`
	To          time.Time     `json:"to,omitzero"`
}

type linkRecord struct {
	From      core.SiteName `json:"from"`
	To        core.SiteName `json:"to"`
	ByteCount int64         `json:"bytes"`
}

// stepRecord is a rollout or a command as the operator saw it.
type stepRecord struct {
	Start         time.Time `json:"start"`
	End           time.Time `json:"end,omitzero"`
	RolloutID     uint64    `json:"rollout_id,omitempty"`
	WireByteCount int64     `json:"wire_bytes,omitempty"`
}

// saveResults requires that runActivities has returned.
func (p *player) saveResults(ctx context.Context) error {
	if p.operator != nil {
		p.recordFailure("the operator", p.collectHistory(ctx))
	}
	if p.links != nil {
		for _, link := range p.links.measureLinks() {
			p.result.Links = append(p.result.Links, linkRecord{link.From, link.To, int64(link.Bytes)})
		}
	}
	for router := range p.generators {
		p.recordFailure("the history of "+string(router.Name), p.summarizeHistory(ctx, router))
	}
	p.result.WorkerRecords = map[core.NodeName][]checker.WorkerRecord{}
	for _, node := range p.nodes {
		p.recordFailure("the log of "+string(node.Name), p.saveLog(node))
	}
	content, err := json.Marshal(p.result)
	if err != nil {
		return err
	}
	return p.saveOutput(resultFile, bytes.NewReader(content))
}

// summarizeHistory recomputes every token. The summary carries the violations to the merge.
func (p *player) summarizeHistory(ctx context.Context, router *localNode) error {
	checked, err := report.Build(ctx, report.Input{HistoryPaths: []string{p.getHistoryPath(router)}, Weights: p.plan.weights})
	if err != nil {
		return err
	}
	return checked.WriteSummary(filepath.Join(p.outputDirectory, string(router.Name)+summaryExtension))
}

// saveLog takes a worker's gate records from its whole log, and saves the log without frequent repetitions.
func (p *player) saveLog(node *localNode) error {
	content, err := os.ReadFile(node.daemon.logPath)
	if err != nil {
		return err
	}
	if node.Role == core.RoleWorker {
		records, err := checker.ReadWorkerRecords(bytes.NewReader(content), node.Name)
		if err != nil {
			return err
		}
		for _, stoppedAt := range node.stopTimes {
			records = append(records, checker.WorkerRecord{Time: stoppedAt, Event: checker.WorkerStopped})
		}
		p.result.WorkerRecords[node.Name] = records
	}
	var kept bytes.Buffer
	repeatCounts := map[string]int{}
	for line := range bytes.Lines(content) {
		fields := gjson.GetManyBytes(line, "time", "msg")
		key := fmt.Sprintf("%.*s %s", len("2006-01-02T15:04"), fields[0].Str, fields[1].Str)
		if repeatCounts[key]++; repeatCounts[key] <= maxRepeatCount || !fields[1].Exists() {
			kept.Write(line)
		}
	}
	return p.saveOutput(string(node.Name)+".log", &kept)
}

// saveOutput writes name, compressed, to the output directory.
func (p *player) saveOutput(name string, content io.Reader) error {
	file, err := os.Create(filepath.Join(p.outputDirectory, name+gzipExtension))
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	_, err = io.Copy(compressor, content)
	return errors.Join(err, compressor.Close(), file.Close())
}

func loadResult(path string) (loaded result, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return loaded, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(bufio.NewReader(file))
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(&loaded)
	}
	if err == nil {
		err = core.CheckFormatVersion(loaded.FormatVersion, resultFormatVersion)
	}
	if err != nil {
		return loaded, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}
