package controlapi

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// EpochVersion is an epoch with its version.
type EpochVersion struct {
	Epoch   core.Epoch       `json:"epoch"`
	Version core.VersionName `json:"version"`
}

// AdmissionPeriod says which epoch a cohort's new requests got. Times are the leaders' wall clocks.
type AdmissionPeriod struct {
	From time.Time `json:"from"`
	// Until is zero for the current period.
	Until time.Time `json:"until,omitzero"`
	// Candidates has several elements if the cohort moved at an unrecorded instant of the period.
	Candidates []EpochVersion `json:"candidates"`
	// EndsInRecovery means that an override or a restore may have lost rollouts of the period.
	EndsInRecovery bool `json:"ends_in_recovery"`
}

// periodList is in ascending order, without gaps.
type periodList []AdmissionPeriod

// ListAdmissionPeriods returns the history of cohort, oldest first.
func ListAdmissionPeriods(rollouts []*controlv1.Rollout, cohort core.Cohort) []AdmissionPeriod {
	var periods periodList
	for _, rollout := range rollouts {
		// A rollout that is known only from an epoch record has an epoch, but no times.
		if rollout.GetEpoch() == 0 || rollout.GetCommitted() == nil && len(rollout.GetWaves()) == 0 {
			continue
		}
		if IsRecovery(rollout) && len(periods) > 0 {
			periods[len(periods)-1].EndsInRecovery = true
		}
		own := EpochVersion{core.Epoch(rollout.GetEpoch()), core.VersionName(rollout.GetVersion())}
		// Waves below cluster version 4 have no record.
		if len(rollout.GetWaves()) < max(int(rollout.GetWaveCount()), 1) {
			periods.beginMove(rollout.GetCommitted().GetTime().AsTime(), own)
		}
		for _, wave := range rollout.GetWaves() {
			result := findWaveResult(wave, cohort, own)
			periods.beginMove(wave.GetCommittedAt().AsTime(), result)
			if wave.GetActivatedAt() != nil {
				periods.beginPeriod(wave.GetActivatedAt().AsTime(), result)
			}
		}
		if rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_ACTIVE {
			periods.beginPeriod(rollout.GetEnded().GetTime().AsTime(), own)
		}
	}
	return periods
}

// ResumedReason is the reason of a rollout that continues under another ID. The state machine stores it.
const ResumedReason = "it continues after an override or a restore"

// IsRecovery reports whether an override or a restore committed rollout.
func IsRecovery(rollout *controlv1.Rollout) bool {
	return rollout.GetKind() == controlv1.RolloutKind_ROLLOUT_KIND_RECOVERY || rollout.GetRecovered()
}

func findWaveResult(wave *controlv1.Wave, cohort core.Cohort, moved EpochVersion) EpochVersion {
	for _, lagging := range wave.GetLagging() {
		if core.DecodeCohortSet(lagging.GetCohorts()).Contains(cohort) {
			return EpochVersion{core.Epoch(lagging.GetEpoch()), core.VersionName(lagging.GetVersion())}
		}
	}
	return moved
}

// beginMove adds target to the latest period's candidates.
func (l *periodList) beginMove(from time.Time, target EpochVersion) {
	candidates := []EpochVersion{target}
	if len(*l) > 0 {
		candidates = append(candidates, (*l)[len(*l)-1].Candidates...)
	}
	slices.SortFunc(candidates, func(a, b EpochVersion) int { return cmp.Compare(a.Epoch, b.Epoch) })
	l.beginPeriod(from, slices.Compact(candidates)...)
}

func (l *periodList) beginPeriod(from time.Time, candidates ...EpochVersion) {
	if len(*l) > 0 {
		latest := &(*l)[len(*l)-1]
		if slices.Equal(latest.Candidates, candidates) {
			return
		}
		// A new leader's clock can be behind its predecessor's.
		if !from.After(latest.From) {
			latest.Candidates = candidates
			return
		}
		latest.Until = from
	}
	*l = append(*l, AdmissionPeriod{From: from, Candidates: candidates})
}

// SelectPeriods returns the periods that include any instant from first to last.
func SelectPeriods(periods []AdmissionPeriod, first, last time.Time) []AdmissionPeriod {
	return slices.DeleteFunc(slices.Clone(periods), func(period AdmissionPeriod) bool {
		return period.From.After(last) || !period.Until.IsZero() && period.Until.Before(first)
	})
}
