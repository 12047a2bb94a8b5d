package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// renewSibling logs a renewal of a second router of s0, and returns its grant's index.
func (f *fleet) renewSibling(voters ...string) (grantIndex uint64) {
	renewal := &controlv1.Renewal{Router: "s0-sibling", Incarnation: 1, Sequence: f.position.Index, ClusterVersion: 6, Voters: voters}
	f.Renew(&controlv1.RenewRequest{Renewal: renewal}, func(response *controlv1.RenewResponse, _ error) { grantIndex = response.GetLogIndex() })
	f.runFor(300 * time.Millisecond)
	return grantIndex
}

// reportBlockVotes sends the votes of workers through the router of s, and reports whether the second router of s0 is then blocked.
func (f *fleet) reportBlockVotes(s *site, grantIndex uint64, workers ...string) (isBlocked bool) {
	request := f.newCurrentRenewal(s)
	request.BlockVotes = []*controlv1.HolderBlock{{Router: "s0-sibling", Incarnation: 1, GrantIndex: grantIndex, Workers: workers}}
	f.sendRenewal(request)
	f.runStep()
	return f.GetState().FindHolder("s0-sibling", 1).GetIsBlocked()
}

func TestBlockNeedsMajorityOfEveryUnexpiredGrantsVoters(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`add_nodes {members {name: "s0-sibling" role: "router" site: "s0" address: "host:2"}}`)
	f.renewSibling()
	f.runFor(5 * time.Second)
	earlierIndex := f.renewSibling("s0-w0", "s0-w1", "s0-w2")
	require.False(t, f.reportBlockVotes(f.sites[0], earlierIndex, "s0-w0", "s0-w1"), "the first grant needs no site lease")

	f.runFor(5 * time.Second)
	grantIndex := f.renewSibling("s0-w0", "s0-w1", "s0-w2")
	f.runFor(5 * time.Second)
	require.False(t, f.reportBlockVotes(f.sites[0], grantIndex, "s0-w0", "s0-w0", "s0-w3"), "only one voter has agreed")
	require.False(t, f.reportBlockVotes(f.sites[0], earlierIndex, "s0-w0", "s0-w1"), "the votes are for an earlier grant")
	require.False(t, f.reportBlockVotes(f.sites[1], grantIndex, "s0-w0", "s0-w1"), "the votes are from another site")
	require.True(t, f.reportBlockVotes(f.sites[0], grantIndex, "s0-w0", "s0-w1"))

	f.execute(`start_rollout {version: "v2"}`)
	require.Less(t, f.runUntilState("active"), time.Second)
	require.Equal(t, 10*time.Second, f.GetState().GetFenceDelay())
}
