package rolling

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// maxStagingCount bounds the copies that share the operator's link.
	maxStagingCount = 16
	// A setting that fails late breaks the whole first batch until the operator repairs it. An enlarged
	// first batch therefore has at most maxFirstBatchShare of the workers, and the others can
	// carry firstBatchLoadFactor times the load.
	maxFirstBatchShare   = 0.25
	firstBatchLoadFactor = 1.05
)

type command struct {
	step   Step
	worker *controlv1.NodeStatus
}

// scheduler decides when each worker is staged and restarted. Restarts begin with
// one worker, widen to the first batch once its engine is starting, and are limited
// only by the load once a worker serves again.
type scheduler struct {
	options Options
	tasks   map[string]*task
	// order has the tasks with the sites interleaved, so that every site has staged workers early.
	order  []*task
	demand demandMeter
	// isGoalProven means that a selected worker has served with the binary and the settings of the update.
	isGoalProven bool

	// firstBatchSize and batchSize never fall. If the load rises, canSpare limits the batches without adding a whole one.
	firstBatchSize, batchSize int
	// initialBatchSize is firstBatchSize before it grew. The workers that it gained may have begun too late to save a batch.
	initialBatchSize int
	// laterCount is the number of workers whose restart had not begun when the first one served again.
	laterCount         int
	maxConcurrentCount int
	// waitReason is why no worker is restarting, since waitStartedAt. It is empty while one is.
	waitReason    string
	waitStartedAt time.Time
}

func newScheduler(options Options) *scheduler {
	return &scheduler{options: options, tasks: map[string]*task{}}
}

func listWorkers(status *controlv1.Status) []*controlv1.NodeStatus {
	return slices.DeleteFunc(slices.Clone(status.GetNodes()), func(node *controlv1.NodeStatus) bool { return core.Role(node.GetRole()) != core.RoleWorker })
}

// ListPending returns the workers that an update would restart now.
func ListPending(status *controlv1.Status, options Options) []*controlv1.NodeStatus {
	return slices.DeleteFunc(listWorkers(status), func(worker *controlv1.NodeStatus) bool {
		return !options.IsSelected(worker) || !options.IsForced && worker.GetRunning() && options.FindDifference(worker) == ""
	})
}

// advance returns the commands to start. After an error or isFinished, it must not be called again.
func (s *scheduler) advance(status *controlv1.Status, now time.Time) (commands []command, isFinished bool, err error) {
	if len(s.demand.samples) == 0 {
		s.adoptEarlierRestarts(status, now)
	}
	demand := s.demand.addSample(status, now)
	s.addTasks(status, now)
	s.observeWorkers(status, now)
	s.isGoalProven = s.isGoalProven || s.countTasks(isUpdated) > 0
	if err := s.checkFailureCount(); err != nil {
		return nil, false, err
	}
	if s.countTasks((*task).hasEnded) == len(s.order) {
		return nil, true, nil
	}
	commands = s.stageWorkers(now)
	waitReason := findRolloutConflict(status)
	if waitReason == "" {
		available := measureCapacity(status, s.tasks, demand, s.options.MaxUtilization)
		commands = append(commands, s.activateWorkers(available, now)...)
		waitReason = fmt.Sprintf("waiting for spare capacity: %.0f streams need %.0f of the %d serving slots; see --max-utilization and --accept-outage",
			demand, available.requiredSlots, available.servingSlots)
	}
	return commands, false, s.recordWait(waitReason, now)
}

func (s *scheduler) checkFailureCount() error {
	countsAsFailure := func(t *task) bool { return t.countsAsFailure(s.isGoalProven) }
	failureCount := s.countTasks(countsAsFailure)
	if failureCount <= s.options.MaxFailureCount {
		return nil
	}
	var advice string
	if s.countTasks(func(t *task) bool { return countsAsFailure(t) && t.mayBeEarlierVictim() }) > 0 {
		advice = "; a worker that was dead and does not start counts until another serves with this binary and these settings"
	}
	return fmt.Errorf("the update stopped, because the count of failed workers is %d and --max-failures is %d%s", failureCount, s.options.MaxFailureCount, advice)
}

