package swapcheck_test

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/swapcheck"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

const (
	tickInterval                            = 500 * time.Millisecond
	startTime, swapTime, referenceLoadTime  = 60 * time.Second, 4 * time.Second, 15 * time.Second
	workerSlots, workersPerSite             = 100, 5
	correctResult, failedResult, hungResult = "correct", "failed", "hung"
	// swapDifferenceSuffix follows the result of a reference's load that differs from its swap from random weights.
	swapDifferenceSuffix = " after a stale swap"
	// swapErrorSuffix follows the result of a start whose swap from random weights fails.
	swapErrorSuffix = " after a failed swap"

	kindStart     = controlv1.LoadKind_LOAD_KIND_START
	kindReference = controlv1.LoadKind_LOAD_KIND_REFERENCE
	kindSwap      = controlv1.LoadKind_LOAD_KIND_SWAP
)

var (
	profile = core.Digest{1}
	scope   = &controlv1.SwapScope{Profile: profile[:], Platform: "gpu"}
)

func newVersion(name string) *controlv1.Version {
	digest := sha256.Sum256([]byte(name))
	return &controlv1.Version{Name: name, Digest: digest[:]}
}

// loadEvent is one load of a version by a simulated engine.
type loadEvent struct {
	workerIndex int
	kind        controlv1.LoadKind
	version     string
	// loadIndex counts the worker's earlier loads of this kind and version.
	loadIndex     int
	hasRandomSwap bool
}

// simulation runs the job against the workers' own state machines in virtual time. Only engines and messages are models.
type simulation struct {
	t       *testing.T
	elapsed time.Duration
	desired *controlv1.DesiredState
	job     swapcheck.Job
	workers []*simulatedWorker
	// getResult returns the content of a load's fingerprint, failedResult, hungResult, or "" for correctResult.
	getResult func(loadEvent) string
	// random, unless nil, delays the desired states and the reports.
	random *rand.Rand
	// getLogprobError, unless nil, returns a difference from the correct logprob that is within the tolerance.
	getLogprobError func(loadEvent) float32
	streamCount     float64
	hasCutoverQueue bool
	riseShare       float64
	// regionalStreamCounts is keyed by the site, each of which is a region.
	regionalStreamCounts map[core.RegionName]float64
	updateCount          int
	loads                []loadEvent
	// independentResults has the version's name and the result of each start or reference load so far.
	independentResults map[[2]string]bool
}

type simulatedWorker struct {
	index   int
	name    string
	machine *lifecycle.Machine
	// desired and report are the latest messages that have arrived.
	desired    *controlv1.DesiredState
	report     *controlv1.WorkerReport
	operations map[lifecycle.EngineID]operation
	isDown     bool
}

type operation struct {
	endsAt time.Duration
	result lifecycle.Result
}

// newSimulation returns sites of workersPerSite workers that are about to start v1. The second site has an origin.
func newSimulation(t *testing.T, workerCount int, getResult func(loadEvent) string) *simulation {
	s := &simulation{t: t, getResult: getResult, independentResults: map[[2]string]bool{}}
	registry := &controlv1.Registry{Members: []*controlv1.Member{{Name: "origin", Role: string(core.RoleOrigin), Site: "site1"}}}
	s.desired = &controlv1.DesiredState{Epoch: 1, Current: newVersion("v1"), Phase: controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE, Registry: registry}
	for index := range workerCount {
		worker := &simulatedWorker{index: index, name: fmt.Sprintf("worker%02d", index), desired: s.desired}
		worker.restartProcess()
		s.workers = append(s.workers, worker)
		registry.Members = append(registry.Members, &controlv1.Member{
			Name: worker.name, Role: string(core.RoleWorker), Site: fmt.Sprint("site", index/workersPerSite), Slots: workerSlots,
		})
	}
	slices.SortFunc(registry.Members, func(first, second *controlv1.Member) int { return cmp.Compare(first.GetName(), second.GetName()) })
	return s
}

