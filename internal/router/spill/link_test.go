package spill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
)

type testConnection struct {
	streamCount int
	silence     time.Duration
}

func (c *testConnection) CountStreams() int         { return c.streamCount }
func (*testConnection) HasBacklog() bool            { return false }
func (c *testConnection) GetSilence() time.Duration { return c.silence }

func TestProbesSlowDownAfterTheLastRequest(t *testing.T) {
	const tickInterval = 100 * time.Millisecond
	now, connection, answer := time.Unix(1000, 0), &testConnection{}, &routerv1.Capacity{AnswersProbe: true}
	var path Path[*testConnection]
	link := path.AddLink(connection, 0, time.Second, now)
	countProbes := func(duration time.Duration, needsFreshOffer bool) (probeCount int) {
		for range duration / tickInterval {
			if now = now.Add(tickInterval); link.isProbePending {
				link.RecordCapacity(now, answer)
			}
			probeCount += len(path.Tick(now, needsFreshOffer))
		}
		return probeCount
	}
	require.Equal(t, 2, countProbes(10*time.Second, false), "idle")

	require.True(t, link.RecordRequest(now, 100, false).SendsProbe)
	connection.streamCount = 1
	require.Equal(t, 19, countProbes(busyDuration, false), "after a request")
	require.Equal(t, 5, countProbes(5*time.Second, false), "with an old stream")
	require.True(t, link.RecordRequest(now, 100, false).SendsProbe, "a request needs a fresh delay")

	countProbes(busyDuration, false)
	require.Equal(t, 10, countProbes(time.Second, true), "while requests wait")
	answer.EvictedStreamIds = []uint64{1}
	require.Equal(t, 10, countProbes(time.Second, false), "while the peer drains a stream")
}

func TestCongestedPathDoesNotSeemFrozen(t *testing.T) {
	const roundTrip, probeAge = 100 * time.Millisecond, 600 * time.Millisecond
	for name, test := range map[string]struct {
		queueingDelay, silence time.Duration
		seemsFrozen            bool
	}{
		"sudden silence":             {silence: probeAge, seemsFrozen: true},
		"late probe with heartbeats": {silence: roundTrip},
		"silence after late answers": {queueingDelay: time.Second, silence: probeAge},
	} {
		now, connection := time.Unix(1000, 0), &testConnection{streamCount: 1, silence: test.silence}
		var path Path[*testConnection]
		link := path.AddLink(connection, 0, 2*time.Second, now)
		for _, delay := range []time.Duration{roundTrip, roundTrip + test.queueingDelay} {
			now = now.Add(delay)
			link.RecordCapacity(now, &routerv1.Capacity{AnswersProbe: true})
			link.startProbe(now)
		}
		require.Equal(t, PathCongested, path.GetState(now.Add(probeAge)), name)
		require.Equal(t, test.seemsFrozen, path.SeemsFrozen(now.Add(probeAge)), name)
	}
}

func TestEachPurposeHasItsOwnOffer(t *testing.T) {
	ready, draining := core.Digest{1}, core.Digest{2}
	offer := Offer{Start: SpareSlots{ready: 1}, Resumption: SpareSlots{ready: 2, draining: 5}, Migration: SpareSlots{ready: 3}, Idle: SpareSlots{ready: 4}}
	capacity := offer.EncodeCapacity()
	requireSlots := func(expected int64, digest core.Digest, purpose Purpose) {
		t.Helper()
		slotCount, _ := findOfferedSlots(capacity, digest, purpose)
		require.Equal(t, expected, slotCount, "purpose %d", purpose)
	}
	for purpose, expected := range map[Purpose][2]int64{PurposeStart: {1, 0}, PurposeResumption: {2, 5}, PurposeMigration: {3, 0}, PurposeLowPriority: {4, 0}} {
		requireSlots(expected[0], ready, purpose)
		requireSlots(expected[1], draining, purpose)
	}
}
