package openaiwire

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// BytesPerToken converts between a prompt's size and its tokens where the engine has not reported them.
	BytesPerToken = 4
	// PromptBlockSize is the unit, in bytes of JSON, in which routers and workers compare prompts.
	PromptBlockSize = 1024
	// MaxPromptBlockCount bounds the blocks of a prompt that have a hash.
	MaxPromptBlockCount = 4096
	// mediaSize stands for an image or a recording, whose tokens do not depend on the length of its encoding.
	mediaSize = 4 * PromptBlockSize
)

// mediaMarker precedes the data of a data URL.
var mediaMarker = []byte(";base64,")

// span is the position of a JSON value in a body.
type span struct{ start, end int }

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (s *span) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	_, err := s.readValue(decoder)
	return err
}

func (s *span) readValue(decoder *jsontext.Decoder) (jsontext.Value, error) {
	value, err := decoder.ReadValue()
	s.end = int(decoder.InputOffset())
	s.start = s.end - len(value)
	return value, err
}

// PromptSummary has the fields of a workerv1.Request that describe its prompt.
type PromptSummary struct {
	Size        int
	Hash        uint64
	BlockHashes []uint64
}

// SummarizePrompt takes the body of r. Prompts share a block's hash only if they are equal up to
// its end, and have the same cache_salt and keyHash, so no client can learn of another's prompts from its placement.
func (r Request) SummarizePrompt(body []byte, keyHash uint64) PromptSummary {
	hasher := blockHasher{blockHashes: make([]uint64, 0, min(len(body)/PromptBlockSize, MaxPromptBlockCount))}
	hasher.digest.ResetWithSeed(keyHash + xxhash.Sum64(body[r.cacheSalt.start:r.cacheSalt.end]))
	for _, part := range r.promptParts {
		hasher.writePart(body[part.start:part.end])
	}
	return PromptSummary{Size: hasher.size, Hash: hasher.digest.Sum64(), BlockHashes: hasher.blockHashes}
}

type blockHasher struct {
	digest      xxhash.Digest
	size        int
	blockHashes []uint64
}

func (h *blockHasher) writePart(part []byte) {
	for {
		text, rest, hasMedia := bytes.Cut(part, mediaMarker)
		h.writeText(text)
		if !hasMedia {
			return
		}
		var media []byte
		media, part, _ = bytes.Cut(rest, []byte{'"'})
		if len(media) > mediaSize {
			var summary [mediaSize]byte
			binary.LittleEndian.PutUint64(summary[:], xxhash.Sum64(media))
			media = summary[:]
		}
		h.writeText(media)
	}
}

func (h *blockHasher) writeText(text []byte) {
	for len(text) > 0 {
		size := min(len(text), PromptBlockSize-h.size%PromptBlockSize)
		_, _ = h.digest.Write(text[:size]) // It never fails.
		text, h.size = text[size:], h.size+size
		if h.size%PromptBlockSize == 0 && len(h.blockHashes) < MaxPromptBlockCount {
			h.blockHashes = append(h.blockHashes, h.digest.Sum64())
		}
	}
}

// GetPromptSize returns the size of the prompt of request in bytes. A router of cluster version 5 sends only the body.
func GetPromptSize(request *workerv1.Request) int {
	return cmp.Or(int(request.GetPromptSize()), len(request.GetBody()))
}