// newSettledSimulation returns a fleet that serves v1, and has its reference engines.
func newSettledSimulation(t *testing.T, workerCount int, getResult func(loadEvent) string) *simulation {
	s := newSimulation(t, workerCount, getResult)
	s.settle()
	return s
}

func (w *simulatedWorker) restartProcess() {
	w.machine = lifecycle.New(lifecycle.Config{Worker: core.NodeName(w.name), CanHold: func(engineCount int, _ int64) bool { return engineCount <= 1 }})
	w.operations, w.report = map[lifecycle.EngineID]operation{}, nil
}

func (s *simulation) editDesired(edit func(*controlv1.DesiredState)) {
	s.desired = proto.CloneOf(s.desired)
	edit(s.desired)
}

// stageVersion makes name the target, and assigns it to the workers with workerIndexes.
func (s *simulation) stageVersion(name string, workerIndexes ...int) {
	s.editDesired(func(desired *controlv1.DesiredState) {
		desired.Target, desired.Assignments = newVersion(name), map[string]string{}
		for _, index := range workerIndexes {
			desired.Assignments[s.workers[index].name] = name
		}
	})
}

func (s *simulation) commitTarget() {
	s.editDesired(func(desired *controlv1.DesiredState) {
		desired.Previous, desired.Current, desired.Target, desired.Assignments = desired.GetCurrent(), desired.GetTarget(), nil, nil
	})
}

func (s *simulation) runFor(duration time.Duration) {
	for range duration / tickInterval {
		s.runTick()
	}
}

// runUntilServing returns the time until a worker serves the version with name.
func (s *simulation) runUntilServing(name string) time.Duration {
	for startedAt := s.elapsed; ; s.runTick() {
		if len(s.listResults(name)) > 0 {
			return s.elapsed - startedAt
		}
		require.Less(s.t, s.elapsed-startedAt, 10*startTime, "no worker serves %s", name)
	}
}

// settle runs until the job has been idle for longer than any load takes.
func (s *simulation) settle() {
	for range 20 {
		updateCount := s.updateCount
		if s.runFor(2 * startTime); s.updateCount == updateCount {
			return
		}
	}
	require.FailNow(s.t, "the reference table keeps changing")
}

func (s *simulation) measureFleet() swapcheck.Fleet {
	fleet := swapcheck.Fleet{Desired: s.desired, StreamCount: s.streamCount, SlackShare: 0.15, IsRollingOut: s.desired.GetTarget() != nil}
	fleet.RiseShare = s.riseShare
	fleet.HasCutoverQueue, fleet.RegionalStreamCounts = s.hasCutoverQueue, s.regionalStreamCounts
	for _, worker := range s.workers {
		if member := controlapi.FindMember(s.desired.GetRegistry(), worker.name); !worker.isDown && worker.report != nil {
			measured := swapcheck.Worker{Member: member, Report: worker.report, Region: core.RegionName(member.GetSite())}
			if !member.GetDrained() {
				measured.Slots = workerSlots
			}
			fleet.Workers = append(fleet.Workers, measured)
		}
	}
	return fleet
}

func (s *simulation) isDelivered() bool { return s.random == nil || s.random.IntN(3) == 0 }

func (s *simulation) runTick() {
	s.elapsed += tickInterval
	for _, worker := range s.workers {
		if !worker.isDown {
			s.runWorker(worker)
		}
	}
	update := s.job.ComputeUpdate(s.measureFleet(), clock.Instant(0).Add(s.elapsed))
	if update == nil {
		return
	}
	s.updateCount++
	s.editDesired(func(desired *controlv1.DesiredState) {
		if len(update.GetRecords()) > 0 {
			desired.ReferenceTable = update.GetRecords()
		}
		for name, isReference := range update.GetRoles() {
			controlapi.FindMember(desired.GetRegistry(), name).Reference = isReference
		}
	})
}

