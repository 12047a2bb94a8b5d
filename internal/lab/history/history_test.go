package history

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

const validHeader = `{"format":"gulmora-history","format_version":1,"id":"A"}` + "\n"

func readRecords(ctx context.Context, content []byte) ([]Record, error) {
	reader, err := NewReader(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	var first, second []Record
	err = reader.Scan(ctx, func(record *Record) { first = append(first, *record) }, func(record *Record) { second = append(second, *record) })
	return slices.Concat(first, second), err
}

func TestRecordsRoundTrip(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	writer, err := Create(path)
	require.NoError(t, err)
	var expected []Record
	for id := range uint64(3*batchLineCount + 1) {
		record := Record{
			Request: Request{ID: id, ScheduledAt: 1, Prompt: Prompt{Turn: 7, TokenCount: 9}},
			EndedAt: 2, Outcome: Completed, BodyEpochs: []core.Epoch{3}, TextHash: ^id,
		}
		require.NoError(t, writer.Write(&record))
		expected = append(expected, record)
	}

	unflushed, err := os.ReadFile(path)
	require.NoError(t, err)
	partial, err := readRecords(t.Context(), unflushed)
	require.NoError(t, err, "the history of a killed generator must end at a line boundary")
	require.NotEmpty(t, partial)

	require.NoError(t, writer.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	actual, err := readRecords(t.Context(), content)
	require.NoError(t, err)
	slices.SortFunc(actual, func(a, b Record) int { return int(a.ID) - int(b.ID) })
	require.Equal(t, expected, actual)
}

func TestInvalidHistoryIsRejected(t *testing.T) {
	for expectedError, content := range map[string]string{
		"missing history header": "",
		`format is ""`:           "{}",
		"format_version is 4":    `{"format":"gulmora-history","format_version":4}`,
		"line 3: unexpected end": validHeader + `{"scheduled_at":1,"ended_at":1,"outcome":"dropped"}` + "\n" + `{"id":`,
		"token too long":         validHeader + strings.Repeat("x", maxLineByteCount+1),
		"must each describe":     validHeader + `{"scheduled_at":1,"ended_at":1,"text_bytes":-1}`,
		"must be at most 24h":    validHeader + `{"scheduled_at":1,"ended_at":9000000000000000000}`,
		"is outside":             validHeader + `{"scheduled_at":5,"ended_at":6,"first_token_at":1}`,
		`outcome "done"`:         validHeader + `{"scheduled_at":5,"ended_at":6,"outcome":"done"}`,
	} {
		_, err := readRecords(t.Context(), []byte(content))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestPromptsOfOneConversationShareOnlyTheirPrefix(t *testing.T) {
	short := Prompt{Conversation: 1, Turn: 1, TokenCount: 100}.GenerateMessages()
	long := Prompt{Conversation: 1, Turn: 2, TokenCount: 200}.GenerateMessages()
	other := Prompt{Conversation: 2, Turn: 1, TokenCount: 100}.GenerateMessages()
	require.Equal(t, short[0], long[0])
	require.True(t, bytes.HasPrefix(long[1].Content, short[1].Content))
	require.NotEqual(t, short[2], long[2])
	require.NotEqual(t, short[0], other[0])
	require.Regexp(t, `^([a-z]{3} ){200}$`, string(Prompt{TokenCount: 200}.GenerateText()))
}

func FuzzReader(f *testing.F) {
	f.Add([]byte(validHeader + `{"scheduled_at":1,"ended_at":2,"outcome":"completed","prompt":{"tokens":80}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		records, _ := readRecords(t.Context(), content)
		for _, record := range records {
			require.Len(t, record.Prompt.GenerateText(), record.Prompt.TokenCount*promptTokenByteCount)
		}
	})
}
