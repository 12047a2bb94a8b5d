package router_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// addSpillingRouter returns a router without workers, whose link to the other site carries bytesPerSecond.
func (f *testFleet) addSpillingRouter(bytesPerSecond int64) *testRouter {
	f.addWorker("west", 8)
	f.addRouter("west")
	f.nodes.Network.SetLink("east", "west", memnet.Link{Latency: 20 * time.Millisecond, BytesPerSecond: bytesPerSecond})
	return f.addRouter("east")
}

func TestShortRequestsPassALargeResponseOnASpillLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		const bytesPerSecond = 8 << 20
		east, text := fleet.addSpillingRouter(bytesPerSecond), strings.Repeat("x", 3*bytesPerSecond)
		pending := east.startChat(unstreamedChat)
		large := fleet.receiveStream()
		large.SendTokens(text)
		large.Finish()
		fleet.serveStreams(sendGreeting)
		for range 4 {
			time.Sleep(200 * time.Millisecond)
			startedAt := time.Now()
			east.sendChat(streamedChat).requireGreeting()
			require.Less(t, time.Since(startedAt), 500*time.Millisecond)
		}
		require.Empty(t, pending)
		response := receiveValue(t, pending)
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.Equal(t, len(text), strings.Count(response.readBody(), "xxxxxxxx")*8)
	})
}

func TestBacklogOfLargeResponsesCongestsASpillLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		const bytesPerSecond, responseCount = 4 << 20, 4
		east := fleet.addSpillingRouter(bytesPerSecond)
		var pending []<-chan *testResponse
		var streams []*routertest.Stream
		for range responseCount {
			pending, streams = append(pending, east.startChat(unstreamedChat)), append(streams, fleet.receiveStream())
		}
		for _, stream := range streams {
			stream.SendTokens(strings.Repeat("x", bytesPerSecond))
			stream.Finish()
		}
		fleet.serveStreams(sendGreeting)
		time.Sleep(time.Second)
		east.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "no_capacity")
		for _, response := range pending {
			require.Greater(t, len(receiveValue(t, response).readBody()), bytesPerSecond)
		}
		east.sendChat(streamedChat).requireGreeting()
	})
}

func TestDeliveredRequestOutlastsABacklogOfLargeResponses(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		const bytesPerSecond = 256 << 10
		east := fleet.addSpillingRouter(bytesPerSecond)
		first, firstStream := east.startChat(unstreamedChat), fleet.receiveStream()
		second, secondStream := east.startChat(unstreamedChat), fleet.receiveStream()
		firstStream.SendTokens(strings.Repeat("x", 28*bytesPerSecond))
		firstStream.Finish()
		secondStream.SendTokens(strings.Repeat("x", 2*bytesPerSecond))
		secondStream.Finish()
		time.Sleep(10 * time.Millisecond)
		pending, delivered := east.startChat(unstreamedChat), fleet.receiveStream()
		time.Sleep(25 * time.Second)
		require.Empty(t, pending)
		require.False(t, delivered.IsCanceled.Load())
		sendGreeting(delivered)
		receiveValue(t, first).readBody()
		receiveValue(t, second).readBody()
		receiveValue(t, pending).requireGreeting()
	})
}

func TestBacklogOfASpillLinkEndsNoStream(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		east := fleet.addSpillingRouter(8 << 20)
		unresumable, response := fleet.openStream(east)
		unresumable.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral})
		fast, fastResponse := fleet.openStream(east)
		go func() { _, _ = io.Copy(io.Discard, fastResponse.reader) }()
		comment := []byte(": " + strings.Repeat("x", 1<<20) + "\n\n")
		for range 80 {
			fast.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral, Data: comment})
			fast.Flush()
			time.Sleep(2 * time.Millisecond)
		}
		fast.Finish()
		unresumable.Finish()
		_, ending := response.readStream()
		require.Equal(t, "[DONE]", ending)
	})
}

func TestStreamThatOutrunsASpillLinkArrivesWholeAndLetsOthersPass(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		// The transfer lasts longer than token_timeout.
		const bytesPerSecond, tokenSize, tokenCount = 128 << 10, 8 << 10, 1280
		east := fleet.addSpillingRouter(bytesPerSecond)
		fast, fastResponse := fleet.openStream(east)
		slow, slowResponse := fleet.openStream(east)
		for range tokenCount {
			fast.SendTokens(strings.Repeat("x", tokenSize))
		}
		fast.Finish()
		received := make(chan string)
		go func() { received <- fastResponse.readBody() }()
		time.Sleep(5 * time.Second)

		startedAt := time.Now()
		slow.Finish()
		_, ending := slowResponse.readStream()
		require.Equal(t, "[DONE]", ending)
		require.Less(t, time.Since(startedAt), 12*time.Second) // The connection itself buffers 8 s.
		body := <-received
		require.Equal(t, tokenCount, strings.Count(body, strings.Repeat("x", tokenSize)))
		require.Contains(t, body, "[DONE]")
	})
}
