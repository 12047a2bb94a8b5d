package controlapi

import "github.com/gulmora/gulmora/internal/gen/controlv1"

// HasFailedBake reports whether the verdict of rollout's bake was a rollback.
func HasFailedBake(rollout *controlv1.Rollout) bool {
	return rollout.GetBakeEvidence() != nil && rollout.GetBakePassed() == nil
}
