package rolling_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/provision/rolling"
)

const (
	loadTime  = 40 * time.Second
	drainTime = time.Second
	slotCount = 64

	stateRunning     = controlv1.NodeState_NODE_STATE_RUNNING
	stateLoading     = controlv1.NodeState_NODE_STATE_LOADING
	stateFailed      = controlv1.NodeState_NODE_STATE_FAILED
	stateUnreachable = controlv1.NodeState_NODE_STATE_UNREACHABLE
)

// fleet simulates workers under a constant load.
type fleet struct {
	options rolling.Options
	goal    string
	// failureDelay, if set, is when an engine with the settings "bad" fails.
	failureDelay time.Duration
	// hasLiveMachines lets a step succeed for an unreachable worker. With the goal "exiting", no new process reports.
	hasLiveMachines bool
	timers          sync.WaitGroup

	mutex         sync.Mutex
	status        *controlv1.Status
	restartCounts map[string]int
	// peakUtilization is over the whole fleet, and peakSiteShare is the most of one site that was out of service.
	peakUtilization, peakSiteShare float64
}

func runWithFleet(t *testing.T, siteCount, workersPerSite int, utilization float64, test func(*testing.T, *fleet)) {
	bubble.Run(t, func(t *testing.T) {
		f := &fleet{goal: "new", restartCounts: map[string]int{}, status: &controlv1.Status{Epoch: 1, Phase: controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE}}
		defer f.timers.Wait()
		for siteIndex := range siteCount {
			site := fmt.Sprint("site", siteIndex)
			f.status.Sites = append(f.status.Sites, &controlv1.SiteStatus{Name: site, Live: true, ActiveStreams: new(int64(utilization * float64(slotCount*workersPerSite)))})
			for index := range workersPerSite {
				worker := &controlv1.NodeStatus{
					Name: fmt.Sprint(site, "-", index), Role: "worker", Site: site, Slots: slotCount, Process: &controlv1.Process{Incarnation: "0", SettingsHash: "old"},
				}
				controlapi.SetNodeState(worker, stateRunning, "")
				f.status.Nodes = append(f.status.Nodes, worker)
			}
		}
		f.options = rolling.Options{
			IsSelected: func(*controlv1.NodeStatus) bool { return true }, ReportEvent: func(string) {}, MaxUtilization: 0.95, Timeout: 3 * time.Minute,
			FindDifference: func(worker *controlv1.NodeStatus) string {
				if worker.GetProcess().GetSettingsHash() == f.goal {
					return ""
				}
				return "settings"
			},
		}
		test(t, f)
	})
}

func (f *fleet) GetStatus(context.Context) (*controlv1.Status, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	status := proto.CloneOf(f.status)
	status.Nodes = slices.DeleteFunc(status.Nodes, func(worker *controlv1.NodeStatus) bool {
		hasDeparted := worker.Ephemeral && worker.State == stateUnreachable
		if hasDeparted {
			status.DepartedWorkers = append(status.DepartedWorkers, worker.Name)
		}
		return hasDeparted
	})
	return status, nil
}

func (f *fleet) editStatus(edit func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	edit()
	var streamCount, servingSlots float64
	outCounts := map[string]float64{}
	for _, worker := range f.status.Nodes {
		if worker.State == stateRunning {
			servingSlots += slotCount
		} else {
			outCounts[worker.Site]++
		}
	}
	for _, site := range f.status.Sites {
		streamCount += float64(site.GetActiveStreams())
		f.peakSiteShare = max(f.peakSiteShare, outCounts[site.Name]*float64(len(f.status.Sites))/float64(len(f.status.Nodes)))
	}
	f.peakUtilization = max(f.peakUtilization, streamCount/servingSlots)
}

func (f *fleet) setState(name string, state controlv1.NodeState, settings string) {
	f.editStatus(func() {
		for _, worker := range f.status.Nodes {
			if worker.Name == name {
				controlapi.SetNodeState(worker, state, "unknown flag")
				worker.Process = &controlv1.Process{Incarnation: fmt.Sprint(f.restartCounts[name]), SettingsHash: settings}
				if state == stateUnreachable {
					worker.Process = nil
				}
			}
		}
	})
}

