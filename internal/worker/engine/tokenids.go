package engine

import (
	"bytes"
	"slices"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"
)

// promptTokenIDsName is the member, of the first chunk or of its choice, that
// vLLM fills together with token_ids.
const promptTokenIDsName = "prompt_token_ids"

// ReplayMark follows the token IDs of a record that only a replay can continue. It is not JSON, so a
// worker that predates replays fails to detokenize it and refuses the checkpoint. That worker skips
// detokenization for a text of spaces, so the first event that is not the answer's text is recorded whole.
const ReplayMark = "replay"

// UnknownTokenID stands in a record for a token that the engine counted and did not report. It is not
// JSON, so a worker that predates it fails to detokenize it.
const UnknownTokenID = "?"

// TokenCounter finds the tokens of a stream whose IDs no event has. The zero value is at the stream's start.
type TokenCounter struct{ recordedCount int }

// MarkUnknownTokens takes an event's tokenIDs, each with a comma, and the engine's count of the tokens up to that event.
// It returns them after one UnknownTokenID for each missing token. isConsistent is false if generatedCount is too low for the event.
func (c *TokenCounter) MarkUnknownTokens(tokenIDs []byte, generatedCount int, hasText bool) (marked []byte, isConsistent bool) {
	newCount, reportedCount := generatedCount-c.recordedCount, bytes.Count(tokenIDs, []byte(","))
	if newCount < reportedCount || hasText && newCount == 0 {
		c.recordedCount += max(reportedCount, 1)
		return tokenIDs, false
	}
	c.recordedCount = generatedCount
	return slices.Insert(tokenIDs, 0, bytes.Repeat([]byte(UnknownTokenID+","), newCount-reportedCount)...), true
}

// GetCount returns the number of tokens up to the latest event.
func (c *TokenCounter) GetCount() int { return c.recordedCount }

// TokenIDField is a member of each chunk's choice that holds the IDs of its
// tokens. The adapter asked the engine for it, so the client does not get it. A nil
// *TokenIDField stands for no such member.
type TokenIDField struct {
	Name string
	// ArrayPath is the gjson path of the array of IDs in the member's value, or
	// empty if the value is that array.
	ArrayPath string
	// IsOmitted means that the engine otherwise omits the member, instead of sending null.
	IsOmitted bool
	// IsOptional means that a chunk of text can lack the IDs, which the adapter then restores.
	IsOptional bool
}

// VLLMTokenIDs is the field that vLLM fills for return_token_ids.
var VLLMTokenIDs = &TokenIDField{Name: "token_ids"}

func (f *TokenIDField) isAddedMember(name string) bool {
	return f != nil && (name == f.Name || name == promptTokenIDsName)
}

// removeFrom returns chunk as the engine would have sent it to the client.
func (f *TokenIDField) removeFrom(chunk string) string {
	switch {
	case f == nil:
	case f.IsOmitted:
		chunk, _ = sjson.Delete(chunk, choicePath+f.Name) // Only an invalid path is an error.
	default:
		for _, path := range []string{promptTokenIDsName, choicePath + promptTokenIDsName, choicePath + f.Name} {
			if value := gjson.Get(chunk, path); value.Type != gjson.Null {
				chunk = chunk[:value.Index] + "null" + chunk[value.Index+len(value.Raw):]
			}
		}
	}
	return chunk
}

// AppendFromChunk appends the IDs in chunk, each as a decimal number and a comma.
func (f *TokenIDField) AppendFromChunk(buffer []byte, chunk gjson.Result) []byte {
	buffer, _ = f.appendTokenIDs(buffer, []byte(chunk.Get(choicePath+f.Name).Raw))
	return buffer
}

// appendTokenIDs appends nothing unless value is exactly one value of the field.
func (f *TokenIDField) appendTokenIDs(buffer, value []byte) (_ []byte, isValid bool) {
	if f == nil {
		return buffer, len(value) == 0
	}
	if f.IsOptional && (len(value) == 0 || string(value) == "null") {
		return buffer, true
	}
	if f.ArrayPath != "" && gjson.ValidBytes(value) {
		value = []byte(gjson.GetBytes(value, f.ArrayPath).Raw)
	}
	value, hasStart := bytes.CutPrefix(value, []byte("["))
	value, hasEnd := bytes.CutSuffix(value, []byte("]"))
	isValid = hasStart && hasEnd && !slices.ContainsFunc(value, func(char byte) bool { return char != ',' && (char < '0' || char > '9') })
	if !isValid || len(value) == 0 {
		return buffer, isValid
	}
	return append(append(buffer, value...), ','), true
}
