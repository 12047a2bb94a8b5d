package worker

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// drainTokenCount tokens take longer than the drain grace period.
const drainTokenCount = int64(lifecycle.DrainGracePeriod/time.Millisecond) + 100

func keepDefaults(*Config) {}

func limitToOneVersion(config *Config) { config.ResidentVersionLimit = 1 }

func TestOldStreamKeepsItsVersionAcrossACutover(t *testing.T) {
	runWithFixture(t, keepDefaults, func(t *testing.T, f *fixture) {
		require.Error(t, f.workerNode.CheckReadiness())
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		require.NoError(t, f.workerNode.CheckReadiness())
		expected := f.runRequest(v1, 500).text

		old := f.startStream(t, v1, 500)
		f.activateVersion(v2)
		require.NotEqual(t, expected, f.runRequest(v2, 500).text)
		f.waitUntil(old.hasEnded)
		require.Equal(t, expected, old.text)
		require.Equal(t, stateReady, f.getVersionReport(v1).State, "the previous version stays loaded")
	})
}

func TestVersionThatIsLoadingIsRefused(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.Engine.Fake.LoadDelay = time.Hour }, func(t *testing.T, f *fixture) {
		v1 := f.pushVersion("v1")
		f.setTarget(v1)
		f.waitForState(v1, stateLoading)
		require.False(t, controlapi.CountsTowardGate(f.status.Load().Report, v1.Digest))
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NOT_LOADED, f.runRequest(v1, 1).getErrorCode())
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST, f.runRequest(&controlv1.Version{}, 1).getErrorCode())
	})
}

func TestVersionsShareSlotsAndCancellationFreesThem(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.SlotCount = 2 }, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.activateVersion(f.pushVersion("v2"))
		otherRouter := f.connectRouter()
		otherRouter.startStream(t, v1, endlessTokenCount)
		open := f.startEndlessStream(v2)
		f.waitUntil(func() bool { return f.client.PeerLoad() == 2 })
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, f.runRequest(v2, 1).getErrorCode())

		f.client.Cancel(open.streamID)
		f.client.Cancel(open.streamID)
		require.Zero(t, f.runRequest(v2, 1).getErrorCode())
		f.waitUntil(func() bool { return f.client.PeerLoad() == 1 })
		otherRouter.disconnect()
		f.waitUntil(func() bool { return f.client.PeerLoad() == 0 })
	})
}

func TestThirdVersionWaitsForTheOldestToDrain(t *testing.T) {
	runWithFixture(t, keepDefaults, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		oldest := f.startEndlessStream(v1)
		f.activateVersion(f.pushVersion("v2"))
		v3 := f.pushVersion("v3")
		f.setTarget(v3)
		f.waitForState(v3, stateVerified)
		f.waitForTokens(oldest, drainTokenCount)
		require.Equal(t, errAwaitingDrain.Error(), f.getVersionReport(v3).Error)
		require.Equal(t, [][]byte{v1.Digest}, f.status.Load().DrainingDigests)

		f.client.Cancel(oldest.streamID)
		f.waitForState(v3, stateReady)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NOT_LOADED, f.runRequest(v1, 1).getErrorCode())
	})
}

func TestSingleResidentWorkerPreloadsOnlyWhenListedAndDrained(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		open := f.startEndlessStream(v1)
		f.setTarget(v2)
		f.waitForState(v2, stateVerified)
		require.True(t, controlapi.CountsTowardGate(f.status.Load().Report, v2.Digest))
		require.Equal(t, stateReady, f.getVersionReport(v1).State)

		f.setTarget(v2, workerName)
		f.waitForState(v1, stateVerified)
		f.waitForTokens(open, drainTokenCount)
		require.Equal(t, stateVerified, f.getVersionReport(v2).State)

		f.setTarget(v2)
		f.waitForState(v1, stateReady)
		f.waitForTokens(open, 1)

		f.setTarget(v2, workerName)
		f.client.Cancel(open.streamID)
		f.waitForState(v2, stateReady)

		f.setTarget(nil)
		f.waitForState(v1, stateReady)
	})
}

func TestCorruptionAfterStagingIsRepairedBeforeServing(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		expected := f.runRequest(v1, 3).text
		_, directory, err := store.InspectVersion(f.workerNode.Config.DataDir, controlapi.GetDigest(v1))
		require.NoError(t, err)

		f.activateVersion(f.pushVersion("v2"))
		enginetest.CorruptFile(t, filepath.Join(directory, "weights"))
		require.Equal(t, expected, f.runRequest(f.activateVersion(v1), 3).text, "after a rollback")

		f.stopWorker()
		enginetest.CorruptFile(t, filepath.Join(directory, "weights"))
		f.startWorker()
		f.sendDesiredState()
		f.waitForState(v1, stateReady)
		require.Equal(t, expected, f.runRequest(v1, 3).text, "after a restart")
	})
}

