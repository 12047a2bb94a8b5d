package simulation

import (
	"bytes"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lease"
)

const defaultSeedCount = 400

var (
	seedCount       = flag.Uint64("seeds", defaultSeedCount, "number of seeds that TestSeeds runs")
	firstSeed       = flag.Uint64("first-seed", 1, "first seed that TestSeeds runs")
	ignoresLiveness = flag.Bool("ignore-liveness", false, "let TestSeeds fail only on a violation of safety")
	faultNames      = flag.String("faults", "", "comma-separated fault kinds that replace each seed's own choice")
	replaySeed      = flag.Uint64("replay", 0, "seed whose trace TestReplay prints")
)

func TestMain(m *testing.M) {
	// Runs allocate quickly and retain little, so the default setting collects too often.
	debug.SetGCPercent(1600)
	m.Run()
}

func listFaultNames() []string {
	return strings.FieldsFunc(*faultNames, func(character rune) bool { return character == ',' })
}

func TestSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	total := runSeeds(t, *seedCount, listFaultNames())
	if *seedCount >= defaultSeedCount && *faultNames == "" {
		requireCoverage(t, total)
	}
}

func TestQuorumLossInEveryRolloutPhase(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	total := runSeeds(t, defaultSeedCount/2, []string{"quorum loss in a rollout phase"})
	for _, phase := range listRolloutPhases() {
		require.Positive(t, total["quorum lost in phase: "+phase.name], phase.name)
	}
}

// runSeeds fails at the first violation, and otherwise returns the sum of the runs' statistics.
func runSeeds(t *testing.T, count uint64, faults []string) Statistics {
	var mutex sync.Mutex
	total, failures := Statistics{}, map[uint64]error{}
	runs, ctx := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			statistics, err := Run(seed, nil, faults...)
			if violation, _ := errors.AsType[Violation](err); *ignoresLiveness && violation.Invariant == InvariantLiveness {
				err = nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range statistics {
				total[name] += count
			}
			if err != nil {
				failures[seed] = err
			}
			return err
		})
	}
	if runs.Wait() != nil {
		seed := slices.Min(slices.Collect(maps.Keys(failures)))
		t.Fatalf("%v\nreplay: go test ./internal/control/simulation -v -run TestReplay -replay %d -faults %q", failures[seed], seed, strings.Join(faults, ","))
	}
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%10d %s", total[name], name)
	}
	return total
}

// requireCoverage fails if the runs passed only because they avoided a fault or a protocol path.
func requireCoverage(t *testing.T, total Statistics) {
	names := []string{
		"commit: rollout", "commit: rollback", "commit: recovery", "override", "restore from backup", "control node recovered",
		"cutover: scheduled to active", "cutover: releasing to active", "cutover: release_canceled to active",
		"cutover: released in a later attempt", "wave: later", "wave: interrupting", "every control disk replaced",
		"site withdrawn", "site readmitted", "wave: without a withdrawn site",
		"report: delta", "report: delta without its base", "report: left to another router",
		"witness: lease extended", "witness: caught up from peers", "witness: set changing", "witness: set ended", "witness: site suspended", "holder blocked",
	}
	for _, kind := range listFaultKinds() {
		names = append(names, "fault: "+kind.name)
	}
	for _, name := range names {
		require.Positive(t, total[name], "count of %q", name)
	}
}

func TestReplay(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	if *replaySeed != 0 {
		_, err := Run(*replaySeed, t.Output(), listFaultNames()...)
		require.NoError(t, err)
		return
	}
	for seed := range uint64(20) {
		var first, second bytes.Buffer
		expectedStatistics, err := Run(seed, nil)
		require.NoError(t, err)
		for _, trace := range []*bytes.Buffer{&first, &second} {
			statistics, err := Run(seed, trace)
			require.NoError(t, err)
			require.Equal(t, expectedStatistics, statistics)
		}
		require.Equal(t, first.String(), second.String(), "traces of seed %d", seed)
	}
}

// TestFailoverTime measures virtual time from the leader's crash until a new
// leader has committed an entry, with the default configuration.
func TestFailoverTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, minRoundTrip := range []time.Duration{80 * time.Millisecond, 250 * time.Millisecond} {
		var durations []time.Duration
		for seed := range *seedCount {
			durations = append(durations, measureFailover(t, seed, minRoundTrip))
		}
		slices.Sort(durations)
		t.Logf("round trips of %v to 250ms: median %v, p99 %v, maximum %v",
			minRoundTrip, durations[len(durations)/2], durations[len(durations)*99/100], slices.Max(durations))
		require.Less(t, slices.Max(durations), leader.DefaultConfig().LeaseTTL/2)
	}
}