func (f *fleet) RunStep(_ context.Context, step rolling.Step, worker *controlv1.NodeStatus) error {
	if worker.State == stateUnreachable && !f.hasLiveMachines {
		time.Sleep(2 * time.Minute)
		return errors.New("connection timed out")
	}
	if step == rolling.StepStage {
		time.Sleep(1100 * time.Millisecond)
		return nil
	}
	f.setState(worker.Name, stateLoading, "old")
	time.Sleep(drainTime)
	f.editStatus(func() { f.restartCounts[worker.Name]++ })
	goal, delay, outcome := f.goal, loadTime, stateRunning
	if goal == "exiting" {
		f.setState(worker.Name, stateUnreachable, "")
		return nil
	}
	if goal == "bad" {
		delay, outcome = f.failureDelay, stateFailed
	}
	f.setState(worker.Name, stateLoading, goal)
	f.timers.Go(func() {
		time.Sleep(delay)
		f.setState(worker.Name, outcome, goal)
	})
	return nil
}

func (f *fleet) runUpdate(t *testing.T) (rolling.Result, error) {
	return rolling.Run(t.Context(), f, f.options)
}

func TestUpdateIsAsFastAsTheLoadAllows(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, c := range []struct {
		siteCount, workersPerSite int
		utilization, maxLoadCount float64
	}{{12, 10, 0.65, 4.5}, {2, 60, 0.65, 4.5}, {1, 120, 0.685, 4.5}, {3, 20, 0.1, 3.5}, {3, 20, 0.8, 8.5}, {2, 1, 0.3, 2.5}} {
		runWithFleet(t, c.siteCount, c.workersPerSite, c.utilization, func(t *testing.T, f *fleet) {
			startedAt := time.Now()
			result, err := f.runUpdate(t)
			require.NoError(t, err)
			require.Len(t, result.Updated, c.siteCount*c.workersPerSite)
			require.LessOrEqual(t, float64(time.Since(startedAt))/float64(loadTime), c.maxLoadCount, "%+v", c)
			require.LessOrEqual(t, f.peakUtilization, 0.95)
			require.LessOrEqual(t, f.peakSiteShare, max(0.5, 1/float64(c.workersPerSite)))

			result, err = f.runUpdate(t)
			require.NoError(t, err)
			require.Empty(t, result.Updated)
		})
	}
}

func TestBadSettingsStopTheUpdateAndCanBeRepaired(t *testing.T) {
	for failureDelay, brokenCount := range map[time.Duration]int{500 * time.Millisecond: 1, loadTime: 6} {
		runWithFleet(t, 2, 20, 0.65, func(t *testing.T, f *fleet) {
			f.goal, f.failureDelay = "bad", failureDelay
			for range 2 {
				result, err := f.runUpdate(t)
				require.ErrorContains(t, err, "the update stopped")
				require.Contains(t, result.Failed["site0-0"], "unknown flag")
				f.timers.Wait()
				require.Len(t, f.restartCounts, brokenCount)
			}
			f.goal = "old"
			result, err := f.runUpdate(t)
			require.NoError(t, err)
			require.Len(t, result.Updated, brokenCount)
		})
	}
}

func TestRepetitionWaitsForTheFirstBatchOfAnInterruptedUpdate(t *testing.T) {
	for goal, expectedRestartCount := range map[string]int{"bad": 6, "new": 40} {
		runWithFleet(t, 2, 20, 0.65, func(t *testing.T, f *fleet) {
			f.goal, f.failureDelay = goal, loadTime
			ctx, cancel := context.WithTimeout(t.Context(), loadTime/4)
			defer cancel()
			_, err := rolling.Run(ctx, f, f.options)
			require.ErrorIs(t, err, context.DeadlineExceeded)

			_, err = f.runUpdate(t)
			require.Equal(t, goal == "bad", err != nil, "error: %v", err)
			f.timers.Wait()
			require.Len(t, f.restartCounts, expectedRestartCount)
			require.Equal(t, 1, f.restartCounts["site0-0"])
		})
	}
}

func TestSmallRiseOfLoadAddsNoEngineLoad(t *testing.T) {
	runWithFleet(t, 1, 120, 0.65, func(t *testing.T, f *fleet) {
		startedAt := time.Now()
		time.AfterFunc(5*loadTime/2, func() { f.editStatus(func() { *f.status.Sites[0].ActiveStreams = 685 * 120 * slotCount / 1000 }) })
		_, err := f.runUpdate(t)
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), 9*loadTime/2)
	})
}

