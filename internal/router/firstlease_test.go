package router_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/core"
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
