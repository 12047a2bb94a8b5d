package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/pacing"
)

// beginMigration returns a stream in migrationStarting, whose source has sent "b" after the checkpoint "a".
func (f *fixture) beginMigration() (client *testClient, source, target *testAttempt) {
	f.addWorker(1, digest1)
	client, source = f.openStream()
	f.addWorker(1, digest1)
	f.admissions.Store(core.DefaultCohort, lease.Admission{Epoch: 2, Digest: digest2})
	source.worker.drainVersion()
	target = f.receiveAttempt(upstreamCheckInterval)
	require.Equal(f.t, []any{"a", uint64(1)}, []any{target.getCheckpointText(), target.request.Epoch})
	source.sendTokens("b")
	client.requireReceived("epoch1 a")
	return client, source, target
}

func TestMigrationReplacesTheSourceAtTheTargetsFirstToken(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, source, target := f.beginMigration()
		require.False(t, source.isCanceled())
		target.sendTokens("B")
		require.True(t, source.isCanceled())
		source.sendTokens("late")
		f.requireNoAttempt(time.Second)
		target.finish()
		client.requireReceived("epoch1 a B ok")
	})
}

func TestFailedMigrationLeavesTheStreamOnItsSource(t *testing.T) {
	endWith := func(code workerv1.ErrorCode) func(*testAttempt) {
		return func(target *testAttempt) { target.sendEnd(&workerv1.End{ErrorCode: code}) }
	}
	for _, failTarget := range []func(*testAttempt){
		endWith(workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY), endWith(workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE), endWith(workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST),
		func(target *testAttempt) { target.crashEngine(1) }, func(target *testAttempt) { target.worker.disconnect() },
	} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			client, source, target := f.beginMigration()
			failTarget(target)
			f.advanceTime(pacing.MaxGap)
			client.requireReceived("epoch1 a b")
			source.sendTokens("c")
			source.finish()
			client.requireReceived("epoch1 a b c ok")
		})
	}
}

func TestEndOfTheSourceCancelsTheMigrationAndItsLossCompletesIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, source, target := f.beginMigration()
		source.finish()
		client.requireReceived("epoch1 a b ok")
		require.True(t, target.isCanceled())
	})
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, source, target := f.beginMigration()
		source.worker.disconnect()
		f.requireNoAttempt(time.Second)
		target.sendTokens("B")
		client.requireReceived("epoch1 a B")
		f.addWorker(1, digest1)
		target.worker.disconnect()
		require.Equal(t, "aB", f.receiveAttempt(0).getCheckpointText())
	})
}

func TestSlowPrefillBoundsTheGapAndRepeatsOnTheSameWorker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.prefill.RecordUsage(2, 1)
		client, source, target := f.beginMigration()
		f.addWorker(8, digest1)
		f.advanceTime(pacing.MaxGap)
		client.requireReceived("epoch1 a b")
		source.sendTokens("c")
		f.requireNoAttempt(5 * time.Second)

		target.sendTokens("obsolete")
		repetition := f.receiveAttempt(time.Second)
		require.Same(t, target.worker, repetition.worker)
		require.Equal(t, "abc", repetition.getCheckpointText())
		repetition.sendTokens("D")
		client.requireReceived("epoch1 a b c D")
		require.True(t, source.isCanceled() && target.isCanceled())
	})
}

func TestStreamStaysWithoutAFreeSlotOrACheckpoint(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addWorker(2, digest1)
		_, resumable := f.openStream()
		_, unresumable := f.openStream()
		unresumable.sendOutput(openaiwire.OutputLiteral, nil)
		f.addWorker(8, digest2)
		f.addWorker(8, digest1).drainVersion()
		source.drainVersion()
		f.requireNoAttempt(30 * time.Second)

		f.addWorker(8, digest1)
		require.Equal(t, resumable.request.Body, f.receiveAttempt(time.Second).request.Body)
		f.requireNoAttempt(10 * time.Second)
	})
}

func TestScarceSlotsEmptyTheWorkerWithTheFewestStreams(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		busy := f.addWorker(2, digest1)
		f.openStream()
		f.openStream()
		f.addWorker(1, digest1)
		_, only := f.openStream()
		busy.drainVersion()
		only.worker.drainVersion()
		f.addWorker(1, digest1)
		require.Equal(t, only.request.Body, f.receiveAttempt(time.Second).request.Body)
	})
}

func TestStreamsLeaveAnEjectedWorker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		_, slow := f.openStream()
		f.addWorker(2, digest1)
		_, fast := f.openStream()
		for step := 0; step < 2000 && len(f.attempts) == 0; step++ {
			if fast.sendTokens("x"); step%10 == 0 {
				slow.sendTokens("x")
			}
			fast.worker.pace.Store(&workerv1.Pace{TokenIntervalSeconds: 0.01})
			slow.worker.pace.Store(&workerv1.Pace{TokenIntervalSeconds: 0.1})
			f.advanceTime(10 * time.Millisecond)
		}
		moved := f.receiveAttempt(0)
		require.Equal(t, slow.request.Body, moved.request.Body)
		require.Same(t, fast.worker, moved.worker)
	})
}

func TestSpilledStreamLeavesASiteThatHasNoOtherSlot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		remote := newFixture(t, "west")
		remote.addWorker(8, digest1)
		f.connectUpstream(core.RoleRouter, remote)
		client := f.startRequest(&workerv1.Request{})
		spilled := remote.receiveAttempt(time.Second)
		spilled.sendOutput(openaiwire.OutputPrelude, nil)
		spilled.sendTokens("a")

		f.addWorker(8, digest1)
		spilled.worker.drainVersion()
		target := f.receiveAttempt(time.Second)
		require.Equal(t, "a", target.getCheckpointText())
		target.sendTokens("B")
		client.requireReceived("epoch1 a B")
		remote.advanceTime(upstreamCheckInterval)
		require.True(t, spilled.isCanceled())
	})
}

func TestWorkerOfAnotherSiteLearnsThatItsRequestIsAMigration(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		client, source := f.openStream()
		require.False(t, source.request.GetIsMigration())
		remote := newFixture(t, "west")
		remote.addWorker(8, digest1)
		f.connectUpstream(core.RoleRouter, remote)
		source.worker.drainVersion()
		target := remote.receiveAttempt(5 * time.Second)
		require.True(t, target.request.GetIsMigration())
		target.sendEnd(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE})
		remote.requireNoAttempt(5 * time.Second)
		source.sendTokens("b")
		source.finish()
		client.requireReceived("epoch1 a b ok")
	})
}
