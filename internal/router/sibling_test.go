package router_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
	"github.com/gulmora/gulmora/internal/worker"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

const (
	// A mean stream lasts 2 s, so the 64 slots of a sharedSite complete siteCapacity requests a second.
	meanTokenCount = 20
	tokenInterval  = 100 * time.Millisecond
	siteCapacity   = 32.0
	loadDuration   = 20 * time.Second
)

// sharedSite is two routers before the same real workers.
type sharedSite struct {
	first, second *testRouter
	keys          map[string]string
	clients       sync.WaitGroup
	loadCount     uint64
}

func startSharedSite(fleet *testFleet) *sharedSite {
	fleet.logger = slog.New(slog.DiscardHandler)
	fleet.addRealWorkers("east", 4, 16)
	return &sharedSite{keys: fleet.addPriorityKeys(), first: fleet.addRouter("east"), second: fleet.addRouter("east")}
}

// addRealWorkers also adds an origin that has the current version.
func (f *testFleet) addRealWorkers(site core.SiteName, workerCount, slotCount int) {
	origin, originMember := f.nodes.NewNode("origin", core.RoleOrigin, site)
	members, config := []core.Member{originMember}, worker.DefaultConfig()
	config.SlotCount, config.Engine.Type = slotCount, worker.EngineFake
	config.Engine.Fake.FirstTokenDelay, config.Engine.Fake.TokenInterval = tokenInterval, tokenInterval
	for range workerCount {
		self, member := f.nodes.NewNode(f.newNodeName(site, core.RoleWorker), core.RoleWorker, site)
		members = append(members, member)
		nodetest.Start(f.test, func(ctx context.Context) error { return worker.Run(ctx, self, config, worker.Dependencies{}) })
	}
	versions := enginetest.OpenStore(f.test)
	manifest := enginetest.Files{"weights": []byte("v1")}.StageComplete(f.test, versions).Manifest()
	digest, seeder := manifest.Digest(), relay.NewService(origin, versions, relay.DefaultConfig())
	seeder.SetDesiredState(relay.DesiredState{Members: members, Digests: []core.Digest{digest}})
	nodetest.Start(f.test, origin.Serve)
	nodetest.Start(f.test, seeder.Run)
	for _, member := range members {
		f.control.AddMember(member)
	}
	f.control.Update(func(state routertest.ControlState) {
		state.Desired.Current = &controlv1.Version{Name: "v1", Digest: digest[:], SizeBytes: manifest.TotalBytes()}
	})
	f.siteSlots[site] += workerCount * slotCount
}

type loadResult struct{ sentCount, completedCount, tokenCount atomic.Int64 }

func (r *loadResult) getCompletedShare() float64 {
	return float64(r.completedCount.Load()) / float64(r.sentCount.Load())
}

// getUtilization returns the share of a sharedSite's capacity that the completed requests have used.
func (r *loadResult) getUtilization() float64 {
	return float64(r.tokenCount.Load()) / (siteCapacity * meanTokenCount * loadDuration.Seconds())
}

// startLoad sends Poisson arrivals at utilization times siteCapacity for loadDuration.
func (s *sharedSite) startLoad(target *testRouter, keyName string, utilization float64) *loadResult {
	s.loadCount++
	result, random := &loadResult{}, rand.New(rand.NewPCG(s.loadCount, 0))
	s.clients.Go(func() {
		for endsAt := time.Now().Add(loadDuration); time.Now().Before(endsAt); {
			tokenCount := meanTokenCount/2 + random.Int64N(meanTokenCount+1)
			body := fmt.Sprintf(`{"stream":true,"max_tokens":%d,"messages":[{"role":"user","content":"%d"}]}`, tokenCount, random.Int())
			s.clients.Go(func() {
				result.sentCount.Add(1)
				text, _ := io.ReadAll((<-target.startChat(body, "Authorization", s.keys[keyName])).reader)
				if strings.Contains(string(text), "[DONE]") {
					result.completedCount.Add(1)
					result.tokenCount.Add(tokenCount)
				}
			})
			time.Sleep(time.Duration(random.ExpFloat64() / (utilization * siteCapacity) * float64(time.Second)))
		}
	})
	return result
}

