package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// chunk is what the generator needs from a completion, a streamed chunk or an
// error object.
type chunk struct {
	epoch           core.Epoch
	text            []byte
	hasFinishReason bool
	isError         bool
	errorCode       string
}

// chunkParser parses the chunks of one response. Those of a stream usually differ
// only in their text, so it decodes one as JSON and then matches the others
// against the bytes around that text. Any other chunk is decoded as JSON.
type chunkParser struct {
	// prefix+text+suffix decodes to an unfinished chunk of that text at epoch, for
	// each text that needs no escaping. Both are nil until there is a template.
	prefix, suffix []byte
	epoch          core.Epoch
}

// parseChunk returns a chunk whose text may alias payload.
func (p *chunkParser) parseChunk(payload []byte) (chunk, error) {
	if rest, hasPrefix := bytes.CutPrefix(payload, p.prefix); hasPrefix && p.prefix != nil {
		if text, hasSuffix := bytes.CutSuffix(rest, p.suffix); hasSuffix && isUnescapedASCII(text) {
			return chunk{epoch: p.epoch, text: text}, nil
		}
	}
	parsed, textLiteral, err := decodeChunk(payload)
	if err == nil && len(parsed.text) > 0 && !parsed.hasFinishReason {
		p.saveTemplate(payload, textLiteral, parsed.epoch)
	}
	return parsed, err
}

// saveTemplate splits payload inside the quotes of textLiteral, provided that the
// literal's position is unambiguous.
func (p *chunkParser) saveTemplate(payload, textLiteral []byte, epoch core.Epoch) {
	if start := bytes.Index(payload, textLiteral); start == bytes.LastIndex(payload, textLiteral) {
		template := bytes.Clone(payload)
		p.prefix, p.suffix, p.epoch = template[:start+1], template[start+len(textLiteral)-1:], epoch
	}
}

func isUnescapedASCII(text []byte) bool {
	return !slices.ContainsFunc(text, func(character byte) bool {
		return character < ' ' || character > '~' || character == '"' || character == '\\'
	})
}

// decodeChunk also returns the JSON string literal that holds the text.
func decodeChunk(payload []byte) (parsed chunk, textLiteral []byte, err error) {
	var decoded struct {
		Epoch core.Epoch `json:"epoch"`
		Error *struct {
			// Code is a number in some engines' errors.
			Code json.RawMessage `json:"code"`
		} `json:"error"`
		Choices []struct {
			Text           json.RawMessage `json:"text"`
			Delta, Message struct{ Content json.RawMessage }
			FinishReason   string `json:"finish_reason"`
		} `json:"choices"`
	}
	if err := json.Unmarshal(payload, &decoded); err != nil {
		return chunk{}, nil, fmt.Errorf("decode chunk: %w", err)
	}
	if decoded.Error != nil {
		return chunk{isError: true, errorCode: truncateDetail(string(bytes.Trim(decoded.Error.Code, `"`)))}, nil, nil
	}
	parsed.epoch = decoded.Epoch
	for _, choice := range decoded.Choices {
		parsed.hasFinishReason = parsed.hasFinishReason || choice.FinishReason != ""
		for _, literal := range []json.RawMessage{choice.Text, choice.Delta.Content, choice.Message.Content} {
			if literal == nil {
				continue
			}
			if textLiteral != nil {
				return chunk{}, nil, fmt.Errorf("chunk has two text fields, %s and %s", textLiteral, literal)
			}
			var text string
			if err := json.Unmarshal(literal, &text); err != nil {
				return chunk{}, nil, fmt.Errorf("decode text: %w", err)
			}
			parsed.text, textLiteral = []byte(text), literal
		}
	}
	return parsed, textLiteral, nil
}
