package lifecycle

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	workerName   = "worker"
	versionCount = 4
	memoryLimit  = 30
	// wakeForSwap counts the wakes of a standby whose own version is not planned.
	wakeForSwap Action = "wake for a swap"
)

var errInjected = errors.New("injected fault")

// process is what the simulated caller knows about an engine, independently of the Machine.
type process struct {
	version, profile core.Digest
	// operation is the action in progress, or "".
	operation                                          Action
	isReference, isSwapped, isOffered, hasStreams      bool
	isValidated, isWrong, isStopping, hasCrashed, isUp bool
	// isAsleep lasts from the end of a sleep until the beginning of a wake. hasServed refers to the latest start or swap.
	isAsleep, hasServed bool
	// isStandby means that the worker had the reference role at the latest sleep.
	isStandby bool
}

// simulation performs a Machine's effects, and fails its test at the first that is illegal.
type simulation struct {
	*testing.T
	random      *rand.Rand
	machine     *Machine
	now         time.Time
	goal        Goal
	engineLimit int
	processes   map[EngineID]*process
	// faultRate is the probability that an operation fails or is wrong.
	faultRate    float64
	actionCounts map[Action]int
	// hasSleepFailed means that a sleep, a sleeper or a wake has failed.
	hasSleepFailed bool
}

func newSimulation(t *testing.T, seed uint64, actionCounts map[Action]int) *simulation {
	s := &simulation{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1, 0), processes: map[EngineID]*process{}, faultRate: 0.1, actionCounts: actionCounts}
	s.engineLimit = 1 + s.random.IntN(3)
	s.machine = New(Config{Worker: workerName, CanHold: s.canHold})
	s.changeGoal()
	return s
}

func (s *simulation) canHold(engineCount int, totalBytes int64) bool {
	return engineCount <= s.engineLimit && totalBytes <= memoryLimit
}

func (s *simulation) draw(probability float64) bool { return s.random.Float64() < probability }

// getProfile gives the last version a profile of its own.
func getProfile(version core.Digest) core.Digest { return core.Digest{1 + version[0]/versionCount} }

func getSize(version core.Digest) int64 { return 10 + 2*int64(version[0]) }

func newScope(profile core.Digest) *controlv1.SwapScope {
	return &controlv1.SwapScope{Profile: profile[:], Platform: "test"}
}

func newFingerprint(version core.Digest, isWrong bool) *controlv1.Fingerprint {
	return &controlv1.Fingerprint{ParameterDigest: version[:], Logprobs: []float32{map[bool]float32{true: -2, false: -1}[isWrong]}}
}

func (s *simulation) changeGoal() {
	desired := &controlv1.DesiredState{Registry: &controlv1.Registry{Members: []*controlv1.Member{{Name: workerName, Reference: s.draw(0.15)}}}}
	s.goal = Goal{Desired: desired, Versions: map[core.Digest]Version{}}
	var totalBytes int64
	for index, role := range []**controlv1.Version{&desired.Current, &desired.Target, &desired.Previous} {
		digest := core.Digest{byte(1 + s.random.IntN(versionCount))}
		if _, isRepeated := s.goal.Versions[digest]; isRepeated {
			continue
		}
		*role = &controlv1.Version{Digest: digest[:]}
		version := Version{SizeBytes: getSize(digest), IsPrepared: s.draw(0.8), IsRehashing: s.draw(0.05), NeedsChecks: s.draw(0.3)}
		if version.IsPrepared {
			version.Profile = getProfile(digest)
		}
		s.goal.Versions[digest] = version
		if s.draw(0.9) {
			s.goal.Retainable = append(s.goal.Retainable, digest)
		}
		if !controlapi.IsReference(desired, workerName) && (index == 0 || s.draw(0.7)) && s.canHold(len(s.goal.Planned)+1, totalBytes+version.SizeBytes) {
			s.goal.Planned, totalBytes = append(s.goal.Planned, digest), totalBytes+version.SizeBytes
		}
	}
	if len(s.goal.Planned) != 1 {
		s.goal.Retainable = nil
	}
	for _, engine := range s.machine.ListEngines() {
		if _, isStaged := s.goal.Versions[engine.Version]; !isStaged && s.draw(0.8) {
			s.goal.Retired = append(s.goal.Retired, engine.Version)
		}
		if s.draw(0.9) {
			s.goal.StandbyVersions = append(s.goal.StandbyVersions, engine.Version)
		}
	}
	s.changeTable()
}

