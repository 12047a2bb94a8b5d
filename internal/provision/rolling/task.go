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
	// deathConfirmationTime is how long a worker must be silent from the start of the update to count as dead.
	deathConfirmationTime = 30 * time.Second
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
	// wasBroken means that the worker was silent or had failed in the last status before its restart, and wasSilent the former.
	wasBroken, wasSilent bool
	// wasHealthy means that the update has seen the worker in another state, so its fault may be a short pause.
	wasHealthy bool
	// isOutOfService means that the fault is confirmed. The restart then costs no capacity, and no limit applies to it.
	isOutOfService bool
	createdAt      time.Time
	// failure is the cause of stateFailed, and failedState the state before it.
	failure     string
	failedState taskState
}

// observeHealth follows a worker whose restart has not begun.
func (t *task) observeHealth(options Options, now time.Time) {
	t.wasSilent = isSilent(t.worker)
	t.wasBroken = t.wasSilent || t.worker.GetState() == controlv1.NodeState_NODE_STATE_FAILED
	t.wasHealthy = t.wasHealthy || !t.wasBroken && t.worker.GetState() != controlv1.NodeState_NODE_STATE_UNKNOWN
	t.isOutOfService = t.wasBroken && !t.wasHealthy && (!t.wasSilent || now.Sub(t.createdAt) >= min(deathConfirmationTime, options.Timeout/2))
}

// mayBeEarlierVictim reports whether an earlier run with the same goal may have stopped the worker.
// A silent worker cannot report its binary and settings.
func (t *task) mayBeEarlierVictim() bool { return t.wasSilent && !t.wasHealthy }

// countsAsFailure reports whether the task has failed in a way that the goal may have caused.
func (t *task) countsAsFailure(isGoalProven bool) bool {
	switch {
	case t.state != stateFailed:
		return false
	case !t.wasBroken:
		return true
	case t.failedState == stateStaging:
		return false
	case t.wasHealthy:
		return t.failedState != stateActivating
	default:
		return t.wasSilent && !isGoalProven
	}
}

func (t *task) setState(state taskState, now time.Time) { t.state, t.enteredAt = state, now }

func (t *task) isRestarting() bool { return t.state >= stateActivating && t.state <= stateLoading }

func (t *task) hasEnded() bool { return t.state >= stateUpdated }

func isSilent(worker *controlv1.NodeStatus) bool {
	return worker.GetState() == controlv1.NodeState_NODE_STATE_UNREACHABLE || worker.GetState() == controlv1.NodeState_NODE_STATE_JOINING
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
