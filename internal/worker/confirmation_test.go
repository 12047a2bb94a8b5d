package worker

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

func (f *fixture) pushStaleSwap(extraFiles enginetest.Files) *controlv1.Version {
	extraFiles["weights"], extraFiles[fake.DefectFileName] = bytes.Repeat([]byte("2"), versionSize), []byte(fake.DefectStaleSwap)
	return f.pushFiles("v2", extraFiles)
}

// swapUnconfirmed returns once the engine has swapped to version, and has waited for the table for longer than a start.
func (f *fixture) swapUnconfirmed(version *controlv1.Version) *controlv1.EngineLoad {
	f.setTarget(version, workerName)
	f.waitUntil(func() bool { return f.getLoad(version) != nil })
	time.Sleep(2 * loadDelay)
	require.Equal(f.test, stateLoading, f.getVersionReport(version).GetState())
	require.Equal(f.test, workerv1.ErrorCode_ERROR_CODE_NOT_LOADED, f.runRequest(version, 1).getErrorCode())
	require.True(f.test, f.isSwapped(version))
	return f.getLoad(version)
}

func (f *fixture) listLoads(version *controlv1.Version, kind controlv1.LoadKind) (loads []*controlv1.EngineLoad) {
	for _, load := range f.status.Load().GetReport().GetLoads() {
		if bytes.Equal(load.GetDigest(), version.GetDigest()) && load.GetKind() == kind {
			loads = append(loads, load)
		}
	}
	return loads
}

func TestSwappedEngineServesOnlyOnceTheTableHasItsFingerprint(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		isStale        bool
		decide         func(*fixture, *controlv1.Version, *controlv1.EngineLoad)
		expectsSwapped bool
	}{
		"confirmed": {false, func(f *fixture, version *controlv1.Version, _ *controlv1.EngineLoad) { f.confirmVersion(version) }, true},
		"rejected": {true, func(f *fixture, version *controlv1.Version, _ *controlv1.EngineLoad) {
			f.confirmVersion(version).IsAgreed = true
		}, false},
		"banned": {true, func(f *fixture, _ *controlv1.Version, _ *controlv1.EngineLoad) {
			f.desired.ReferenceTable[0].BanReason = "the ban's reason"
		}, false},
		"table lost": {false, func(f *fixture, _ *controlv1.Version, _ *controlv1.EngineLoad) { f.desired.ReferenceTable = nil }, false},
		"fresh start": {false, func(f *fixture, version *controlv1.Version, load *controlv1.EngineLoad) {
			record := f.confirmVersion(version)
			record.Accepted, record.FreshStarts = nil, []*controlv1.FreshStart{{Worker: workerName, LoadId: load.GetId()}}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
				f.startSwappableVersion()
				v2 := f.pushVersion("v2")
				if test.isStale {
					v2 = f.pushStaleSwap(enginetest.Files{})
				}
				test.decide(f, v2, f.swapUnconfirmed(v2))
				f.requireLoadTime(v2, map[bool]time.Duration{true: 0, false: loadDelay}[test.expectsSwapped])
				require.Equal(t, test.expectsSwapped, f.isSwapped(v2))
				swaps := f.listLoads(v2, controlv1.LoadKind_LOAD_KIND_SWAP)
				require.Len(t, swaps, 1)
				require.Equal(t, test.isStale, controlapi.DescribeFingerprintDifference(f.getLoad(v2).GetFingerprint(), swaps[0].GetFingerprint()) != "")
			})
		})
	}
}

func TestAbortOfAnUnconfirmedSwapCostsNoStart(t *testing.T) {
	runWithFixture(t, enableSwaps, func(_ *testing.T, f *fixture) {
		v1 := f.startSwappableVersion()
		f.swapUnconfirmed(f.pushVersion("v2"))
		f.requireLoadTime(v1, swapDelay)
	})
}

// addConfirmedSwap records that a swap to the first version has equaled an independent load.
func (f *fixture) addConfirmedSwap() {
	f.desired.ReferenceTable[0].Versions[0].Accepted[0].Witnesses = []*controlv1.Witness{{Worker: "other", Kind: controlv1.LoadKind_LOAD_KIND_SWAP}}
}

