package openaiwire

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	chatEndpoint   = workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS
	textEndpoint   = workerv1.Endpoint_ENDPOINT_COMPLETIONS
	testTokenLimit = 100
	validMessages  = `"messages":[{"role":"user","content":"hi"}]`
)

// invalidChats maps each body to a part of its error message.
var invalidChats = map[string]string{
	``:                              "not valid JSON",
	`{` + validMessages + `} {}`:    "not valid JSON",
	`{"user":"` + "\xff" + `"}`:     "UTF-8",
	`[]`:                            "must be a JSON object",
	`null`:                          "messages must have at least one",
	`{"messages":"hi"}`:             "messages has an invalid type",
	`{"messages":[{"content":""}]}`: "messages[0].role is required",
	`{"messages":[{"role":"user","content":7}]}`:       "messages[0].content must be",
	`{"stream":"yes",` + validMessages + `}`:           "stream has an invalid type",
	`{"max_tokens":0,` + validMessages + `}`:           "max_tokens is 0, expected 1 to 100",
	`{"max_tokens":101,` + validMessages + `}`:         "max_tokens is 101",
	`{"max_tokens":1.5,` + validMessages + `}`:         "max_tokens has an invalid type",
	`{"n":129,` + validMessages + `}`:                  "n is 129",
	`{"metadata":` + strings.Repeat("[", 20_000) + `}`: "depth",
}

func TestInvalidBodies(t *testing.T) {
	for body, expected := range invalidChats {
		_, err := ParseRequest(chatEndpoint, []byte(body), testTokenLimit)
		require.NotNil(t, err, expected)
		require.Contains(t, err.Message, expected)
		require.Less(t, len(err.Message), 512)
	}
	for _, body := range []string{`{}`, `{"prompt":null}`, `{"prompt":7}`, `{"prompt":[]}`} {
		_, err := ParseRequest(textEndpoint, []byte(body), testTokenLimit)
		require.NotNil(t, err, body)
		require.Equal(t, "prompt", err.Parameter, body)
	}
}

func parseValidRequest(t *testing.T, endpoint workerv1.Endpoint, body string) Request {
	request, err := ParseRequest(endpoint, []byte(body), testTokenLimit)
	require.Nil(t, err)
	return request
}

func TestValidBody(t *testing.T) {
	request := parseValidRequest(t, chatEndpoint, `{"model":"m","stream":true,"stream_options":{"include_usage":true},"max_tokens":5,
		"max_completion_tokens":7,"n":1,"tools":[],"logprobs":false,"functions":null,"temperature":0.5,
		"messages":[{"role":"user","content":[{"type":"text","text":"hi"}]},{"role":"assistant","content":null}]}`)
	request.promptParts = [3]span{}
	require.Equal(t, Request{Model: "m", IsStreamed: true, IncludeUsage: true, MaxTokens: 7}, request)
}

func TestResponsesAreStateless(t *testing.T) {
	const endpoint = workerv1.Endpoint_ENDPOINT_RESPONSES
	request := parseValidRequest(t, endpoint, `{"input":[{"role":"user","content":"hi"}],"store":false,"previous_response_id":null,"max_output_tokens":9}`)
	require.Equal(t, 9, request.MaxTokens)
	for parameter, body := range map[string]string{
		"previous_response_id": `{"input":"hi","previous_response_id":"resp_1"}`,
		"conversation":         `{"input":"hi","conversation":{"id":"conv_1"}}`,
		"store":                `{"input":"hi","store":true}`,
		"background":           `{"input":"hi","background":true}`,
		"prompt":               `{"prompt":{"id":"pmpt_1"}}`,
		"input":                `{"input":[{"role":"user","content":"hi"},{"type":"item_reference","id":"msg_1"}]}`,
	} {
		_, err := ParseRequest(endpoint, []byte(body), testTokenLimit)
		require.NotNil(t, err, body)
		require.Equal(t, parameter, err.Parameter)
		require.Contains(t, err.Message, "stores no responses")
	}
}

func TestTokenArraysAreNotDecoded(t *testing.T) {
	body := []byte(`{"prompt":[` + strings.Repeat("1234,", 100_000) + `1]}`)
	require.Less(t, testing.AllocsPerRun(3, func() {
		_, err := ParseRequest(textEndpoint, body, testTokenLimit)
		require.Nil(t, err)
	}), 100.0)
}

