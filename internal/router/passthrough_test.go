package router_test

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// runLocalAndSpilled runs test with a client at site east, and the workers at site.
func runLocalAndSpilled(t *testing.T, test func(t *testing.T, fleet *testFleet, site core.SiteName)) {
	t.Parallel()
	for _, site := range []core.SiteName{"east", "west"} {
		t.Run(string(site), func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) { test(t, fleet, site) })
		})
	}
}

// addSites returns the router of site east, after it has added two workers to site.
func (f *testFleet) addSites(site core.SiteName) *testRouter {
	f.addWorker(site, 4)
	f.addWorker(site, 4)
	if site != "east" {
		f.addRouter(site)
	}
	return f.addRouter("east")
}

func sendLiteral(stream *routertest.Stream, events string) {
	stream.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral, TokenCount: 1, Data: []byte(events)})
	stream.Flush()
}

func TestEngineErrorsReachTheClientButNoLog(t *testing.T) {
	const engineError = `{"error":{"message":"cannot parse SECRET","code":1}}`
	runLocalAndSpilled(t, func(t *testing.T, fleet *testFleet, site core.SiteName) {
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = log.Close() })
		fleet.logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug}))
		east := fleet.addSites(site)
		for status, codes := range map[int][]workerv1.ErrorCode{
			http.StatusUnprocessableEntity: {workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST},
			http.StatusInternalServerError: {workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED},
		} {
			pending := east.startChat(streamedChat)
			for _, code := range codes {
				fleet.receiveStream().End(&workerv1.End{ErrorCode: code, ErrorMessage: "rejected", Status: uint32(status), Body: []byte(engineError)})
			}
			response := receiveValue(t, pending)
			require.Equal(t, []any{status, engineError}, []any{response.StatusCode, response.readBody()})
			response.requireLabel("1", "v1", string(site))
			require.Empty(t, fleet.streams)
		}
		logged, err := os.ReadFile(log.Name())
		require.NoError(t, err)
		require.Contains(t, string(logged), "rejected")
		require.NotContains(t, string(logged), "SECRET")
	})
}

func TestEveryEndpointAndALargeRequestAndResponse(t *testing.T) {
	slowtest.SkipIfShort(t)
	runLocalAndSpilled(t, func(t *testing.T, fleet *testFleet, site core.SiteName) {
		east := fleet.addSites(site)
		imageSizes := map[workerv1.Endpoint]int{workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS: 20e6}
		for _, endpoint := range openaiwire.ListEndpoints() {
			body := `{"messages":[{"role":"user"}],"tools":[{}],"n":2,"prompt":[1,2],"input":"a","image":"` + strings.Repeat("x", imageSizes[endpoint]) + `"}`
			pending := east.startRequest(east.newRequest(http.MethodPost, openaiwire.GetPath(endpoint), body))
			stream := fleet.receiveStream()
			require.Equal(t, endpoint, stream.Request.GetEndpoint())
			stream.End(&workerv1.End{Body: stream.Request.GetBody()})
			require.True(t, body == receiveValue(t, pending).readBody())
		}
	})
}

func TestUnresumableStreamEndsWithAnErrorEvent(t *testing.T) {
	runLocalAndSpilled(t, func(t *testing.T, fleet *testFleet, site core.SiteName) {
		pending := fleet.addSites(site).startChat(streamedChat)
		stream := fleet.receiveStream()
		stream.SendTokens("hello ")
		sendLiteral(stream, `data: {"epoch":1,"choices":[{"delta":{"content":"call","tool_calls":[{}]}}]}`+"\n\n")
		stream.End(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, HasCrashed: true})
		receiveValue(t, pending).requireStream("hello call", "not_resumable")
		require.Empty(t, fleet.streams)
	})
}

func TestUnstreamedRequestRestartsAfterItsWorkerDies(t *testing.T) {
	runLocalAndSpilled(t, func(t *testing.T, fleet *testFleet, site core.SiteName) {
		pending := fleet.addSites(site).startChat(unstreamedChat)
		first := fleet.receiveStream()
		first.SendTokens("lost ")
		first.Worker.Stop()
		second := fleet.receiveStream()
		require.False(t, second.Request.GetIsResumption())
		sendGreeting(second)
		receiveValue(t, pending).requireGreeting()
	})
}

func TestStreamResumesAtASiteWhereItsVersionIsDraining(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		first := fleet.addWorker("east", 1)
		east, west := fleet.addRouter("east"), fleet.addRouter("west")
		_, response := fleet.openStream(east)
		second := fleet.addWorker("west", 1)
		second.SetVersions(stateReady, "v2")
		second.UpdateStatus(func(status *workerv1.Status) {
			status.DrainingDigests = [][]byte{routertest.NewVersion("v1").GetDigest()}
		})
		fleet.commitSecondEpoch(phaseActive, nil, east, west)
		east.waitForMetric("spill_targets", 1)

		first.Stop()
		resumed := fleet.receiveStream()
		requireAssignment(t, resumed, 1, "v1", 1)
		finishStream(resumed, response)
	})
}

func TestRequestThatCrashesEnginesCostsTheFleetTwo(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		for _, site := range []core.SiteName{"east", "east", "east", "west", "west"} {
			fleet.addWorker(site, 4)
		}
		northWorker := fleet.addWorker("north", 4)
		// An update takes longer to another site than a refusal to its client.
		for _, sites := range [][2]core.SiteName{{"east", "west"}, {"east", "north"}, {"west", "north"}} {
			fleet.nodes.Network.SetLink(sites[0], sites[1], memnet.Link{Latency: 120 * time.Millisecond})
		}
		routers := []*testRouter{fleet.addRouter("east"), fleet.addRouter("east"), fleet.addRouter("west"), fleet.addRouter("north")}
		// A link carries no updates before its first report, which only a peer with a worker makes visible.
		for index, peerCount := range []int{2, 2, 3, 3} {
			routers[index].waitForMetric("spill_targets", peerCount)
		}
		northWorker.Stop()
		routers[3].waitForMetric("connected_workers", 0)
		var crashCount atomic.Uint64
		fleet.serveStreams(func(stream *routertest.Stream) {
			if stream.Request.GetIsStreamed() {
				stream.End(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, HasCrashed: true, SuspectedCrashId: crashCount.Add(1)})
			} else {
				sendGreeting(stream)
			}
		})
		quarantinedCount := 0
		// The first body spills from a site without workers. The second needs a worker's relay.
		for body, indexes := range map[string][]int{streamedChat: {3, 3, 2, 1, 0}, streamedChat + " ": {0, 1, 2, 3}} {
			previousCount := crashCount.Load()
			quarantinedCount++
			for _, index := range indexes {
				routers[index].sendChat(body).requireRefusal(http.StatusBadRequest, "request_quarantined")
				// The refusal follows the announcement, so a retry at any router is refused.
				for _, receiver := range routers {
					require.Equal(t, quarantinedCount, receiver.readMetric("quarantined_requests"))
				}
				routers[index].sendChat(unstreamedChat).requireGreeting()
			}
			require.EqualValues(t, 2, crashCount.Load()-previousCount)
		}
	})
}