// adoptEarlierRestarts counts the workers that already fail or still load with the goal, unless another serves with
// the same binary and settings. Otherwise each repetition of a bad update would break another batch.
func (s *scheduler) adoptEarlierRestarts(status *controlv1.Status, now time.Time) {
	current := slices.DeleteFunc(listWorkers(status), func(worker *controlv1.NodeStatus) bool {
		return s.options.IsForced || !s.options.IsSelected(worker) || !worker.GetRunning() || s.options.FindDifference(worker) != ""
	})
	s.isGoalProven = slices.ContainsFunc(current, hasLoadedEngine)
	for _, worker := range current {
		isProven := slices.ContainsFunc(current, func(other *controlv1.NodeStatus) bool {
			return hasLoadedEngine(other) && other.GetProcess().GetSettingsHash() == worker.GetProcess().GetSettingsHash()
		})
		t := &task{worker: worker}
		switch {
		case isProven:
			continue
		case worker.GetState() == controlv1.NodeState_NODE_STATE_FAILED:
			s.failTask(t, fmt.Errorf("it has this binary and these settings already, and cannot load its version: %s", worker.GetReason()))
		// During a rollout, workers load without a restart.
		case worker.GetState() == controlv1.NodeState_NODE_STATE_LOADING && findRolloutConflict(status) == "":
			t.newIncarnation, t.reportedAt = worker.GetProcess().GetIncarnation(), now
			t.setState(stateLoading, now)
			s.options.ReportEvent(worker.GetName() + " is already loading with this binary and these settings")
		default:
			continue
		}
		s.tasks[worker.GetName()], s.order = t, append(s.order, t)
	}
}

// addTasks also finds the workers that join with old settings during the update.
func (s *scheduler) addTasks(status *controlv1.Status, now time.Time) {
	var added []*task
	ranks, siteCounts := map[*task]int{}, map[string]int{}
	for _, worker := range ListPending(status, s.options) {
		// A worker that goes silent later was current when it was last seen.
		isLateAndSilent := len(s.demand.samples) > 1 && !worker.GetRunning()
		if s.tasks[worker.GetName()] == nil && !isLateAndSilent {
			t := &task{worker: worker, createdAt: now}
			s.tasks[worker.GetName()], added = t, append(added, t)
			ranks[t] = siteCounts[worker.GetSite()]
			siteCounts[worker.GetSite()]++
		}
	}
	slices.SortStableFunc(added, func(a, b *task) int { return cmp.Compare(ranks[a], ranks[b]) })
	s.order = append(s.order, added...)
}

func (s *scheduler) observeWorkers(status *controlv1.Status, now time.Time) {
	registered := map[string]*controlv1.NodeStatus{}
	for _, worker := range listWorkers(status) {
		registered[worker.GetName()] = worker
	}
	for name, t := range s.tasks {
		t.worker = cmp.Or(registered[name], t.worker)
		// An ephemeral worker is not registered for a moment of its own restart.
		hasLeft := registered[name] == nil && t.state != stateActivating && t.state != stateStarting
		switch {
		case t.hasEnded():
		case hasLeft:
			delete(s.tasks, name)
			s.order = slices.DeleteFunc(s.order, func(other *task) bool { return other == t })
		case t.state == stateStarting || t.state == stateLoading:
			s.observeRestart(t, now)
		case !t.isRestarting():
			t.observeHealth(s.options, now)
		}
	}
}

func (s *scheduler) observeRestart(t *task, now time.Time) {
	if err := t.observeRestart(s.options, now); err != nil {
		s.failTask(t, err)
	} else if t.state == stateUpdated {
		s.options.ReportEvent(fmt.Sprintf("%s serves again (%d of %d)", t.worker.GetName(), s.countTasks(isUpdated), len(s.order)))
	}
}

