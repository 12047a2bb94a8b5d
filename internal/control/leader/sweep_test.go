package leader_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

var (
	modelSeedCount = flag.Int("model-seeds", 0, "number of seeds for which the TestMeasure functions run each case")
	firstModelSeed = flag.Uint64("first-model-seed", 0, "the first of those seeds")
)

// newSwapOptions returns 6 sites of 10 workers that swap in 4 s, with prefill at 30% and no client IDs.
func newSwapOptions(utilization float64) loadOptions {
	return loadOptions{workerCounts: slices.Repeat([]int{10}, 6), slotCount: 32, utilization: utilization, loadTime: 4 * time.Second, prefillShare: 0.3, anonymousShare: 1}
}

// newSleepOptions returns 6 sites of 8 workers that restart for each release, and sleep and wake in 4 s each.
func newSleepOptions(utilization float64) loadOptions {
	options := newSwapOptions(utilization)
	options.workerCounts, options.slotCount = slices.Repeat([]int{8}, 6), 40
	options.loadTime, options.sleepTime, options.wakeTime = restartTime, 4*time.Second, 4*time.Second
	return options
}

// cutoverResult describes one rollout or rollback, until the fleet has settled.
type cutoverResult struct {
	isStalled bool
	// duration ends when the epoch is active, and every site has a worker of the version.
	duration, longestDelay time.Duration
	waveCount              uint32
	refusalCount           int
	// migrationsPerStream is relative to the open streams at the start.
	migrationsPerStream float64
}

func (r cutoverResult) String() string {
	if r.isStalled {
		return fmt.Sprintf("stalled, %d refused", r.refusalCount)
	}
	return fmt.Sprintf("%.1f s, %d waves, %.1f s delay, %d refused, %.2f migrations", r.duration.Seconds(), r.waveCount, r.longestDelay.Seconds(), r.refusalCount, r.migrationsPerStream)
}

func (f *loadedFleet) isServedByEverySite(version string) bool {
	isServed := make([]bool, len(f.sites))
	for _, worker := range f.workers {
		instance := worker.findInstance(version)
		isServed[worker.siteIndex] = isServed[worker.siteIndex] || instance != nil && instance.isLoaded || f.sites[worker.siteIndex].isPartitioned
	}
	return !slices.Contains(isServed, false)
}

func (f *loadedFleet) measureCutover(command string) (result cutoverResult) {
	f.longestDelay, f.refusalCount, f.migrationCount = 0, 0, 0
	streamCount := len(f.streams)
	f.execute(command)
	result.duration = f.runUntil(func(rollout *controlv1.Rollout) bool {
		result.isStalled, result.waveCount = rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED, rollout.GetWaveCount()
		return result.isStalled || rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_ACTIVE && f.isServedByEverySite(rollout.GetVersion())
	})
	if !result.isStalled {
		f.runUntil(func(*controlv1.Rollout) bool { return len(f.GetState().GetDesiredState().GetAssignments()) == 0 })
		f.runFor(f.workers[len(f.workers)-1].loadTime + 10*time.Second)
	}
	result.longestDelay, result.refusalCount, result.migrationsPerStream = f.longestDelay, f.refusalCount, float64(f.migrationCount)/float64(max(streamCount, 1))
	return result
}

