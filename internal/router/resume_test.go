package router_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// openStream returns a stream whose first token the client has read.
func (f *testFleet) openStream(ingress *testRouter) (*routertest.Stream, *testResponse) {
	f.test.Helper()
	pending := ingress.startChat(streamedChat)
	stream := f.receiveStream()
	stream.SendTokens("hello ")
	response := receiveValue(f.test, pending)
	text, _ := response.readEvent()
	require.Equal(f.test, "hello ", text)
	return stream, response
}

// finishStream completes a stream of openStream.
func finishStream(stream *routertest.Stream, response *testResponse) {
	response.test.Helper()
	stream.SendTokens("world")
	stream.Finish()
	response.requireStream("world", "[DONE]")
}

func requireAssignment(t *testing.T, stream *routertest.Stream, epoch uint64, version string, resumeTokenCount uint32) {
	t.Helper()
	require.Equal(t, epoch, stream.Request.GetEpoch())
	require.Equal(t, routertest.NewVersion(version).GetDigest(), stream.Request.GetDigest())
	require.Equal(t, resumeTokenCount, stream.Request.GetResumeTokenCount())
	require.JSONEq(t, streamedChat, string(stream.Request.GetBody()))
}

func TestStreamResumesAfterWorkerFault(t *testing.T) {
	slowtest.SkipIfShort(t)
	faults := map[string]func(*routertest.Stream){
		"crash":          func(stream *routertest.Stream) { stream.Worker.Stop() },
		"freeze":         func(stream *routertest.Stream) { stream.Worker.IsFrozen.Store(true) },
		"engine failure": func(stream *routertest.Stream) { stream.Fail(workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED) },
	}
	for name, injectFault := range faults {
		for _, sites := range [][2]core.SiteName{{"east", "east"}, {"east", "west"}, {"west", "west"}, {"west", "east"}} {
			t.Run(fmt.Sprintf("%s in %s, resumed in %s", name, sites[0], sites[1]), func(t *testing.T) {
				runWithFleet(t, func(t *testing.T, fleet *testFleet) {
					first := fleet.addWorker(sites[0], 1)
					routers := map[core.SiteName]*testRouter{"west": fleet.startRouter("west"), "east": fleet.addRouter("east")}
					stream, response := fleet.openStream(routers["east"])
					first.SetVersions(stateReady)
					second := fleet.addWorker(sites[1], 2)
					routers[sites[1]].waitForMetric("ready_slots", 2)

					injectFault(stream)
					resumed := fleet.receiveStream()
					require.Same(t, second, resumed.Worker)
					requireAssignment(t, resumed, 1, "v1", 1)
					finishStream(resumed, response)
					response.requireLabel("1", "v1", string(sites[0]))
				})
			})
		}
	}
}

func TestResumptionKeepsEpochAfterCutover(t *testing.T) {
	for _, site := range []core.SiteName{"east", "west"} {
		t.Run(string(site), func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				first := fleet.addWorker("east", 1)
				east, west := fleet.addRouter("east"), fleet.addRouter("west")
				_, response := fleet.openStream(east)
				fleet.addWorker(site, 1).SetVersions(stateReady, "v1", "v2")
				fleet.commitSecondEpoch(phaseActive, nil, east, west)

				first.Stop()
				resumed := fleet.receiveStream()
				requireAssignment(t, resumed, 1, "v1", 1)
				finishStream(resumed, response)
			})
		})
	}
}

func TestStreamFailsWhenNoWorkerHasItsVersion(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		first := fleet.addWorker("east", 1)
		east := fleet.addRouter("east", func(config *router.Config) { config.Routing.ResumeTimeout = quietPeriod })
		_, response := fleet.openStream(east)
		fleet.addWorker("east", 4).SetVersions(stateReady, "v2")
		fleet.commitSecondEpoch(phaseActive, nil, east)
		east.waitForMetric("ready_slots", 4)

		first.Stop()
		response.requireStream("", "worker_failed")
		require.Empty(t, fleet.streams)
	})
}

func TestRequestThatFailsEveryEngineHasBoundedAttempts(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		for range 6 {
			fleet.addWorker("east", 1)
		}
		east := fleet.addRouter("east")
		fleet.serveStreams(func(stream *routertest.Stream) { stream.Fail(workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED) })
		east.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "worker_failed")
		require.Equal(t, 2, east.readMetric("attempts_total"))
	})
}

