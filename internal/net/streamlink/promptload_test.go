package streamlink

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPromptLoadCannotGrowATableBeyondItsLimit(t *testing.T) {
	load, key := make([]byte, len(new(PromptLoad).listFields())), make([]byte, blockKeySize)
	receivePayload := func(parts ...[]byte) error {
		return new(Client).receivePromptLoad(event{payload: slices.Concat(parts...)}, nil)
	}
	require.NoError(t, receivePayload(load, binary.AppendUvarint(nil, MaxBlockCount-1), key))
	require.ErrorIs(t, receivePayload(load, binary.AppendUvarint(nil, MaxBlockCount), key), errMalformedBatch)
	require.ErrorIs(t, receivePayload(load, []byte{0}, key[1:]), errMalformedBatch)
	require.ErrorIs(t, receivePayload(load[1:]), errMalformedBatch)
}
