package router_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// peerConnectionDelay lets every router connect to its peers and receive their offers.
const peerConnectionDelay = 2 * time.Second

// regionalFleet has the sites paris and berlin in region eu, and ohio in us.
type regionalFleet struct {
	*testFleet
	// regional and global are the Authorization headers of a key of region eu, and of one without a region.
	regional, global []string
}

func runWithRegions(t *testing.T, test func(*testing.T, regionalFleet)) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.regions = map[core.SiteName]core.RegionName{"paris": "eu", "berlin": "eu", "ohio": "us"}
		headers := fleet.addKeys(map[string]apikey.Key{"regional": {Region: "eu"}, "global": {}})
		test(t, regionalFleet{fleet, []string{"Authorization", headers["regional"]}, []string{"Authorization", headers["global"]}})
	})
}

// addSite returns a router and a worker with slotCount slots.
func (f regionalFleet) addSite(site core.SiteName, slotCount int) (*testRouter, *routertest.Worker) {
	worker := f.addWorker(site, slotCount)
	added := f.addRouter(site)
	time.Sleep(peerConnectionDelay)
	return added, worker
}

// openStreamAt returns a stream of a worker of expectedSite, whose first token the client has read.
func (f regionalFleet) openStreamAt(ingress *testRouter, expectedSite core.SiteName, headers ...string) (*routertest.Stream, *testResponse) {
	f.test.Helper()
	pending := ingress.startChat(streamedChat, headers...)
	stream := f.receiveStream()
	require.Equal(f.test, expectedSite, stream.Worker.Member.Site)
	stream.SendTokens("hello ")
	response := receiveValue(f.test, pending)
	text, _ := response.readEvent()
	require.Equal(f.test, "hello ", text)
	return stream, response
}

// readUsage stops the router, and returns the result of query on its last record.
func (r *testRouter) readUsage(query string) string {
	r.stop()
	content, err := os.ReadFile(filepath.Join(r.node.Config.DataDir, "usage", "usage.jsonl"))
	require.NoError(r.test, err)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	require.True(r.test, gjson.Valid(lines[len(lines)-1]))
	return gjson.Get(lines[len(lines)-1], query).Raw
}

func TestRouterOutsideTheRegionRefusesItsKey(t *testing.T) {
	runWithRegions(t, func(t *testing.T, fleet regionalFleet) {
		fleet.addSite("paris", 4)
		for _, site := range []core.SiteName{"ohio", "unlabeled"} {
			ingress, _ := fleet.addSite(site, 4)
			ingress.sendChat(streamedChat, fleet.regional...).requireRefusal(http.StatusMisdirectedRequest, "wrong_region")
			requireNoValue(t, fleet.streams)
			finishStream(fleet.openStreamAt(ingress, site, fleet.global...))
		}
	})
}

func TestSiteWhoseRoutersDisagreeProcessesNoRegionalRequest(t *testing.T) {
	runWithRegions(t, func(_ *testing.T, fleet regionalFleet) {
		paris, _ := fleet.addSite("paris", 1)
		berlin, _ := fleet.addSite("berlin", 4)
		fleet.regions["berlin"] = "us"
		moved := fleet.addRouter("berlin")
		time.Sleep(peerConnectionDelay)
		berlin.sendChat(streamedChat, fleet.regional...).requireRefusal(http.StatusMisdirectedRequest, "wrong_region")
		fleet.openStreamAt(paris, "paris", fleet.regional...)
		paris.sendChat(streamedChat, fleet.regional...).requireRefusal(http.StatusServiceUnavailable, "no_capacity")

		fleet.control.UpdateRegistry(func(registry *controlv1.Registry) {
			controlapi.FindMember(registry, moved.node.Config.Name).Region = ""
		})
		time.Sleep(peerConnectionDelay)
		fleet.openStreamAt(paris, "berlin", fleet.regional...)
	})
}

func TestRegionalRequestSpillsOnlyWithinItsRegion(t *testing.T) {
	runWithRegions(t, func(t *testing.T, fleet regionalFleet) {
		fleet.addSite("ohio", 1000)
		fleet.addSite("unlabeled", 1000)
		fleet.addSite("berlin", 1)
		paris, _ := fleet.addSite("paris", 1)
		fleet.openStreamAt(paris, "paris", fleet.regional...)
		fleet.openStreamAt(paris, "berlin", fleet.regional...)
		refusal := paris.sendChat(streamedChat, fleet.regional...)
		require.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode)
		require.Regexp(t, `in region eu.*no_capacity`, refusal.readBody())
		requireNoValue(t, fleet.streams)
	})
}

