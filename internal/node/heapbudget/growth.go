package heapbudget

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

// raisedGCPercent makes collections a quarter as frequent as by default (journal/overload.md).
const raisedGCPercent = 400

// RaiseGrowthWhile trades memory for processor time: after each collection at which isOverloaded reports true, the
// heap may grow by raisedGCPercent, within the budget of Enforce. It does nothing if the environment sets GOGC.
func RaiseGrowthWhile(isOverloaded func() bool) (stop func()) {
	controller := &growthController{isOverloaded: isOverloaded}
	if os.Getenv("GOGC") == "" {
		controller.adjustGrowth()
	}
	return func() { controller.isStopped.Store(true) }
}

type growthController struct {
	isOverloaded func() bool
	isStopped    atomic.Bool
	isRaised     bool
	// previousPercent is valid while isRaised.
	previousPercent int
}

// adjustGrowth runs just after a collection. At any other time a lower percentage could put
// the heap over its goal, which would stall every allocation until the next collection ends.
func (c *growthController) adjustGrowth() {
	isRunning, wasRaised := !c.isStopped.Load(), c.isRaised
	c.isRaised = isRunning && c.isOverloaded()
	switch {
	case c.isRaised && !wasRaised:
		c.previousPercent = debug.SetGCPercent(raisedGCPercent)
	case wasRaised && !c.isRaised:
		debug.SetGCPercent(c.previousPercent)
	}
	if isRunning {
		runtime.AddCleanup(new(*byte), (*growthController).adjustGrowth, c)
	}
}
