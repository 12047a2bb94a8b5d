package router_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

func TestUnknownKeyIsRetryableUntilTheFirstLease(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, fleet *testFleet) {
		name := core.NodeName(fmt.Sprint("east-router-", fleet.nodeCount+1))
		fleet.control.Update(func(state routertest.ControlState) { state.Grants[name] = nil })
		east := fleet.startRouter("east")
		time.Sleep(5 * time.Second)
		east.sendChat(streamedChat, "Authorization", "Bearer unknown").requireRefusal(http.StatusServiceUnavailable, "no_lease")

		fleet.control.Update(func(state routertest.ControlState) { delete(state.Grants, name) })
		time.Sleep(5 * time.Second)
		east.sendChat(streamedChat, "Authorization", "Bearer unknown").requireRefusal(http.StatusUnauthorized, "invalid_api_key")
	})
}

func TestUnknownKeyIsRetryableAfterTheLeaseHasLapsed(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east")
		fleet.expireLease(east)
		east.sendChat(streamedChat, "Authorization", "Bearer unknown").requireRefusal(http.StatusServiceUnavailable, "no_lease")
	})
}

func TestRouterThatStartsBeforeAFenceIsReadyOnlyAfterIt(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1).SetVersions(stateReady, "v1", "v2")
		name := core.NodeName(fmt.Sprint("east-router-", fleet.nodeCount+1))
		fleet.commitSecondEpoch(phaseScheduled, nil)
		fleet.control.Update(func(state routertest.ControlState) {
			state.Grants[name] = &controlv1.Grant{Expiry: durationpb.New(routertest.LeaseTTL), NotBefore: durationpb.New(time.Hour)}
		})
		east := fleet.startRouter("east")
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, east.node.CheckReadiness(), "fence")
		fleet.setPhase(phaseActive)
		waitUntil(t, "the router is ready", func() bool { return east.node.CheckReadiness() == nil })
	})
}
