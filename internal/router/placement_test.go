package router_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/routertest"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/promptload"
)

// reportDelay exceeds the time within which a worker's prompt load reaches every router.
const reportDelay = 50 * time.Millisecond

var (
	firstDigest   = controlapi.GetDigest(routertest.NewVersion("v1"))
	largeCapacity = engine.Capacity{KVTokenCount: 1_000_000, CacheTokenCount: 1_000_000}
)

// trackedFleet gives scripted workers the prompt loads of real ones.
type trackedFleet struct {
	*testFleet
	trackers map[*routertest.Worker]*promptload.Tracker
	// headers are those of the next requests.
	headers []string
}

func runWithTrackedFleet(t *testing.T, test func(*testing.T, *trackedFleet)) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		test(t, &trackedFleet{testFleet: fleet, trackers: map[*routertest.Worker]*promptload.Tracker{}})
	})
}

func (f *trackedFleet) addTrackedWorkers(site core.SiteName, workerCount, slotCount int, capacity engine.Capacity) {
	for range workerCount {
		added, tracker := f.addWorker(site, slotCount), promptload.NewTracker()
		tracker.AddVersion(firstDigest, capacity)
		added.ClaimHandler.Store(new(func(session *streamlink.Session) { tracker.AddRouter(session) }))
		f.trackers[added] = tracker
	}
}

type trackedStream struct {
	*routertest.Stream
	endPrefill, finish func()
}

// startPrompt returns once every router knows of the request. members precede the messages.
func (f *trackedFleet) startPrompt(ingress *testRouter, members string, texts ...string) trackedStream {
	messages := `{"role":"user","content":"` + strings.Join(texts, `"},{"role":"user","content":"`) + `"}`
	response := ingress.startChat(`{"stream":true,`+members+`"messages":[`+messages+`]}`, f.headers...)
	stream := f.receiveStream()
	tracker := f.trackers[stream.Worker]
	tracked := tracker.StartRequest(stream.GetSession(), firstDigest, stream.Request)
	time.Sleep(reportDelay)
	return trackedStream{
		Stream: stream,
		endPrefill: func() {
			tracker.RecordTokens(tracked, 1)
			stream.SendTokens("hello ")
			time.Sleep(reportDelay)
		},
		finish: func() {
			tracker.EndRequest(tracked, &workerv1.End{})
			stream.SendTokens("world")
			stream.Finish()
			receiveValue(f.test, response).requireGreeting()
		},
	}
}

// runPrompt returns the request's worker.
func (f *trackedFleet) runPrompt(ingress *testRouter, members string, texts ...string) *routertest.Worker {
	stream := f.startPrompt(ingress, members, texts...)
	stream.endPrefill()
	stream.finish()
	return stream.Worker
}

func newText(seed, size int) string { return fmt.Sprintf("%08d", seed) + strings.Repeat("x", size-8) }

func TestConversationStaysOnOneWorkerThroughEitherRouter(t *testing.T) {
	runWithTrackedFleet(t, func(t *testing.T, fleet *trackedFleet) {
		fleet.addTrackedWorkers("east", 4, 256, largeCapacity)
		first, workers := fleet.addRouter("east"), map[int]*routertest.Worker{}
		usedWorkers := map[*routertest.Worker]bool{}
		for conversation := range 32 {
			workers[conversation] = fleet.runPrompt(first, "", "shared", newText(conversation, 1100))
			usedWorkers[workers[conversation]] = true
		}
		require.Len(t, usedWorkers, 4)
		later := fleet.addRouter("east")
		time.Sleep(reportDelay)
		for conversation, expected := range workers {
			require.Same(t, expected, fleet.runPrompt(later, "", "shared", newText(conversation, 1100), "answer", "question"))
		}
	})
}

func TestLaterTurnsOfEqualOpeningsFindTheirWorkerUnderLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	const workerCount, slotCount, conversationCount, turnCount = 8, 32, 300, 2000
	runWithTrackedFleet(t, func(t *testing.T, fleet *trackedFleet) {
		fleet.addTrackedWorkers("east", workerCount, slotCount, largeCapacity)
		east, random := fleet.addRouter("east"), rand.New(rand.NewPCG(1, 1))
		lastWorkers, hitCount := map[int]*routertest.Worker{}, 0
		var open []trackedStream
		// Each turn adds to its history, so that the worker of the previous turn has the longest prefix.
		histories := map[int]string{}
		for turn := range turnCount {
			conversation := random.IntN(conversationCount)
			histories[conversation] += newText(turn, 500)
			stream := fleet.startPrompt(east, "", newText(0, 3000), "hi", newText(conversation, 2000), histories[conversation])
			stream.endPrefill()
			if lastWorkers[conversation] == stream.Worker {
				hitCount++
			}
			lastWorkers[conversation], open = stream.Worker, append(open, stream)
			if len(open) > workerCount*slotCount/2 {
				open[0].finish()
				open = open[1:]
			}
		}
		for _, stream := range open {
			stream.finish()
		}
		require.Greater(t, float64(hitCount)/float64(turnCount-len(lastWorkers)), 0.85)
	})
}

