package manifest

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// Stored manifests depend on these digests. They come from an independent
// implementation, github.com/zeebo/blake3.
func TestBLAKE3MatchesKnownDigests(t *testing.T) {
	for length, expected := range map[int]string{
		1:         "2d3adedff11b61f14c886e35afa036736dcd87a74d27b5c1510225d0f592e213",
		1025:      "d00278ae47eb27b34faecf67b4fe263f82d5412916c1ffd97c8cb7fb814b8444",
		16384:     "f875d6646de28985646f34ee13be9a576fd515f76b5b0a26bb324735041ddde4",
		16385:     "1dabe216be2578830263b049de1639f39f05a4da616b9b78c7a5e4e41662fd1f",
		102400:    "bc3e3d41a1146b069abffad3c0d44860cf664390afce4d9661f7902e7943e085",
		1 << 20:   "74cb441fd087764ca9c3694da742ebe30cbeb3060a17009ca81825c7a8d10343",
		4<<20 - 1: "6ee7f30ae33570aae744290e3f678050511e72f37e594d7620a9191c7d353dd9",
	} {
		data := make([]byte, length)
		for index := range data {
			data[index] = byte(index % 251)
		}
		require.Equal(t, expected, BLAKE3.Sum(data).String(), "length %d", length)
	}
}

func TestReadBlockHashesWhatItReadsAfterFailedRead(t *testing.T) {
	data := bytes.Repeat([]byte("block"), hashSegmentBytes)
	for _, algorithm := range []Algorithm{BLAKE3, SHA256} {
		source := bytes.NewReader(data[1:])
		readSegment := func(segment []byte) error {
			_, err := io.ReadFull(source, segment)
			return err
		}
		_, err := algorithm.ReadBlock(make([]byte, len(data)), readSegment)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		source.Reset(data)
		block, err := algorithm.ReadBlock(make([]byte, len(data)), readSegment)
		require.NoError(t, err)
		require.Equal(t, algorithm.HashBlock(data), block)
	}
}
