package origin

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node/heapbudget"
)

// writeBufferDivisor leaves memory for the page cache of a version and of its base.
const writeBufferDivisor = 3

// enableWriteBuffer lets an origin take in and relay a version faster than its disk writes. It confirms only a durable copy.
func (o *origin) enableWriteBuffer() {
	bufferBytes := semaphore.NewWeighted(int64(heapbudget.ReadMemoryCap() / writeBufferDivisor))
	o.store.EnableMemory(store.MemoryOptions{
		Owner: core.RoleOrigin, IsWriteBuffer: true,
		// Until then an operator can return to the earlier binary, which ignores a coded log.
		CanLogBlocks: func() bool { return o.collector.state.Load().GetClusterVersion() >= core.ClusterVersion6 },
		Reserve: func(_ context.Context, m *manifest.Manifest) (release func()) {
			if !bufferBytes.TryAcquire(m.TotalBytes()) {
				return nil
			}
			return func() { bufferBytes.Release(m.TotalBytes()) }
		},
	})
}
