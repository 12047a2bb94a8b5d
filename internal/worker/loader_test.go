package worker

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

func TestWorkerThatFailedACheckDoesNotServeTheCommittedVersion(t *testing.T) {
	runWithFixture(t, func(*Config) {}, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		wrong := f.pushFiles("wrong", enginetest.Files{release.FileName: []byte("checks: [{name: sum, request: {prompt: Hi}, expect: xyz}]")})
		f.setTarget(wrong)
		f.waitForState(wrong, stateFailed)
		requireFailedAfterCommit := func() {
			f.desired.Previous, f.desired.Current, f.desired.Epoch = v1, wrong, 2
			f.setTarget(nil)
			time.Sleep(time.Minute)
			require.False(t, controlapi.IsReady(f.getVersionReport(wrong)))
			require.Contains(t, f.getVersionReport(wrong).GetError(), "check `sum`")
		}
		requireFailedAfterCommit()
		f.stopWorker()
		f.startWorker()
		requireFailedAfterCommit()
	})
}

func TestWorkerThatFirstLoadsAVersionAfterItsCommitRunsItsChecks(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		wrong := f.pushFiles("wrong", enginetest.Files{release.FileName: []byte("checks: [{name: sum, request: {prompt: Hi}, expect: xyz}]")})
		f.stopWorker()
		f.startWorker()
		f.desired.Previous, f.desired.Current, f.desired.Epoch, f.desired.UntriedSites = v1, wrong, 2, []string{"site"}
		f.setTarget(nil)
		time.Sleep(time.Minute)
		require.False(t, controlapi.IsReady(f.getVersionReport(wrong)))
		require.Contains(t, f.getVersionReport(wrong).GetError(), "check `sum`")
	})
}

func TestWorkerOfATriedSiteLoadsTheCommittedVersionWithoutChecks(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(_ *testing.T, f *fixture) {
		f.activateVersion(f.pushVersion("v1"))
		f.desired.UntriedSites = []string{"other"}
		f.activateVersion(f.pushFiles("v2", enginetest.Files{release.FileName: []byte("checks: [{name: sum, request: {prompt: Hi}, expect: xyz}]")}))
	})
}

func TestCommitEndsTheChecksInATriedSite(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(t *testing.T, f *fixture) {
		f.activateVersion(f.pushVersion("v1"))
		// Each token takes a millisecond.
		slow := f.pushFiles("v2", enginetest.Files{release.FileName: []byte("checks: [{name: long, request: {prompt: Hi, max_tokens: 4000}, expect: xyz}]")})
		f.setTarget(slow, workerName)
		f.waitUntil(func() bool { return f.getVersionReport(slow).GetIsChecking() })
		startTime := time.Now()
		f.activateVersion(slow)
		require.Less(t, time.Since(startTime), 2*time.Second)
		require.False(t, f.getVersionReport(slow).GetIsChecking())
	})
}

func TestCommitDoesNotDiscardAWrongAnswerBesideARunningCheck(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		wrong := f.pushFiles("v2", enginetest.Files{release.FileName: []byte(
			"checks: [{name: long, request: {prompt: Hi, max_tokens: 4000}, forbid: xyz}, {name: sum, request: {prompt: Hi}, expect: xyz}]")})
		f.setTarget(wrong, workerName)
		f.waitUntil(func() bool { return f.getVersionReport(wrong).GetIsChecking() })
		time.Sleep(time.Second)
		f.desired.Previous, f.desired.Current, f.desired.Epoch = v1, wrong, 2
		f.setTarget(nil)
		require.Contains(t, f.waitForState(wrong, stateFailed).GetError(), "check `sum`")
	})
}

func TestNewWorkerOfATriedSiteLoadsTheServingVersionsWithoutChecks(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(_ *testing.T, f *fixture) {
		pushOutdated := func(name string) *controlv1.Version {
			return f.pushFiles(name, enginetest.Files{release.FileName: []byte("checks: [{name: " + name + ", request: {prompt: Hi}, expect: xyz}]")})
		}
		v1, v2 := pushOutdated("v1"), pushOutdated("v2")
		f.desired.UntriedSites = []string{"other"}
		for _, versions := range [][2]*controlv1.Version{{v1, v2}, {v2, v1}} {
			f.desired.Current = versions[0]
			f.activateVersion(versions[1])
		}
	})
}