func TestStaleStateAfterARestartDeletesNothing(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.RetainedVersionCount = 0 }, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.activateVersion(f.pushVersion("v2"))
		v3 := f.activateVersion(f.pushVersion("v3"))
		f.waitUntil(func() bool { return !f.isOnDisk(v1) })

		f.stopWorker()
		f.startWorker()
		f.desired.Epoch, f.desired.Current, f.desired.Previous = 1, v1, nil
		f.sendDesiredState()
		time.Sleep(3 * time.Second)
		require.Contains(t, f.runRequest(v1, 1).end.Load().String(), "has stored epoch 3")
		require.EqualValues(t, 3, f.status.Load().Report.HighestEpoch)
		require.True(t, f.isOnDisk(v2) && f.isOnDisk(v3) && !f.isOnDisk(v1))
	})
}

func TestSpareVersionYieldsDiskSpaceButRequiredOnesDoNot(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.RetainedVersionCount, config.DiskQuota = 10, 2*versionSize }, func(t *testing.T, f *fixture) {
		f.activateVersion(f.pushVersion("v1"))
		aborted := f.pushVersion("v2")
		f.setTarget(aborted)
		f.waitForState(aborted, stateReady)
		f.activateVersion(f.pushVersion("v3"))
		require.False(t, f.isOnDisk(aborted))

		v4 := f.pushVersion("v4")
		f.setTarget(v4)
		require.Contains(t, f.waitForState(v4, stateFailed).Error, "disk quota")
		require.True(t, f.isOnDisk(f.desired.Current) && f.isOnDisk(f.desired.Previous))
	})
}

func TestFailedPreloadStopsCountingTowardTheGate(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newSocketFixture(t, func(config *Config) {
		limitToOneVersion(config)
		config.Engine.Type, config.Engine.OpenAI.Command = EngineOpenAI, enginetest.GetLlamaCommand(t)
	})
	v1 := f.activateVersion(f.pushFiles("v1", enginetest.GenerateLlamaModel(1)))
	invalid := f.pushFiles("v2", enginetest.Files{enginetest.LlamaModelFile: []byte("not a model")})
	f.setTarget(invalid, workerName)
	f.waitForState(invalid, stateFailed)

	f.setTarget(invalid)
	f.waitForState(v1, stateReady)
	require.Contains(t, f.getVersionReport(invalid).Error, "engine process ended")
	require.False(t, controlapi.CountsTowardGate(f.status.Load().Report, invalid.Digest))
	require.True(t, f.getVersionReport(invalid).GetAwaitsRetry())
	require.Zero(t, f.runRequest(v1, 1).getErrorCode())
}

func TestFailedProbeKeepsAVersionOutOfService(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.Engine.Fake.FirstTokenDelay = time.Hour }, func(t *testing.T, f *fixture) {
		v1 := f.pushVersion("v1")
		f.setTarget(v1)
		require.Contains(t, f.waitForState(v1, stateFailed).Error, "probe")
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NOT_LOADED, f.runRequest(v1, 1).getErrorCode())
	})
}

func TestGracefulShutdownFinishesStreamsAndRecordsTheGate(t *testing.T) {
	runWithFixture(t, keepDefaults, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		finite := f.startStream(t, v1, 500)
		endless := f.startEndlessStream(v1)
		go f.stopWorker()
		f.waitUntil(func() bool { return f.status.Load().ShuttingDown })
		require.ErrorIs(t, f.workerNode.CheckReadiness(), errShuttingDown)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, f.runRequest(v1, 1).getErrorCode())
		f.client.Cancel(endless.streamID)
		f.waitUntil(finite.hasEnded)
		require.EqualValues(t, 500, finite.tokenCount.Load())
		f.stopWorker()

		log, err := os.ReadFile(f.logPath)
		require.NoError(t, err)
		var events []string
		for line := range bytes.Lines(log) {
			var record struct{ Msg, Event, Digest string }
			if require.NoError(t, json.Unmarshal(line, &record)); record.Msg == gateRecordMessage {
				events = append(events, record.Event+" "+record.Digest)
			}
		}
		digest := controlapi.GetDigest(v1).String()
		require.Equal(t, []string{"started ", "verified " + digest, "ready " + digest, "unready " + digest}, events)
	})
}

func TestShutdownTimeoutLeavesStreamsResumable(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.ShutdownTimeout = 10 * time.Millisecond }, func(t *testing.T, f *fixture) {
		open := f.startEndlessStream(f.activateVersion(f.pushVersion("v1")))
		f.stopWorker()
		f.disconnect()
		require.Empty(t, open.end.Load().GetFinishReason())
	})
}
