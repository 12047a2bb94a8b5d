package frame

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestReaderJoinsSplitReads(t *testing.T) {
	encoded := append(AppendHeader(nil, 7, 0), "payload"...)
	SetLength(encoded)
	reader := NewReader(iotest.OneByteReader(bytes.NewReader(encoded)), 7)
	frameType, payload, err := reader.Next()
	require.NoError(t, err)
	require.Equal(t, Type(7), frameType)
	require.Equal(t, "payload", string(payload))
	_, _, err = reader.Next()
	require.ErrorIs(t, err, io.EOF)
}

func TestReaderRejectsOversizedAndTruncatedFrames(t *testing.T) {
	_, _, err := NewReader(bytes.NewReader(AppendHeader(nil, 1, 9)), 8).Next()
	require.ErrorIs(t, err, ErrTooLarge)
	_, _, err = NewReader(bytes.NewReader(AppendHeader(nil, 1, 8)), 8).Next()
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func FuzzReader(f *testing.F) {
	f.Add(Append(Append(nil, 1, []byte("first")), 2, nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := NewReader(bytes.NewReader(input), 64)
		var encoded []byte
		for frameType, payload, err := reader.Next(); err == nil; frameType, payload, err = reader.Next() {
			require.LessOrEqual(t, len(payload), 64)
			encoded = Append(encoded, frameType, payload)
		}
		require.True(t, bytes.HasPrefix(input, encoded))
	})
}