func (s *simulation) runWorker(worker *simulatedWorker) {
	now := time.Unix(1, 0).Add(s.elapsed)
	if s.isDelivered() {
		worker.desired = s.desired
	}
	for id, running := range worker.operations {
		if running.endsAt <= s.elapsed {
			delete(worker.operations, id)
			worker.machine.HandleResult(now, id, running.result)
		}
	}
	goal, names := worker.newGoal()
	for effects := worker.machine.Reconcile(now, goal); len(effects) > 0; effects = worker.machine.Reconcile(now, goal) {
		for _, effect := range effects {
			s.performEffect(worker, effect, names[effect.Version], now)
		}
	}
	if s.isDelivered() {
		worker.report = worker.newReport(goal)
	}
}

func (w *simulatedWorker) listVersions() []*controlv1.Version {
	return slices.DeleteFunc([]*controlv1.Version{w.desired.GetCurrent(), w.desired.GetPrevious(), w.desired.GetTarget()}, func(version *controlv1.Version) bool {
		return version == nil
	})
}

func (w *simulatedWorker) newGoal() (_ lifecycle.Goal, names map[core.Digest]string) {
	goal, names := lifecycle.Goal{Desired: w.desired, Versions: map[core.Digest]lifecycle.Version{}}, map[core.Digest]string{}
	for _, version := range w.listVersions() {
		digest := controlapi.GetDigest(version)
		goal.Versions[digest], names[digest] = lifecycle.Version{IsPrepared: true, Profile: profile}, version.GetName()
	}
	if !controlapi.IsReference(w.desired, w.name) {
		goal.Planned = []core.Digest{controlapi.GetDigest(controlapi.GetResidentVersion(w.desired, w.name))}
	}
	return goal, names
}

func (w *simulatedWorker) newReport(goal lifecycle.Goal) *controlv1.WorkerReport {
	report := &controlv1.WorkerReport{Name: w.name, SingleResident: true}
	for _, version := range w.listVersions() {
		engine, state := w.machine.FindBoundEngine(controlapi.GetDigest(version)), controlv1.VersionState_VERSION_STATE_VERIFIED
		switch {
		case w.machine.GetAttempt(controlapi.GetDigest(version)).Failure != nil:
			state = controlv1.VersionState_VERSION_STATE_FAILED
		case engine.State == lifecycle.StateServing:
			state = controlv1.VersionState_VERSION_STATE_READY
		case engine.IsBound() && !engine.AcceptsStreams():
			state = controlv1.VersionState_VERSION_STATE_LOADING
		}
		report.Versions = append(report.Versions, &controlv1.WorkerVersion{Digest: version.GetDigest(), State: state, LoadId: engine.Load.GetId()})
	}
	for _, load := range w.machine.ListLoads() {
		report.Loads = append(report.Loads, controlapi.EncodeLoadReport(goal.Desired, load))
	}
	if len(goal.Planned) == 0 {
		report.Reference = &controlv1.ReferenceReport{}
		if engines := w.machine.ListEngines(); len(engines) > 0 && engines[0].IsReference() {
			report.Reference.Scope = engines[0].Scope
		}
	}
	return report
}

func (s *simulation) performEffect(worker *simulatedWorker, effect lifecycle.Effect, version string, now time.Time) {
	switch effect.Action {
	case lifecycle.ActionStart:
		event, duration := loadEvent{workerIndex: worker.index, kind: kindStart, version: version}, startTime
		for _, start := range controlapi.FindVersionRecord(controlapi.FindScopeRecord(worker.desired, scope), effect.Version[:]).GetFreshStarts() {
			if start.GetWorker() == worker.name && start.GetNeedsRandomSwap() {
				event.hasRandomSwap, duration = true, 2*startTime+swapTime
			}
		}
		worker.operations[effect.Engine] = s.beginLoad(event, duration)
	case lifecycle.ActionSwap:
		worker.operations[effect.Engine] = s.beginLoad(loadEvent{workerIndex: worker.index, kind: kindSwap, version: version}, swapTime)
	case lifecycle.ActionLoadReference:
		worker.operations[effect.Engine] = s.beginLoad(loadEvent{workerIndex: worker.index, kind: kindReference, version: version, hasRandomSwap: true}, referenceLoadTime)
	case lifecycle.ActionStartReference:
		worker.operations[effect.Engine] = operation{s.elapsed + startTime, lifecycle.Result{Scope: scope}}
	case lifecycle.ActionOffer:
		if load := worker.machine.FindBoundEngine(effect.Version).Load; load.GetKind() == kindSwap {
			result := string(load.GetFingerprint().GetDerivedDigest())
			require.True(s.t, s.independentResults[[2]string{version, result}], "%s serves the %s swap to %s without an independent load", worker.name, result, version)
		}
	case lifecycle.ActionWithdraw:
		worker.machine.HandleWithdrawal(now, effect.Engine, false)
	case lifecycle.ActionStop:
		delete(worker.operations, effect.Engine)
		worker.machine.HandleExit(effect.Engine)
	}
}

