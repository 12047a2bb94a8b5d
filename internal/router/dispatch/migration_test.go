package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// beginMigration returns a stream in stateMigrating, whose source has sent "b" after the checkpoint "a".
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
			client.requireReceived("epoch1 a b")
			source.sendTokens("c")
			source.finish()
			client.requireReceived("epoch1 a b c ok")
		})
	}
}

func TestEndOrLossOfTheSourceCancelsTheMigration(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, source, target := f.beginMigration()
		source.finish()
		client.requireReceived("epoch1 a b ok")
		require.True(t, target.isCanceled())
	})
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, source, target := f.beginMigration()
		source.worker.disconnect()
		resumed := f.receiveAttempt(0)
		require.Equal(t, "ab", resumed.getCheckpointText())
		target.sendTokens("B")
		resumed.sendTokens("c")
		client.requireReceived("epoch1 a b c")
	})
}

func TestSlowPrefillBoundsTheGapAndRepeatsOnTheSameWorker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		client, source, target := f.beginMigration()
		f.addWorker(8, digest1)
		f.advanceTime(maxMigrationGap - upstreamCheckInterval)
		client.requireReceived("epoch1 a b")
		source.sendTokens("c")
		f.requireNoAttempt(5 * time.Second)

		target.sendTokens("obsolete")
		repetition := f.receiveAttempt(0)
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
		require.Equal(t, resumable.request.Body, f.receiveAttempt(upstreamCheckInterval).request.Body)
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
		require.Equal(t, only.request.Body, f.receiveAttempt(upstreamCheckInterval).request.Body)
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
			f.advanceTime(10 * time.Millisecond)
		}
		moved := f.receiveAttempt(0)
		require.Equal(t, slow.request.Body, moved.request.Body)
		require.Same(t, fast.worker, moved.worker)
	})
}

func TestDrainsSpreadTheirMigrationsOverSeveralPasses(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		sources := []*testWorker{f.addWorker(minDrainMigrationsPerPass, digest1), f.addWorker(minDrainMigrationsPerPass, digest1)}
		for range len(sources) * minDrainMigrationsPerPass {
			f.openStream()
		}
		for _, source := range sources {
			source.drainVersion()
		}
		f.addWorker(100, digest1)
		for range sources {
			for range minDrainMigrationsPerPass {
				f.receiveAttempt(upstreamCheckInterval).sendTokens("B")
			}
			f.requireNoAttempt(upstreamCheckInterval / 2)
		}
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

func TestOnlyARolledBackVersionGetsALongerGapAfterATimeout(t *testing.T) {
	for rolledBackDigest, expected := range map[core.Digest]string{digest1: "epoch1 a b C", digest2: "epoch1 a b"} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			f.scheduler.mutex.Lock()
			f.scheduler.desired = &controlv1.DesiredState{RolledBackDigests: [][]byte{rolledBackDigest[:]}}
			f.scheduler.mutex.Unlock()
			client, _, target := f.beginMigration()
			f.advanceTime(time.Second)
			target.sendTokens("obsolete")
			f.receiveAttempt(0)
			retried := f.receiveAttempt(time.Second)
			f.advanceTime(maxMigrationGap + upstreamCheckInterval)
			retried.sendTokens("C")
			client.requireReceived(expected)
		})
	}
}
