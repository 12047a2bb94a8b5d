package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxSwapVerdictCount bounds the desired state. A scope whose verdict is dropped is checked again.
const maxSwapVerdictCount = 16

func (t transition) updateSwaps(update *controlv1.UpdateSwaps) error {
	if err := t.RequireClusterVersion(core.ClusterVersion4, "a swap check"); err != nil {
		return err
	}
	t.desired.SwapCheck = update.GetCheck()
	if check := update.GetCheck(); check != nil && check.GetId() == 0 {
		check.Id = t.index
	}
	if verdict := update.GetVerdict(); verdict != nil {
		others := slices.DeleteFunc(slices.Clone(t.desired.GetSwapVerdicts()), func(earlier *controlv1.SwapVerdict) bool {
			return proto.Equal(earlier.GetScope(), verdict.GetScope())
		})
		t.desired.SwapVerdicts = appendBounded(others, verdict, maxSwapVerdictCount)
	}
	t.stampDesiredState()
	return nil
}
