package rolloutpush_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// The far origin and the far workers need the same bytes at the same time, and must share one copy on the link.
func TestFarSiteStagesWithinOneTransferOfTheVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) {
		const sizeBytes, bytesPerSecond = 10 << 20, 1 << 20
		members := []core.Member{{Name: "origin1", Role: core.RoleOrigin, Site: "east"}, {Name: "origin2", Role: core.RoleOrigin, Site: "west"}}
		for _, site := range []core.SiteName{"east", "west"} {
			members = append(members, core.Member{Name: core.NodeName(site + "-router"), Role: core.RoleRouter, Site: site})
			for index := range 2 {
				members = append(members, core.Member{Name: core.NodeName(fmt.Sprint(site, "-worker", index)), Role: core.RoleWorker, Site: site})
			}
		}
		nodes.Network.SetLink("east", "east", memnet.Link{Latency: 100 * time.Microsecond, BytesPerSecond: 12 * bytesPerSecond})
		nodes.Network.SetLink("east", "west", memnet.Link{Latency: 80 * time.Millisecond, BytesPerSecond: bytesPerSecond})
		f := startFleet(t, nodes, members...)
		f.waitForStatus("both sites are live", func(status *controlv1.Status) bool {
			return status.GetSites()[0].GetLive() && status.GetSites()[1].GetLive()
		})
		f.operatorSite, f.request = "east", push.Request{Name: "v2", Directory: generateModel(t, synthetic.Options{Size: sizeBytes})}
		startTime := time.Now()
		running := f.startPush()
		f.waitForStatus("the commit", func(status *controlv1.Status) bool { return status.GetEpoch() > 0 })
		require.Less(t, time.Since(startTime).Seconds(), 1.4*sizeBytes/bytesPerSecond)
		f.requireCommit(running)
	})
}