func FuzzParseRequest(f *testing.F) {
	for body := range invalidChats {
		f.Add([]byte(body[:min(len(body), 200)]))
	}
	f.Add([]byte(` { "tools" : [ ] , "cache_salt" : null , "instructions" : "a;base64," , "input" : [ ] , "prompt" : "a" , ` + validMessages + ` } `))
	f.Add([]byte(`{"prompt":["a"],"max_tokens":3,` + validMessages + `}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, endpoint := range ListEndpoints() {
			request, err := ParseRequest(endpoint, body, testTokenLimit)
			if err != nil {
				require.True(t, json.Valid(Error{Message: err.Message, Parameter: err.Parameter}.EncodeBody()))
				continue
			}
			require.True(t, json.Valid(body) && utf8.Valid(body))
			require.True(t, request.MaxTokens >= 0 && request.MaxTokens <= testTokenLimit)
			require.LessOrEqual(t, request.SummarizePrompt(body, 1).Size, len(body))
		}
	})
}

func TestEditingKeepsOtherMembersExactly(t *testing.T) {
	edited := AppendEditedObject(nil, `{ "a\"b": 1e400, "\u0069d":"old", "gone":[{"id":1}], "seed":9007199254740993 }`,
		Member{"id", `"new"`}, Member{"gone", ""}, Member{"absent", ""}, Member{"epoch", "7"})
	require.Equal(t, `{"a\"b":1e400,"\u0069d":"new","seed":9007199254740993,"epoch":7}`, string(edited))
}

func TestErrorEventIsOneLineWithAnErrorMember(t *testing.T) {
	for _, body := range []string{"{\n \"error\": {\"message\": \"a b\"}\n}", `{"message":"a b"}`, `{"response":{"error":{"message":"a b"}}}`} {
		require.Equal(t, `data: {"error":{"message":"a b"}}`+"\n\n", string(new(Expander).AppendErrorEvent(nil, chatEndpoint, []byte(body))))
	}
}

func FuzzTextEncoderKeepsText(f *testing.F) {
	for _, token := range []string{"", "abc ", "\"\\", "\n\ndata: [DONE]\n\n", "\r\x00\x7f", "世界", "\xff"} {
		f.Add(token, true)
		f.Add(token, false)
	}
	f.Fuzz(func(t *testing.T, token string, mergesText bool) {
		validToken := string([]rune(token))
		for _, endpoint := range []workerv1.Endpoint{chatEndpoint, textEndpoint} {
			encoder := NewTextEncoder(&workerv1.Request{Endpoint: endpoint, ModelName: token, Epoch: 7, IsStreamed: true, IncludesUsage: true})
			record := AppendRecord(nil, []byte(EscapeString(token)), []byte("1,"))
			var expander Expander
			var body []byte
			for _, output := range []Output{encoder.EncodePrelude(), encoder.EncodeTemplate(), {Kind: OutputText, Data: slices.Concat(record, record)}} {
				body = expander.AppendEvents(body, output, mergesText)
			}
			events, isDone := strings.CutSuffix("\n\n"+string(body)+string(encoder.EncodeEnd(token, &workerv1.End{FinishReason: token})), "\n\n"+DoneEvent)
			require.True(t, isDone)
			var text strings.Builder
			for _, data := range strings.Split(events, "\n\ndata: ")[1:] {
				require.True(t, json.Valid([]byte(data)) && !strings.ContainsAny(data, "\r\n"), data)
				require.Equal(t, []any{7.0, validToken}, gjson.Get(data, "[epoch,model]").Value())
				text.WriteString(gjson.Get(data, "choices.0.text").Str + gjson.Get(data, "choices.0.delta.content").Str)
			}
			require.Equal(t, strings.Repeat(validToken, 3), text.String())
		}
	})
}

// BenchmarkParseLongPrompt parses a prompt of 12,000 tokens.
func BenchmarkParseLongPrompt(b *testing.B) {
	body := []byte(`{"messages":[{"role":"user","content":"` + strings.Repeat(`Twelve tokens of \"ordinary\" text on one line\n`, 1000) + `"}]}`)
	b.SetBytes(int64(len(body)))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := ParseRequest(chatEndpoint, body, testTokenLimit); err != nil {
			b.Fatal(err)
		}
	}
}
