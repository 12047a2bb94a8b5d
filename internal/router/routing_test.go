package router_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

func limitQueueToOne(config *router.Config) { config.Routing.QueueLimit = 1 }

// sendTopic completes a short request, and returns its worker.
func (f *testFleet) sendTopic(ingress *testRouter, topic int) *routertest.Worker {
	pending := ingress.startChat(fmt.Sprintf(`{"messages":[{"role":"user","content":"topic %d"}]}`, topic))
	stream := f.receiveStream()
	sendGreeting(stream)
	receiveValue(f.test, pending).requireGreeting()
	return stream.Worker
}

func TestUnavailableWorkerGetsNoRequest(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, makeUnavailable := range map[string]func(*testFleet, *routertest.Worker){
		"loading": func(_ *testFleet, worker *routertest.Worker) {
			worker.SetVersions(controlv1.VersionState_VERSION_STATE_LOADING, "v1")
		},
		"other version": func(_ *testFleet, worker *routertest.Worker) { worker.SetVersions(stateReady, "v0") },
		"unloading":     func(_ *testFleet, worker *routertest.Worker) { worker.UpdateStatus(drainFirstVersion) },
		"terminating": func(_ *testFleet, worker *routertest.Worker) {
			worker.UpdateStatus(func(status *workerv1.Status) { status.ShuttingDown = true })
		},
		"drained": func(fleet *testFleet, worker *routertest.Worker) {
			fleet.control.UpdateRegistry(func(registry *controlv1.Registry) { controlapi.FindMember(registry, worker.Member.Name).Drained = true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				fleet.addWorker("east", 8)
				fleet.addWorker("east", 8)
				east := fleet.addRouter("east")
				stream, response := fleet.openStream(east)
				sendLiteral(stream, `data: {"epoch":1,"choices":[{"delta":{"content":"call","tool_calls":[{}]}}]}`+"\n\n")
				response.readEvent() // The stream can no longer migrate.
				makeUnavailable(fleet, stream.Worker)
				east.waitForMetric("ready_slots", 8)
				for conversation := range 20 {
					require.NotSame(t, stream.Worker, fleet.sendTopic(east, conversation))
				}
				finishStream(stream, response)
			})
		})
	}
}

func drainFirstVersion(status *workerv1.Status) {
	version := status.GetReport().GetVersions()[0]
	version.State, status.DrainingDigests = controlv1.VersionState_VERSION_STATE_VERIFIED, [][]byte{version.GetDigest()}
}

func TestDrainingVersionServesWhenNoWorkerHasItReady(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		worker := fleet.addWorker("east", 1)
		east := fleet.addRouter("east")
		worker.UpdateStatus(drainFirstVersion)
		east.waitForMetric("ready_slots", 0)
		require.Same(t, worker, fleet.sendTopic(east, 0))
	})
}

func TestRefusedRequestTriesAnotherWorker(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		refusals := []workerv1.ErrorCode{workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, workerv1.ErrorCode_ERROR_CODE_NOT_LOADED, workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE}
		for range len(refusals) + 1 {
			fleet.addWorker("east", 8)
		}
		pending := fleet.addRouter("east").startChat(streamedChat)
		stream := fleet.receiveStream()
		for _, code := range refusals {
			refusingWorker := stream.Worker
			stream.Fail(code)
			stream = fleet.receiveStream()
			require.NotSame(t, refusingWorker, stream.Worker)
		}
		sendGreeting(stream)
		receiveValue(t, pending).requireGreeting()
	})
}

func TestRequestsFillLocalSiteThenSpillThenQueue(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 2)
		for _, site := range []core.SiteName{"north", "west"} {
			fleet.addWorker(site, 3)
			fleet.addRouter(site)
		}
		east := fleet.addRouter("east")
		streamCounts := map[string]int{}
		for index := range 8 {
			stream, response := fleet.openStream(east)
			site := string(stream.Worker.Member.Site)
			response.requireLabel("1", "v1", site)
			require.Equal(t, index < 2, site == "east")
			streamCounts[site]++
		}
		require.Equal(t, map[string]int{"east": 2, "north": 3, "west": 3}, streamCounts)
		east.startChat(streamedChat)
		east.waitForMetric("queued_requests", 1)
		requireNoValue(t, fleet.streams)
	})
}

func TestDrainedSiteGetsNoSpilledRequest(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("west", 2)
		fleet.addRouter("west")
		east := fleet.addRouter("east")
		stream, response := fleet.openStream(east)
		fleet.control.UpdateRegistry(func(registry *controlv1.Registry) { registry.DrainedSites = []string{"west"} })
		waitUntil(t, "the ingress router is not ready", func() bool { return east.node.CheckReadiness() != nil })
		east.startChat(streamedChat)
		requireNoValue(t, fleet.streams)
		finishStream(stream, response)
	})
}

func TestCancellationCrossesSites(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("west", 1)
		west := fleet.addRouter("west")
		stream, response := fleet.openStream(fleet.addRouter("east"))
		require.NoError(t, response.Body.Close())
		waitUntil(t, "the worker's stream is canceled", stream.IsCanceled.Load)
		west.waitForMetric("open_streams", 0)
	})
}

func TestStreamsOfOtherRoutersCountAsLoad(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		worker := fleet.addWorker("east", 4)
		worker.SetLoad(4)
		east := fleet.addRouter("east")
		pending := east.startChat(streamedChat)
		requireNoValue(t, fleet.streams)
		worker.SetLoad(3)
		sendGreeting(fleet.receiveStream())
		receiveValue(t, pending).requireGreeting()
	})
}

