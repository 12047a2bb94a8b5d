package swapcheck

import (
	"bytes"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// isTie reports whether loads are those of exactly two workers, which both serve, with different parameters.
func isTie(loads []holder) bool {
	return len(loads) == 2 && loads[0].isReady && loads[1].isReady && !bytes.Equal(loads[0].getParameterDigest(), loads[1].getParameterDigest())
}

func needsReload(load holder) bool { return len(load.engine.GetEarlierParameterDigest()) == 0 }

func hasRepeatedParameters(load holder) bool {
	return bytes.Equal(load.engine.GetEarlierParameterDigest(), load.getParameterDigest())
}

// computeTieBreaks returns the parameters whose engine must restart, for each version with a tie that neither verdict's agreements nor a passed
// check decide. The two workers restart in turn, so a transient fault ends in an agreement, and the version always has one engine.
func (f Fleet) computeTieBreaks(verdict *controlv1.SwapVerdict) (tieBreaks []*controlv1.SwapReference) {
	for _, versionDigest := range f.listVersionDigests() {
		digest := []byte(versionDigest)
		reference := controlapi.FindSwapReference(verdict, digest)
		isDecided := len(controlapi.ListAgreedParameters(verdict, digest)) > 0 || reference != nil && controlapi.PermitsSwaps(verdict)
		// If loads are not reproducible, the last two workers of an outgoing version always differ, and the rollout needs their slots.
		isOutgoing := f.IsRollingOut && !bytes.Equal(digest, controlapi.GetIncomingVersion(f.Desired).GetDigest())
		loads := f.listLoads(verdict.GetScope(), digest, reference)
		if !isTie(loads) || isDecided || isOutgoing {
			continue
		}
		for index, load := range loads {
			// A drained worker takes no requests while the other restarts.
			if needsReload(load) && loads[1-index].Slots > 0 {
				tieBreaks = append(tieBreaks, &controlv1.SwapReference{Digest: digest, ParameterDigest: load.getParameterDigest()})
				break
			}
		}
	}
	return tieBreaks
}

// findTieWinner returns the only one of loads that has repeated its parameters, once both workers of a tie have restarted. Otherwise it returns
// nil: two workers that both repeat their parameters may lay them out differently, and two that both vary may have uninitialized padding.
func findTieWinner(loads []holder) *holder {
	if !isTie(loads) || slices.ContainsFunc(loads, needsReload) || hasRepeatedParameters(loads[0]) == hasRepeatedParameters(loads[1]) {
		return nil
	}
	return &loads[slices.IndexFunc(loads, hasRepeatedParameters)]
}