func TestQueuedRegionalRequestDelaysNoOtherAndGetsTheRegionsNextSlot(t *testing.T) {
	runWithRegions(t, func(t *testing.T, fleet regionalFleet) {
		fleet.addSite("ohio", 100)
		paris, _ := fleet.addSite("paris", 1)
		stream, response := fleet.openStreamAt(paris, "paris", fleet.global...)
		pending := paris.startChat(streamedChat, fleet.regional...)
		requireNoValue(t, fleet.streams)

		startedAt := time.Now()
		fleet.openStreamAt(paris, "ohio", fleet.global...)
		require.Less(t, time.Since(startedAt), quietPeriod)

		finishStream(stream, response)
		paris.startChat(streamedChat, fleet.global...)
		for range 2 {
			started := fleet.receiveStream()
			require.Equal(t, started.Request.GetRegion() == "eu", started.Worker.Member.Site == "paris")
			sendGreeting(started)
		}
		receiveValue(t, pending).requireGreeting()
	})
}

func TestRegionalStreamResumesAndMigratesOnlyWithinItsRegion(t *testing.T) {
	for kind, interrupt := range map[string]func(regionalFleet, *routertest.Worker){
		"resumption": func(_ regionalFleet, worker *routertest.Worker) { worker.Stop() },
		"migration": func(fleet regionalFleet, worker *routertest.Worker) {
			fleet.control.UpdateRegistry(func(registry *controlv1.Registry) { controlapi.FindMember(registry, worker.Member.Name).Drained = true })
		},
	} {
		t.Run(kind, func(t *testing.T) {
			runWithRegions(t, func(t *testing.T, fleet regionalFleet) {
				fleet.addSite("ohio", 1000)
				_, berlinWorker := fleet.addSite("berlin", 4)
				berlinWorker.SetVersions(controlv1.VersionState_VERSION_STATE_VERIFIED, "v1")
				paris, worker := fleet.addSite("paris", 4)
				const traceID = "0af7651916cd43dd8448eb211c80319c"
				stream, _ := fleet.openStreamAt(paris, "paris", append(fleet.regional, "Traceparent", "00-"+traceID+"-b7ad6b7169203331-01")...)
				go func() {
					for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
						stream.SendTokens("more ")
					}
				}()
				interrupt(fleet, worker)
				time.Sleep(2 * time.Second)
				require.Empty(t, fleet.streams)

				berlinWorker.SetVersions(controlv1.VersionState_VERSION_STATE_READY, "v1")
				require.Same(t, berlinWorker, fleet.receiveStream().Worker)
				require.JSONEq(t, `["eu","`+traceID+`","paris",["paris","berlin"],"start","`+kind+`"]`,
					paris.readUsage("[region,trace_id,site,sites,attempts.0.kind,attempts.@reverse.0.kind]"))
			})
		})
	}
}

func TestRelayKeepsARequestInItsRegionAndReportsTheThirdSite(t *testing.T) {
	for _, thirdSite := range []core.SiteName{"ohio", "madrid"} {
		t.Run(string(thirdSite), func(t *testing.T) {
			runWithRegions(t, func(t *testing.T, fleet regionalFleet) {
				fleet.regions["madrid"] = "eu"
				third, _ := fleet.addSite(thirdSite, 4)
				fleet.addRouter("berlin")
				paris := fleet.startRouter("paris")
				fleet.nodes.Network.Block(nodetest.GetHost(paris.node), nodetest.GetHost(third.node))
				waitUntil(t, "the router reaches a relay", func() bool { return paris.node.CheckReadiness() == nil })

				finishStream(fleet.openStreamAt(paris, thirdSite, fleet.global...))
				expectedSites := `["paris","berlin","madrid"]`
				if thirdSite == "madrid" {
					finishStream(fleet.openStreamAt(paris, thirdSite, fleet.regional...))
				} else {
					paris.sendChat(streamedChat, fleet.regional...).requireRefusal(http.StatusServiceUnavailable, "no_capacity")
					require.Empty(t, fleet.streams)
					expectedSites = `["paris"]`
				}
				require.JSONEq(t, expectedSites, paris.readUsage("sites"))
			})
		})
	}
}

