package worker

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

const (
	loadDelay = 20 * time.Second
	swapDelay = 4 * time.Second
	// maxLoadOverhead bounds what a worker adds to its engine's delay, in virtual time.
	maxLoadOverhead = 60 * time.Millisecond
)

func enableSwaps(config *Config) {
	limitToOneVersion(config)
	config.Engine.Fake.LoadDelay, config.Engine.Fake.SwapDelay = loadDelay, new(swapDelay)
}

// getLoad returns the reported load whose engine holds version, or nil.
func (f *fixture) getLoad(version *controlv1.Version) *controlv1.EngineLoad {
	report := f.status.Load().GetReport()
	for _, load := range report.GetLoads() {
		if load.GetId() == controlapi.FindWorkerVersion(report, version.GetDigest()).GetLoadId() {
			return load
		}
	}
	return nil
}

func (f *fixture) isSwapped(version *controlv1.Version) bool {
	require.NotNil(f.test, f.getLoad(version))
	return f.getLoad(version).GetKind() == controlv1.LoadKind_LOAD_KIND_SWAP
}

// addScope acts as the leader for the scope of the engine that holds version.
func (f *fixture) addScope(version *controlv1.Version) *controlv1.ScopeRecord {
	f.desired.ReferenceTable = []*controlv1.ScopeRecord{{Scope: f.getLoad(version).GetScope()}}
	f.confirmVersion(version)
	return f.desired.ReferenceTable[0]
}

// confirmVersion adds the fingerprint of an independent load of version to the table, with the next desired state.
func (f *fixture) confirmVersion(version *controlv1.Version) *controlv1.VersionRecord {
	weights, _ := f.seed.Lookup(controlapi.GetDigest(version))
	started, err := fake.New(fake.DefaultConfig(), nil).Load(f.test.Context(), weights)
	require.NoError(f.test, err)
	defer started.Close()
	fingerprint, err := started.(engine.Swappable).TakeFingerprint(f.test.Context())
	require.NoError(f.test, err)
	record := &controlv1.VersionRecord{Digest: version.GetDigest(), Accepted: []*controlv1.Consensus{{Fingerprint: fingerprint}}}
	f.desired.ReferenceTable[0].Versions = append(f.desired.ReferenceTable[0].Versions, record)
	return record
}

func (f *fixture) pushConfirmedVersion(name string) *controlv1.Version {
	version := f.pushVersion(name)
	f.confirmVersion(version)
	return version
}

// startSwappableVersion returns a ready and confirmed version whose scope may swap.
func (f *fixture) startSwappableVersion() *controlv1.Version {
	version := f.activateVersion(f.pushVersion("v1"))
	f.addScope(version)
	f.sendDesiredState()
	f.waitUntil(func() bool { return f.status.Load().GetReport().GetNextLoad().GetSwaps() })
	return version
}

// stageVersion returns the forecast of the first report in which version is verified.
func (f *fixture) stageVersion(version *controlv1.Version) *controlv1.LoadForecast {
	f.setTarget(version)
	return f.waitForState(version, stateVerified).GetLoadForecast()
}

// requireLoadTime assigns version, which must become ready after expected.
func (f *fixture) requireLoadTime(version *controlv1.Version, expected time.Duration) {
	f.test.Helper()
	startTime := time.Now()
	f.desired.Assignments = map[string]string{workerName: version.GetName()}
	f.sendDesiredState()
	f.requireReadyAfter(version, startTime, expected)
}

func (f *fixture) requireReadyAfter(version *controlv1.Version, startTime time.Time, expected time.Duration) {
	f.test.Helper()
	f.waitForState(version, stateReady)
	require.WithinRange(f.test, time.Now(), startTime.Add(expected), startTime.Add(expected+maxLoadOverhead))
}

func TestSwapAndRollbackTakeTheSwapDelayAndEqualAFreshStart(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1, v2 := f.startSwappableVersion(), f.pushConfirmedVersion("v2")
		firstText := f.runRequest(v1, 5).text
		require.True(t, f.stageVersion(v2).GetSwaps())
		f.requireLoadTime(v2, swapDelay)
		swappedText := f.runRequest(v2, 5).text
		require.NotEqual(t, firstText, swappedText)
		require.InDelta(t, swapDelay, f.getVersionReport(v1).GetLoadForecast().GetDuration().AsDuration(), float64(maxLoadOverhead))

		f.activateVersion(v2)
		f.requireLoadTime(v1, swapDelay)
		require.Equal(t, firstText, f.runRequest(v1, 5).text)

		f.stopWorker()
		f.startWorker()
		f.requireLoadTime(v2, loadDelay)
		require.Equal(t, swappedText, f.runRequest(v2, 5).text)
	})
}

