package cutover_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const (
	// warmUpDuration lets the open streams approach their steady count.
	warmUpDuration = 45 * time.Second
	// cutoverDuration follows the end of a rollback in the window of its first tokens.
	cutoverDuration = 20 * time.Second
	// A first token that takes over queuedThreshold has waited in a queue.
	queuedThreshold = time.Second
)

var (
	seedCount        = flag.Int("seeds", 0, "number of seeds for which TestMeasureRollbacks runs each fleet")
	firstSeed        = flag.Uint64("first-seed", 0, "the first of those seeds")
	observedDuration = flag.Duration("observe", 60*time.Second, "how long the traffic of TestMeasureRollbacks lasts after the command")
)

// newMainJobOptions returns the sites of scenarios/main-job.yaml, whose load is 65% of all workers' slots.
func newMainJobOptions(siteCount int) fleetOptions {
	return fleetOptions{
		siteCount: siteCount, workerCount: 5, routerCount: 3, slotCount: 100, controlCount: 5,
		tokenInterval: 50 * time.Millisecond, prefillRate: 23600, requestRate: 30.8 * float64(siteCount), meanOutputTokenCount: 211,
	}
}

// newLargeSiteOptions returns three sites of 12 workers. utilization is that of 34 workers.
func newLargeSiteOptions(utilization float64) fleetOptions {
	return fleetOptions{
		siteCount: 3, workerCount: 12, routerCount: 6, slotCount: 150, controlCount: 3,
		tokenInterval: 200 * time.Millisecond, prefillRate: 35260, requestRate: 481 * utilization, meanOutputTokenCount: 53,
	}
}

// newOverheadOptions returns a fleet at 65% whose first tokens take a token interval and, as on 720 workers, 1.5 times a mean prefill besides their own.
func newOverheadOptions() fleetOptions {
	options := newLargeSiteOptions(0.65)
	options.firstTokenOverhead = 200 * time.Millisecond
	return options
}

// newLargeWorkerOptions returns two sites of 15 workers with the slots, the prefill and the load of scenarios/hosts/full-size.yaml. A run takes about 10 minutes.
func newLargeWorkerOptions() fleetOptions {
	options := newLargeSiteOptions(0)
	options.siteCount, options.workerCount, options.slotCount, options.prefillRate, options.requestRate = 2, 15, 906, 212_963, 28*55.6
	return options
}

// rollbackResult has times from the command.
type rollbackResult struct {
	// duration ends when every site has returned a token of the new epoch from one of its own workers.
	duration time.Duration
	// queueDuration ends with the arrival of the last request that has queued, if at least 1% of the preceding second's requests have too.
	queueDuration time.Duration
	// These cover the requests from the command until cutoverDuration after duration.
	medianFirstToken, p99FirstToken, longestGap time.Duration
	errors                                      []error
}

func (r rollbackResult) String() string {
	return fmt.Sprintf("rollback %.2f s, first token p50 %.2f s, p99 %.2f s, queue %.1f s, longest gap %.2f s, %d failed", r.duration.Seconds(),
		r.medianFirstToken.Seconds(), r.p99FirstToken.Seconds(), r.queueDuration.Seconds(), r.longestGap.Seconds(), len(r.errors))
}

// measureRollback ends the traffic observedDuration after the command.
func (f *fleet) measureRollback(observedDuration time.Duration) (result rollbackResult) {
	clients := f.startTraffic()
	time.Sleep(warmUpDuration)
	startedAt := time.Now()
	_, err := f.operator.UndoRollout(f.t.Context(), "", nil)
	require.NoError(f.t, err)
	time.Sleep(observedDuration)
	status, err := f.operator.GetStatus(f.t.Context(), &controlv1.GetStatusRequest{})
	records := clients.stop()
	require.NoError(f.t, err)
	require.Equal(f.t, controlv1.RolloutState_ROLLOUT_STATE_ACTIVE, status.GetRollout().GetState())

	result.duration = f.findLastSiteToken(records, status.GetEpoch()).Sub(startedAt)
	var firstTokens []time.Duration
	queuedCounts, requestCounts := map[time.Duration]int{}, map[time.Duration]int{}
	for _, record := range records {
		age := record.sentAt.Sub(startedAt)
		result.longestGap = max(result.longestGap, record.longestGap)
		if record.err != nil {
			result.errors = append(result.errors, record.err)
		} else if age >= 0 && age <= result.duration+cutoverDuration {
			firstTokens = append(firstTokens, record.firstTokenDuration)
		}
		if requestCounts[age.Truncate(time.Second)]++; record.firstTokenDuration > queuedThreshold {
			queuedCounts[age.Truncate(time.Second)]++
		}
	}
	for second, queuedCount := range queuedCounts {
		if 100*queuedCount >= requestCounts[second] {
			result.queueDuration = max(result.queueDuration, second+time.Second)
		}
	}
	slices.Sort(firstTokens)
	result.medianFirstToken, result.p99FirstToken = firstTokens[len(firstTokens)/2], firstTokens[len(firstTokens)*99/100]
	return result
}

// findLastSiteToken returns when every site had returned a token at epoch from one of its own workers.
func (f *fleet) findLastSiteToken(records []requestRecord, epoch uint64) (lastAt time.Time) {
	servedAt := map[core.SiteName]time.Time{}
	for _, record := range records {
		tokenAt := record.sentAt.Add(record.firstTokenDuration)
		if earliestAt, hasServed := servedAt[record.site]; record.isLocal && record.epoch == epoch && (!hasServed || tokenAt.Before(earliestAt)) {
			servedAt[record.site] = tokenAt
		}
	}
	require.Len(f.t, servedAt, len(f.sites))
	for _, tokenAt := range servedAt {
		if tokenAt.After(lastAt) {
			lastAt = tokenAt
		}
	}
	return lastAt
}

func TestQueueOfABusyFleetEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) {
		// 80% of 6 workers are in use, and prefill keeps each engine 30% busy.
		options := fleetOptions{
			siteCount: 2, workerCount: 3, routerCount: 2, slotCount: 40, controlCount: 3,
			tokenInterval: 200 * time.Millisecond, prefillRate: 30_000, requestRate: 48, meanOutputTokenCount: 20,
		}
		result := startFleet(t, nodes, options).measureRollback(time.Minute)
		require.Empty(t, result.errors)
		require.Less(t, result.queueDuration, 35*time.Second, result)
		require.Less(t, result.longestGap, time.Second, result)
	})
}

// TestMeasureRollbacks prints what clients wait during a late rollback.
func TestMeasureRollbacks(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds")
	}
	for name, options := range map[string]fleetOptions{
		"main-job": newMainJobOptions(12), "6-sites": newMainJobOptions(6),
		"65-percent": newLargeSiteOptions(0.65), "85-percent": newLargeSiteOptions(0.85), "93-percent": newLargeSiteOptions(0.93),
		"overhead": newOverheadOptions(), "regions": newRegionalOptions(), "large-workers": newLargeWorkerOptions(),
	} {
		for index := range uint64(*seedCount) {
			seeded := options
			seeded.seed = *firstSeed + index
			t.Run(fmt.Sprintf("%s/%d", name, seeded.seed), func(t *testing.T) {
				nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) {
					t.Logf("%s: %v", t.Name(), startFleet(t, nodes, seeded).measureRollback(*observedDuration))
				})
			})
		}
	}
}