// startOnlyCheck passes after a start of pushStaleSwap's version, and fails after a swap to it.
const startOnlyCheck = "checks: [{name: first, request: {prompt: Hi}, expect: '^[0-7]'}]"

func TestWrongAnswerOfAStaleSwapDoesNotFailAGoodRelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, hasReference := range map[string]bool{"first swap of the scope": false, "reference": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
				f.startSwappableVersion()
				if hasReference {
					f.desired.ReferenceTable[0].HasQualifiedReference = true
					f.addConfirmedSwap()
				}
				v2 := f.pushStaleSwap(enginetest.Files{release.FileName: []byte(startOnlyCheck)})
				f.swapUnconfirmed(v2)
				f.confirmVersion(v2).IsAgreed = true
				f.sendDesiredState()
				require.Never(t, func() bool { return f.getVersionReport(v2).GetState() == stateFailed }, 2*loadDelay, 10*time.Millisecond)
				require.Equal(t, stateReady, f.getVersionReport(v2).GetState())
				require.False(t, f.isSwapped(v2))
			})
		})
	}
}

func TestWrongAnswerOfASwapCountsOnceTheTableAcceptsThatSwap(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1, wrong := f.startSwappableVersion(), f.pushWrongRelease()
		f.swapUnconfirmed(wrong)
		f.confirmVersion(wrong)
		f.sendDesiredState()
		require.Contains(t, f.waitForState(wrong, stateFailed).GetError(), "check `sum`")
		f.requireLoadTime(v1, swapDelay)
	})
}

func TestWrongAnswerOfARejectedSwapGetsAFreshStart(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		f.startSwappableVersion()
		f.addConfirmedSwap()
		v2 := f.pushStaleSwap(enginetest.Files{release.FileName: []byte(startOnlyCheck)})
		f.setTarget(v2, workerName)
		f.waitUntil(func() bool { return len(f.listLoads(v2, controlv1.LoadKind_LOAD_KIND_SWAP)) > 0 })
		state := f.getVersionReport(v2).GetState()
		expectedfailure.Run(t, "B452", func(t require.TestingT) { require.Equal(t, stateLoading, state) })
		f.confirmVersion(v2).IsAgreed = true
		f.sendDesiredState()
		f.waitForState(v2, stateReady)
		require.False(t, f.isSwapped(v2))
	})
}

func TestFreshStartThatDiffersFromTheTableDoesNotServe(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1 := f.startSwappableVersion()
		open, record := f.startEndlessStream(v1), f.desired.ReferenceTable[0].Versions[0]
		own := record.Accepted
		record.Accepted = []*controlv1.Consensus{{Fingerprint: &controlv1.Fingerprint{ParameterDigest: []byte("other"), Logprobs: []float32{-1}}}}
		f.sendDesiredState()
		f.waitForTokens(open, drainTokenCount)

		record.IsAgreed = true
		f.sendDesiredState()
		f.waitUntil(open.hasEnded)
		require.Contains(t, f.waitForState(v1, stateFailed).GetError(), "differs from other loads of the same files in its parameters")
		require.Never(t, func() bool { return f.getVersionReport(v1).GetState() != stateFailed }, 3*loadDelay, 10*time.Millisecond)
		require.Len(t, f.listLoads(v1, controlv1.LoadKind_LOAD_KIND_START), 2, "other workers' starts can still bear these out")

		record.Accepted = own
		f.sendDesiredState()
		f.waitForState(v1, stateReady)
	})
}

func TestFreshStartWaitsForStreamsAndHappensOnce(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1 := f.startSwappableVersion()
		open, record := f.startEndlessStream(v1), f.desired.ReferenceTable[0].Versions[0]
		order := []*controlv1.FreshStart{{Worker: workerName, LoadId: f.getLoad(v1).GetId()}}
		for _, record.FreshStarts = range [][]*controlv1.FreshStart{order, nil, order} {
			f.sendDesiredState()
			f.waitForTokens(open, drainTokenCount)
			require.Equal(t, record.FreshStarts != nil, f.getVersionReport(v1).GetDraining())
		}
		f.client.Cancel(open.streamID)
		f.requireReadyAfter(v1, time.Now(), loadDelay)
		require.False(t, f.isSwapped(v1))
		require.Never(t, func() bool { return f.getVersionReport(v1).GetState() != stateReady }, 2*loadDelay, 10*time.Millisecond)
	})
}

