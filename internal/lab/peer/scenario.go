package peer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// CountNewBytes returns the changed bytes of a scenario's first rollout. aria2
// has no reuse between versions, so it is given only those to distribute.
func CountNewBytes(s scenario.Scenario) (units.Bytes, error) {
	stepIndex := slices.IndexFunc(s.Timeline, func(step scenario.Step) bool { return step.Rollout != nil })
	for _, version := range s.Model.Versions {
		size := cmp.Or(version.Size, s.Model.Size)
		if version.ChangedFraction > 0 {
			size = units.Bytes(float64(size) * version.ChangedFraction)
		}
		if stepIndex >= 0 && version.Name == s.Timeline[stepIndex].Rollout.Version && size > 0 {
			return size, nil
		}
	}
	return 0, fmt.Errorf("scenario %s has no rollout of new bytes", s.Name)
}
