package rans

import (
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mapGuardedMemory returns at least size bytes between two inaccessible pages.
func mapGuardedMemory(t *testing.T, size int) []byte {
	pageSize := os.Getpagesize()
	mapping, err := unix.Mmap(-1, 0, (size/pageSize+3)*pageSize, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	memory := slices.Clip(mapping[pageSize : len(mapping)-pageSize])
	require.NoError(t, unix.Mprotect(memory, unix.PROT_READ|unix.PROT_WRITE))
	return memory
}

func TestKernelsStayInsideTheirBuffers(t *testing.T) {
	const maxSize = 200_000
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	values, predictions, codedMemory := mapGuardedMemory(t, maxSize), mapGuardedMemory(t, maxSize), mapGuardedMemory(t, maxSize)
	random := rand.New(rand.NewPCG(1, 1))
	for wordCount := 1; wordCount*WordSize < maxSize; wordCount += 1 + wordCount/200*61 {
		for _, selectBytes := range []func(memory []byte, size int) []byte{
			func(memory []byte, size int) []byte { return memory[:size] },
			func(memory []byte, size int) []byte { return memory[len(memory)-size:] },
		} {
			plane := Plane{Values: selectBytes(values, wordCount*WordSize), Predictions: selectBytes(predictions, wordCount*WordSize)}
			plane.Contexts = plane.Predictions
			for index := range plane.Values {
				plane.Values[index] = byte(random.IntN(4))
			}
			expected := slices.Clone(plane.Values)
			require.NotPanics(t, func() {
				coded, isCoded := new(Encoder).AppendPlane(nil, &plane)
				require.True(t, isCoded)
				clear(plane.Values)
				require.NoError(t, new(Decoder).DecodePlane(&plane, append(selectBytes(codedMemory, len(coded))[:0], coded...)))
			}, "%d words", wordCount)
			require.Equal(t, expected, plane.Values)
		}
	}
}