func TestBanStopsNoConfirmedEngineAndOutlastsItsLossAndARestart(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		f.startSwappableVersion()
		v2 := f.activateVersion(f.pushConfirmedVersion("v2"))
		open := f.startEndlessStream(v2)
		f.desired.ReferenceTable[0].BanReason = "the ban's reason"
		f.sendDesiredState()
		f.waitForTokens(open, drainTokenCount)
		require.True(t, f.isSwapped(v2))
		require.Empty(t, f.status.Load().GetReport().GetLostBans())
		f.client.Cancel(open.streamID)

		f.stopWorker()
		f.startWorker()
		f.desired.ReferenceTable[0].BanReason = ""
		f.sendDesiredState()
		f.waitForState(v2, stateReady)
		require.Equal(t, "the ban's reason", f.status.Load().GetReport().GetLostBans()[0].GetReason())
		require.Equal(t, "the ban's reason", f.stageVersion(f.pushConfirmedVersion("v3")).GetRestartReason())
	})
}

func (f *fixture) setReferenceRole(hasRole bool) {
	f.desired.Registry.LogIndex++
	controlapi.FindMember(f.desired.Registry, workerName).Reference = hasRole
	f.sendDesiredState()
}

func TestReferenceLoadsEachVersionOnceAndNeverServes(t *testing.T) {
	const referenceLoadDelay = 7 * time.Second
	runWithFixture(t, func(config *Config) {
		enableSwaps(config)
		config.Engine.Fake.ReferenceLoadDelay = new(referenceLoadDelay)
	}, func(t *testing.T, f *fixture) {
		requireReferenceLoad := func(version *controlv1.Version, expectedDelay time.Duration) {
			startTime := time.Now()
			f.waitUntil(func() bool { return len(f.listLoads(version, controlv1.LoadKind_LOAD_KIND_REFERENCE)) > 0 })
			require.InDelta(t, expectedDelay, time.Since(startTime), float64(time.Second))
			loaded := f.listLoads(version, controlv1.LoadKind_LOAD_KIND_REFERENCE)[0]
			require.NotNil(t, controlapi.FindConsensus(f.confirmVersion(version), loaded.GetFingerprint()))
			require.Equal(t, stateVerified, f.getVersionReport(version).GetState())
			require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NOT_LOADED, f.runRequest(version, 1).getErrorCode())
		}
		v1, v2 := f.startSwappableVersion(), f.pushStaleSwap(enginetest.Files{})
		open := f.startEndlessStream(v1)
		f.setReferenceRole(true)
		f.waitForTokens(open, drainTokenCount)
		require.NotNil(t, f.status.Load().GetReport().GetReference())
		f.client.Cancel(open.streamID)
		requireReferenceLoad(v1, loadDelay+swapDelay+referenceLoadDelay)
		require.NoError(t, f.workerNode.CheckReadiness())

		f.setTarget(v2, workerName)
		requireReferenceLoad(v2, referenceLoadDelay)
		loads := f.status.Load().GetReport().GetLoads()
		time.Sleep(2 * loadDelay)
		require.Len(t, f.status.Load().GetReport().GetLoads(), len(loads))
		require.Equal(t, loads[len(loads)-1].GetId(), f.listLoads(v2, controlv1.LoadKind_LOAD_KIND_REFERENCE)[0].GetId())

		f.setReferenceRole(false)
		f.requireReadyAfter(v2, time.Now(), loadDelay)
		require.Nil(t, f.status.Load().GetReport().GetReference())
	})
}

