package state

import (
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// recordVoters follows each grant, whose index no worker has blocked.
func (t transition) recordVoters(holder *controlv1.Holder, renewal *controlv1.Renewal) {
	if t.GetClusterVersion() < core.ClusterVersion6 {
		return
	}
	if hasEarlierGrant := holder.GetGrantIndex() != 0; hasEarlierGrant && !slices.Equal(holder.GetVoters(), renewal.GetVoters()) {
		holder.VoterChangeIndex = t.index
	}
	holder.Voters, holder.IsBlocked = renewal.GetVoters(), false
}

func (t transition) blockHolder(block *controlv1.BlockHolder) error {
	holder := t.FindHolder(block.GetRouter(), block.GetIncarnation())
	if holder == nil || holder.GetGrantIndex() != block.GetGrantIndex() {
		return fmt.Errorf("blocked grant %d of router %s is not its latest", block.GetGrantIndex(), block.GetRouter())
	}
	holder.IsBlocked, holder.MustRelease = true, false
	return nil
}
