package fake

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// embeddingWriter is the responseWriter of /v1/embeddings, which is never streamed.
// An input's embedding is the bytes of its seed, as signed numbers divided by 128.
type embeddingWriter struct {
	relay    *engine.Relay
	seeds    []seed
	isBase64 bool
}

func (*embeddingWriter) writeStart() {}

func (*embeddingWriter) writeToken(uint32) {}

func (w *embeddingWriter) writeEnd(usage *workerv1.End) *workerv1.End {
	items := make([]string, len(w.seeds))
	for index, input := range w.seeds {
		items[index] = fmt.Sprintf(`{"object":"embedding","index":%d,"embedding":%s}`, index, w.formatVector(input))
	}
	return w.relay.WriteBody(fmt.Sprintf(`{"id":"fake","object":"list","model":"fake","data":[%s],"usage":{"prompt_tokens":%[2]d,"total_tokens":%[2]d}}`,
		strings.Join(items, ","), usage.GetPromptTokenCount()))
}

func (w *embeddingWriter) formatVector(input seed) string {
	vector := make([]float32, len(input))
	for index, value := range input {
		vector[index] = float32(int8(value)) / 128
	}
	if w.isBase64 {
		encoded, _ := binary.Append(nil, binary.LittleEndian, vector) // A slice of float32 is always valid.
		return `"` + base64.StdEncoding.EncodeToString(encoded) + `"`
	}
	return strings.ReplaceAll(fmt.Sprint(vector), " ", ",")
}
