package engines

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestWavesAtPeakOnLlamaServer(t *testing.T) {
	t.Run("canary", func(t *testing.T) {
		runWavesAtPeak(t, fleetOptions{server: enginetest.GetLlamaServer(t)}, []string{"--canary", "25%", "--bake", "0"}, 1)
	})
	// A rollback takes one step if requests can wait for a reload.
	t.Run("reload longer than the queue", func(t *testing.T) {
		server := enginetest.GetLlamaServer(t)
		server.Command = append([]string{"sh", "-c", `sleep 10; exec "$@"`, "sh"}, server.Command...)
		runWavesAtPeak(t, fleetOptions{server: server, routerSettings: yamlfile.Settings{}.With("routing.rollout_queue_timeout", "5s")}, nil, 2)
	})
}

func runWavesAtPeak(t *testing.T, options fleetOptions, startFlags []string, minRollbackWaveCount int) {
	const workerCount, utilizationPercent = 6, 65
	options.sites = newSites(workerCount/2, workerCount/2)
	lab := startFleet(t, options)
	var clients []openai.Client
	for index := range workerCount * enginetest.SlotCount * utilizationPercent / 100 {
		clients = append(clients, newClient(lab.routers[index%len(lab.routers)].URL+"/v1", lab.File.ClientIDAPIKey))
	}
	waitForResponses := startLoops(t, clients, func() string { return fmt.Sprint("user", rand.IntN(500)) })
	waitForResponses(1)
	for index, command := range [][]string{append([]string{"rollout", "start", "v2", "--json"}, startFlags...), {"rollout", "undo", "--json"}} {
		var rollout struct {
			WaveCount int `json:"wave_count"`
		}
		start := time.Now()
		require.NoError(t, json.Unmarshal([]byte(lab.Run(t, command...)), &rollout))
		t.Logf("%v: %d waves in %v", command, rollout.WaveCount, time.Since(start))
		require.GreaterOrEqual(t, rollout.WaveCount, []int{2, minRollbackWaveCount}[index])
		waitForResponses(2 + index)
		if minRollbackWaveCount > 1 {
			lab.waitUntilCurrent(t)
		}
	}
}
