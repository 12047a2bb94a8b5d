package leader

import (
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
)

// maxHoldSampleCount limits the memory of a holdEstimate to about 30 s of reviews.
const maxHoldSampleCount = float64(30 * time.Second / reviewInterval)

// holdEstimate is the mean forecast during a bake or a pause. No wave commits then, so forecasts differ only by the noise of the load.
type holdEstimate struct {
	sampleCount, roundCount float64
	timeLeft                time.Duration
}

func (e *holdEstimate) addPlan(plan planner.Plan) {
	e.sampleCount = min(e.sampleCount+1, maxHoldSampleCount)
	e.roundCount += (float64(plan.RoundCount) - e.roundCount) / e.sampleCount
	e.timeLeft += (plan.TimeLeft - e.timeLeft) / time.Duration(e.sampleCount)
}

func (a assessment) updateHoldEstimate() {
	if !a.state.IsRolloutHeld() {
		a.progress.hold = holdEstimate{}
	} else if plan := a.getPlan(); plan.StallReason == planner.StallNone && !plan.fleet.lacksReport {
		a.progress.hold.addPlan(plan.Plan)
	}
}

// estimateRemainingWaves returns the number and the duration of the waves that have not committed.
func (a assessment) estimateRemainingWaves() (uint32, time.Duration) {
	if hold := a.progress.hold; hold.sampleCount > 0 {
		return uint32(math.Round(hold.roundCount)), hold.timeLeft
	}
	plan := a.getPlan()
	return uint32(plan.RoundCount), plan.TimeLeft
}
