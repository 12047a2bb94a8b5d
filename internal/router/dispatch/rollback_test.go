package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// commitEpoch does not change the admissions.
func (f *fixture) commitEpoch(epoch uint64, current, previous core.Digest, rolledBack ...core.Digest) {
	desired := &controlv1.DesiredState{Epoch: epoch, Current: &controlv1.Version{Digest: current[:]}, Previous: &controlv1.Version{Digest: previous[:]}}
	for _, digest := range rolledBack {
		desired.RolledBackDigests = append(desired.RolledBackDigests, digest[:])
	}
	f.ApplyDesiredState(desired)
}

func (f *fixture) activateEpoch(epoch core.Epoch, digest core.Digest) {
	f.admissions.Store(core.DefaultCohort, lease.Admission{Epoch: epoch, Digest: digest})
}

func TestUnansweredRequestRestartsOnlyAfterARollback(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(2, digest1)
		f.addWorker(2, digest2)
		f.commitEpoch(1, digest1, core.Digest{})
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)

		f.commitEpoch(2, digest2, digest1)
		f.activateEpoch(2, digest2)
		client := f.startRequest(&workerv1.Request{})
		hung := f.receiveAttempt(0)
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0).sendOutput(openaiwire.OutputLiteral, []byte("reasoning "))
		f.requireNoAttempt(time.Minute)

		f.commitEpoch(3, digest1, digest2, digest2)
		f.requireNoAttempt(time.Minute) // The cohort's wave has not started.
		f.activateEpoch(3, digest1)
		f.receiveAttempt(sweepInterval).finish()
		client.requireReceived("epoch3 ok")
		require.True(t, hung.isCanceled())
		f.requireNoAttempt(time.Minute)
	})
}

func TestRolloutOfThePreviousVersionRestartsNoRequest(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		f.addWorker(1, digest2)
		f.commitEpoch(3, digest1, digest2, digest2)
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		f.commitEpoch(4, digest2, digest1)
		f.activateEpoch(4, digest2)
		f.requireNoAttempt(time.Minute)
	})
}

func TestRollbackToAnOlderVersionRestartsUnansweredRequests(t *testing.T) {
	digest3 := core.Digest{3}
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		f.addWorker(1, digest3)
		f.commitEpoch(3, digest3, digest2)
		f.activateEpoch(3, digest3)
		client := f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		f.requireNoAttempt(time.Minute)
		f.commitEpoch(4, digest1, digest3, digest3)
		f.activateEpoch(4, digest1)
		f.receiveAttempt(sweepInterval).finish()
		client.requireReceived("epoch4 ok")
	})
}

func (f *fixture) startUnstreamed(maxTokens uint32) (*testClient, *testAttempt) {
	f.requestCount++
	client := &testClient{fixture: f}
	client.stream = f.Start(&workerv1.Request{Body: fmt.Append(nil, f.requestCount), MaxTokens: maxTokens}, client)
	return client, f.receiveAttempt(0)
}

func TestRollbackRestartsAnUnstreamedRequestOnlyOnceItIsOverdue(t *testing.T) {
	for _, test := range []struct {
		earlierDuration, expectedTimeout time.Duration
		maxTokens                        uint32
	}{{25 * time.Second, 50 * time.Second, 0}, {time.Second, 5 * time.Second, 0}, {0, 40 * time.Second, 400}, {0, time.Minute, 100_000}} {
		for _, isDraining := range []bool{false, true} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				source := f.addWorker(1, digest1)
				f.addWorker(1, digest2)
				_, earlier := f.startUnstreamed(0)
				f.advanceTime(test.earlierDuration)
				earlier.finish()
				f.startUnstreamed(test.maxTokens)
				f.commitEpoch(2, digest2, digest1, digest1)
				f.activateEpoch(2, digest2)
				if isDraining {
					source.drainVersion()
				}
				f.requireNoAttempt(test.expectedTimeout)
				require.Equal(t, digest2[:], f.receiveAttempt(sweepInterval).request.Digest)
			})
		}
	}
}

func TestRolloutRestartsARequestThatIsFarSlowerThanOthers(t *testing.T) {
	for latency, expectedTimeout := range map[time.Duration]time.Duration{time.Second: minForwardTimeout, 20 * time.Second: 40 * time.Second} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.addWorker(1, digest1)
			f.addWorker(1, digest2)
			for range minForwardAnswerCount {
				f.startRequest(&workerv1.Request{})
				earlier := f.receiveAttempt(0)
				f.advanceTime(latency)
				earlier.sendTokens("a")
				earlier.finish()
			}
			f.startRequest(&workerv1.Request{Body: []byte("a")})
			f.receiveAttempt(0)
			f.commitEpoch(2, digest2, digest1)
			f.activateEpoch(2, digest2)
			f.requireNoAttempt(expectedTimeout)
			require.Equal(t, digest2[:], f.receiveAttempt(sweepInterval).request.Digest)
		})
	}
}
