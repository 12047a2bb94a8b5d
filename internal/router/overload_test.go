package router_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
)

func TestStalledUploadsReserveOnlyWhatHasArrived(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForEachProtocol(t, limitRequestTo4MiB, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendGreeting)
		for range 64 {
			reader, writer := io.Pipe()
			defer writer.Close()
			request := east.newRequest(http.MethodPost, chatPath, "")
			request.Body, request.ContentLength = reader, int64(4*units.MiB)
			east.startRequest(request)
			_, err := io.WriteString(writer, streamedChat)
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		require.Equal(t, 64*32*1024, east.readMetric("request_memory_bytes"))
		east.sendChat(streamedChat).requireGreeting()
	})
}

func TestKeyThatFillsItsShareOfMemoryLeavesRoomForOthers(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 8)
		keys := fleet.addKeys(map[string]apikey.Key{"heavy": {}, "other": {}})
		east := fleet.addRouter("east", limitRequestTo4MiB)
		large := compressText(t, streamedChat+strings.Repeat(" ", 2<<20))
		startLarge := func(name string) <-chan *testResponse {
			return east.startChat(large, "Authorization", keys[name], "Content-Encoding", "gzip")
		}
		for range 2 {
			startLarge("heavy")
			fleet.receiveStream()
		}
		receiveValue(t, startLarge("heavy")).requireRefusal(http.StatusServiceUnavailable, "router_overloaded")
		fleet.serveStreams(sendGreeting)
		receiveValue(t, startLarge("other")).requireGreeting()
		east.sendChat(streamedChat, "Authorization", keys["heavy"]).requireGreeting()
	})
}