// setUtilizationAfter changes the load of a fleet that has one site.
func (f *fleet) setUtilizationAfter(delay time.Duration, utilization float64) {
	f.timers.Go(func() {
		time.Sleep(delay)
		f.editStatus(func() { *f.status.Sites[0].ActiveStreams = int64(utilization * float64(len(f.status.Nodes)*slotCount)) })
	})
}

func TestFourEngineLoadsSufficeUpTo70PercentUtilization(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, workerCount := range []int{120, 240} {
		for _, utilization := range []float64{0.6, 0.66, 0.68, 0.69, 0.7} {
			runWithFleet(t, 2, workerCount/2, utilization, func(t *testing.T, f *fleet) {
				startedAt := time.Now()
				_, err := f.runUpdate(t)
				require.NoError(t, err)
				require.Less(t, time.Since(startedAt), 9*loadTime/2, "%d workers at %v", workerCount, utilization)
				require.LessOrEqual(t, f.peakUtilization, 0.95)
			})
		}
	}
}

func TestLateFailureBreaksAtMostAQuarterAndLeavesHeadroom(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, workerCount := range []int{20, 60, 120} {
		for percent := 10; percent <= 80; percent += 2 {
			runWithFleet(t, 1, workerCount, float64(percent)/100, func(t *testing.T, f *fleet) {
				f.goal, f.failureDelay = "bad", loadTime
				_, err := f.runUpdate(t)
				require.ErrorContains(t, err, "the update stopped")
				f.timers.Wait()
				require.LessOrEqual(t, len(f.restartCounts), workerCount/4, "at %d%%", percent)
				require.LessOrEqual(t, f.peakUtilization, 0.95/1.05, "%d workers at %d%%", workerCount, percent)
			})
		}
	}
}

func TestUpdateThatBeginsInADipTakesFourEngineLoads(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, c := range []struct {
		dipUtilization, utilization float64
		dipDuration                 time.Duration
	}{{0.62, 0.69, loadTime / 8}, {0.655, 0.69, 7 * loadTime / 8}, {0.62, 0.675, 3 * loadTime / 4}} {
		runWithFleet(t, 1, 120, c.dipUtilization, func(t *testing.T, f *fleet) {
			f.setUtilizationAfter(c.dipDuration, c.utilization)
			startedAt := time.Now()
			_, err := f.runUpdate(t)
			require.NoError(t, err)
			require.Less(t, time.Since(startedAt), 9*loadTime/2, "%+v", c)
		})
	}
}

func TestSpikeThatHasEndedAddsNoEngineLoad(t *testing.T) {
	runWithFleet(t, 1, 120, 0.69, func(t *testing.T, f *fleet) {
		f.setUtilizationAfter(loadTime/4, 0.85)
		f.setUtilizationAfter(5*loadTime/8, 0.69)
		startedAt := time.Now()
		_, err := f.runUpdate(t)
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), 9*loadTime/2)
	})
}

func TestDipRestartsNoMoreWorkersThanTheUsualLoadAllows(t *testing.T) {
	runWithFleet(t, 1, 120, 0.69, func(t *testing.T, f *fleet) {
		f.setUtilizationAfter(3*loadTime/4, 0.3)
		f.setUtilizationAfter(5*loadTime/4, 0.69)
		_, err := f.runUpdate(t)
		require.NoError(t, err)
		require.LessOrEqual(t, f.peakUtilization, 0.95)
	})
}

func TestDeadWorkerIsReportedButStopsNothing(t *testing.T) {
	runWithFleet(t, 2, 5, 0.3, func(t *testing.T, f *fleet) {
		f.setState("site0-0", stateUnreachable, "")
		result, err := f.runUpdate(t)
		require.ErrorContains(t, err, "failed on 1 of 10")
		require.Contains(t, result.Failed["site0-0"], "connection timed out")
		require.Len(t, result.Updated, 9)
	})
}

func TestWorkersMayJoinAndLeaveDuringAnUpdate(t *testing.T) {
	runWithFleet(t, 1, 10, 0.5, func(t *testing.T, f *fleet) {
		time.AfterFunc(loadTime/2, func() { f.editStatus(func() { f.status.Nodes[9].Name = "late" }) })
		result, err := f.runUpdate(t)
		require.NoError(t, err)
		require.Contains(t, result.Updated, "late")
		require.NotContains(t, result.Updated, "site0-9")
	})
}

