package load

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/history"
)

func TestClientIDsAreZipfDistributedAndSharedBetweenSites(t *testing.T) {
	config := DefaultConfig()
	config.ClientIDs = ClientIDs{Fraction: 0.75, Population: Population{Count: 2, ZipfExponent: 1}}
	generator, err := New(config, Target{ClientIDAPIKey: "key", Routers: []Router{{Site: "east", URL: "http://127.0.0.1:1"}, {Site: "west", URL: "http://127.0.0.1:2"}}})
	require.NoError(t, err)
	random := newRandom()
	for _, home := range generator.sites {
		shares := make([]float64, 3)
		for range 10_000 {
			shares[generator.sampleRequest(random, generator.mix, home, 1).Client] += 1e-4
		}
		require.InDeltaSlice(t, []float64{0.25, 0.5, 0.25}, shares, 0.02)
	}
}

func TestAClientIDSelectsTheKeyAndTheHeader(t *testing.T) {
	headers := make(chan []string, 1)
	generator := newTestGenerator(t, DefaultConfig(), func(writer http.ResponseWriter, received *http.Request) {
		headers <- append(received.Header.Values("Authorization"), received.Header.Values("Gulmora-Client-Id")...)
		completingHandler(writer, received)
	})
	sendTestRequest(t, generator, request{Request: history.Request{Client: 5}})
	require.Equal(t, []string{"Bearer key", "client-5"}, <-headers)
	generator.encoder.clientIDAPIKey, generator.encoder.plainKeyFraction = "other", 0.5
	for turn, expectedKey := range map[uint32]string{1 << 30: "Bearer key", 3 << 30: "Bearer other"} {
		sendTestRequest(t, generator, request{Request: history.Request{Client: 5, Prompt: history.Prompt{Turn: turn}}})
		require.Equal(t, []string{expectedKey, "client-5"}, <-headers)
	}
	sendTestRequest(t, generator, request{})
	require.Equal(t, []string{"Bearer key"}, <-headers)
}
