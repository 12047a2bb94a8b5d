package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router"
)

func TestUnstreamedResponseRecomputesTheTokensThatAFrozenWorkerDelayed(t *testing.T) {
	for _, site := range []core.SiteName{"east", "west"} {
		t.Run(string(site), func(t *testing.T) {
			fleet := newFleet(t)
			first := fleet.addWorker(site, 1)
			routers := map[core.SiteName]*testRouter{"west": fleet.startRouter("west"), "east": fleet.addRouter("east")}
			pending := routers["east"].startChat(unstreamedChat)
			stream := fleet.receiveStream()
			require.True(t, stream.Request.GetAllowsTokenDelay())
			stream.SendTokens("hello ", "wo")
			routers["east"].waitForMetric("tokens_total", 1)
			first.SetVersions(stateReady)
			fleet.addWorker(site, 2)
			routers[site].waitForMetric("ready_slots", 2)

			first.IsFrozen.Store(true)
			resumed := fleet.receiveStream()
			require.EqualValues(t, 1, resumed.Request.GetResumeTokenCount())
			resumed.SendTokens("wo", "r", "ld")
			resumed.Finish()
			receiveValue(t, pending).requireGreeting()
		})
	}
}

func TestShortTokenTimeoutForbidsTokenDelay(t *testing.T) {
	fleet := newFleet(t)
	fleet.addWorker("east", 1)
	fleet.addRouter("east", func(config *router.Config) { config.Routing.TokenTimeout = time.Second }).startChat(unstreamedChat)
	require.False(t, fleet.receiveStream().Request.GetAllowsTokenDelay())
}
