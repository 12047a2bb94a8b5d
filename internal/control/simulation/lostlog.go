package simulation

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// rolloutPhase is a state of the fleet in which a quorum can be lost.
type rolloutPhase struct {
	name      string
	matches   func(*state.State) bool
	needsUndo bool
}

func listRolloutPhases() []rolloutPhase {
	isWavePending := func(s *state.State) bool { return controlapi.IsWavePending(s.GetDesiredState()) }
	isRollingBack := func(s *state.State) bool { return state.IsRollback(s.GetUnfinishedRollout()) }
	isSplit := func(s *state.State) bool { return controlapi.AreCohortsSplit(s.GetDesiredState()) }
	return []rolloutPhase{
		{"bake", (*state.State).IsBakePending, false},
		{"pending wave", func(s *state.State) bool { return isWavePending(s) && isSplit(s) }, false},
		{"between waves", func(s *state.State) bool { return !isWavePending(s) && isSplit(s) }, false},
		{"staging rollback", func(s *state.State) bool { return state.IsRollback(s.GetStagingRollout()) && isSplit(s) }, true},
		{"rollback wave", isRollingBack, true},
	}
}

// loseQuorumInRolloutPhase starts a canary, and waits for a random phase of it or of its rollback. Half
// of the time it takes the backup there instead, and loses the quorum after a later wave.
func (f fault) loseQuorumInRolloutPhase() bool {
	if f.checker.visibleEpoch == 0 {
		return false
	}
	phase, isBackupInPhase := chooseOne(f.random, listRolloutPhases()...), f.drawBoolean(0.5)
	matchLeader := func(matches func(*state.State) bool) func() bool {
		return func() bool {
			leader := f.findLeader()
			return leader != nil && matches(leader.application.GetState())
		}
	}
	canary := &controlv1.RolloutOptions{CanaryShare: new(0.01), Bake: durationpb.New(3 * time.Second), Force: true}
	f.operator.executeCommand(newStartCommand(chooseOne(f.random, modelVersions[1:]...).GetName(), canary), nil)
	if phase.needsUndo {
		f.waitUntil(faultDuration/2, matchLeader((*state.State).IsBakePending), func() {
			if f.now < faultDuration {
				f.operator.executeCommand(newUndoCommand(""), nil)
			}
		})
	}
	loseQuorum := func() {
		f.runAfter(f.drawLogUniform(10*time.Millisecond, 2*time.Second), func() {
			if f.now < faultDuration {
				f.loseQuorum()
			}
		})
	}
	f.waitUntil(faultDuration/2, matchLeader(phase.matches), func() {
		if !isBackupInPhase {
			loseQuorum()
			return
		}
		f.operator.takeBackup()
		waveIndex := f.checker.lastWaveIndex
		f.waitUntil(faultDuration/2, func() bool { return f.checker.lastWaveIndex > waveIndex }, loseQuorum)
	})
	return true
}

// reinstallFoundingData founds the group again.
func (f fault) reinstallFoundingData() bool {
	var images []consensus.MemoryStorage
	for _, control := range f.controls {
		images = append(images, control.foundingImage)
	}
	return f.replaceEveryControlDisk(images, 1)
}

// restoreEveryControlDisk copies every disk at one instant, and restores the copies after a later wave.
func (f fault) restoreEveryControlDisk() bool {
	if f.countRecoveringControls() > 0 {
		return false
	}
	var images []consensus.MemoryStorage
	var lastIndex uint64
	for _, control := range f.controls {
		durable, _ := control.disk.Load()
		images = append(images, control.disk.MemoryStorage)
		lastIndex = max(lastIndex, durable.Snapshot.GetMetadata().GetIndex()+uint64(len(durable.Entries)))
	}
	f.waitUntil(faultDuration/2, func() bool { return f.doRoutersKnowWaveAfter(lastIndex) }, func() { f.replaceEveryControlDisk(images, lastIndex) })
	return true
}

// doRoutersKnowWaveAfter reports whether every router has stored the last wave, and that follows logIndex.
func (w *world) doRoutersKnowWaveAfter(logIndex uint64) bool {
	return w.checker.lastWaveIndex > logIndex && !slices.ContainsFunc(w.routers, func(member *router) bool { return !member.knowsWave(w.checker.lastWaveIndex) })
}

// replaceEveryControlDisk starts a group from images, whose logs end at lastIndex. It runs, and
// takes commands, until the operator overrides it. A router that has no record of the lost entries
// could not tell, so the fault requires that each has one, and keeps it.
func (f fault) replaceEveryControlDisk(images []consensus.MemoryStorage, lastIndex uint64) bool {
	leader := f.findLeader()
	if f.now >= faultDuration || f.countRecoveringControls() > 0 || leader == nil || !f.doRoutersKnowWaveAfter(lastIndex) || f.operator.pendingRemovalCount > 0 {
		return false
	}
	loss := f.beginQuorumLoss(leader, chooseOne(f.random, f.sites...))
	f.checker.abandonedGeneration = loss.lostGeneration
	f.diskReplacementCount++
	for _, member := range f.routers {
		member.isWitness = true
	}
	for index, control := range f.controls {
		control.crashFor(f.drawUniform(0, time.Second))
		control.disk.MemoryStorage, control.markers, control.catchUpIndex = images[index], consensus.MemoryMarkerStore{}, math.MaxUint64
	}
	f.recordEvent("every control disk replaced", "last_index", lastIndex)
	f.runAfter(f.drawUniform(time.Second, 45*time.Second), loss.attemptOverride)
	return true
}
