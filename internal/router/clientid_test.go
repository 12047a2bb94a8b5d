package router_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

func TestClientIDSelectsTheCohortOnAnyKey(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 4)
		plainSecret, plainKey := apikey.Generate("plain")
		strictSecret, strictKey := apikey.Generate("strict")
		strictKey.ClientIDs = true
		fleet.control.UpdateRegistry(func(registry *controlv1.Registry) {
			registry.Access = &controlv1.Access{ApiKeys: &controlv1.ApiKeySet{Keys: apikey.EncodeKeys(plainKey, strictKey)}}
		})
		east := fleet.addRouter("east")
		startChat := func(secret, members string, headerIDs ...string) <-chan *testResponse {
			request := east.newRequest(http.MethodPost, chatPath, strings.Replace(streamedChat, "{", "{"+members, 1), "Authorization", "Bearer "+secret)
			request.Header["Gulmora-Client-Id"] = headerIDs
			return east.startRequest(request)
		}
		requireHash := func(expected uint64, response <-chan *testResponse) {
			t.Helper()
			stream := fleet.receiveStream()
			require.Equal(t, expected, stream.Request.GetClientHash())
			sendGreeting(stream)
			receiveValue(t, response).requireGreeting()
		}
		alice := core.HashClientID("alice")
		requireHash(alice, startChat(plainSecret, "", "alice"))
		requireHash(alice, startChat(plainSecret, "", "alice", "alice"))
		requireHash(0, startChat(plainSecret, `"user":"alice",`, ""))
		requireHash(alice, startChat(strictSecret, `"user":"bob",`, "alice"))
		requireHash(alice, startChat(strictSecret, `"user":"bob","safety_identifier":"\u0061lice",`))
		requireHash(alice, startChat(strictSecret, `"user":" alice","safety_identifier":null,`))
		receiveValue(t, startChat(strictSecret, `"user":"",`)).requireRefusal(http.StatusBadRequest, "missing_client_id")
		receiveValue(t, startChat(plainSecret, "", "alice", "bob")).requireRefusal(http.StatusBadRequest, "invalid_request")

		fleet.updateControl(func(state routertest.ControlState) { state.Desired.ClientIdsOnAnyKey = false }, east)
		requireHash(0, startChat(plainSecret, "", "alice"))
		requireHash(alice, startChat(strictSecret, "", "alice"))
	})
}

func TestClientIDKeepsItsCohortBetweenKeysDuringAnUpgrade(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 4)
		plainSecret, plainKey := apikey.Generate("plain")
		strictSecret, strictKey := apikey.Generate("strict")
		strictKey.ClientIDs = true
		fleet.control.UpdateRegistry(func(registry *controlv1.Registry) {
			registry.Access = &controlv1.Access{ApiKeys: &controlv1.ApiKeySet{Keys: apikey.EncodeKeys(plainKey, strictKey)}}
		})
		east := fleet.addRouter("east")
		// Another router still has cluster version 3, so the rule has not changed yet.
		fleet.updateControl(func(state routertest.ControlState) { state.Desired.ClientIdsOnAnyKey = false }, east)
		getCohort := func(secret string) core.Cohort {
			response := east.startChat(streamedChat, "Authorization", "Bearer "+secret, "Gulmora-Client-Id", "alice")
			stream := fleet.receiveStream()
			sendGreeting(stream)
			receiveValue(t, response).requireGreeting()
			return core.SelectCohort(stream.Request.GetClientHash())
		}
		first, second := getCohort(strictSecret), getCohort(plainSecret)
		require.NotEqual(t, core.DefaultCohort, first)
		expectedfailure.Run(t, "B30", func(t require.TestingT) { require.Equal(t, first, second) })
	})
}

func TestClientIDOnAPlainKeyWaitsForTheFenceOfTheNewRule(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 4).SetVersions(stateReady, "v1", "v2")
		east := fleet.addRouter("east")
		fleet.serveStreams(sendGreeting)
		lagging := core.GetAllCohorts()
		var canary core.CohortSet
		canary.Add(core.SelectCohort(core.HashClientID("alice")))
		setFence := func(fenceIndex uint64) {
			fleet.updateControl(func(state routertest.ControlState) {
				desired := state.Desired
				desired.Epoch, desired.Current, desired.Phase = 2, routertest.NewVersion("v2"), controlv1.CutoverPhase_CUTOVER_PHASE_BETWEEN_WAVES
				desired.LaggingGroups = []*controlv1.CohortGroup{{Epoch: 1, Version: routertest.NewVersion("v1"), Cohorts: lagging.Subtract(canary).Encode()}}
				desired.ClientIdFenceIndex = fenceIndex
			}, east)
		}
		setFence(1)
		waiting := east.startChat(unstreamedChat, "Gulmora-Client-Id", "alice")
		unaffected := east.sendChat(unstreamedChat, "Gulmora-Client-Id", "bob")
		unaffected.requireLabel("1", "v1", "east")
		unaffected.requireGreeting()
		requireNoValue(t, waiting)
		setFence(0)
		released := receiveValue(t, waiting)
		released.requireLabel("2", "v2", "east")
		released.requireGreeting()

		setFence(1)
		waiting = east.startChat(unstreamedChat, "Gulmora-Client-Id", "alice")
		fleet.expireLease(east)
		receiveValue(t, waiting).requireRefusal(http.StatusServiceUnavailable, "no_lease")
	})
}

func TestClientIDSeparatesTheAffinityOfEqualOpenings(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 4)
		east := fleet.addRouter("east")
		getAffinityKey := func(clientID string) uint64 {
			response := east.startChat(streamedChat, "Gulmora-Client-Id", clientID)
			stream := fleet.receiveStream()
			sendGreeting(stream)
			receiveValue(t, response).requireGreeting()
			return stream.Request.GetAffinityKey()
		}
		alice := getAffinityKey("alice")
		require.Equal(t, alice, getAffinityKey("alice"))
		require.NotEqual(t, alice, getAffinityKey("bob"))
	})
}
