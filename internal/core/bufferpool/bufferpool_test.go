package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferIsReusedOnlyBetweenReturnAndClear(t *testing.T) {
	var pool Pool
	getAddress := func(size int, whileInUse func()) (address *byte) {
		require.NoError(t, pool.UseBuffer(size, func(buffer []byte) error {
			require.Len(t, buffer, size)
			address = &buffer[0]
			whileInUse()
			return nil
		}))
		return address
	}
	var inner *byte
	outer := getAddress(1000, func() { inner = getAddress(1000, func() {}) })
	require.NotSame(t, outer, inner)
	require.Same(t, outer, getAddress(1024, func() {}))
	require.NotSame(t, outer, getAddress(1025, func() {}))
	pool.Clear()
	require.NotSame(t, outer, getAddress(1024, func() {}))
}
