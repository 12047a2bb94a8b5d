package router_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// pauseRouters commits v2, and begins its early activation.
func (f *testFleet) pauseRouters(routers ...*testRouter) {
	ttl := durationpb.New(routertest.LeaseTTL)
	f.commitSecondEpoch(phaseReleasing, &controlv1.Grant{Expiry: ttl, NotBefore: ttl}, routers...)
}

// addPausedSites returns the router and the only worker of the site east, which can spill to west. Both sites have v1 and v2.
func (f *testFleet) addPausedSites() (east *testRouter, eastWorker *routertest.Worker) {
	eastWorker = f.addWorker("east", 8)
	eastWorker.SetVersions(stateReady, "v1", "v2")
	f.addWorker("west", 8).SetVersions(stateReady, "v1", "v2")
	east, west := f.addRouter("east"), f.addRouter("west")
	time.Sleep(2 * time.Second) // The routers exchange their offers.
	f.pauseRouters(east, west)
	return east, eastWorker
}

func TestPausedRequestDoesNotStartOnAStalledWorker(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		east, eastWorker := fleet.addPausedSites()
		eastWorker.UpdateStatus(func(status *workerv1.Status) { status.EngineStalled = true })
		time.Sleep(100 * time.Millisecond)
		pending := east.startChat(streamedChat)
		requireNoValue(t, fleet.streams)

		fleet.serveStreams(sendGreeting)
		fleet.setPhase(phaseActive)
		receiveValue(t, pending).requireLabel("2", "v2", "west")
	})
}

func TestEngineErrorDuringAPauseIsRetriedAfterTheActivation(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		east, _ := fleet.addPausedSites()
		pending := east.startChat(streamedChat)
		fleet.receiveStream().End(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, Status: http.StatusInternalServerError, Body: []byte(`{}`)})
		requireNoValue(t, fleet.streams)

		fleet.serveStreams(sendGreeting)
		fleet.setPhase(phaseActive)
		response := receiveValue(t, pending)
		response.requireLabel("2", "v2", "west")
		response.requireGreeting()
	})
}

func TestCanceledActivationRestartsARequestWithoutOutput(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		east, _ := fleet.addPausedSites()
		pending := east.startChat(unstreamedChat)
		withdrawn := fleet.receiveStream()
		require.EqualValues(t, 2, withdrawn.Request.GetEpoch())

		canceledAt := time.Now()
		fleet.setPhase(phaseCanceled)
		restarted := fleet.receiveStream()
		require.Less(t, time.Since(canceledAt), 2*time.Second)
		require.EqualValues(t, 1, restarted.Request.GetEpoch())
		waitUntil(t, "the first attempt is canceled", withdrawn.IsCanceled.Load)
		sendGreeting(restarted)
		receiveValue(t, pending).requireLabel("1", "v1", "east")
	})
}

func TestAttemptThatBeganInAPauseDoesNotLengthenTheWaitAfterIt(t *testing.T) {
	const timeout = 2 * time.Second
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		worker := fleet.addWorker("east", 8)
		worker.SetVersions(stateReady, "v1", "v2")
		east := fleet.addRouter("east", func(config *router.Config) {
			config.Routing.QueueTimeout, config.Routing.RolloutQueueTimeout, config.Routing.ResumeTimeout = timeout, timeout, timeout
		})
		fleet.pauseRouters(east)
		pending := east.startChat(unstreamedChat)
		attempt := fleet.receiveStream()
		fleet.setPhase(phaseActive)
		time.Sleep(4 * timeout)

		worker.SetVersions(stateReady)
		attempt.Fail(workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE)
		failedAt := time.Now()
		require.Equal(t, http.StatusServiceUnavailable, receiveValue(t, pending).StatusCode)
		require.Less(t, time.Since(failedAt), 2*timeout)
	})
}
