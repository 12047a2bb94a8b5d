package fake

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	tokenHashSize = 3
	// tokenIDBitCount gives the IDs the length of those of a real vocabulary.
	tokenIDBitCount = 17
)

// seed determines all tokens of a response.
type seed [sha256.Size]byte

// appendToken appends the text of the token at index, and returns its ID.
func (s *seed) appendToken(buffer []byte, index uint32) (_ []byte, tokenID uint32) {
	var input [sha256.Size + 4]byte
	binary.BigEndian.PutUint32(input[copy(input[:], s[:]):], index)
	digest := sha256.Sum256(input[:])
	return append(hex.AppendEncode(buffer, digest[:tokenHashSize]), ' '), binary.BigEndian.Uint32(digest[:]) >> (32 - tokenIDBitCount)
}

func (s *seed) formatText(tokenCount uint32) string {
	var text []byte
	for index := range tokenCount {
		text, _ = s.appendToken(text, index)
	}
	return string(text)
}

// responseWriter passes one response, as an engine's server would encode it, to an engine.Relay.
type responseWriter interface {
	// writeStart precedes the first token of a stream that is not a resumption.
	writeStart()
	// writeToken adds the token at index to a stream.
	writeToken(index uint32)
	// writeEnd completes the response. usage has its finish reason and token counts.
	writeEnd(usage *workerv1.End) *workerv1.End
}

// completionWriter is the responseWriter of chats and completions. Its events have vLLM's shape.
type completionWriter struct {
	relay                           *engine.Relay
	seed                            seed
	isChat, isStreamed, hasTokenIDs bool
	choiceCount                     int
	// buffer starts with headSize bytes of an object up to the elements of its choices.
	buffer   []byte
	headSize int
}

func newCompletionWriter(request *workerv1.Request, sink engine.Sink, tokens seed, choiceCount int, isResumable bool) *completionWriter {
	writer := &completionWriter{
		seed: tokens, choiceCount: choiceCount, hasTokenIDs: isResumable,
		isChat: request.GetEndpoint() != workerv1.Endpoint_ENDPOINT_COMPLETIONS, isStreamed: request.GetIsStreamed(),
	}
	var tokenIDField *engine.TokenIDField
	if isResumable {
		tokenIDField = engine.VLLMTokenIDs
	}
	object := "text_completion"
	if writer.isChat {
		object = "chat.completion"
		if writer.isStreamed {
			object += ".chunk"
		}
	}
	writer.buffer = fmt.Appendf(make([]byte, 0, 256), `{"id":"fake","object":%q,"created":%d,"model":"fake","choices":[`, object, request.GetCreatedAt())
	writer.relay, writer.headSize = engine.NewRelay(request, sink, tokenIDField), len(writer.buffer)
	return writer
}

func (w *completionWriter) formatObject(format string, arguments ...any) []byte {
	return fmt.Appendf(w.buffer[:w.headSize], format, arguments...)
}

func (w *completionWriter) writeStart() {
	for choice := 0; w.isChat && choice < w.choiceCount; choice++ {
		w.relay.WriteEvent("", w.formatObject(`{"index":%d,"delta":{"role":"assistant","content":""},"logprobs":null,"finish_reason":null}]}`, choice))
	}
}

func (w *completionWriter) getTextDelimiters() (prefix, suffix string) {
	switch {
	case !w.isChat:
		return `,"text":"`, `","logprobs":null,"finish_reason":`
	case w.isStreamed:
		return `,"delta":{"content":"`, `"},"logprobs":null,"finish_reason":`
	default:
		return `,"message":{"role":"assistant","content":"`, `"},"logprobs":null,"finish_reason":`
	}
}

func (w *completionWriter) writeToken(index uint32) {
	prefix, suffix := w.getTextDelimiters()
	for choice := range int64(w.choiceCount) {
		event := append(strconv.AppendInt(append(w.buffer[:w.headSize], `{"index":`...), choice, 10), prefix...)
		event, tokenID := w.seed.appendToken(event, index)
		event = append(append(event, suffix...), "null"...)
		if w.hasTokenIDs {
			event = append(strconv.AppendUint(append(event, `,"token_ids":[`...), uint64(tokenID), 10), ']')
		}
		w.buffer = append(event, "}]}"...)
		w.relay.WriteEvent("", w.buffer)
	}
}

func (w *completionWriter) writeEnd(usage *workerv1.End) *workerv1.End {
	var text string
	if !w.isStreamed {
		text = w.seed.formatText(usage.GetCompletionTokenCount())
	}
	prefix, suffix := w.getTextDelimiters()
	choices := make([]string, w.choiceCount)
	for index := range choices {
		choices[index] = fmt.Sprintf(`{"index":%d%s%s%s%q}`, index, prefix, text, suffix, usage.GetFinishReason())
	}
	if !w.isStreamed {
		return w.relay.WriteBody(string(w.formatObject(`%s],"usage":%s}`, strings.Join(choices, ","), openaiwire.FormatUsage(usage))))
	}
	for _, choice := range choices {
		w.relay.WriteEvent("", w.formatObject(`%s]}`, choice))
	}
	w.relay.WriteEvent("", w.formatObject(`],"usage":%s}`, openaiwire.FormatUsage(usage)))
	return w.relay.WriteEvent("", []byte(openaiwire.DoneData))
}
