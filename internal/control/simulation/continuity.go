package simulation

import (
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// getCohortVersion returns the version that cohort gets once the pending wave is active.
func getCohortVersion(desired *controlv1.DesiredState, cohort core.Cohort) string {
	for _, group := range controlapi.ListLaggingGroups(desired) {
		if core.DecodeCohortSet(group.GetCohorts()).Contains(cohort) && !controlapi.GetMovingCohorts(desired).Contains(cohort) {
			return group.GetVersion().GetName()
		}
	}
	return desired.GetCurrent().GetName()
}

// recordWave requires that the last entry committed a wave or ended a recovery. After the loss of a
// quorum that entry may be known to nobody else, so the versions of the wave before it stay valid.
func (c *checker) recordWave(desired *controlv1.DesiredState) {
	c.recordVersions(desired)
	c.lastWaveIndex = desired.GetLogIndex()
}

func (c *checker) recordVersions(desired *controlv1.DesiredState) {
	for cohort := range core.Cohort(clientCohortCount) {
		if !c.isQuorumLost {
			c.lastVersions[cohort] = nil
		}
		c.lastVersions[cohort] = append(c.lastVersions[cohort], getCohortVersion(desired, cohort))
	}
}

// checkRecoveredVersions requires that the last entry ended a recovery.
func (c *checker) checkRecoveredVersions(desired *controlv1.DesiredState, generation uint64) {
	for cohort := range core.Cohort(clientCohortCount) {
		if version := getCohortVersion(desired, cohort); !slices.Contains(c.lastVersions[cohort], version) {
			reportViolation(InvariantRecoveredVersion, "recovery gives cohort %d version %q, expected one of %v", cohort, version, c.lastVersions[cohort])
		}
	}
	c.isQuorumLost = generation <= c.world.latestLoss.lostGeneration
}
