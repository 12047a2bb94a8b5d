package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/topology"
)

func TestPartitionBlocksTheSelectedLinks(t *testing.T) {
	for _, test := range []struct {
		spec     fault.Spec
		targets  []core.SiteName
		expected []core.SiteName
	}{
		{fault.Spec{}, []core.SiteName{"a"}, []core.SiteName{"ab", "ac", "ba", "ca"}},
		{fault.Spec{}, []core.SiteName{"a", "b"}, []core.SiteName{"ac", "bc", "ca", "cb"}},
		{fault.Spec{Direction: fault.Outbound}, []core.SiteName{"a"}, []core.SiteName{"ab", "ac"}},
		{fault.Spec{Direction: fault.Inbound, Peers: []core.SiteName{"c"}}, []core.SiteName{"a"}, []core.SiteName{"ca"}},
	} {
		test.spec.Kind = fault.Partition
		var blocked []core.SiteName
		for _, link := range (topology.Topology{Sites: []topology.Site{{Name: "a"}, {Name: "b"}, {Name: "c"}}}).Links() {
			if computeLinkConditions(link, []*Injection{{Spec: test.spec, Sites: test.targets}}).isBlocked {
				blocked = append(blocked, link.From+link.To)
			}
		}
		require.Equal(t, test.expected, blocked)
	}
}

func TestSlowLinksCompose(t *testing.T) {
	link := topology.Link{From: "a", To: "b", RoundTrip: 100 * time.Millisecond, Bandwidth: 10 * units.Mbit}
	var injections []*Injection
	for _, bandwidth := range []units.Bandwidth{0, 2 * units.Mbit, units.Gbit} {
		spec := fault.Spec{Kind: fault.SlowLink, Delay: 10 * time.Millisecond, Bandwidth: bandwidth}
		injections = append(injections, &Injection{Spec: spec, Sites: []core.SiteName{"b"}})
	}
	require.Equal(t, linkConditions{delay: 80 * time.Millisecond, bandwidth: 2 * units.Mbit}, computeLinkConditions(link, injections))
}