// changeTable accepts only right fingerprints, and is otherwise arbitrary while faults are injected.
func (s *simulation) changeTable() {
	isFaulty := func(probability float64) bool { return s.faultRate > 0 && s.draw(probability) }
	s.goal.Desired.ReferenceTable = nil
	for _, profile := range []core.Digest{{1}, {2}} {
		record := &controlv1.ScopeRecord{Scope: newScope(profile), BanReason: map[bool]string{true: "banned"}[isFaulty(0.1)]}
		for number := range byte(versionCount) {
			digest := core.Digest{number + 1}
			version := &controlv1.VersionRecord{Digest: digest[:], IsAgreed: !isFaulty(0.5)}
			if !isFaulty(0.4) {
				version.Accepted = []*controlv1.Consensus{{Fingerprint: newFingerprint(digest, false)}}
			}
			if isFaulty(0.1) {
				version.FreshStarts = []*controlv1.FreshStart{{Worker: workerName, LoadId: s.machine.FindBoundEngine(digest).Load.GetId()}}
			}
			record.Versions = append(record.Versions, version)
		}
		if !isFaulty(0.1) {
			s.goal.Desired.ReferenceTable = append(s.goal.Desired.ReferenceTable, record)
		}
	}
}

func (s *simulation) findRecord(subject *process) *controlv1.VersionRecord {
	return controlapi.FindVersionRecord(controlapi.FindScopeRecord(s.goal.Desired, newScope(subject.profile)), subject.version[:])
}

func (s *simulation) reconcile() {
	for hasWithdrawn := true; hasWithdrawn; {
		hasWithdrawn = false
		for _, effect := range s.machine.Reconcile(s.now, s.goal) {
			s.actionCounts[effect.Action]++
			hasWithdrawn = s.performEffect(effect) || hasWithdrawn
		}
	}
	var totalBytes int64
	awakeCount, offered := 0, map[core.Digest]bool{}
	for _, subject := range s.processes {
		if !subject.isAsleep {
			awakeCount, totalBytes = awakeCount+1, totalBytes+getSize(subject.version)
		}
		isRejected := subject.isWrong && s.findRecord(subject).GetIsAgreed() && len(s.findRecord(subject).GetAccepted()) > 0
		if subject.isAsleep && !subject.isStopping {
			isStandby := subject.isStandby && slices.Contains(s.goal.StandbyVersions, subject.version)
			require.True(s, isStandby || slices.Contains(s.goal.Retainable, subject.version), "a sleeper exceeds host memory")
			require.False(s, isRejected, "a rejected engine counts as prepared")
		}
		if subject.isOffered {
			require.False(s, offered[subject.version], "two engines serve one version")
			require.False(s, isRejected, "a rejected engine serves")
			require.False(s, subject.hasCrashed, "a crashed engine serves")
			offered[subject.version] = true
		}
	}
	require.True(s, s.canHold(awakeCount, totalBytes), "%d awake processes with %d bytes", awakeCount, totalBytes)
	require.Len(s, s.machine.ListEngines(), len(s.processes))
	require.True(s, slices.IsSortedFunc(s.machine.ListLoads(), func(a, b *controlv1.EngineLoad) int { return int(int64(a.GetId() - b.GetId())) }))
	require.LessOrEqual(s, len(s.machine.ListLoads()), len(s.goal.Versions)*(retainedStartCount+2))
}