func TestOnlyAnUnqualifiedScopesReferenceSwapsFromRandomWeights(t *testing.T) {
	slowtest.SkipIfShort(t)
	const referenceLoadDelay = 7 * time.Second
	for name, test := range map[string]struct {
		isStale, isQualified bool
		expectedDifference   string
		expectedSwapDelay    time.Duration
	}{
		"healthy":   {false, false, `^$`, swapDelay},
		"stale":     {true, false, `^its logprobs`, swapDelay},
		"qualified": {true, true, `^$`, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(config *Config) {
				enableSwaps(config)
				config.Engine.Fake.ReferenceLoadDelay = new(referenceLoadDelay)
			}, func(t *testing.T, f *fixture) {
				current := f.pushVersion("v1")
				if test.isStale {
					current = f.pushStaleSwap(enginetest.Files{})
				}
				record := f.addScope(f.activateVersion(current))
				record.HasQualifiedReference = test.isQualified
				startTime := time.Now()
				f.setReferenceRole(true)
				f.waitUntil(func() bool { return len(f.listLoads(current, controlv1.LoadKind_LOAD_KIND_REFERENCE)) > 0 })
				require.InDelta(t, loadDelay+test.expectedSwapDelay+referenceLoadDelay, time.Since(startTime), float64(time.Second))
				load := f.listLoads(current, controlv1.LoadKind_LOAD_KIND_REFERENCE)[0]
				require.NotNil(t, controlapi.FindConsensus(record.GetVersions()[0], load.GetFingerprint()))
				require.Regexp(t, test.expectedDifference, load.GetRandomSwap().GetDifference())
			})
		})
	}
}

func TestOrderedStartFirstSwapsFromRandomWeights(t *testing.T) {
	slowtest.SkipIfShort(t)
	for isStale, expectedDifference := range map[bool]string{false: `^$`, true: `^its logprobs`} {
		t.Run(expectedDifference, func(t *testing.T) {
			runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
				f.startSwappableVersion()
				var v2 *controlv1.Version
				if isStale {
					v2 = f.pushStaleSwap(enginetest.Files{})
				} else {
					v2 = f.pushVersion("v2")
				}
				load := f.swapUnconfirmed(v2)
				record := f.confirmVersion(v2)
				record.Accepted, record.FreshStarts = nil, []*controlv1.FreshStart{{Worker: workerName, LoadId: load.GetId(), NeedsRandomSwap: true}}
				f.requireLoadTime(v2, 2*loadDelay+swapDelay)
				require.False(t, f.isSwapped(v2))
				randomSwap := f.getLoad(v2).GetRandomSwap()
				require.NotNil(t, randomSwap)
				require.Empty(t, randomSwap.GetError())
				require.Regexp(t, expectedDifference, randomSwap.GetDifference())
			})
		})
	}
}

func TestReferenceWhoseLoadFailsReportsItOnceAndRestarts(t *testing.T) {
	const swapTimeout = 10 * time.Second
	runWithFixture(t, func(config *Config) {
		enableSwaps(config)
		config.Engine.SwapTimeout, config.Engine.Fake.ReferenceLoadDelay = swapTimeout, new(2*swapTimeout)
	}, func(t *testing.T, f *fixture) {
		v1 := f.startSwappableVersion()
		f.setReferenceRole(true)
		f.waitUntil(func() bool { return len(f.listLoads(v1, controlv1.LoadKind_LOAD_KIND_REFERENCE)) > 0 })
		failed := f.listLoads(v1, controlv1.LoadKind_LOAD_KIND_REFERENCE)[0]
		require.Contains(t, failed.GetError(), "load into the reference")
		require.Nil(t, failed.GetFingerprint())
		require.Nil(t, f.status.Load().GetReport().GetReference().GetScope(), "the process must stop")

		time.Sleep(3 * loadDelay)
		require.NotNil(t, f.status.Load().GetReport().GetReference().GetScope())
		require.Empty(t, f.status.Load().GetReport().GetReference().GetError())
		require.Equal(t, failed.GetId(), f.listLoads(v1, controlv1.LoadKind_LOAD_KIND_REFERENCE)[0].GetId())
		f.setReferenceRole(false)
		f.requireReadyAfter(v1, time.Now(), loadDelay)
	})
}