func TestWorkerRestartsAndSaysWhy(t *testing.T) {
	slowtest.SkipIfShort(t)
	weights := bytes.Repeat([]byte("2"), versionSize)
	for expected, test := range map[string]struct {
		files     enginetest.Files
		hasRecord bool
		banReason string
	}{
		"no record of this engine": {enginetest.Files{"weights": weights}, false, ""},
		"the ban's reason":         {enginetest.Files{"weights": weights}, true, "the ban's reason"},
		"tokenizer.json differs":   {enginetest.Files{"weights": weights, "tokenizer.json": []byte("{}")}, true, ""},
		"shape differs":            {enginetest.Files{"weights": weights[1:]}, true, ""},
		"command differs":          {enginetest.Files{"weights": weights, release.FileName: []byte("arguments: [--fast]")}, true, ""},
	} {
		t.Run(expected, func(t *testing.T) {
			runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
				v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushFiles("v2", test.files)
				if test.hasRecord {
					f.addScope(v1).BanReason = test.banReason
				}
				forecast := f.stageVersion(v2)
				require.Contains(t, forecast.GetRestartReason(), expected)
				require.InDelta(t, loadDelay, forecast.GetDuration().AsDuration(), float64(maxLoadOverhead))
				startTime := time.Now()
				f.setTarget(v2, workerName)
				f.waitForState(v2, stateReady)
				require.GreaterOrEqual(t, time.Since(startTime), loadDelay)
			})
		})
	}
}

func TestRollbackDuringASwapCostsNoStart(t *testing.T) {
	runWithFixture(t, enableSwaps, func(_ *testing.T, f *fixture) {
		v1, v2 := f.startSwappableVersion(), f.pushConfirmedVersion("v2")
		f.setTarget(v2, workerName)
		f.waitForState(v2, stateLoading)
		startTime := time.Now()
		time.Sleep(time.Second)
		f.setTarget(nil)
		f.requireReadyAfter(v1, startTime, 2*swapDelay-5*time.Millisecond)
	})
}

func TestCutoverDuringAStartFinishesItAndThenSwaps(t *testing.T) {
	slowtest.SkipIfShort(t)
	const elapsed = loadDelay / 2
	for name, test := range map[string]struct {
		banReason                  string
		isAborted, hasSecondCommit bool
		expectsSwapped             bool
	}{
		"one commit":     {expectsSwapped: true},
		"two commits":    {hasSecondCommit: true, expectsSwapped: true},
		"banned":         {banReason: "the ban's reason"},
		"aborted target": {isAborted: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
				started, next := f.startSwappableVersion(), f.pushConfirmedVersion("v2")
				f.desired.ReferenceTable[0].BanReason = test.banReason
				f.stageVersion(next)
				f.stopWorker()
				f.startWorker()
				startTime := time.Now()
				if test.isAborted {
					started, next = next, started
					f.setTarget(started, workerName)
				}
				f.sendDesiredState()
				time.Sleep(elapsed)
				require.Equal(t, stateLoading, f.getVersionReport(started).GetState())
				if test.hasSecondCommit {
					f.desired.Current, next = next, f.pushConfirmedVersion("v3")
				}
				f.activateVersion(next)
				expected := map[bool]time.Duration{true: loadDelay + swapDelay, false: elapsed + loadDelay}[test.expectsSwapped]
				require.InDelta(t, expected, time.Since(startTime), float64(time.Second))
				require.Equal(t, test.expectsSwapped, f.isSwapped(next))
			})
		})
	}
}

func (f *fixture) pushWrongRelease() *controlv1.Version {
	return f.pushFiles("wrong", enginetest.Files{
		"weights": make([]byte, versionSize), release.FileName: []byte("checks: [{name: sum, request: {prompt: Hi}, expect: xyz}]"),
	})
}

