package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// A trace has no message boundaries. A block with systemSuccessorCount different successors ends a system prompt.
const systemSuccessorCount = 16

// Trace gives a RequestClass the lengths and the shared prefixes of recorded requests, in their order.
type Trace struct {
	// Path is a JSON Lines file in the format of Mooncake's traces.
	Path string `yaml:"path"`
	// CopyCount copies take turns in each site; 0 means 1. Each starts at a random record, and shares only system prompts with the others.
	CopyCount int `yaml:"copies"`
}

func (t *Trace) validate(key string) error {
	switch {
	case t == nil:
		return nil
	case t.Path == "":
		return fmt.Errorf("%s.path is required", key)
	default:
		return core.CheckRange(key+".copies", t.CopyCount, 0, 10_000)
	}
}

type traceRecord struct {
	PromptTokenCount int `json:"input_length"`
	OutputTokenCount int `json:"output_length"`
	// BlockIDs has an ID for each history.BlockTokenCount tokens of the prompt, which also identifies all earlier ones.
	BlockIDs         []uint64 `json:"hash_ids"`
	systemBlockCount int
}

// traceReplay is safe for concurrent use.
type traceReplay struct {
	records   []traceRecord
	copyCount int

	mutex sync.Mutex
	// cursors has each site's copies, with the next one first.
	cursors map[core.SiteName][]traceCursor
}

type traceCursor struct {
	index int
	// idOffset changes with each pass, so that no conversation repeats.
	idOffset uint64
}

func loadTrace(trace Trace) (*traceReplay, error) {
	file, err := os.Open(trace.Path)
	if err != nil {
		return nil, fmt.Errorf("open trace: %w", err)
	}
	defer file.Close()
	records, err := decodeTrace(transform.NewReader(file, unicode.UTF8BOM.NewDecoder()))
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", trace.Path, err)
	}
	markSystemBlocks(records)
	return &traceReplay{records: records, copyCount: max(trace.CopyCount, 1), cursors: map[core.SiteName][]traceCursor{}}, nil
}

func decodeTrace(reader io.Reader) (records []traceRecord, err error) {
	for decoder := json.NewDecoder(reader); ; {
		var record traceRecord
		if err = decoder.Decode(&record); errors.Is(err, io.EOF) {
			return records, core.CheckRange("the number of records", len(records), 1, maxPopulationCount)
		}
		if err == nil {
			err = errors.Join(
				core.CheckRange("input_length", record.PromptTokenCount, 1, history.MaxTokenCount),
				core.CheckRange("output_length", record.OutputTokenCount, 0, history.MaxTokenCount),
				core.CheckRange("the length of hash_ids", len(record.BlockIDs), 0, blocksPerPrompt))
		}
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", len(records)+1, err)
		}
		records = append(records, record)
	}
}

func markSystemBlocks(records []traceRecord) {
	successors := map[uint64][]uint64{}
	for _, record := range records {
		for index := 1; index < len(record.BlockIDs); index++ {
			id, successor := record.BlockIDs[index-1], record.BlockIDs[index]
			if known := successors[id]; len(known) < systemSuccessorCount && !slices.Contains(known, successor) {
				successors[id] = append(known, successor)
			}
		}
	}
	for recordIndex, record := range records {
		for index, id := range record.BlockIDs {
			if len(successors[id]) == systemSuccessorCount {
				records[recordIndex].systemBlockCount = index + 1
			}
		}
	}
}

// applyNextRecord replaces the lengths and the content of sampled.
func (r *traceReplay) applyNextRecord(random *rand.Rand, home core.SiteName, sampled *request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cursors := r.cursors[home]
	for len(cursors) < r.copyCount {
		cursors = append(cursors, traceCursor{random.IntN(len(r.records)), random.Uint64()})
	}
	cursor := cursors[0]
	record, prompt := r.records[cursor.index], &sampled.Prompt
	prompt.TokenCount, prompt.SystemBlockCount, sampled.MaxTokens = record.PromptTokenCount, record.systemBlockCount, max(record.OutputTokenCount, 1)
	// Tokens beyond the blocks come from the conversation, and must not be shared.
	prompt.Conversation = random.Uint32()
	for index, id := range record.BlockIDs {
		if index >= record.systemBlockCount {
			id += cursor.idOffset
		}
		prompt.AppendBlock(id)
	}
	if cursor.index++; cursor.index == len(r.records) {
		cursor = traceCursor{idOffset: random.Uint64()}
	}
	r.cursors[home] = append(cursors[1:], cursor)
}
