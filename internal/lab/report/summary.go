package report

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/history"
)

const (
	// summaryFormatVersion 2 added optional fields to version 1.
	summaryFormatVersion = 2
	// maxSummaryByteCount limits a decompressed summary.
	maxSummaryByteCount = 1 << 30
	// Windows have the resolution historyBucketWidth, or summaryBucketWidth if any
	// input is a summary file.
	historyBucketWidth = 100 * time.Millisecond
	summaryBucketWidth = time.Second
)

// summary is all that a report needs from histories whose responses have been checked.
type summary struct {
	FormatVersion int `json:"format_version"`
	// HistoryIDs identifies the summarized histories.
	HistoryIDs []string          `json:"history_ids"`
	Evidence   *checker.Evidence `json:"evidence"`
	Statistics *statistics       `json:"statistics"`
}

func newSummary(bucketWidth time.Duration) *summary {
	return &summary{FormatVersion: summaryFormatVersion, Evidence: checker.NewEvidence(), Statistics: newStatistics(bucketWidth)}
}

// summarizeInput merges the histories and summary files of input.
func summarizeInput(ctx context.Context, input Input) (*summary, error) {
	merged := newSummary(historyBucketWidth)
	if len(input.SummaryPaths) > 0 {
		merged = newSummary(summaryBucketWidth)
	}
	for _, path := range input.HistoryPaths {
		source := checker.Source{Weights: input.Weights, SkipTokenCheck: input.SkipTokenCheck}
		err := merged.mergeFile(path, func(file io.Reader) (*summary, error) { return summarizeHistory(ctx, file, source) })
		if err != nil {
			return nil, fmt.Errorf("history %s: %w", path, err)
		}
	}
	for _, path := range input.SummaryPaths {
		if err := merged.mergeFile(path, decodeSummary); err != nil {
			return nil, fmt.Errorf("summary %s: %w", path, err)
		}
	}
	return merged, nil
}

func (s *summary) mergeFile(path string, summarize func(io.Reader) (*summary, error)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	added, err := summarize(file)
	if err != nil {
		return err
	}
	for _, id := range added.HistoryIDs {
		if slices.Contains(s.HistoryIDs, id) {
			return fmt.Errorf("history %q is also in an earlier file", id)
		}
	}
	s.merge(added)
	return nil
}

func (s *summary) merge(other *summary) {
	s.HistoryIDs = append(s.HistoryIDs, other.HistoryIDs...)
	s.Evidence.Merge(other.Evidence)
	s.Statistics.merge(other.Statistics)
}

// summarizeHistory checks every response of one history, on all cores.
func summarizeHistory(ctx context.Context, file io.Reader, source checker.Source) (*summary, error) {
	reader, err := history.NewReader(file)
	if err != nil {
		return nil, err
	}
	source.Name = reader.ID
	partials := make([]*summary, runtime.GOMAXPROCS(0))
	visitors := make([]func(*history.Record), len(partials))
	for index := range partials {
		partials[index] = newSummary(historyBucketWidth)
		visitors[index] = func(record *history.Record) {
			partials[index].Evidence.Observe(source, record)
			partials[index].Statistics.observe(record)
		}
	}
	if err := reader.Scan(ctx, visitors...); err != nil {
		return nil, err
	}
	partials[0].HistoryIDs = []string{reader.ID}
	for _, partial := range partials[1:] {
		partials[0].merge(partial)
	}
	return partials[0], nil
}

// WriteSummary writes a file that can replace the report's histories in
// Input.SummaryPaths. Its format is gzipped JSON.
func (r *Report) WriteSummary(path string) error {
	coarse := newSummary(summaryBucketWidth)
	coarse.merge(r.summary)
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	if err := errors.Join(json.NewEncoder(compressor).Encode(coarse), compressor.Close()); err != nil {
		return fmt.Errorf("encode summary: %w", err)
	}
	return renameio.WriteFile(path, content.Bytes(), 0o644)
}

func decodeSummary(file io.Reader) (*summary, error) {
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	// Reading to the end verifies the gzip checksum.
	content, err := io.ReadAll(io.LimitReader(decompressor, maxSummaryByteCount))
	if err != nil {
		return nil, err
	}
	var decoded summary
	if err := json.Unmarshal(content, &decoded); err != nil {
		return nil, fmt.Errorf("decode the first %d bytes: %w", len(content), err)
	}
	if err := core.CheckFormatVersion(decoded.FormatVersion, summaryFormatVersion); err != nil && decoded.FormatVersion != 1 {
		return nil, err
	}
	if decoded.Evidence == nil || decoded.Statistics == nil || decoded.Statistics.BucketWidth != summaryBucketWidth {
		return nil, fmt.Errorf("expected evidence, and statistics with a bucket_width of %d", summaryBucketWidth)
	}
	return &decoded, nil
}