func TestWorkerOfAnEarlierReleaseGetsNoRegionalRequestAndStillServesOthers(t *testing.T) {
	runWithRegions(t, func(t *testing.T, fleet regionalFleet) {
		fleet.addWorker("paris", 4).UpdateStatus(func(status *workerv1.Status) { status.ClusterVersion = core.ClusterVersion5 })
		paris := fleet.addRouter("paris")
		pending := paris.startChat(streamedChat, fleet.regional...)
		requireNoValue(t, fleet.streams)
		finishStream(fleet.openStreamAt(paris, "paris", fleet.global...))
		require.Empty(t, pending)
		receiveValue(t, pending).requireRefusal(http.StatusServiceUnavailable, "no_capacity")
	})
}

func TestQuarantineOfARegionalRequestStaysInItsRegion(t *testing.T) {
	runWithRegions(t, func(t *testing.T, fleet regionalFleet) {
		ohio, _ := fleet.addSite("ohio", 4)
		berlin, _ := fleet.addSite("berlin", 4)
		paris, _ := fleet.addSite("paris", 4)
		var crashCount atomic.Uint64
		fleet.serveStreams(func(stream *routertest.Stream) {
			require.True(t, bytes.Contains(stream.Request.GetBody(), []byte("crash")))
			stream.End(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, HasCrashed: true, SuspectedCrashId: crashCount.Add(1)})
		})
		for prompt, headers := range map[string][]string{"crash in one region": fleet.regional, "crash anywhere": fleet.global} {
			paris.sendChat(strings.Replace(unstreamedChat, "hi", prompt, 1), headers...).requireRefusal(http.StatusBadRequest, "request_quarantined")
		}
		// A router that starts later learns of quarantines from its links' first updates.
		expectedCounts := map[*testRouter]int{berlin: 2, ohio: 1, fleet.addRouter("ohio"): 1, fleet.addRouter("berlin"): 2}
		time.Sleep(peerConnectionDelay)
		for listed, expectedCount := range expectedCounts {
			require.Equal(t, expectedCount, listed.readMetric("quarantined_requests"), listed.node.Config.Name)
		}
	})
}

func TestOnlyWorkersOfThisReleaseRelayARegionalSuspectUpdate(t *testing.T) {
	runWithRegions(t, func(t *testing.T, fleet regionalFleet) {
		var earlierWorkers []*routertest.Worker
		for range 3 { // As many as relay an update.
			added := fleet.addWorker("paris", 4)
			added.UpdateStatus(func(status *workerv1.Status) { status.ClusterVersion = core.ClusterVersion5 })
			earlierWorkers = append(earlierWorkers, added)
		}
		paris, sibling := fleet.addRouter("paris"), fleet.addRouter("paris")
		time.Sleep(peerConnectionDelay)
		fleet.addWorker("paris", 4)
		fleet.addWorker("paris", 4)
		time.Sleep(peerConnectionDelay)
		var crashCount atomic.Uint64
		fleet.serveStreams(func(stream *routertest.Stream) {
			stream.End(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, HasCrashed: true, SuspectedCrashId: crashCount.Add(1)})
		})
		paris.sendChat(unstreamedChat, fleet.regional...).requireRefusal(http.StatusBadRequest, "request_quarantined")
		sibling.waitForMetric("quarantined_requests", 1)
		for _, earlier := range earlierWorkers {
			require.Zero(t, earlier.SuspectUpdateCount.Load())
		}
	})
}

func TestMeshReachesTheOnlyRouterOfASiteThatHasTheRegion(t *testing.T) {
	runWithRegions(t, func(_ *testing.T, fleet regionalFleet) {
		fleet.addWorker("berlin", 8)
		fleet.addRouter("berlin")
		fleet.regions["berlin"] = ""
		var ingresses []*testRouter
		for range 4 {
			fleet.addRouter("berlin")
			ingresses = append(ingresses, fleet.addRouter("paris"))
		}
		time.Sleep(peerConnectionDelay)
		for _, ingress := range ingresses {
			fleet.openStreamAt(ingress, "berlin", fleet.regional...)
		}
	})
}
