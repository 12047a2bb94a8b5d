package leader_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/core/slowtest"
)

// mainJob is the first two rollouts of scenarios/main-job-restarts.yaml in the queueing model.
// The first two sites have origins, and the last one fails.
type mainJob struct {
	loadOptions
	healthyStagingTime, faultyStagingTime time.Duration
}

// jobFaults selects the faults of one run.
type jobFaults struct {
	// isEnabled restarts 1% of the workers every 30 s, loses a site at 10 s, and the leader in the second wave.
	isEnabled bool
	// extraSiteLossAt is when the third site is lost, or 0.
	extraSiteLossAt time.Duration
}

func newMainJob(workerCounts []int, slotCount int, healthyStagingTime, faultyStagingTime time.Duration) mainJob {
	// The model has no message delays, which add about 1 s to a reload.
	options := loadOptions{workerCounts: workerCounts, slotCount: slotCount, utilization: 0.66, loadTime: 31 * time.Second}
	return mainJob{options, healthyStagingTime, faultyStagingTime}
}

// run returns the time until the last wave, and the fleet once all workers have reloaded.
func (j mainJob) run(t testing.TB, faults jobFaults) (elapsed time.Duration, f *loadedFleet) {
	const electionTime, timeLimit = 2500 * time.Millisecond, 400 * time.Second
	f, stagingTime := newLoadedFleet(t, j.loadOptions), j.healthyStagingTime
	if faults.isEnabled {
		stagingTime = j.faultyStagingTime
	}
	for siteIndex := 2; siteIndex < len(f.sites); siteIndex++ {
		f.stagedAt[siteIndex] = f.now.Boot.Add(stagingTime)
	}
	survivors := f.workers[:len(f.workers)-j.workerCounts[len(f.sites)-1]]
	var leaderLostAt clock.Instant
	for f.execute(startV2); f.GetState().GetIncomingRollout() != nil && elapsed < timeLimit; elapsed += modelInterval {
		if faults.extraSiteLossAt != 0 && elapsed == faults.extraSiteLossAt {
			f.sites[2].isPartitioned = true
		}
		if f.runStep(); !faults.isEnabled {
			continue
		}
		f.sites[len(f.sites)-1].isPartitioned = elapsed >= 10*time.Second
		if elapsed%(30*time.Second) == 0 {
			for range len(f.workers)/100 + 1 {
				f.crashWorker(survivors[f.random.IntN(len(survivors))], 10*time.Second)
			}
		}
		if leaderLostAt == 0 && f.GetState().GetDesiredState().GetWaveIndex() == 1 {
			leaderLostAt, f.hasQuorum = f.now.Boot, false
		} else if !f.hasQuorum && f.now.Boot.Sub(leaderLostAt) >= electionTime {
			f.hasQuorum = true
			f.electLeader()
		}
	}
	f.runFor(45 * time.Second)
	return elapsed, f
}

// measure runs each seed, and returns the sorted results.
func (j mainJob) measure(t *testing.T, faults jobFaults) (seconds, refusalCounts []int) {
	seconds, refusalCounts = make([]int, *modelSeedCount), make([]int, *modelSeedCount)
	var runs sync.WaitGroup
	for seed := range *modelSeedCount {
		seeded := j
		seeded.seed = uint64(seed)
		runs.Go(func() {
			elapsed, f := seeded.run(t, faults)
			seconds[seed], refusalCounts[seed] = int(elapsed.Seconds()), f.refusalCount
		})
	}
	runs.Wait()
	slices.Sort(seconds)
	slices.Sort(refusalCounts)
	return seconds, refusalCounts
}

// TestMeasureMainJob prints the planner's results with and without faults, in virtual time.
func TestMeasureMainJob(t *testing.T) {
	if *modelSeedCount == 0 {
		t.Skip("needs -model-seeds")
	}
	unequal := newMainJob([]int{105, 105, 105, 105, 105, 105, 90}, 51, 55*time.Second, 70*time.Second)
	unequal.siteSlotCounts = map[int]int{6: 6}
	for name, job := range map[string]mainJob{
		"12x5":    newMainJob(slices.Repeat([]int{5}, 12), 100, 51*time.Second, 52*time.Second),
		"12x60":   newMainJob(slices.Repeat([]int{60}, 12), 50, 51*time.Second, 52*time.Second),
		"7x12":    newMainJob(slices.Repeat([]int{12}, 7), 72, 51*time.Second, 65*time.Second),
		"unequal": unequal,
	} {
		for faultsName, faults := range map[string]jobFaults{
			"healthy":          {},
			"faulty":           {isEnabled: true},
			"first-site-lost":  {extraSiteLossAt: 100 * time.Second},
			"second-site-lost": {isEnabled: true, extraSiteLossAt: 100 * time.Second},
		} {
			t.Run(name+"/"+faultsName, func(t *testing.T) {
				t.Parallel()
				seconds, refusalCounts := job.measure(t, faults)
				t.Logf("%s, %s: seconds %v, refusals %v", name, faultsName, seconds, refusalCounts)
			})
		}
	}
}

func TestFaultsAddAtMostAQuarterToTheMainJob(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	job := newMainJob(slices.Repeat([]int{5}, 12), 100, 51*time.Second, 52*time.Second)
	healthyTime, healthy := job.run(t, jobFaults{})
	healthy.requireNoQueueing()
	require.Less(t, healthyTime, 151*time.Second)
	faultyTime, _ := job.run(t, jobFaults{isEnabled: true})
	require.Less(t, faultyTime, healthyTime*5/4)
}
