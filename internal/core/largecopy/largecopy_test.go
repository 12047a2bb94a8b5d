package largecopy

import (
	"bytes"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestResultsEqualThoseOfOneCopy(t *testing.T) {
	content := make([]byte, 3*stepSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, size := range []int{0, 1, stepSize - 1, stepSize, stepSize + 1, 2 * stepSize, len(content)} {
		expected := content[:size]
		require.True(t, bytes.Equal(slices.Concat(expected, expected), Append(Append(nil, expected), string(expected))), "size %d", size)
		read, err := ReadString(iotest.HalfReader(bytes.NewReader(expected)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, []byte(read)), "size %d", size)
		_, err = ReadString(io.MultiReader(bytes.NewReader(expected), iotest.ErrReader(io.ErrUnexpectedEOF)))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, "size %d", size)
	}
}

func TestOtherGoroutinesRunDuringALargeCopy(t *testing.T) {
	const stepCount = 64
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	content := make([]byte, stepCount*stepSize)
	var turnCount atomic.Int64
	var isDone atomic.Bool
	defer isDone.Store(true)
	go func() {
		for ; !isDone.Load(); runtime.Gosched() {
			turnCount.Add(1)
		}
	}()
	require.Len(t, Append(nil, content), len(content))
	require.Greater(t, turnCount.Load(), int64(stepCount/2))
}