func (s *simulation) performEffect(effect Effect) (hasWithdrawn bool) {
	if effect.Action == ActionStart || effect.Action == ActionStartReference {
		require.NotContains(s, s.processes, effect.Engine)
		sleeperCount := 0
		for _, other := range s.processes {
			if other.isAsleep {
				sleeperCount++
				require.False(s, effect.Action == ActionStart && effect.Version == other.version, "a start in place of a wake")
			}
		}
		require.LessOrEqual(s, sleeperCount, 1)
		s.processes[effect.Engine] = &process{
			version: effect.Version, profile: getProfile(effect.Version), operation: effect.Action, isReference: effect.Action == ActionStartReference,
		}
		return false
	}
	subject := s.processes[effect.Engine]
	require.False(s, subject.isStopping, "%s after a stop", effect.Action)
	require.True(s, effect.Action == ActionStop || subject.isAsleep == (effect.Action == ActionWake), "%s with isAsleep %t", effect.Action, subject.isAsleep)
	switch effect.Action {
	case ActionSleep, ActionWake:
		require.True(s, subject.isValidated && subject.isUp && !subject.isReference && !subject.isOffered && subject.operation == "")
		if effect.Action == ActionSleep {
			subject.isStandby = controlapi.IsReference(s.goal.Desired, workerName)
		}
		if effect.Action == ActionWake && subject.isStandby && !s.goal.isPlanned(subject.version) {
			s.actionCounts[wakeForSwap]++
			require.True(s, slices.ContainsFunc(s.goal.Planned, func(digest core.Digest) bool { return getProfile(digest) == subject.profile }), "a useless wake")
		} else {
			require.Equal(s, effect.Action == ActionWake, s.goal.isPlanned(subject.version))
		}
		require.False(s, effect.Action == ActionSleep && s.hasSleepFailed, "a sleep after a failed one")
		subject.operation, subject.isAsleep = effect.Action, false
	case ActionStop:
		require.False(s, effect.Cause == nil && subject.isOffered, "a healthy engine was stopped without a drain")
		require.False(s, effect.Cause == nil && subject.operation == ActionSwap, "a swap was interrupted")
		subject.isStopping, subject.isOffered = true, false
	case ActionOffer:
		require.True(s, subject.isValidated && !subject.isReference && !subject.isOffered && subject.operation == "" && s.goal.isPlanned(subject.version))
		require.Equal(s, subject.version, effect.Version)
		require.False(s, subject.isSwapped && !subject.hasServed && (subject.isWrong || len(s.findRecord(subject).GetAccepted()) == 0), "an unconfirmed swap serves")
		subject.isOffered, subject.hasStreams, subject.hasServed = true, true, true
	case ActionWithdraw:
		require.True(s, subject.isOffered)
		if !subject.hasStreams {
			isStalled := s.draw(s.faultRate)
			subject.isOffered, subject.isValidated = false, !isStalled
			s.machine.HandleWithdrawal(s.now, effect.Engine, isStalled)
			return true
		}
	default:
		require.True(s, subject.isUp && !subject.isOffered && subject.operation == "" && s.goal.Versions[effect.Version].IsPrepared)
		require.Equal(s, subject.isReference, effect.Action == ActionLoadReference)
		require.Equal(s, subject.profile, getProfile(effect.Version))
		require.True(s, subject.isReference || controlapi.GetSwapRefusal(s.goal.Desired, newScope(subject.profile), effect.Version[:]) == "", "a forbidden swap")
		subject.version, subject.operation, subject.isValidated, subject.isSwapped, subject.hasServed = effect.Version, effect.Action, false, true, false
	}
	return false
}

