package router_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

func TestSenderOfDifferentCrashingBodiesIsRefusedUnlessItHasMostOfTheTraffic(t *testing.T) {
	slowtest.SkipIfShort(t)
	const variantCount = 6
	mainSecret, mainKey := apikey.Generate("main")
	smallSecret, smallKey := apikey.Generate("small")
	mainSender := []string{"Authorization", "Bearer " + mainSecret}
	for name, testCase := range map[string]struct {
		sender             []string
		expectedCrashCount int
	}{
		"small key":            {[]string{"Authorization", "Bearer " + smallSecret}, 4},
		"client of a main key": {append([]string{"Gulmora-Client-Id", "alice"}, mainSender...), 4},
		"main key":             {mainSender, 2 * variantCount},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				for range 3 {
					fleet.addWorker("east", 4)
				}
				fleet.control.UpdateRegistry(func(registry *controlv1.Registry) {
					registry.Access = &controlv1.Access{ApiKeys: &controlv1.ApiKeySet{Keys: apikey.EncodeKeys(mainKey, smallKey)}}
				})
				routers := []*testRouter{fleet.addRouter("east"), fleet.addRouter("east")}
				var crashCount atomic.Uint64
				fleet.serveStreams(func(stream *routertest.Stream) {
					if bytes.Contains(stream.Request.GetBody(), []byte("crash")) {
						stream.End(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, HasCrashed: true, SuspectedCrashId: crashCount.Add(1)})
					} else {
						sendGreeting(stream)
					}
				})
				requestCount := 0
				sendPrompt := func(prompt string, sender []string) *testResponse {
					requestCount++
					return routers[requestCount%2].sendChat(strings.Replace(unstreamedChat, "hi", fmt.Sprint(prompt, requestCount), 1), sender...)
				}
				for range 64 {
					sendPrompt("valid", mainSender).requireGreeting()
				}
				for range variantCount {
					sendPrompt("crash", testCase.sender).requireRefusal(http.StatusBadRequest, "request_quarantined")
				}
				require.EqualValues(t, testCase.expectedCrashCount, crashCount.Load())
				sendPrompt("valid", mainSender).requireGreeting()
			})
		})
	}
}
