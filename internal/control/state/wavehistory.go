package state

import (
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// recordWaveCommit requires that the desired state has the pending wave.
func (t transition) recordWaveCommit(rollout *controlv1.Rollout) {
	if t.GetClusterVersion() < core.ClusterVersion4 {
		return
	}
	wave := &controlv1.Wave{CommittedAt: t.action.GetTime()}
	for _, group := range t.listRemainingGroups() {
		wave.Lagging = append(wave.Lagging, &controlv1.LaggingCohorts{Epoch: group.GetEpoch(), Version: group.GetVersion().GetName(), Cohorts: group.GetCohorts()})
	}
	rollout.Waves = append(rollout.Waves, wave)
}

// recordWaveActivation also records a wave that had no commit entry of its own, as after a recovery.
func (t transition) recordWaveActivation(rollout *controlv1.Rollout) {
	if len(rollout.GetWaves()) == 0 {
		t.recordWaveCommit(rollout)
	}
	if waves := rollout.GetWaves(); len(waves) > 0 {
		waves[len(waves)-1].ActivatedAt = t.action.GetTime()
	}
}
