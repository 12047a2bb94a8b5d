package tensor

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	safetensorsPrefixSize = 8
	metadataKey           = "__metadata__"
	maxEntrySize          = 1 << 10
)

type safetensorsEntry struct {
	Type  Type    `json:"dtype"`
	Shape []int64 `json:"shape"`
	// Offsets are the start and the end, relative to the end of the header.
	Offsets [2]int64 `json:"data_offsets"`
}

// parseSafetensors reads the JSON object that follows prefix, which is its length.
func parseSafetensors(prefix [safetensorsPrefixSize]byte, reader io.Reader) ([]Tensor, error) {
	headerSize := binary.LittleEndian.Uint64(prefix[:])
	if headerSize > maxHeaderSize {
		return nil, fmt.Errorf("header size %d exceeds %d", headerSize, maxHeaderSize)
	}
	// Detecting duplicate names would retain every metadata key.
	decoder := jsontext.NewDecoder(io.LimitReader(reader, int64(headerSize)), jsontext.AllowDuplicateNames(true))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return nil, fmt.Errorf("header of %d bytes is not a JSON object", headerSize)
	}
	var tensors []Tensor
	for decoder.PeekKind() != '}' {
		token, err := decoder.ReadToken()
		if err != nil {
			return nil, err
		}
		name := token.String()
		value, err := decoder.ReadValue()
		switch {
		case err != nil:
			return nil, err
		case name == metadataKey:
			continue
		case len(tensors) == maxTensorCount || len(name) > maxNameLength || len(value) > maxEntrySize:
			return nil, fmt.Errorf("entry %d, with a name of %d bytes and a value of %d, exceeds a limit", len(tensors), len(name), len(value))
		}
		var entry safetensorsEntry
		if err := json.Unmarshal(value, &entry); err != nil {
			return nil, err
		}
		start, end := entry.Offsets[0], entry.Offsets[1]
		if start < 0 || end < start || len(entry.Shape) > maxRank {
			return nil, fmt.Errorf("tensor %q has offsets %d and rank %d", name, entry.Offsets, len(entry.Shape))
		}
		tensors = append(tensors, Tensor{
			Name: name, Type: entry.Type, Shape: entry.Shape,
			Offset: safetensorsPrefixSize + int64(headerSize) + start, Length: end - start,
		})
	}
	return tensors, nil
}

// EncodeSafetensorsHeader returns the start of a file that stores tensors in the
// given order, and sets each tensor's Offset.
func EncodeSafetensorsHeader(tensors []Tensor) ([]byte, error) {
	entries := map[string]safetensorsEntry{}
	var offset int64
	for _, t := range tensors {
		entries[t.Name] = safetensorsEntry{Type: t.Type, Shape: t.Shape, Offsets: [2]int64{offset, offset + t.Length}}
		offset += t.Length
	}
	if len(entries) != len(tensors) {
		return nil, fmt.Errorf("%d tensors have only %d distinct names", len(tensors), len(entries))
	}
	encoded, err := json.Marshal(entries, json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	for len(encoded)%safetensorsPrefixSize != 0 {
		encoded = append(encoded, ' ')
	}
	header := append(binary.LittleEndian.AppendUint64(nil, uint64(len(encoded))), encoded...)
	for i, t := range tensors {
		tensors[i].Offset = int64(len(header)) + entries[t.Name].Offsets[0]
	}
	return header, nil
}