func (s *simulation) beginLoad(event loadEvent, duration time.Duration) operation {
	for _, earlier := range s.loads {
		if earlier.workerIndex == event.workerIndex && earlier.kind == event.kind && earlier.version == event.version {
			event.loadIndex++
		}
	}
	s.loads = append(s.loads, event)
	result := correctResult
	if s.getResult != nil && s.getResult(event) != "" {
		result = s.getResult(event)
	}
	switch result {
	case failedResult:
		return operation{s.elapsed + duration, lifecycle.Result{Err: errors.New("the engine has crashed")}}
	case hungResult:
		return operation{s.elapsed + 10*startTime, lifecycle.Result{Err: errors.New("the load has timed out")}}
	}
	result, hasSwapDifference := strings.CutSuffix(result, swapDifferenceSuffix)
	result, hasSwapError := strings.CutSuffix(result, swapErrorSuffix)
	var randomSwap *controlv1.RandomSwap
	if event.hasRandomSwap {
		randomSwap = &controlv1.RandomSwap{Difference: map[bool]string{true: "its logprobs"}[hasSwapDifference], Error: map[bool]string{true: "a crash"}[hasSwapError]}
	}
	parameterDigest := []byte(event.version)
	if strings.HasPrefix(result, "corrupt") {
		parameterDigest = []byte(result)
	}
	if event.kind != kindSwap {
		s.independentResults[[2]string{event.version, result}] = true
	}
	fingerprint := &controlv1.Fingerprint{ParameterDigest: parameterDigest, DerivedDigest: []byte(result), Logprobs: []float32{-1}}
	if s.getLogprobError != nil {
		fingerprint.Logprobs[0] += s.getLogprobError(event)
	}
	return operation{s.elapsed + duration, lifecycle.Result{Scope: scope, Fingerprint: fingerprint, RandomSwap: randomSwap, Duration: duration}}
}

// getServedResult returns "" unless worker accepts streams of the version with name.
func (w *simulatedWorker) getServedResult(name string) string {
	if engine := w.machine.FindBoundEngine(controlapi.GetDigest(newVersion(name))); engine.AcceptsStreams() && !w.isDown {
		return string(engine.Load.GetFingerprint().GetDerivedDigest())
	}
	return ""
}

// listResults returns the result of each worker that serves the version with name.
func (s *simulation) listResults(name string) (results []string) {
	for _, worker := range s.workers {
		if result := worker.getServedResult(name); result != "" {
			results = append(results, result)
		}
	}
	return results
}

func (s *simulation) requireCorrectWorkers(name string, expectedCount int) {
	s.t.Helper()
	require.Equal(s.t, slices.Repeat([]string{correctResult}, expectedCount), s.listResults(name))
}

func (s *simulation) countLoads(kind controlv1.LoadKind, version string) int {
	return len(slices.DeleteFunc(slices.Clone(s.loads), func(event loadEvent) bool { return event.kind != kind || event.version != version }))
}

func (s *simulation) getRecord() *controlv1.ScopeRecord {
	return controlapi.FindScopeRecord(s.desired, scope)
}

func (s *simulation) listReferences() []string { return swapcheck.ListReferenceWorkers(s.desired) }