func TestOnlyAUsableCacheAttractsRequests(t *testing.T) {
	slowtest.SkipIfShort(t)
	const promptCount = 40
	for name, example := range map[string]struct {
		members        string
		isCacheEmptied bool
		isFound        bool
	}{
		"same salt":     {members: `"cache_salt":"a",`, isFound: true},
		"other salt":    {members: `"cache_salt":"b",`},
		"emptied cache": {members: `"cache_salt":"a",`, isCacheEmptied: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTrackedFleet(t, func(t *testing.T, fleet *trackedFleet) {
				fleet.addTrackedWorkers("east", 4, 256, largeCapacity)
				east, matchCount := fleet.addRouter("east"), 0
				for seed := range promptCount {
					worker := fleet.runPrompt(east, `"cache_salt":"a",`, newText(seed, 8000), "first")
					if example.isCacheEmptied {
						fleet.trackers[worker].RemoveVersion(firstDigest)
						fleet.trackers[worker].AddVersion(firstDigest, largeCapacity)
						time.Sleep(reportDelay)
					}
					if fleet.runPrompt(east, example.members, newText(seed, 8000), "second") == worker {
						matchCount++
					}
				}
				require.Equal(t, example.isFound, matchCount == promptCount)
				require.Equal(t, example.isFound, east.readMetric("affinity_matches_total") > 0)
			})
		})
	}
}

func TestRequestAvoidsAnotherRoutersPrefillUnlessThatIsCached(t *testing.T) {
	runWithTrackedFleet(t, func(t *testing.T, fleet *trackedFleet) {
		fleet.addTrackedWorkers("east", 2, 256, largeCapacity)
		first, second := fleet.addRouter("east"), fleet.addRouter("east")
		countSharedWorkers := func(firstSeed int) (sharedCount int) {
			long := fleet.startPrompt(first, "", newText(0, 100_000))
			for index := range 20 {
				if fleet.runPrompt(second, "", newText(firstSeed+index, 100)) == long.Worker {
					sharedCount++
				}
			}
			long.endPrefill()
			long.finish()
			return sharedCount
		}
		require.Zero(t, countSharedWorkers(100))
		require.Positive(t, countSharedWorkers(200))
	})
}

func TestSiteThatLongPromptsSaturateSpillsAndRefusesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	const promptSize = 100_000
	for name, example := range map[string]struct {
		capacity  engine.Capacity
		isDecoded bool
	}{
		"KV memory": {engine.Capacity{KVTokenCount: 60_000, CacheTokenCount: 60_000}, true},
		"prefill":   {largeCapacity, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTrackedFleet(t, func(t *testing.T, fleet *trackedFleet) {
				fleet.addTrackedWorkers("east", 2, 256, example.capacity)
				east := fleet.addRouter("east")
				for seed := range 32 {
					size := promptSize / (1 + seed%4)
					calibration := fleet.startPrompt(east, "", newText(seed, size))
					time.Sleep(800 * time.Millisecond * time.Duration(size) / promptSize)
					calibration.endPrefill()
					calibration.finish()
				}
				var open []trackedStream
				startLongPrompt := func() core.SiteName {
					stream := fleet.startPrompt(east, "", newText(100+len(open), promptSize))
					if open = append(open, stream); example.isDecoded {
						stream.endPrefill()
					}
					return stream.Worker.Member.Site
				}
				for range 5 {
					require.EqualValues(t, "east", startLongPrompt())
				}
				north := fleet.addRouter("north")
				require.EqualValues(t, "east", fleet.runPrompt(north, "", newText(300, 100)).Member.Site, "a site without workers has no other slot")
				if !example.isDecoded {
					require.Zero(t, north.readMetric("spill_targets"))
				}
				fleet.addTrackedWorkers("west", 2, 256, example.capacity)
				fleet.addRouter("west")
				east.waitForMetric("spill_targets", 1)
				require.EqualValues(t, "west", startLongPrompt())
				require.Greater(t, east.readMetric("occupied_slots"), 480)
				for _, stream := range open {
					if !example.isDecoded {
						stream.endPrefill()
					}
					stream.finish()
				}
				require.EqualValues(t, "east", fleet.runPrompt(east, "", newText(200, promptSize)).Member.Site)
			})
		})
	}
}

func TestKVMemoryOfLowPriorityIsFreeForOtherRequests(t *testing.T) {
	const kvSize = 400_000
	runWithTrackedFleet(t, func(t *testing.T, fleet *trackedFleet) {
		capacity, keys := engine.Capacity{KVTokenCount: kvSize / openaiwire.BytesPerToken}, fleet.addPriorityKeys()
		fleet.addTrackedWorkers("east", 1, 256, capacity)
		east := fleet.addRouter("east")
		fleet.headers = []string{"Authorization", keys["low"]}
		low := fleet.startPrompt(east, "", newText(0, kvSize*8/10))
		low.endPrefill()
		excessBody := `{"stream":true,"messages":[{"role":"user","content":"` + newText(1, kvSize*8/100) + `"}]}`
		require.Equal(t, http.StatusServiceUnavailable, receiveValue(t, east.startChat(excessBody, fleet.headers...)).StatusCode, "low priority leaves a headroom")
		require.Less(t, east.readMetric("occupied_slots"), 2)

		fleet.addTrackedWorkers("west", 1, 256, capacity)
		fleet.addRouter("west")
		east.waitForMetric("spill_targets", 1)
		fleet.headers = []string{"Authorization", keys["normal"]}
		require.EqualValues(t, "east", fleet.runPrompt(east, "", newText(2, kvSize/2)).Member.Site)
		low.finish()
	})
}