func isUpdated(t *task) bool { return t.state == stateUpdated }

func (s *scheduler) failTask(t *task, cause error) {
	t.failedState, t.state, t.failure = t.state, stateFailed, cause.Error()
	s.options.ReportEvent(fmt.Sprintf("%s failed: %v", t.worker.GetName(), cause))
}

func (s *scheduler) finishCommand(c command, err error, now time.Time) {
	switch t := s.tasks[c.worker.GetName()]; {
	case t == nil || t.state != stateStaging && t.state != stateActivating: // The worker has left.
	case err != nil:
		s.failTask(t, fmt.Errorf("%s: %w", c.step, err))
	case c.step == StepStage:
		t.setState(stateStaged, now)
	default:
		t.reportedAt = now
		t.setState(stateStarting, now)
	}
}

func (s *scheduler) countTasks(matches func(*task) bool) (count int) {
	for _, t := range s.order {
		if matches(t) {
			count++
		}
	}
	return count
}

// stageWorkers does not count broken workers against the limit, because SSH to a dead machine takes minutes to fail.
func (s *scheduler) stageWorkers(now time.Time) (commands []command) {
	stagingCounts := map[bool]int{}
	for _, t := range s.order {
		if t.state == statePending && stagingCounts[t.wasBroken] < maxStagingCount {
			t.setState(stateStaging, now)
			commands = append(commands, command{StepStage, t.worker})
		}
		if t.state == stateStaging {
			stagingCounts[t.wasBroken]++
		}
	}
	return commands
}

// findRolloutConflict returns why the fleet's spare capacity is taken. A rollout that
// has stalled before its first wave may need this update, as for a missing engine.
func findRolloutConflict(status *controlv1.Status) string {
	state := status.GetRollout().GetState()
	isMovingClients := status.GetEpoch() > 0 && status.GetPhase() != controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE
	hasStalledAfterWave := state == controlv1.RolloutState_ROLLOUT_STATE_STALLED && status.GetRollout().GetEpoch() > 0
	if isMovingClients || hasStalledAfterWave || state == controlv1.RolloutState_ROLLOUT_STATE_STAGING || state == controlv1.RolloutState_ROLLOUT_STATE_COMMITTED {
		return "waiting for the rollout in progress to end"
	}
	return ""
}

// updateRestartLimit returns how many workers that were not out of service may be restarting.
func (s *scheduler) updateRestartLimit(available *capacity, now time.Time) int {
	spareCount := max(available.countSpareWorkers(1), 1)
	switch {
	case s.countTasks(isUpdated) > 0:
		s.laterCount = max(s.laterCount, s.countTasks(func(t *task) bool { return t.state < stateActivating }), 1)
		s.batchSize = max(s.batchSize, computeEqualBatchSize(s.laterCount, spareCount),
			computeEqualBatchSize(max(len(s.order)-s.initialBatchSize, 1), spareCount))
		return s.batchSize
	case s.countTasks(func(t *task) bool { return t.state == stateLoading && now.Sub(t.enteredAt) >= startObservationTime }) > 0:
		// The first estimates of the demand are noisy, so the first batch may grow while it loads.
		size := cmp.Or(s.options.FirstBatchSize, chooseFirstBatchSize(len(s.order), spareCount, available.countSpareWorkers(firstBatchLoadFactor)))
		s.firstBatchSize, s.initialBatchSize = max(s.firstBatchSize, size), cmp.Or(s.initialBatchSize, size)
		return s.firstBatchSize
	default:
		return 1
	}
}

// chooseFirstBatchSize returns half of spareCount, or up to safeCount if that saves a batch at the present
// load or at firstBatchLoadFactor times that load. safeCount is the spare workers at the latter.
func chooseFirstBatchSize(workerCount, spareCount, safeCount int) int {
	half := divideRoundingUp(spareCount, 2)
	enlarged := min(computeEqualBatchSize(workerCount, spareCount), safeCount, int(math.Ceil(maxFirstBatchShare*float64(workerCount))))
	savesBatch := func(batchSize int) bool {
		return divideRoundingUp(workerCount-enlarged, batchSize) < divideRoundingUp(workerCount-half, batchSize)
	}
	// A difference of one worker may be only rounding.
	if enlarged > half && (savesBatch(spareCount) || safeCount < spareCount-1 && savesBatch(safeCount)) {
		return enlarged
	}
	return half
}

