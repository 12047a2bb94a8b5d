package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// kindSink is a bufferSink that also records a letter for each output's kind.
type kindSink struct {
	bufferSink
	kinds []byte
}

func (s *kindSink) WriteOutput(output openaiwire.Output) {
	s.kinds = append(s.kinds, "?PMtL"[output.Kind]) // Prelude, teMplate, text, Literal.
	s.bufferSink.WriteOutput(output)
}

func newTestRequest(endpoint workerv1.Endpoint) *workerv1.Request {
	return &workerv1.Request{Endpoint: endpoint, ResponseId: "R", ModelName: "public", Epoch: 7, Digest: []byte("\x01\x02\x03\x04\x05\x06\x07"), IsStreamed: true, IncludesUsage: true}
}

func formatChunk(delta, choiceMembers string) string {
	return `{"id":"engine","model":"private","created":1,"choices":[{"index":0,"delta":{` + delta + `},` + choiceMembers + `}],"unknown":[1e2]}`
}

func addLabels(t *testing.T, object string) string {
	for name, value := range map[string]any{"id": "chatcmpl-R", "model": "public", "epoch": 7, "system_fingerprint": "fp_010203040506"} {
		var err error
		object, err = sjson.Set(object, name, value)
		require.NoError(t, err)
	}
	return object
}

// relayChunks completes a stream of chunks. It returns the sink's kinds, and the client's events for chunks.
func relayChunks(t *testing.T, field *TokenIDField, chunks []string) (kinds string, events []string) {
	var sink kindSink
	relay := NewRelay(newTestRequest(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS), &sink, field)
	for _, chunk := range append(chunks, formatChunk("", `"finish_reason":"stop"`)) {
		require.Nil(t, relay.WriteEvent("", []byte(chunk)), chunk)
	}
	end := relay.WriteEvent("", []byte(openaiwire.DoneData))
	require.Empty(t, end.ErrorMessage)
	events = strings.Split("\n\n"+string(sink.body)+string(end.Body), "\n\ndata: ")[1:]
	require.Len(t, events, len(chunks)+2)
	return string(sink.kinds), events[:len(chunks)]
}

func TestChunksChangeOnlyInTheirLabels(t *testing.T) {
	const unfinished = `"finish_reason":null`
	for name, test := range map[string]struct {
		chunks []string
		kinds  string
	}{
		"reasoning, then content": {[]string{
			formatChunk(`"role":"assistant","content":""`, unfinished),
			formatChunk(`"reasoning_content":"a","content":null`, unfinished), formatChunk(`"reasoning_content":"\"b\\","content":null`, unfinished),
			formatChunk(`"reasoning_content":"c","content":"d"`, unfinished),
			formatChunk(`"content":"\ud83d"`, unfinished), formatChunk(`"content":""`, unfinished),
		}, "LMttLMtt"},
		"tool calls": {[]string{
			formatChunk(`"content":"a"`, unfinished), formatChunk(`"tool_calls":[{"index":0,"function":{"name":"f","arguments":"{"}}]`, unfinished),
			formatChunk(`"tool_calls":[{"index":0,"function":{"arguments":"\"a"}}]`, unfinished), formatChunk(`"tool_calls":[{"index":0,"function":{"arguments":"b"}}]`, unfinished),
			formatChunk(`"tool_calls":[{"index":1,"function":{"arguments":"c"}}]`, unfinished),
		}, "MtLMttMt"},
		"equal log probabilities": {[]string{
			formatChunk(`"content":"a"`, `"logprobs":{"content":[]}`), formatChunk(`"content":"a"`, `"logprobs":{"content":[]}`),
		}, "LL"},
		"a choice that continues after another ends": {[]string{
			formatChunk(`"content":"a"`, unfinished), strings.Replace(formatChunk("", `"finish_reason":"stop"`), `"index":0`, `"index":1`, 1),
			formatChunk(`"content":"b"`, unfinished),
		}, "MtL"},
	} {
		t.Run(name, func(t *testing.T) {
			kinds, events := relayChunks(t, nil, test.chunks)
			require.Equal(t, test.kinds, kinds)
			for index, chunk := range test.chunks {
				require.JSONEq(t, addLabels(t, chunk), events[index])
			}
		})
	}
}

func TestOnlyPlainTextWithTokenIDsIsResumable(t *testing.T) {
	role, text := formatChunk(`"role":"assistant"`, `"token_ids":null`), formatChunk(`"content":"a"`, `"token_ids":[5,6]`)
	for kinds, last := range map[string]string{
		"PMtt": text, "PMtL": formatChunk(`"reasoning_content":"a"`, `"token_ids":[5,6]`),
	} {
		actualKinds, events := relayChunks(t, VLLMTokenIDs, []string{role, text, last})
		require.Equal(t, kinds, actualKinds)
		require.JSONEq(t, addLabels(t, strings.Replace(last, "[5,6]", "null", 1)), events[2])
	}
	kinds, _ := relayChunks(t, VLLMTokenIDs, []string{role, formatChunk(`"content":"a"`, `"finish_reason":null`)})
	require.Equal(t, "PL", kinds, "an engine that ignores return_token_ids")
}