func listSweepCases() map[string]loadOptions {
	cases := map[string]loadOptions{}
	for _, percent := range []int{40, 55, 65, 80, 90} {
		for _, seconds := range []int{1, 4, 8, 15, 30, 180} {
			options := newSwapOptions(float64(percent) / 100)
			options.loadTime = time.Duration(seconds) * time.Second
			cases[fmt.Sprintf("no-ids/%d%%/%03ds", percent, seconds)] = options
			options.anonymousShare = 0
			cases[fmt.Sprintf("ids/%d%%/%03ds", percent, seconds)] = options
		}
	}
	for _, percent := range []int{40, 55, 65, 80, 90} {
		for _, seconds := range []int{4, 17} {
			options := newSleepOptions(float64(percent) / 100)
			options.sleepTime = time.Duration(seconds) * time.Second
			cases[fmt.Sprintf("sleep/no-ids/%d%%/%02ds", percent, seconds)] = options
			options.anonymousShare = 0
			cases[fmt.Sprintf("sleep/ids/%d%%/%02ds", percent, seconds)] = options
		}
	}
	for name, edit := range map[string]func(*loadOptions){
		"free-prefill":   func(o *loadOptions) { o.prefillShare = 0 },
		"heavy-prefill":  func(o *loadOptions) { o.prefillShare = 0.55 },
		"1x3":            func(o *loadOptions) { o.workerCounts = []int{3} },
		"2x3":            func(o *loadOptions) { o.workerCounts = []int{3, 3} },
		"6x3":            func(o *loadOptions) { o.workerCounts = slices.Repeat([]int{3}, 6) },
		"3x2":            func(o *loadOptions) { o.workerCounts = []int{2, 2, 2} },
		"4-slots":        func(o *loadOptions) { o.workerCounts, o.slotCount = []int{4, 4}, 4 },
		"12x5":           func(o *loadOptions) { o.workerCounts, o.slotCount = slices.Repeat([]int{5}, 12), 100 },
		"12x60":          func(o *loadOptions) { o.workerCounts, o.slotCount = slices.Repeat([]int{60}, 12), 12 },
		"unequal-sites":  func(o *loadOptions) { o.workerCounts = []int{1, 4, 10, 15, 30} },
		"1s-streams":     func(o *loadOptions) { o.meanDuration = time.Second },
		"3s-streams":     func(o *loadOptions) { o.meanDuration = 3 * time.Second },
		"40s-streams":    func(o *loadOptions) { o.meanDuration = 40 * time.Second },
		"equal-streams":  func(o *loadOptions) { o.durationSigma = 0.05 },
		"skewed-streams": func(o *loadOptions) { o.durationSigma = 1.6 },
		"skewed-clients": func(o *loadOptions) { o.zipfExponent, o.busyClientShare = 1.5, (1-o.anonymousShare)*0.6 },
		"slow-first-token": func(o *loadOptions) {
			o.firstTokenDelay, o.utilization, o.samplesAttempts = 8*time.Second, 0.57*o.utilization, true
		},
		"unstreamed":       func(o *loadOptions) { o.isUnstreamed, o.samplesAttempts = true, true },
		"30%-pinned":       func(o *loadOptions) { o.pinnedShare = 0.3 },
		"all-pinned":       func(o *loadOptions) { o.pinnedShare = 1 },
		"20%-must-restart": func(o *loadOptions) { o.restartingCount = 2 },
		"50%-must-restart": func(o *loadOptions) { o.restartingCount = 5 },
	} {
		for _, percent := range []int{65, 80} {
			for ids, anonymousShare := range map[string]float64{"no-ids": 1, "ids": 0} {
				options := newSwapOptions(float64(percent) / 100)
				options.anonymousShare = anonymousShare
				edit(&options)
				cases[fmt.Sprintf("%s/%s/%d%%", name, ids, percent)] = options
			}
		}
	}
	return cases
}

// TestMeasureCutovers prints the results of a rollout and its rollback in the queueing model, in virtual time.
func TestMeasureCutovers(t *testing.T) {
	if *modelSeedCount == 0 {
		t.Skip("needs -model-seeds")
	}
	for name, options := range listSweepCases() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*modelSeedCount) {
				options.seed = *firstModelSeed + seed
				f := newLoadedFleet(t, options)
				f.waitTimeout = 2 * time.Hour
				if rollout := f.measureCutover(startV2); rollout.isStalled {
					t.Logf("%s: %v", name, rollout)
				} else {
					t.Logf("%s: %v; rollback %v", name, rollout, f.measureCutover(undo))
				}
			}
		})
	}
}

// BenchmarkPlan measures one plan and one status between two waves.
func BenchmarkPlan(b *testing.B) {
	for _, workerCounts := range [][]int{slices.Repeat([]int{60}, 12), slices.Repeat([]int{200}, 30)} {
		b.Run(fmt.Sprint(len(workerCounts), "x", workerCounts[0]), func(b *testing.B) {
			f := newLoadedFleet(b, loadOptions{workerCounts: workerCounts, slotCount: 4, utilization: 0.65, loadTime: 30 * time.Second})
			f.execute(startV2)
			f.runUntilMoved(0.2)
			reportBytes, stateBytes := proto.Size(f.reports[0]), proto.Size(f.NewWatchResponse("s0", f.GetState().GetDesiredState().GetRegistry().GetLogIndex()))
			for b.Loop() {
				b.StopTimer()
				f.beforeStep = nil
				f.runStep()
				f.now.Boot = f.now.Boot.Add(modelInterval)
				b.StartTimer()
				f.getStatus()
			}
			b.ReportMetric(float64(reportBytes), "report-bytes")
			b.ReportMetric(float64(stateBytes), "state-bytes")
		})
	}
}