func TestUpdateWaitsForCapacityAndForRollouts(t *testing.T) {
	runWithFleet(t, 1, 1, 0, func(t *testing.T, f *fleet) {
		_, err := f.runUpdate(t)
		require.ErrorContains(t, err, "waiting for spare capacity")
		f.options.AcceptsOutage, f.status.Rollout = true, &controlv1.Rollout{State: controlv1.RolloutState_ROLLOUT_STATE_STAGING}
		_, err = f.runUpdate(t)
		require.ErrorContains(t, err, "waiting for the rollout")
		require.Empty(t, f.restartCounts)

		f.status.Rollout.State = controlv1.RolloutState_ROLLOUT_STATE_STALLED
		result, err := f.runUpdate(t)
		require.NoError(t, err)
		require.Len(t, result.Updated, 1)
	})
}

func TestUpdateWaitsForARolloutThatStalledAfterItsFirstWave(t *testing.T) {
	runWithFleet(t, 1, 4, 0, func(t *testing.T, f *fleet) {
		f.status.Rollout = &controlv1.Rollout{State: controlv1.RolloutState_ROLLOUT_STATE_STALLED, Epoch: 2}
		_, err := f.runUpdate(t)
		require.ErrorContains(t, err, "waiting for the rollout")
		require.Empty(t, f.restartCounts)
	})
}

func TestPauseOfWorkersLiftsNoLimit(t *testing.T) {
	for _, pause := range []struct{ delay, duration time.Duration }{{0, 3 * time.Second}, {10 * time.Second, 3 * time.Second}, {10 * time.Second, 2 * loadTime}} {
		runWithFleet(t, 1, 6, 0, func(t *testing.T, f *fleet) {
			f.hasLiveMachines, f.options.FirstBatchSize = true, 1
			setStates := func(state controlv1.NodeState) {
				f.editStatus(func() {
					for _, worker := range f.status.Nodes[1:] {
						if worker.GetProcess().GetSettingsHash() == "old" && worker.State != stateLoading {
							controlapi.SetNodeState(worker, state, "")
						}
					}
				})
			}
			time.AfterFunc(pause.delay, func() { setStates(stateUnreachable) })
			time.AfterFunc(pause.delay+pause.duration, func() { setStates(stateRunning) })
			time.Sleep(time.Millisecond)
			result, err := f.runUpdate(t)
			require.NoError(t, err)
			require.Len(t, result.Updated, 6)
			require.LessOrEqual(t, result.MaxConcurrentCount, 3, "%+v", pause)
		})
	}
}

func TestRepetitionsOfAnUpdateWhoseProcessExitsStopOneWorker(t *testing.T) {
	for _, isEphemeral := range []bool{false, true} {
		runWithFleet(t, 1, 6, 0.3, func(t *testing.T, f *fleet) {
			f.hasLiveMachines, f.goal = true, "exiting"
			for _, worker := range f.status.Nodes {
				worker.Ephemeral = isEphemeral
			}
			directory := t.TempDir()
			for range 3 {
				_, err := f.runTrackedUpdate(t, directory)
				require.ErrorContains(t, err, "the update stopped")
				require.Len(t, f.restartCounts, 1)
			}
			f.goal = "new"
			result, err := f.runTrackedUpdate(t, directory)
			require.NoError(t, err)
			require.Len(t, result.Updated, 6)
			records, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Empty(t, records)
		})
	}
}

func (f *fleet) runTrackedUpdate(t *testing.T, directory string) (rolling.Result, error) {
	tracker, err := rolling.NewEphemeralTracker(f, directory)
	require.NoError(t, err)
	result, err := rolling.Run(t.Context(), tracker, f.options)
	require.NoError(t, tracker.Forget(result))
	return result, err
}

func TestUpdateForgetsAnEphemeralWorkerThatWasRemoved(t *testing.T) {
	runWithFleet(t, 1, 6, 0.3, func(t *testing.T, f *fleet) {
		f.hasLiveMachines, f.goal, f.status.Nodes[0].Ephemeral = true, "exiting", true
		directory := t.TempDir()
		result, _ := f.runTrackedUpdate(t, directory)
		require.Contains(t, result.Failed, "site0-0")
		f.goal, f.status.Nodes = "new", f.status.Nodes[1:]
		result, err := f.runTrackedUpdate(t, directory)
		require.NoError(t, err)
		require.Len(t, result.Updated, 5)
		require.Equal(t, 1, f.restartCounts["site0-0"])
	})
}
