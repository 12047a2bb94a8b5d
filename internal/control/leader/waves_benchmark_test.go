package leader_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

var modelSeedCount = flag.Int("model-seeds", 0, "number of seeds for which TestMeasureWaves runs each case")

// TestMeasureWaves prints the planner's results in the queueing model, in virtual time.
func TestMeasureWaves(t *testing.T) {
	if *modelSeedCount == 0 {
		t.Skip("needs -model-seeds")
	}
	medium, full, load := slices.Repeat([]int{10}, 12), slices.Repeat([]int{60}, 12), 30*time.Second
	for name, options := range map[string]loadOptions{
		"12x10 at 45%":                  {workerCounts: medium, slotCount: 40, utilization: 0.45, loadTime: load},
		"12x10 at 65%":                  {workerCounts: medium, slotCount: 40, utilization: 0.65, loadTime: load},
		"12x10 at 80%":                  {workerCounts: medium, slotCount: 40, utilization: 0.80, loadTime: load},
		"12x10 at 80%, 100 slots":       {workerCounts: medium, slotCount: 100, utilization: 0.80, loadTime: load},
		"12x10 at 65%, no resumption":   {workerCounts: medium, slotCount: 40, utilization: 0.65, loadTime: load, cannotResume: true},
		"12x10 at 65%, 3.5 s":           {workerCounts: medium, slotCount: 40, utilization: 0.65, loadTime: 3500 * time.Millisecond},
		"12x10 at 65%, 3.5 s, no IDs":   {workerCounts: medium, slotCount: 40, utilization: 0.65, loadTime: 3500 * time.Millisecond, anonymousShare: 1},
		"12x10 at 40%, no IDs":          {workerCounts: medium, slotCount: 40, utilization: 0.40, loadTime: load, anonymousShare: 1},
		"12x10 at 65%, 30% without IDs": {workerCounts: medium, slotCount: 40, utilization: 0.65, loadTime: load, anonymousShare: 0.3},
		"4x10 at 65%":                   {workerCounts: medium[:4], slotCount: 40, utilization: 0.65, loadTime: load},
		"3x3 at 60%":                    {workerCounts: []int{3, 3, 3}, slotCount: 64, utilization: 0.60, loadTime: load},
		"3x2 at 55%":                    {workerCounts: []int{2, 2, 2}, slotCount: 64, utilization: 0.55, loadTime: load},
		"12x60 at 65%":                  {workerCounts: full, slotCount: 60, utilization: 0.65, loadTime: load},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var seconds, waveCounts, refusalCounts, logKilobytes []int
			for seed := range *modelSeedCount {
				options.seed = uint64(seed)
				f := newLoadedFleet(t, options)
				f.loggedBytes = 0
				seconds = append(seconds, int(f.runRollout(startV2).Seconds()))
				waveCounts, logKilobytes = append(waveCounts, int(f.getStatus().GetRollout().GetWaveCount())), append(logKilobytes, f.loggedBytes/1000)
				f.runFor(time.Minute)
				refusalCounts = append(refusalCounts, f.refusalCount)
			}
			t.Logf("%s: seconds %v, waves %v, refusals %v, log kB %v", name, seconds, waveCounts, refusalCounts, logKilobytes)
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
