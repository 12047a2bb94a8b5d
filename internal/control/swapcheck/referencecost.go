package swapcheck

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
)

// A scope's first reference saves each release an engine start. A further one is redundant: it only covers the loss of the first.
const (
	// A redundant reference is selected up to maxSelectedCost, and returns to service after costTimeout above maxRetainedCost. See getCutoverCost.
	maxSelectedCost, maxRetainedCost = 0.35, 0.5
	costTimeout                      = 10 * time.Second
)

// getCutoverCost returns the reloads by which a cutover lasts longer if workerSlots do not serve beside servingSlots.
// Each slot loses one reload, and only the idle slots make up for that, so a cutover lasts slots / idle slots reloads.
func (f Fleet) getCutoverCost(servingSlots, workerSlots float64) float64 {
	idleSlots := servingSlots - f.StreamCount
	if idleSlots <= 0 {
		return math.Inf(1)
	}
	return servingSlots/idleSlots - (servingSlots+workerSlots)/(idleSlots+workerSlots)
}

// isTooCostly reports whether worker is a redundant reference that has lengthened the next cutover too much for costTimeout.
func (j *Job) isTooCostly(fleet Fleet, worker Worker) bool {
	isRedundant := slices.ContainsFunc(j.references, func(other Worker) bool {
		return other.getName() != worker.getName() && controlapi.IsSameScope(other.Report.GetReference().GetScope(), worker.Report.GetReference().GetScope())
	})
	return isRedundant && !fleet.IsRollingOut && !fleet.HasCutoverQueue && fleet.getCutoverCost(fleet.sumServingSlots(), worker.Slots) > maxRetainedCost &&
		j.overload.renew(overloadKey{timeout: costTimeout}, j.now) >= costTimeout
}