func TestStalledStreamMovesToAnotherWorker(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		fleet.addWorker("east", 1)
		stalled, response := fleet.openStream(fleet.addRouter("east", func(config *router.Config) { config.Routing.TokenTimeout = shortTimeout }))
		resumed := fleet.receiveStream()
		require.NotSame(t, stalled.Worker, resumed.Worker)
		stalled.SendTokens("late ")
		finishStream(resumed, response)
		waitUntil(t, "the stalled attempt is canceled", stalled.IsCanceled.Load)
	})
}

func TestStreamTimeout(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		stream, response := fleet.openStream(fleet.addRouter("east", func(config *router.Config) { config.Routing.StreamTimeout = shortTimeout }))
		response.requireStream("", "stream_timeout")
		waitUntil(t, "the worker's stream is canceled", stream.IsCanceled.Load)
	})
}

func TestConcurrentStreamsSurviveRandomFailures(t *testing.T) {
	slowtest.SkipIfShort(t)
	const streamCount, tokenCount = 300, 50
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		for _, site := range []core.SiteName{"east", "east", "west", "west"} {
			fleet.addWorker(site, 16)
		}
		routers := []*testRouter{fleet.addRouter("east"), fleet.addRouter("west")}
		fleet.serveStreams(func(stream *routertest.Stream) {
			for index := stream.Request.GetResumeTokenCount(); index < tokenCount; index++ {
				stream.SendTokens(fmt.Sprintf("%s.%d ", stream.Request.GetRequestId(), index))
				if rand.IntN(20) == 0 {
					stream.Fail(workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED)
					return
				}
			}
			stream.Finish()
		})
		var pending [streamCount]<-chan *testResponse
		for streamIndex := range pending {
			pending[streamIndex] = routers[streamIndex%5/4].startChat(streamedChat, "X-Request-Id", fmt.Sprint(streamIndex))
		}
		for streamIndex := range pending {
			var expected strings.Builder
			for index := range tokenCount {
				fmt.Fprintf(&expected, "%d.%d ", streamIndex, index)
			}
			receiveValue(t, pending[streamIndex]).requireStream(expected.String(), "[DONE]")
		}
		for _, ingress := range routers {
			ingress.waitForMetric("open_streams", 0)
		}
	})
}

func TestStreamSurvivesWorkersThatCrashInQuickSuccession(t *testing.T) {
	const crashCount = 8
	runWithFleet(t, func(_ *testing.T, fleet *testFleet) {
		for range crashCount + 1 {
			fleet.addWorker("east", 1)
		}
		stream, response := fleet.openStream(fleet.addRouter("east"))
		for range crashCount {
			stream.Worker.Stop()
			stream = fleet.receiveStream()
		}
		finishStream(stream, response)
	})
}

func TestRequestLeavesAWorkerThatSendsButReceivesNothing(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		cutOff := fleet.addWorker("east", 8)
		cutOff.SetLoad(1)
		east := fleet.addRouter("east")
		stream, response := fleet.openStream(east)
		time.Sleep(time.Second)
		cutOff.DiscardsInput.Store(true)
		undelivered := east.startChat(unstreamedChat)
		requireNoValue(t, fleet.streams)
		fleet.addWorker("east", 8)
		fleet.serveStreams(sendGreeting)
		startedAt := time.Now()
		receiveValue(t, undelivered).requireGreeting()
		for index := range 20 {
			east.sendChat(strings.Replace(streamedChat, "hi", fmt.Sprint(index), 1)).requireGreeting()
		}
		require.Less(t, time.Since(startedAt), 4*time.Second)
		finishStream(stream, response)
	})
}

func TestFirstRequestOfALinkLeavesAWorkerThatReceivesNothing(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		cutOff := fleet.addWorker("east", 8)
		cutOff.SetLoad(1)
		east := fleet.addRouter("east")
		cutOff.DiscardsInput.Store(true)
		startedAt := time.Now()
		undelivered := east.startChat(unstreamedChat)
		requireNoValue(t, fleet.streams)
		fleet.addWorker("east", 8)
		fleet.serveStreams(sendGreeting)
		receiveValue(t, undelivered).requireGreeting()
		require.Less(t, time.Since(startedAt), 6*time.Second)
	})
}
