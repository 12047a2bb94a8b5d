package engines

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

var runsPeakLoad = flag.Bool("peak-load", false, "run the test whose open-loop load needs four otherwise idle cores")

func TestWavesUnderOpenLoopPeakFailNoRequest(t *testing.T) {
	if !*runsPeakLoad {
		t.Skip("beside other tests the engines lack CPU; run it alone, with -peak-load")
	}
	t.Run("canary", func(t *testing.T) {
		runWavesUnderOpenLoopPeak(t, fleetOptions{server: getPacedLlamaServer(t)}, []string{"--canary", "25%", "--bake", "0"}, 1)
	})
	// A rollback takes one step if requests can wait for a reload.
	t.Run("reload longer than the queue", func(t *testing.T) {
		server := getPacedLlamaServer(t)
		server.Command = append([]string{"sh", "-c", `sleep 7; exec "$@"`, "sh"}, server.Command...)
		runWavesUnderOpenLoopPeak(t, fleetOptions{server: server, routerSettings: yamlfile.Settings{}.With("routing.rollout_queue_timeout", "8s")}, nil, 2)
	})
}

func runWavesUnderOpenLoopPeak(t *testing.T, options fleetOptions, startFlags []string, minRollbackWaveCount int) {
	const (
		workersPerSite, slotsPerWorker = 4, 32
		utilization                    = 0.65
		streamDuration                 = responseTokenCount * pacedTokenInterval
	)
	sites := newSites(workersPerSite, workersPerSite)
	for index := range sites {
		sites[index].SlotCount = slotsPerWorker
	}
	options.sites = sites
	lab := startFleet(t, options)
	streamCount := utilization * float64(len(sites)*workersPerSite*slotsPerWorker)
	observed, stopLoad := startOpenLoopLoad(t, lab, streamCount/streamDuration.Seconds())
	observed.waitForResponses(t, 1)
	for index, arguments := range [][]string{append([]string{"start", "v2"}, startFlags...), {"undo"}} {
		startTime := time.Now()
		var rollout struct {
			WaveCount int `json:"wave_count"`
		}
		require.NoError(t, json.Unmarshal([]byte(lab.Run(t, slices.Concat([]string{"rollout"}, arguments, []string{"--json"})...)), &rollout))
		t.Logf("rollout %v took %d waves and %v", arguments, rollout.WaveCount, time.Since(startTime))
		require.GreaterOrEqual(t, rollout.WaveCount, []int{2, minRollbackWaveCount}[index])
		observed.waitForResponses(t, 2+index)
	}
	stopLoad()
	t.Logf("correct responses by epoch: %v", observed.responseCounts)
}

// startOpenLoopLoad sends Poisson arrivals from Zipf-distributed clients, and fails
// the test at any error. stop waits for the open responses.
func startOpenLoopLoad(t *testing.T, lab *fleet, requestsPerSecond float64) (observed *observations, stop func()) {
	observed = newObservations()
	random := rand.New(rand.NewPCG(1, 1))
	clientIndexes := rand.NewZipf(random, 1.1, 10, 10000)
	return observed, nodetest.Start(t, func(ctx context.Context) error {
		var requests sync.WaitGroup
		defer requests.Wait()
		for arrival := time.Now(); backoff.Sleep(ctx, time.Until(arrival)) == nil; {
			arrival = arrival.Add(time.Duration(random.ExpFloat64() / requestsPerSecond * float64(time.Second)))
			client := newClient(lab.routers[random.IntN(len(lab.routers))].URL+"/v1", lab.File.ClientIDAPIKey)
			clientID := fmt.Sprint("user", clientIndexes.Uint64())
			requests.Go(func() { assert.NoError(t, observed.checkResponse(t.Context(), client, clientID)) })
		}
		return nil
	})
}
