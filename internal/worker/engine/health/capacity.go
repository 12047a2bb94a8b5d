package health

import "github.com/gulmora/gulmora/internal/worker/engine"

// GetCapacity implements engine.CapacityReporter.
func (m *Monitor) GetCapacity() engine.Capacity { return engine.GetCapacity(m.server) }
