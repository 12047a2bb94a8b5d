package rolling

import (
	"errors"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// startTimeout is how long a worker may stay unreported after its activation.
	startTimeout = time.Minute
	// startObservationTime lets an engine that exits at once, as for an unknown flag, be reported.
	startObservationTime = time.Second
)

type taskState int

const (
	statePending taskState = iota
	stateStaging
	stateStaged
	stateActivating
	// stateStarting lasts until a router reports the new process.
	stateStarting
	stateLoading
	stateUpdated
	stateFailed
)

// task is the update of one worker.
type task struct {
	// worker is the latest status, or the last one while the worker is not registered.
	worker    *controlv1.NodeStatus
	state     taskState
	enteredAt time.Time
	// oldIncarnation is the process that the activation replaces, and newIncarnation its first successor.
	oldIncarnation, newIncarnation string
	// reportedAt is when the activation returned, or the successor was last reported.
	reportedAt time.Time
	// wasBroken means that the worker was unreachable or had failed before its update.
	// Its restart then costs no capacity, and its failure says nothing about the update.
	wasBroken bool
	failure   string
}

func (t *task) setState(state taskState, now time.Time) { t.state, t.enteredAt = state, now }

func (t *task) isRestarting() bool { return t.state >= stateActivating && t.state <= stateLoading }

func (t *task) hasEnded() bool { return t.state >= stateUpdated }

func isBroken(worker *controlv1.NodeStatus) bool {
	switch worker.GetState() {
	case controlv1.NodeState_NODE_STATE_UNREACHABLE, controlv1.NodeState_NODE_STATE_JOINING, controlv1.NodeState_NODE_STATE_FAILED:
		return true
	default:
		return false
	}
}

// hasLoadedEngine is also true for an ejected worker, which is only slow.
func hasLoadedEngine(worker *controlv1.NodeStatus) bool {
	return worker.GetState() == controlv1.NodeState_NODE_STATE_RUNNING || worker.GetState() == controlv1.NodeState_NODE_STATE_EJECTED
}

// observeRestart advances a task whose activation has returned. An error is the worker's failure.
func (t *task) observeRestart(options Options, now time.Time) error {
	incarnation := t.worker.GetProcess().GetIncarnation()
	isNewProcess := incarnation != "" && incarnation != t.oldIncarnation
	if t.state == stateStarting && isNewProcess {
		t.newIncarnation = incarnation
		t.setState(stateLoading, now)
	}
	if isNewProcess {
		t.reportedAt = now
	}
	switch elapsed := now.Sub(t.enteredAt); {
	case !isNewProcess && now.Sub(t.reportedAt) > min(startTimeout, options.Timeout):
		return fmt.Errorf("no router has reported its new process for %v: see the worker's log", min(startTimeout, options.Timeout))
	case !isNewProcess:
		return nil
	case incarnation != t.newIncarnation:
		return errors.New("its new process has exited: see the worker's log")
	case t.worker.GetState() == controlv1.NodeState_NODE_STATE_FAILED:
		return fmt.Errorf("it cannot load its version: %s", t.worker.GetReason())
	case elapsed > options.Timeout:
		return fmt.Errorf("it does not serve after %v", options.Timeout)
	case !hasLoadedEngine(t.worker):
		return nil
	}
	// A worker registers its new address and slots only after it starts.
	if difference := options.FindDifference(t.worker); difference == "" {
		t.setState(stateUpdated, now)
	} else if now.Sub(t.enteredAt) > min(startTimeout, options.Timeout) {
		return fmt.Errorf("it restarted, but its %s still differ", difference)
	}
	return nil
}
