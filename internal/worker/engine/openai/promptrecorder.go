package openai

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// computePromptChecksum equals that of the vLLM plugin. tokenIDs is a JSON array.
func computePromptChecksum(tokenIDs gjson.Result) string {
	var encoded []byte
	for _, tokenID := range tokenIDs.ForEach {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(tokenID.Uint()))
	}
	return strconv.FormatUint(uint64(crc32.ChecksumIEEE(encoded)), 10)
}

// checkPrompt returns nil unless the response began with another prompt than that of checksum.
func (c *checkpoint) checkPrompt(checksum string) *workerv1.End {
	if c.promptChecksum == "" || c.promptChecksum == checksum {
		return nil
	}
	return newPromptFailure()
}

func newPromptFailure() *workerv1.End {
	return newResumptionFailure("the chat template has rendered another prompt than the response began with")
}

// promptRecorder adds the prompt's checksum to a response's first record. Each worker
// renders the prompt again, and a chat template can have the date in it.
type promptRecorder struct {
	engine.Sink
	// checksum is empty until it is known.
	checksum  string
	hasRecord bool
}

// recordPrompt makes the checkpoint of a new response identify its prompt. checksum is empty if vLLM's events will have it.
func (c *call) recordPrompt(added *exchange, checksum string) {
	if c.request.Endpoint != workerv1.Endpoint_ENDPOINT_COMPLETIONS {
		recorder := &promptRecorder{Sink: c.sink, checksum: checksum}
		c.sink, added.wrappers = recorder, append(added.wrappers, recorder.wrapHandler)
	}
}

func (r *promptRecorder) wrapHandler(next eventHandler) eventHandler {
	return func(name string, data []byte) *workerv1.End {
		switch {
		case r.hasRecord || r.checksum != "":
		case name == vllmplugin.StartEvent:
			r.checksum = vllmplugin.ParseStart(data).PromptChecksum
		default:
			if tokenIDs := gjson.GetBytes(data, "prompt_token_ids"); tokenIDs.IsArray() {
				r.checksum = computePromptChecksum(tokenIDs)
			}
		}
		return next(name, data)
	}
}

// WriteOutput takes one record at most.
func (r *promptRecorder) WriteOutput(output openaiwire.Output) {
	if output.Kind == openaiwire.OutputText && !r.hasRecord {
		r.hasRecord = true
		if text, tokenIDs, _ := openaiwire.CutRecord(output.Data); r.checksum != "" {
			marks := fmt.Appendf(nil, "%s%s,%s%d,", promptMark, r.checksum, checksumMark, decodeCheckpoint(output.Data).summary.checksum)
			output.Data = openaiwire.AppendRecord(nil, text, append(marks, tokenIDs...))
		}
	}
	r.Sink.WriteOutput(output)
}
