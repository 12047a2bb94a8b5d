package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
)

func TestVotersHaveDistinctCampaignSlotsAlthoughOneLacksAPromotion(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.killNodes("a", "b")
	cluster.isDropped = func(_ core.NodeName, message Message) bool { return message.Raft != nil }
	cluster.runFor(5 * time.Second)
	promoted, lagging := cluster.replicas["d"], cluster.replicas["e"]
	lagging.membership = proto.CloneOf(lagging.membership)
	lagging.membership.Index--
	for _, member := range lagging.membership.GetMembers() {
		member.IsVoter = member.GetRaftId() != promoted.raftID
	}
	require.Equal(t, promoted.getCampaignSlot()+1, lagging.getCampaignSlot())
}