func TestRoutersOfAFullSiteShareItsSlots(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		site := startSharedSite(fleet)
		early := site.startLoad(site.first, "normal", 3)
		time.Sleep(time.Second)
		late := site.startLoad(site.second, "normal", 3)
		site.clients.Wait()
		require.InDelta(t, 0.5, late.getUtilization(), 0.15)
		require.Greater(t, early.getUtilization()+late.getUtilization(), 0.95)
	})
}

func TestHighPriorityPrecedesTheQueueOfAnotherRouter(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		site := startSharedSite(fleet)
		site.startLoad(site.first, "normal", 3)
		time.Sleep(2 * time.Second)
		high := site.startLoad(site.second, "high", 0.25)
		site.clients.Wait()
		require.Greater(t, high.getCompletedShare(), 0.95)
	})
}

func TestSiteOfSmallWorkersSeldomRepeatsALowPriorityPrefill(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		site := startSharedSite(fleet)
		low := site.startLoad(site.first, "low", 2)
		site.startLoad(site.second, "normal", 0.8)
		site.clients.Wait()
		require.Less(t, float64(site.first.readMetric("retries_total"))/float64(low.completedCount.Load()), 1.5)
		require.Greater(t, low.getUtilization(), 0.15)
	})
}

func TestRoutersSeldomRaceForTheIdleSlotsOfLowPriority(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		const routerCount = 6
		fleet.logger = slog.New(slog.DiscardHandler)
		fleet.addRealWorkers("east", 4, 64)
		site := &sharedSite{keys: fleet.addPriorityKeys()}
		var routers []*testRouter
		for range routerCount {
			routers = append(routers, fleet.addRouter("east"))
		}
		for _, ingress := range routers {
			site.startLoad(ingress, "low", 8.0/routerCount)
			site.startLoad(ingress, "normal", 2.0/routerCount)
		}
		site.clients.Wait()
		attemptCount, retryCount := countAttempts(routers)
		require.Greater(t, attemptCount, 2500)
		require.Less(t, retryCount, attemptCount/5)
	})
}

func countAttempts(routers []*testRouter) (attemptCount, retryCount int) {
	for _, ingress := range routers {
		attemptCount, retryCount = attemptCount+ingress.readMetric("attempts_total"), retryCount+ingress.readMetric("retries_total")
	}
	return attemptCount, retryCount
}

func TestSiteServesInOrderOfArrivalWhateverTheRouter(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.logger = slog.New(slog.DiscardHandler)
		fleet.addRealWorkers("east", 3, 1)
		var routers []*testRouter
		for range 3 {
			routers = append(routers, fleet.addRouter("east", func(config *router.Config) { config.Routing.QueueTimeout = 10 * time.Minute }))
		}
		// A slot is freed about every 700 ms, and the first router has half of the requests.
		const requestCount = 24
		var clients sync.WaitGroup
		startedIndexes := make(chan int, requestCount)
		for index := range requestCount {
			body := fmt.Sprintf(`{"stream":true,"max_tokens":21,"messages":[{"role":"user","content":"%d"}]}`, index)
			clients.Go(func() {
				response := <-routers[[]int{0, 0, 1, 0, 2, 2}[index%6]].startChat(body)
				startedIndexes <- index
				_, _ = io.ReadAll(response.reader)
			})
			if index < 3 {
				time.Sleep(700 * time.Millisecond)
			} else {
				time.Sleep(20 * time.Millisecond)
			}
		}
		clients.Wait()
		for expected := range requestCount {
			require.Equal(t, expected, <-startedIndexes)
		}
		for _, ingress := range routers {
			require.Zero(t, ingress.readMetric("retries_total"))
		}
	})
}

func TestRoutersOfAFullSiteSendFewRequestsThatAreRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		site := startSharedSite(fleet)
		routers := []*testRouter{site.first, site.second, fleet.addRouter("east"), fleet.addRouter("east"), fleet.addRouter("east"), fleet.addRouter("east")}
		for _, ingress := range routers {
			site.startLoad(ingress, "normal", 0.2)
		}
		site.clients.Wait()
		attemptCount, retryCount := countAttempts(routers)
		require.Greater(t, attemptCount, 600)
		require.Less(t, retryCount, attemptCount/100)
	})
}