// measureReleaseOutcome returns the sorted virtual times from a fault of the leader, in an early activation, until some member knows the release's outcome.
func measureReleaseOutcome(t *testing.T, runCount uint64, minRoundTrip time.Duration, injectFault func(*world, *controlNode)) (durations []time.Duration) {
	for seed := range runCount {
		w := startStableFleet(t, seed, 5, minRoundTrip)
		countControls := func(isReleasing bool) (count int) {
			for _, control := range w.controls {
				if control.application != nil && control.application.IsFailoverUrgent() == isReleasing {
					count++
				}
			}
			return count
		}
		w.operator.executeCommand(newStartCommand("v1", nil), nil)
		require.True(t, w.runUntil(2*time.Minute, func() bool { return w.checker.visibleEpoch == 1 }))
		w.operator.executeCommand(newStartCommand("v2", nil), nil)
		require.True(t, w.runUntil(3*time.Minute, func() bool { return countControls(false) == 0 }))
		injectedAt := w.now
		injectFault(w, w.findLeader())
		require.True(t, w.runUntil(4*time.Minute, func() bool { return countControls(false) > 0 }))
		durations = append(durations, w.now-injectedAt)
	}
	slices.Sort(durations)
	t.Logf("median %v, p99 %v, maximum %v", durations[len(durations)/2], durations[len(durations)*99/100], slices.Max(durations))
	return durations
}

func TestUrgentFailoverTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	durations := measureReleaseOutcome(t, *seedCount/4, 250*time.Millisecond, func(_ *world, leader *controlNode) { leader.crashProcess() })
	require.Less(t, slices.Max(durations), 1200*time.Millisecond)
}

// A leader that returns in mid-election must not make that election fail: routers refuse requests after 3 s.
func TestEarlyActivationEndsUnderAThrottledLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	durations := measureReleaseOutcome(t, *seedCount/2, 80*time.Millisecond, func(w *world, leader *controlNode) {
		w.throttleControl(leader, 200*time.Millisecond, 800*time.Millisecond)
	})
	require.Less(t, slices.Max(durations), 3*time.Second)
}

// Leases lapse if the group has no leader for several seconds after a slow one has delayed their renewals.
func TestThrottledLeaderIsReplacedInOneElection(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var durations []time.Duration
	for seed := range *seedCount {
		w := startStableFleet(t, seed, 5, 80*time.Millisecond)
		throttled := w.findLeader()
		w.throttleControl(throttled, 1400*time.Millisecond, 2200*time.Millisecond)
		require.True(t, w.runUntil(5*time.Minute, func() bool { return w.findLeader() != throttled }), "seed %d", seed)
		deposedAt := w.now
		require.True(t, w.runUntil(6*time.Minute, w.hasLeader), "seed %d", seed)
		durations = append(durations, w.now-deposedAt)
	}
	slices.Sort(durations)
	t.Logf("median %v, p90 %v, p99 %v, maximum %v", durations[len(durations)/2], durations[len(durations)*9/10], durations[len(durations)*99/100], slices.Max(durations))
	require.Less(t, slices.Max(durations), consensus.DefaultConfig().ElectionTimeout)
}

// throttleControl pauses node repeatedly, and lets it run for a millisecond in between.
func (w *world) throttleControl(node *controlNode, minPause, maxPause time.Duration) {
	length := w.drawUniform(minPause, maxPause)
	node.pauseFor(length)
	w.runAfter(length+time.Millisecond, func() { w.throttleControl(node, minPause, maxPause) })
}

func (w *world) hasLeader() bool { return w.findLeader() != nil }

// startStableFleet returns a fleet with the default configuration, a leader and no faults.
func startStableFleet(t *testing.T, seed uint64, controlCount int, minRoundTrip time.Duration) *world {
	w := newWorld(rand.New(rand.NewPCG(seed, 0)), parameters{
		controlCount: controlCount, siteCount: controlCount, coordinator: leader.DefaultConfig(), raft: consensus.DefaultConfig(),
		minRoundTrip: minRoundTrip, maxRoundTrip: 250 * time.Millisecond,
	}, nil)
	w.startFleet()
	require.True(t, w.runUntil(time.Minute, w.hasLeader))
	w.runFor(w.drawUniform(4*time.Second, 5*time.Second))
	return w
}

// TestRestartWhileAnotherNodeIsDown measures virtual time from the start of a
// process, one of the two that run in a group of three, until the group has a leader.
func TestRestartWhileAnotherNodeIsDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var durations []time.Duration
	for seed := range *seedCount {
		w := startStableFleet(t, seed, 3, 80*time.Millisecond)
		order := w.random.Perm(3)
		dead, restarted := w.controls[order[0]], w.controls[order[1]]
		w.runAfter(w.drawUniform(0, 6*time.Second), dead.crashProcess)
		w.runFor(5 * time.Second)
		restarted.crashProcess()
		leaseExpiry := w.now + leader.DefaultConfig().LeaseTTL - lease.RenewalInterval
		w.runFor(w.drawUniform(0, 2*time.Second))
		restarted.endCrash()
		startedAt := w.now
		isRecovered := func() bool { return restarted.isReady() && w.hasLeader() }
		require.True(t, w.runUntil(leaseExpiry, isRecovered), "seed %d", seed)
		durations = append(durations, w.now-startedAt)
	}
	slices.Sort(durations)
	t.Logf("median %v, p99 %v, maximum %v", durations[len(durations)/2], durations[len(durations)*99/100], slices.Max(durations))
}

func measureFailover(t *testing.T, seed uint64, minRoundTrip time.Duration) time.Duration {
	w := startStableFleet(t, seed, 5, minRoundTrip)
	crashedAt := w.now
	w.findLeader().crashProcess()
	require.True(t, w.runUntil(time.Minute, w.hasLeader))
	return w.now - crashedAt
}