// computeEqualBatchSize returns the smallest size that takes no more batches than maxSize, and so leaves the most headroom.
func computeEqualBatchSize(workerCount, maxSize int) int {
	return divideRoundingUp(workerCount, divideRoundingUp(workerCount, maxSize))
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func (s *scheduler) activateWorkers(available *capacity, now time.Time) (commands []command) {
	limit := s.updateRestartLimit(available, now)
	restartingCount := s.countTasks(func(t *task) bool { return t.isRestarting() && !t.isOutOfService })
	// The goal is tried on the dead workers first, or each repetition of a bad update would stop one more.
	awaitsDeadWorkers := !s.isGoalProven && s.countTasks(func(t *task) bool { return t.mayBeEarlierVictim() && !t.hasEnded() }) > 0
	isAllowed := func(t *task) bool {
		// A worker's state is unknown while its site has no router, or the leader is new.
		if t.state != stateStaged || t.worker.GetState() == controlv1.NodeState_NODE_STATE_UNKNOWN {
			return false
		}
		if awaitsDeadWorkers && !t.wasBroken {
			return false
		}
		return t.isOutOfService || restartingCount < limit && (available.canSpare(t.worker) || s.options.AcceptsOutage && restartingCount == 0)
	}
	for {
		candidates := slices.DeleteFunc(slices.Clone(s.order), func(t *task) bool { return !isAllowed(t) })
		if len(candidates) == 0 {
			break
		}
		t := slices.MinFunc(candidates, func(a, b *task) int {
			return cmp.Compare(available.getRestartingShare(a.worker), available.getRestartingShare(b.worker))
		})
		t.oldIncarnation = t.worker.GetProcess().GetIncarnation()
		t.setState(stateActivating, now)
		available.withdrawWorker(t.worker)
		if !t.isOutOfService {
			restartingCount++
		}
		commands = append(commands, command{StepActivate, t.worker})
		s.options.ReportEvent("restarting " + t.worker.GetName())
	}
	s.maxConcurrentCount = max(s.maxConcurrentCount, s.countTasks((*task).isRestarting))
	return commands
}

// recordWait returns an error once nothing has been in progress for the timeout.
func (s *scheduler) recordWait(reason string, now time.Time) error {
	if s.countTasks(func(t *task) bool { return t.isRestarting() || t.state == stateStaging }) > 0 {
		s.waitReason = ""
		return nil
	}
	if s.countTasks(func(t *task) bool {
		return !t.hasEnded() && t.worker.GetState() != controlv1.NodeState_NODE_STATE_UNKNOWN
	}) == 0 {
		reason = "waiting for a router of the remaining workers' site to report them"
	}
	if s.waitReason == "" {
		s.waitStartedAt = now
		s.options.ReportEvent(reason)
	}
	s.waitReason = reason
	if now.Sub(s.waitStartedAt) > s.options.Timeout {
		return fmt.Errorf("the update stopped after %v of %s", s.options.Timeout, reason)
	}
	return nil
}

func (s *scheduler) getResult() Result {
	result := Result{Updated: []string{}, Failed: map[string]string{}, Remaining: []string{}, MaxConcurrentCount: s.maxConcurrentCount}
	for _, name := range slices.Sorted(maps.Keys(s.tasks)) {
		switch t := s.tasks[name]; t.state {
		case stateUpdated:
			result.Updated = append(result.Updated, name)
		case stateFailed:
			result.Failed[name] = t.failure
		default:
			result.Remaining = append(result.Remaining, name)
		}
	}
	return result
}