func TestQueueIsOrderedAndBounded(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east", func(config *router.Config) { config.Routing.QueueLimit = 3 })
		stream, response := fleet.openStream(east)
		var cancels [3]context.CancelFunc
		for index := range cancels {
			var ctx context.Context
			ctx, cancels[index] = context.WithCancel(t.Context())
			east.startRequest(east.newRequest(http.MethodPost, chatPath, streamedChat, "X-Request-Id", fmt.Sprint(index)).WithContext(ctx))
			east.waitForMetric("queued_requests", index+1)
		}
		east.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "no_capacity")
		require.Equal(t, http.StatusOK, east.getStatus("/readyz"), "overload must not withdraw a router")
		cancels[1]()
		east.waitForMetric("queued_requests", 2)

		finishStream(stream, response)
		for _, expectedID := range []string{"0", "2"} {
			stream = fleet.receiveStream()
			require.Equal(t, expectedID, stream.Request.GetRequestId())
			sendGreeting(stream)
		}
	})
}

func TestSlowQueueRefusesNewRequestsBeforeQueuedOneTimesOut(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east", func(config *router.Config) { config.Routing.QueueTimeout = 2 * shortTimeout })
		fleet.openStream(east)
		queued := east.startChat(streamedChat)
		east.waitForMetric("queued_requests", 1)
		time.Sleep(east.config.Routing.QueueTimeout/4 + time.Millisecond)
		require.NoError(t, east.node.CheckReadiness())
		east.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "no_capacity")
		require.Empty(t, queued)
		receiveValue(t, queued).requireRefusal(http.StatusServiceUnavailable, "no_capacity")
	})
}

func TestRequestWaitsLongerWhileARolloutDividesTheWorkers(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		worker := fleet.addWorker("east", 1)
		east := fleet.addRouter("east", func(config *router.Config) {
			config.Routing.QueueTimeout, config.Routing.RolloutQueueTimeout = quietPeriod, 4*testTimeout
		})
		open, _ := fleet.openStream(east)
		east.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "no_capacity")

		fleet.updateControl(func(state routertest.ControlState) {
			state.Desired.Assignments = map[string]string{string(worker.Member.Name): "v1"}
		}, east)
		queued := east.startChat(streamedChat)
		time.Sleep(3 * quietPeriod)
		require.Empty(t, queued)

		fleet.updateControl(func(state routertest.ControlState) { state.Desired.Assignments = nil }, east)
		east.startChat(streamedChat)
		east.waitForMetric("queued_requests", 2)
		open.Finish()
		fleet.receiveStream().Finish()
		fleet.receiveStream().Finish()
	})
}

func TestSlowWorkerIsEjectedButRemainsLastResort(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		slow := fleet.addWorker("east", 16)
		east := fleet.addRouter("east")
		var slowStreams []*routertest.Stream
		for range slow.Member.SlotCount {
			stream, _ := fleet.openStream(east)
			sendLiteral(stream, openaiwire.KeepAlive) // The stream can no longer migrate.
			slowStreams = append(slowStreams, stream)
		}
		fast := fleet.addWorker("east", 8)
		fastStream, _ := fleet.openStream(east)
		waitUntil(t, "a worker is ejected", func() bool {
			for _, stream := range slowStreams {
				stream.SendTokens("slow ")
			}
			for range 20 {
				fastStream.SendTokens("fast ")
				time.Sleep(5 * time.Millisecond)
			}
			slow.PublishPace(100 * time.Millisecond)
			fast.PublishPace(5 * time.Millisecond)
			return east.readMetric("ejections_total") > 0
		})
		for _, stream := range slowStreams {
			stream.Finish()
		}
		east.waitForMetric("open_streams", 1)
		for conversation := range 10 {
			require.Same(t, fast, fleet.sendTopic(east, conversation))
		}
		fast.SetVersions(stateReady)
		east.waitForMetric("ready_slots", 0)
		require.Same(t, slow, fleet.sendTopic(east, 0))
	})
}

func TestOnlyALongWaitBehindARetryingProxyHasAnotherStatus(t *testing.T) {
	slowtest.SkipIfShort(t)
	for queueTimeout, expectedStatus := range map[time.Duration]int{9 * time.Second: http.StatusServiceUnavailable, 10 * time.Second: http.StatusGatewayTimeout} {
		t.Run(queueTimeout.String(), func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				fleet.addWorker("east", 1)
				east := fleet.addRouter("east", func(config *router.Config) { config.Routing.QueueTimeout = queueTimeout })
				fleet.openStream(east)
				east.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "no_capacity")
				proxied := east.sendChat(streamedChat, "Gulmora-Proxy-Retries", "503")
				require.Equal(t, expectedStatus, proxied.StatusCode)
				if proxied.Header.Get("Gulmora-Status") == "503" {
					proxied.StatusCode = http.StatusServiceUnavailable
				}
				proxied.requireRefusal(http.StatusServiceUnavailable, "no_capacity")
			})
		})
	}
}

func TestRequestWaitsLongerWhileOnlyOtherSitesReload(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east", func(config *router.Config) { config.Routing.QueueTimeout = quietPeriod })
		open, _ := fleet.openStream(east)
		fleet.updateControl(func(state routertest.ControlState) { state.Desired.FleetHasAssignments = true }, east)
		queued := east.startChat(streamedChat)
		time.Sleep(3 * quietPeriod)
		require.Empty(t, queued)
		open.Finish()
		fleet.serveStreams(sendGreeting)
		receiveValue(t, queued).requireGreeting()
	})
}