// advanceProcess lets the process with id end what it is doing, or crash.
func (s *simulation) advanceProcess(id EngineID) {
	switch subject := s.processes[id]; {
	case subject.isStopping:
		delete(s.processes, id)
		s.machine.HandleExit(id)
	case subject.operation == ActionSleep || subject.operation == ActionWake:
		var result Result
		if s.draw(s.faultRate / 2) {
			result.Err, subject.isUp, s.hasSleepFailed = errInjected, false, true
		}
		subject.isAsleep, subject.operation = subject.operation == ActionSleep && subject.isUp, ""
		s.machine.HandleResult(s.now, id, result)
	case subject.operation != "":
		subject.operation, subject.isWrong = "", s.draw(s.faultRate)
		result := Result{Scope: newScope(subject.profile), Fingerprint: newFingerprint(subject.version, subject.isWrong), CanSleep: true}
		if s.draw(s.faultRate) {
			result = Result{Err: errInjected}
		} else if !subject.isReference && s.draw(s.faultRate) {
			result.Err, result.Fault = errInjected, []Fault{FaultRelease, FaultNone}[s.random.IntN(2)]
		}
		subject.isValidated, subject.isUp = result.Err == nil, result.Fingerprint != nil
		s.machine.HandleResult(s.now, id, result)
	case s.draw(s.faultRate):
		subject.hasCrashed, subject.isUp, s.hasSleepFailed = true, false, s.hasSleepFailed || subject.isAsleep
		s.machine.HandleCrash(s.now, id, errInjected)
	default:
		subject.hasStreams = false
	}
}

func (s *simulation) runStep() {
	s.now = s.now.Add(time.Duration(s.random.Int64N(int64(time.Second))))
	switch engines := s.machine.ListEngines(); {
	case s.faultRate > 0 && s.draw(0.1):
		s.changeGoal()
	case s.faultRate > 0 && len(s.goal.Retainable) > 0 && s.draw(0.15):
		s.goal.Planned = []core.Digest{s.goal.Retainable[s.random.IntN(len(s.goal.Retainable))]}
	case s.draw(0.1):
		s.changeTable()
	case len(engines) > 0:
		s.advanceProcess(engines[s.random.IntN(len(engines))].ID)
	}
	s.reconcile()
}

// requireConvergence ends the faults, after which the worker must reach its goal and run nothing else.
func (s *simulation) requireConvergence() {
	s.faultRate = 0
	s.changeTable()
	for digest := range s.goal.Versions {
		s.goal.Versions[digest] = Version{SizeBytes: getSize(digest), IsPrepared: true, Profile: getProfile(digest)}
	}
	for range 200 {
		s.runStep()
	}
	var serving []core.Digest
	for _, engine := range s.machine.ListEngines() {
		if engine.State == StateServing {
			serving = append(serving, engine.Version)
		} else {
			require.Contains(s, []State{StateReference, StateAsleep}, engine.State)
		}
	}
	require.ElementsMatch(s, s.goal.Planned, serving)
	awakeCount := len(slices.DeleteFunc(s.machine.ListEngines(), Engine.IsSleeper))
	require.LessOrEqual(s, len(s.processes), awakeCount+1)
	if !controlapi.IsReference(s.goal.Desired, workerName) {
		require.Len(s, serving, awakeCount)
	} else {
		require.Equal(s, 1, awakeCount)
		profile := getProfile(controlapi.GetDigest(s.goal.Desired.GetCurrent()))
		for digest := range s.goal.Versions {
			require.True(s, getProfile(digest) != profile || s.machine.log.hasReferenceLoad(newScope(profile), digest))
		}
	}
}

func TestRandomHistoriesKeepTheInvariantsAndConverge(t *testing.T) {
	slowtest.SkipIfShort(t)
	actionCounts := map[Action]int{}
	for seed := range uint64(1000) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newSimulation(t, seed, actionCounts)
			for range s.random.IntN(300) {
				s.runStep()
			}
			s.requireConvergence()
		})
	}
	for _, action := range []Action{ActionStart, ActionSwap, ActionSleep, ActionWake, ActionStartReference, ActionLoadReference, ActionOffer, ActionWithdraw, ActionStop} {
		require.Greater(t, actionCounts[action], 100, action)
	}
	require.Greater(t, actionCounts[wakeForSwap], 10)
}
