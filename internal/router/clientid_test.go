package router_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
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
	})
}

func TestClientIDKeepsItsCohortBetweenKeysInAStateOfClusterVersion3(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 4)
		plainSecret, plainKey := apikey.Generate("plain")
		strictSecret, strictKey := apikey.Generate("strict")
		strictKey.ClientIDs = true
		fleet.control.UpdateRegistry(func(registry *controlv1.Registry) {
			registry.Access = &controlv1.Access{ApiKeys: &controlv1.ApiKeySet{Keys: apikey.EncodeKeys(plainKey, strictKey)}}
		})
		east := fleet.addRouter("east")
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
		require.Equal(t, first, second)
	})
}
