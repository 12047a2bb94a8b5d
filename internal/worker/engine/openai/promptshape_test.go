package openai

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyArraysMakeAPromptABatchOrNotText(t *testing.T) {
	for body, expected := range map[string]bool{
		`{"prompt":"[\"a\",\"b\"]"}`:                                              true,
		`{"input":"{\"content\":[{}]}"}`:                                          true,
		`{"messages":[{"content":"[{}]"},{"content":null},{"content":[]}]}`:       true,
		`{"messages":[{"content":{"0":{"type":"image_url"}}}]}`:                   true,
		`{"input":[{"content":[{"type":"input_text"}]}]}`:                         true,
		`{"prompt":[[1],[2]]}`:                                                    false,
		`{"input":[{"content":"a"},{"content":[{"type":"input_image"}]}]}`:        false,
		`{"messages":[{"content":[{"type":"text"},{"type":"image_url"}]}]}`:       false,
		`{"messages":[{"c\u006fntent" : [ {"text":"a","type":"input_audio"} ]}]}`: false,
	} {
		require.Equal(t, expected, parseClientBody([]byte(body)).hasOneTextPrompt(), body)
	}
}

// BenchmarkClassifyLongChat has about 100,000 tokens in 50 messages.
func BenchmarkClassifyLongChat(b *testing.B) {
	message := `{"role":"user","content":"` + strings.Repeat(`\tprint(\"one line of a source file\")\n`, 200) + `"}`
	encoded := `{"messages":[` + strings.Repeat(message+",", 49) + message + `]}`
	attempt := &call{client: &client{model: modelEntry{Owner: vllmOwner}, defaults: serverDefaults{allowsContinuation: true}}, request: newStreamedChat(encoded)}
	attempt.plugin.replays = true
	b.ReportAllocs()
	for b.Loop() {
		body := parseClientBody(attempt.request.Body)
		require.True(b, attempt.selectDialect(body) != nil && attempt.canReplay(body))
	}
}
