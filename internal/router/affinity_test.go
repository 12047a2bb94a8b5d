package router_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/router/routertest"
)

func TestLaterTurnsOfEqualOpeningsFindTheirWorkerUnderLoad(t *testing.T) {
	const workerCount, slotCount, conversationCount, turnCount = 8, 32, 300, 2000
	for name, members := range map[string]string{
		"distinct openings": `"messages":[{"role":"user","content":"hi %d"}]`,
		"prompt_cache_key":  `"messages":[{"role":"user","content":"hi"}],"prompt_cache_key":"%d"`,
		"user":              `"messages":[{"role":"user","content":"hi"}],"user":"%d"`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				for range workerCount {
					fleet.addWorker("east", slotCount)
				}
				east, random := fleet.addRouter("east"), rand.New(rand.NewPCG(1, 1))
				lastWorkers, hitCount := map[int]*routertest.Worker{}, 0
				var finishers []func()
				for range turnCount {
					conversation := random.IntN(conversationCount)
					response := east.startChat(fmt.Sprintf(`{"stream":true,`+members+`}`, conversation))
					stream := fleet.receiveStream()
					if lastWorkers[conversation] == stream.Worker {
						hitCount++
					}
					lastWorkers[conversation] = stream.Worker
					finishers = append(finishers, func() {
						sendGreeting(stream)
						receiveValue(t, response).requireGreeting()
					})
					if len(finishers) > workerCount*slotCount/2 {
						finishers[0]()
						finishers = finishers[1:]
					}
				}
				for _, finishStream := range finishers {
					finishStream()
				}
				hitShare := float64(hitCount) / float64(turnCount-len(lastWorkers))
				t.Logf("%.1f%% of later turns found their worker", 100*hitShare)
				require.Greater(t, hitShare, 0.75)
			})
		})
	}
}