func TestReleaseThatFailsItsChecksIsSwappedOut(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1, wrong := f.startSwappableVersion(), f.pushWrongRelease()
		f.addConfirmedSwap()
		f.setTarget(wrong, workerName)
		require.Contains(t, f.waitForState(wrong, stateFailed).GetError(), "check `sum`")
		f.requireLoadTime(v1, swapDelay)
	})
}

func TestWorkerWithTwoResidentVersionsSwapsTheOlderEngine(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSwaps(config); config.ResidentVersionLimit = 2 }, func(t *testing.T, f *fixture) {
		f.addScope(f.activateVersion(f.pushVersion("v1")))
		v2, v3 := f.activateVersion(f.pushVersion("v2")), f.pushConfirmedVersion("v3")
		open, startTime := f.startEndlessStream(v2), time.Now()
		f.setTarget(v3)
		f.waitForState(v3, stateReady)
		require.True(t, f.isSwapped(v3))
		require.Less(t, time.Since(startTime), loadDelay/2)
		f.waitForTokens(open, 1)
	})
}

func TestHostMemoryHoldsTheVersionThatIsNeededNext(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSwaps(config); config.HostMemoryLimit = new(units.Bytes(versionSize)) }, func(t *testing.T, f *fixture) {
		v1, v2 := f.startSwappableVersion(), f.pushConfirmedVersion("v2")
		require.Empty(t, f.stageVersion(v2).GetHostMemoryProblem())
		f.requireLoadTime(v2, swapDelay)
		require.Contains(t, f.getVersionReport(v1).GetLoadForecast().GetHostMemoryProblem(), "host_memory_limit")
		f.activateVersion(v2)
		f.waitUntil(func() bool { return f.getVersionReport(v1).GetLoadForecast().GetHostMemoryProblem() == "" })
	})
}

// getWeightsPath returns the file that an engine would load.
func (f *fixture) getWeightsPath(version *controlv1.Version) string {
	if directory, found := store.FindMemoryDirectory(f.workerNode.Config.DataDir, controlapi.GetDigest(version)); found {
		return filepath.Join(directory, "weights")
	}
	return f.getDiskWeightsPath(version)
}

func (f *fixture) getDiskWeightsPath(version *controlv1.Version) string {
	_, directory, err := store.InspectVersion(f.workerNode.Config.DataDir, controlapi.GetDigest(version))
	require.NoError(f.test, err)
	return filepath.Join(directory, "weights")
}

// corruptWeightsSilently changes the copies on the disk and in memory, and preserves their modification times.
func (f *fixture) corruptWeightsSilently(version *controlv1.Version) {
	for _, path := range slices.Compact([]string{f.getDiskWeightsPath(version), f.getWeightsPath(version)}) {
		before, err := os.Stat(path)
		require.NoError(f.test, err)
		enginetest.CorruptFile(f.test, path)
		require.NoError(f.test, os.Chtimes(path, before.ModTime(), before.ModTime()))
	}
}

func TestWorkerDrainsOnlyAfterItHasVerifiedTheTarget(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1, v2 := f.startSwappableVersion(), f.pushConfirmedVersion("v2")
		f.stageVersion(v2)
		// Without a seeder, the worker cannot repair the file.
		f.desired.Registry = &controlv1.Registry{LogIndex: 2, Members: controlapi.EncodeMembers([]core.Member{f.member})}
		f.sendDesiredState()
		time.Sleep(time.Second)
		f.corruptWeightsSilently(v2)
		time.Sleep(2 * preparationPollInterval)
		f.setTarget(v2, workerName)
		require.Never(t, func() bool { return f.getVersionReport(v1).GetState() != stateReady }, loadDelay, 10*time.Millisecond)

		f.desired.Registry = &controlv1.Registry{LogIndex: 3, Members: controlapi.EncodeMembers(f.members)}
		f.sendDesiredState()
		f.waitForState(v2, stateReady)
		require.True(t, f.isSwapped(v2))
	})
}

func TestFileThatChangesAfterItsVerificationIsRepairedBeforeServing(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1 := f.startSwappableVersion()
		expected := f.runRequest(v1, 3).text
		f.activateVersion(f.pushConfirmedVersion("v2"))
		f.corruptWeightsSilently(v1)
		require.Equal(t, expected, f.runRequest(f.activateVersion(v1), 3).text)
	})
}