func TestNewWorkerOfAnUntriedSiteRunsTheChecks(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(t *testing.T, f *fixture) {
		wrong := f.pushFiles("wrong", enginetest.Files{release.FileName: []byte("checks: [{name: sum, request: {prompt: Hi}, expect: xyz}]")})
		f.desired.Current, f.desired.Epoch, f.desired.UntriedSites = wrong, 1, []string{"site"}
		f.setTarget(nil)
		time.Sleep(time.Minute)
		require.False(t, controlapi.IsReady(f.getVersionReport(wrong)))
		require.Contains(t, f.getVersionReport(wrong).GetError(), "check `sum`")
	})
}

func TestPassedChecksAreNotNeededAfterARestart(t *testing.T) {
	directory, digest := t.TempDir(), core.Digest{1}
	for _, hasFailed := range []bool{false, true, false} {
		require.NoError(t, newCheckResults(directory).recordResult(digest, !hasFailed))
		require.Equal(t, hasFailed, newCheckResults(directory).failed.contains(digest))
		require.True(t, newCheckResults(directory).accepted.contains(digest))
	}
}

// fragileEngine starts instances that a fingerprint crashes.
type fragileEngine struct{ engine.Engine }

func (e fragileEngine) Load(ctx context.Context, weights *store.Version) (engine.Instance, error) {
	loaded, err := e.Engine.Load(ctx, weights)
	return &fragileInstance{Swappable: loaded.(engine.Swappable)}, err
}

type fragileInstance struct {
	engine.Swappable
	hasCrashed bool
}

func (i *fragileInstance) TakeFingerprint(context.Context) (*controlv1.Fingerprint, error) {
	i.hasCrashed = true
	return nil, errors.New("EngineDeadError")
}

func (i *fragileInstance) DetachSleeper() engine.Sleeper {
	return i.Swappable.(engine.Sleepable).DetachSleeper()
}

func (i *fragileInstance) StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	if i.hasCrashed {
		sink.End(engine.NewFailure("the engine is dead"))
		return
	}
	i.Swappable.StartStream(ctx, request, sink)
}

func TestEngineThatItsFingerprintCrashesRestartsWithoutSwapsOrSleeps(t *testing.T) {
	config := newFakeEngineConfig()
	config.Engine.Fake.SwapDelay = new(swapDelay)
	config.Engine.Fake.SleepDelay, config.Engine.Fake.WakeDelay = new(sleepDelay), new(wakeDelay)
	desired := &desiredState{}
	starter := &loader{
		config: config, engine: fragileEngine{fake.New(config.Engine.Fake, nil)}, desired: desired, history: &loadHistory{},
		checks: &releaseChecks{desired: desired, results: newCheckResults(t.TempDir())}, metrics: newMetrics(prometheus.NewRegistry(), 1), logger: slog.New(slog.DiscardHandler),
	}
	var process engineProcess
	defer process.close()
	result := starter.startEngine(t.Context(), &process, enginetest.Files{"weights": {1}}.StageComplete(t, enginetest.OpenStore(t)))
	require.NoError(t, result.Err)
	require.Nil(t, result.Scope)
	require.NoError(t, engine.Probe(t.Context(), process.instance, "Hi"))
	require.Contains(t, starter.history.getNoSwapReason(process.inspection), "EngineDeadError")
	require.Contains(t, starter.history.getNoSleepReason(process.inspection), "EngineDeadError")
	require.False(t, process.canSleep())
}

func TestUntriedSiteChecksThePreviousVersionOnlyOnAWorkerWithoutAnAcceptedVersion(t *testing.T) {
	for _, acceptedVersion := range []string{"none", "previous", "current"} {
		t.Run(acceptedVersion, func(t *testing.T) {
			runWithFixture(t, limitToOneVersion, func(t *testing.T, f *fixture) {
				previous := f.pushFiles("v1", enginetest.Files{release.FileName: []byte("checks: [{name: sum, request: {prompt: Hi}, expect: xyz}]")})
				current := f.pushVersion("v2")
				if loaded := map[string]*controlv1.Version{"previous": previous, "current": current}[acceptedVersion]; loaded != nil {
					f.activateVersion(loaded)
					f.stopWorker()
				}
				f.desired.Previous, f.desired.Current, f.desired.Epoch, f.desired.UntriedSites = previous, current, 2, []string{"site"}
				if acceptedVersion != "none" {
					f.startWorker()
				}
				f.setTarget(previous, workerName)
				time.Sleep(time.Minute)
				require.Equal(t, acceptedVersion != "none", controlapi.IsReady(f.getVersionReport(previous)), f.getVersionReport(previous))
			})
		})
	}
}
