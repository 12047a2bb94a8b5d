package swapcheck

import (
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
)

// listRandomSwaps returns the loads with a swap from random weights. A reference's load must equal a fresh start, so that a
// machine that computes wrongly bans nothing.
func (s *scopeView) listRandomSwaps() []workerLoad {
	return selectLoads(s.loads, func(load workerLoad) bool {
		return load.GetRandomSwap() != nil && (load.GetKind() == kindStart || s.isQualifyingLoad(load))
	})
}

func (s *scopeView) hasPassedRandomSwap() bool {
	return s.stored.GetHasPassedRandomSwap() || slices.ContainsFunc(s.listRandomSwaps(), func(load workerLoad) bool {
		return load.GetRandomSwap().GetDifference() == "" && load.GetRandomSwap().GetError() == ""
	})
}

// findRandomSwapBan returns a reason if a swap from random weights has differed, or has only failed, on two machines or on the only one. Otherwise it returns "".
func (s *scopeView) findRandomSwapBan() string {
	failedWorkers := map[*Worker]bool{}
	for _, load := range s.listRandomSwaps() {
		if difference := load.GetRandomSwap().GetDifference(); difference != "" {
			return fmt.Sprintf("a swap from random weights on %s differed from an ordinary load in %.300s", load.worker.getName(), difference)
		}
		if failedWorkers[load.worker] = true; len(failedWorkers) >= min(minMachineCount, s.workerCount) && !s.hasPassedRandomSwap() {
			return fmt.Sprintf("a swap from random weights on %s failed, so no swap can be confirmed: %.300s", load.worker.getName(), load.GetRandomSwap().GetError())
		}
	}
	return ""
}

// hasInexactLoad reports whether the scope is known to need a swap from random weights, because the logprobs of its loads vary.
func (s *scopeView) hasInexactLoad() bool {
	return slices.ContainsFunc(s.loads, func(load workerLoad) bool {
		return controlapi.NeedsRandomSwap(s.stored, controlapi.FindVersionRecord(s.stored, load.GetDigest()), load.EngineLoad)
	})
}
