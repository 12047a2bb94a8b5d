package engines

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestWavesAtPeakOnLlamaServer(t *testing.T) {
	const workerCount, utilizationPercent = 6, 65
	lab := startFleet(t, fleetOptions{server: enginetest.GetLlamaServer(t), sites: newSites(workerCount/2, workerCount/2)})
	var clients []openai.Client
	for index := range workerCount * enginetest.SlotCount * utilizationPercent / 100 {
		clients = append(clients, newClient(lab.routers[index%len(lab.routers)].URL+"/v1", lab.File.ClientIDAPIKey))
	}
	waitForResponses := startLoops(t, clients, func() string { return fmt.Sprint("user", rand.IntN(500)) })
	waitForResponses(1)
	for index, command := range [][]string{{"rollout", "start", "v2", "--canary", "25%", "--bake", "0", "--json"}, {"rollout", "undo", "--json"}} {
		var rollout struct {
			WaveCount int `json:"wave_count"`
		}
		start := time.Now()
		require.NoError(t, json.Unmarshal([]byte(lab.Run(t, command...)), &rollout))
		t.Logf("%v: %d waves in %v", command, rollout.WaveCount, time.Since(start))
		require.True(t, index > 0 || rollout.WaveCount > 1, "the canary is a wave of its own")
		waitForResponses(2 + index)
	}
}
