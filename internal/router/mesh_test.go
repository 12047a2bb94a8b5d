package router_test

import (
	"cmp"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// addRouters adds five routers to each of two sites, and returns once each has links to exactly two. They are in the order of their rings.
func (f *testFleet) addRouters(options ...func(*router.Config)) (east, west []*testRouter) {
	for site, routers := range map[core.SiteName]*[]*testRouter{"east": &east, "west": &west} {
		for range 5 {
			*routers = append(*routers, f.startRouter(site, options...))
		}
		slices.SortFunc(*routers, func(a, b *testRouter) int { return cmp.Compare(a.node.Identity.Name, b.node.Identity.Name) })
	}
	time.Sleep(10 * time.Second)
	for _, started := range append(east, west...) {
		started.waitForMetric("connected_peers", 2)
	}
	return east, west
}

func TestRouterSpillsThroughOtherPeersOnceItsOwnHaveStopped(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(_ *testing.T, fleet *testFleet) {
		fleet.addWorker("west", 4)
		east, west := fleet.addRouters()
		for _, stopped := range west[:4] {
			stopped.stop()
		}
		for _, source := range east {
			source.waitForMetric("spill_targets", 1)
			stream, response := fleet.openStream(source)
			response.requireLabel("1", "v1", "west")
			finishStream(stream, response)
		}
	})
}

func TestRouterReplacesPeersThatStayConnectedAndOfferNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(_ *testing.T, fleet *testFleet) {
		fleet.addWorker("west", 4)
		east, west := fleet.addRouters()
		for _, peer := range west[:2] {
			fleet.control.Update(func(state routertest.ControlState) { state.Grants[peer.node.Identity.Name] = nil })
			peer.clock.offset.Add(int64(2 * routertest.LeaseTTL))
		}
		time.Sleep(5 * time.Second)
		east[0].waitForMetric("connected_peers", 4)
		stream, response := fleet.openStream(east[0])
		finishStream(stream, response)
	})
}

func TestRouterReplacesStoppingPeersWhileTheyStillServe(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		const withdrawalDelay = 3 * time.Second
		fleet.addWorker("west", 4)
		east, west := fleet.addRouters(func(config *router.Config) { config.WithdrawalDelay = withdrawalDelay })
		for _, peer := range west[:2] {
			go peer.stop()
		}
		time.Sleep(withdrawalDelay / 2)
		require.Equal(t, 4, east[0].readMetric("spill_targets"))
		time.Sleep(2 * withdrawalDelay)
	})
}

func TestRouterReplacesFrozenPeersBeforeTheirLinksTimeOut(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("west", 4)
		east, west := fleet.addRouters()
		fleet.serveStreams(sendGreeting)
		fleet.nodes.Network.Partition(nodetest.GetHost(west[0].node), nodetest.GetHost(west[1].node))
		var responses []<-chan *testResponse
		for range 30 {
			responses = append(responses, east[0].startChat(streamedChat))
			time.Sleep(100 * time.Millisecond)
		}
		for _, response := range responses {
			receiveValue(t, response).requireGreeting()
		}
		fleet.nodes.Network.Heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, 2, east[0].readMetric("connected_peers"))
	})
}

func TestReplacementPeerKeepsItsStreamsAndThenCloses(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(_ *testing.T, fleet *testFleet) {
		fleet.addWorker("west", 4)
		east, west := fleet.addRouters()
		drainFirstPeers := func(isDrained bool) {
			fleet.control.UpdateRegistry(func(registry *controlv1.Registry) {
				for _, member := range registry.GetMembers() {
					if name := core.NodeName(member.GetName()); name == west[0].node.Identity.Name || name == west[1].node.Identity.Name {
						member.Drained = isDrained
					}
				}
			})
			time.Sleep(5 * time.Second)
		}
		drainFirstPeers(true)
		east[0].waitForMetric("connected_peers", 4)
		stream, response := fleet.openStream(east[0])
		drainFirstPeers(false)
		east[0].waitForMetric("connected_peers", 3)
		finishStream(stream, response)
		east[0].waitForMetric("connected_peers", 2)
	})
}

func TestQuarantineReachesRoutersThatHaveNoLinkToItsSource(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, sourceWorkerCount := range map[string]int{"source with workers": 3, "source without workers": 0} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				for range sourceWorkerCount {
					fleet.addWorker("east", 4)
				}
				for range 5 {
					fleet.addWorker("west", 4)
				}
				east, west := fleet.addRouters()
				var crashCount atomic.Uint64
				fleet.serveStreams(func(stream *routertest.Stream) {
					stream.End(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, HasCrashed: true, SuspectedCrashId: crashCount.Add(1)})
				})
				for _, target := range slices.Concat(east, west) {
					target.sendChat(unstreamedChat).requireRefusal(http.StatusBadRequest, "request_quarantined")
					time.Sleep(time.Second)
				}
				require.EqualValues(t, 2, crashCount.Load())
			})
		})
	}
}