func FuzzPatternKeepsEvents(f *testing.F) {
	f.Add(`b`, `[1]`)
	f.Add(`b\\`, `[1],"x":[2]`)
	f.Add(`b","tool_calls":"c`, `null`)
	f.Fuzz(func(t *testing.T, text, tokenIDs string) {
		chunk := formatChunk(`"content":"`+text+`"`, `"token_ids":`+tokenIDs)
		if !gjson.Valid(chunk) || strings.ContainsAny(chunk, "\n") {
			return
		}
		_, alone := relayChunks(t, VLLMTokenIDs, []string{chunk})
		_, afterPattern := relayChunks(t, VLLMTokenIDs, []string{formatChunk(`"content":"a"`, `"token_ids":[1]`), chunk})
		require.Equal(t, alone[0], afterPattern[1])
	})
}

func TestRepeatedChunkAllocatesNothing(t *testing.T) {
	var sink bufferSink
	relay, chunk := NewRelay(newTestRequest(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS), &sink, VLLMTokenIDs), []byte(formatChunk(`"content":"a"`, `"token_ids":[5]`))
	require.Zero(t, testing.AllocsPerRun(100, func() {
		sink.body = sink.body[:0]
		relay.WriteEvent("", chunk)
	}))
}

func TestCacheHitsAreUnknownUnlessTheEngineReportsThem(t *testing.T) {
	for details, expected := range map[string]*uint32{`null`: nil, `{"cached_tokens":null}`: nil, `{"cached_tokens":0}`: new(uint32)} {
		relay := NewRelay(newTestRequest(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS), &bufferSink{}, nil)
		relay.WriteEvent("", []byte(formatChunk("", `"finish_reason":"stop"`)))
		relay.WriteEvent("", []byte(`{"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":3,"prompt_tokens_details":`+details+`}}`))
		require.Equal(t, expected, relay.WriteEvent("", []byte(openaiwire.DoneData)).CachedTokenCount, details)
	}
}

func TestUsageIsReadEvenIfTheClientDoesNotGetIt(t *testing.T) {
	request := newTestRequest(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS)
	request.IncludesUsage = false
	relay := NewRelay(request, &bufferSink{}, nil)
	relay.WriteEvent("", []byte(formatChunk("", `"finish_reason":"stop"`)))
	relay.WriteEvent("", []byte(`{"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":3,"prompt_tokens_details":{"cached_tokens":4}}}`))
	end := relay.WriteEvent("", []byte(openaiwire.DoneData))
	require.Equal(t, []uint32{5, 4, 3}, []uint32{end.PromptTokenCount, end.GetCachedTokenCount(), end.CompletionTokenCount})
	require.NotContains(t, string(end.Body), "usage")
}

func TestResponseEventsKeepTheirNamesAndGetLabels(t *testing.T) {
	const usage = `"usage":{"input_tokens":5,"output_tokens":3}`
	var sink bufferSink
	relay := NewRelay(newTestRequest(workerv1.Endpoint_ENDPOINT_RESPONSES), &sink, nil)
	require.Nil(t, relay.WriteEvent("response.output_text.delta", []byte(`{"type":"response.output_text.delta","delta":"a"}`)))
	require.Equal(t, "event: response.output_text.delta\n"+`data: {"type":"response.output_text.delta","delta":"a","epoch":7}`+"\n\n", string(sink.body))
	end := relay.WriteEvent("", fmt.Appendf(nil, `{"type":"response.completed","response":{"id":"x","model":"private",%s}}`, usage))
	require.Equal(t, `data: {"type":"response.completed","response":{"id":"resp_R","model":"public",`+usage+
		`,"system_fingerprint":"fp_010203040506","epoch":7},"epoch":7}`+"\n\n", string(end.Body))
	require.EqualValues(t, 3, end.CompletionTokenCount)
}

func TestConsumedTokensAdvanceTheCheckpointAndKeepTheStreamAlive(t *testing.T) {
	var sink kindSink
	relay := NewRelay(newTestRequest(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS), &sink, nil)
	relay.EnableReplay()
	for range openaiwire.KeepAliveTokenCount {
		relay.WriteConsumedTokens([]byte("[5]"))
	}
	require.Equal(t, "P"+strings.Repeat("Mt", openaiwire.KeepAliveTokenCount), string(sink.kinds))
	require.Equal(t, openaiwire.KeepAlive, string(sink.body))
}
