package registrydelta

import (
	"slices"
	"sync"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// historyLength covers the changes during one renewal, which takes under a second.
const historyLength = 16

// History has a control node's latest registries, so that it computes each delta once for all receivers.
// The zero value is empty. It is safe for concurrent use, and Record never waits for a computation.
type History struct {
	mutex    sync.Mutex
	position *controlv1.HistoryPosition
	// entries is oldest first.
	entries []historyEntry
}

type historyEntry struct {
	registry *controlv1.Registry
	// deltas computes the delta to registry, by its base.
	deltas map[uint64]func() *controlv1.RegistryDelta
}

// Record must follow each change of desired, and does not keep desired itself.
func (h *History) Record(desired *controlv1.DesiredState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A log index names one registry only within one history, and since its last recovery or snapshot.
	position, registry := controlapi.GetPosition(nil, desired), desired.GetRegistry()
	recorded := h.findEntry(registry.GetLogIndex()).registry
	if !controlapi.IsAncestor(h.position, desired) || position.GetRecoveryIndex() != h.position.GetRecoveryIndex() || recorded != nil && recorded != registry {
		h.entries = nil
	}
	h.position = position
	// Log index 0 is that of a control node, and of a receiver, that has no registry yet.
	if registry.GetLogIndex() >= max(position.GetRecoveryIndex(), 1) && h.findEntry(registry.GetLogIndex()).registry == nil {
		h.entries = append(h.entries, historyEntry{registry, map[uint64]func() *controlv1.RegistryDelta{}})
		h.entries = slices.Delete(h.entries, 0, max(len(h.entries)-historyLength, 0))
	}
}

func (h *History) findEntry(logIndex uint64) historyEntry {
	if index := slices.IndexFunc(h.entries, func(entry historyEntry) bool { return entry.registry.GetLogIndex() == logIndex }); index >= 0 {
		return h.entries[index]
	}
	return historyEntry{}
}

// Compress returns a copy of desired with a delta, for a receiver that has the registry of
// baseIndex. It returns desired itself, which may be nil, unless both registries are recorded.
func (h *History) Compress(desired *controlv1.DesiredState, baseIndex uint64) *controlv1.DesiredState {
	compute := h.findComputation(desired.GetRegistry(), baseIndex)
	if compute == nil {
		return desired
	}
	compressed := controlapi.CloneShallow(desired)
	compressed.Registry, compressed.RegistryDelta = nil, compute()
	return compressed
}

func (h *History) findComputation(registry *controlv1.Registry, baseIndex uint64) func() *controlv1.RegistryDelta {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	base, target := h.findEntry(baseIndex).registry, h.findEntry(registry.GetLogIndex())
	if base == nil || registry == nil || target.registry != registry {
		return nil
	}
	if target.deltas[baseIndex] == nil {
		target.deltas[baseIndex] = sync.OnceValue(func() *controlv1.RegistryDelta { return Compute(base, registry) })
	}
	return target.deltas[baseIndex]
}
