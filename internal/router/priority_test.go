package router_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/routertest"
	"github.com/gulmora/gulmora/internal/traffic"
)

// addKeys registers a key for each name, with the options of its value, and returns their Authorization headers.
func (f *testFleet) addKeys(options map[string]apikey.Key) map[string]string {
	headers, keySet := map[string]string{}, &controlv1.ApiKeySet{}
	for name, key := range options {
		secret, generated := apikey.Generate(name)
		key.Name, key.SHA256 = name, generated.SHA256
		headers[name], keySet.Keys = "Bearer "+secret, append(keySet.Keys, apikey.EncodeKeys(key)...)
	}
	f.control.UpdateRegistry(func(registry *controlv1.Registry) { registry.Access = &controlv1.Access{ApiKeys: keySet} })
	return headers
}

func (f *testFleet) addPriorityKeys() map[string]string {
	return f.addKeys(map[string]apikey.Key{"low": {Priority: core.PriorityLow}, "normal": {}, "high": {Priority: core.PriorityHigh}})
}

func TestQueuedRequestsGetSlotsInOrderOfPriority(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		keys := fleet.addPriorityKeys()
		east := fleet.addRouter("east")
		var responses []<-chan *testResponse
		for _, name := range []string{"normal", "low", "normal", "high"} {
			responses = append(responses, east.startChat(streamedChat, "Authorization", keys[name]))
			time.Sleep(10 * time.Millisecond)
		}
		for _, expected := range []core.Priority{core.PriorityNormal, core.PriorityHigh, core.PriorityNormal, core.PriorityLow} {
			stream := fleet.receiveStream()
			require.EqualValues(t, expected, stream.Request.GetPriority())
			sendGreeting(stream)
		}
		for _, response := range responses {
			receiveValue(t, response).requireGreeting()
		}
	})
}

func TestLowPriorityIsOutsideThePlannedLoadAndResumesOrFailsAfterPreemption(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 20)
		keys := fleet.addPriorityKeys()
		east := fleet.addRouter("east")
		getReport := func() *controlv1.SiteReport { return fleet.control.GetLastRenewal(east.node.Identity.Name).GetReport() }
		var streams []*routertest.Stream
		var responses []*testResponse
		for range 19 {
			pending := east.startChat(streamedChat, "Authorization", keys["low"])
			streams = append(streams, fleet.receiveStream())
			streams[len(streams)-1].SendTokens("hello ")
			responses = append(responses, receiveValue(t, pending))
		}
		east.sendChat(streamedChat, "Authorization", keys["low"]).requireRefusal(http.StatusServiceUnavailable, "no_idle_capacity")
		time.Sleep(traffic.Window / 2)
		require.Empty(t, getReport().GetLoad().GetCohortStreamCounts())
		require.Zero(t, getReport().GetErrorCount())
		refusal := getReport().GetTraffic().GetRefusals()[0]
		require.Equal(t, []string{"low", "no_idle_capacity"}, []string{refusal.GetKey(), refusal.GetCode()})

		streams[0].Fail(workerv1.ErrorCode_ERROR_CODE_PREEMPTED)
		resumed := fleet.receiveStream()
		require.EqualValues(t, 1, resumed.Request.GetResumeTokenCount())
		east.startChat(streamedChat, "Authorization", keys["normal"])
		fleet.receiveStream()
		resumed.Fail(workerv1.ErrorCode_ERROR_CODE_PREEMPTED)
		responses[0].requireStream("hello ", "preempted")
	})
}

func TestStreamLimitCountsOnlyTheKeysOpenRequests(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 8)
		keys := fleet.addKeys(map[string]apikey.Key{"limited": {MaxStreamCount: 1}, "other": {}})
		east := fleet.addRouter("east")
		for range 3 {
			east.sendChat("{", "Authorization", keys["limited"]).requireRefusal(http.StatusBadRequest, "invalid_request")
			first := east.startChat(streamedChat, "Authorization", keys["limited"])
			stream := fleet.receiveStream()
			east.sendChat(streamedChat, "Authorization", keys["limited"]).requireRefusal(http.StatusTooManyRequests, "too_many_streams")
			other := east.startChat(streamedChat, "Authorization", keys["other"])
			sendGreeting(fleet.receiveStream())
			receiveValue(t, other).requireGreeting()
			sendGreeting(stream)
			receiveValue(t, first).requireGreeting()
		}
	})
}

func TestLowPriorityLeavesAWorkerThatMustReloadAndNeverRestarts(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		worker := fleet.addWorker("east", 4)
		keys := fleet.addPriorityKeys()
		east := fleet.addRouter("east")
		pending := east.startChat(unstreamedChat, "Authorization", keys["low"])
		fleet.receiveStream().Fail(workerv1.ErrorCode_ERROR_CODE_PREEMPTED)
		receiveValue(t, pending).requireRefusal(http.StatusServiceUnavailable, "preempted")

		pending = east.startChat(unstreamedChat, "Authorization", keys["low"])
		stream := fleet.receiveStream()
		worker.UpdateStatus(func(status *workerv1.Status) {
			status.Report.Versions, status.DrainingDigests = nil, [][]byte{routertest.NewVersion("v1").Digest}
		})
		time.Sleep(time.Second)
		require.True(t, stream.IsCanceled.Load())
		receiveValue(t, pending).requireRefusal(http.StatusServiceUnavailable, "preempted")
	})
}
