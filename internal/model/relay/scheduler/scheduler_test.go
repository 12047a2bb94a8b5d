package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	testKey        = VersionKey(7)
	testBlockCount = 100
)

var (
	origin       = core.Member{Name: "origin", Role: core.RoleOrigin, Site: "a"}
	worker       = core.Member{Name: "worker", Role: core.RoleWorker, Site: "b"}
	remoteWorker = core.Member{Name: "remote", Role: core.RoleWorker, Site: "c"}
)

// newStagedScheduler returns a scheduler that is connected to all its sources.
func newStagedScheduler(self core.Member, inventory Inventory) *Scheduler {
	s := New(self, Options{})
	s.SetDesiredState(0, DesiredState{Members: []core.Member{origin, worker, remoteWorker}, Versions: []VersionKey{testKey}})
	inventory.BlockCount, inventory.BlockBytes = testBlockCount, 1024
	s.SetInventory(0, testKey, inventory)
	s.Tick(0)
	for _, p := range s.peers.peers {
		s.HandleSourceConnected(0, p.member.Name)
	}
	s.TakeEffects()
	return s
}

func takeMessages[M Message](s *Scheduler) []M {
	var messages []M
	for _, effect := range s.TakeEffects() {
		if message, isMatch := effect.Message.(M); isMatch {
			messages = append(messages, message)
		}
	}
	return messages
}

func announceBlocks(s *Scheduler, source core.Member, unsent StripeMask, blocks ...BlockIndex) {
	status := Status{Health: HealthGood, HasManifest: true, UnsentStripes: unsent}
	s.HandleSourceMessage(s.now, source.Name, Announcement{Version: testKey, Status: status, Blocks: blocks})
}

func TestSourceAssignsEachUnsentBlockOnce(t *testing.T) {
	s := newStagedScheduler(origin, Inventory{Held: bitset.New(testBlockCount).SetAll()})
	subscriber := Subscriber{ID: 1, IsRemote: true}
	require.NoError(t, s.HandleSubscriberMessage(0, subscriber, Holdings{Version: testKey, Blocks: []BlockIndex{1, 3, 5, 7, 1 << 20}}))
	for id := range RequestID(testBlockCount) {
		require.NoError(t, s.HandleSubscriberMessage(0, subscriber, UnsentRequest{Version: testKey, ID: id, Stripes: 1 << 1}))
	}
	var expected, assigned []BlockIndex
	for block := BlockIndex(9); block < testBlockCount; block += StripeCount {
		expected = append(expected, block)
	}
	for _, data := range takeMessages[BlockData](s) {
		assigned = append(assigned, data.Block)
	}
	require.ElementsMatch(t, expected, assigned)
}

func TestBlockReportedBeforeTheSourceHoldsItIsNotAssigned(t *testing.T) {
	s := newStagedScheduler(origin, Inventory{Pending: bitset.New(testBlockCount).Set(3)})
	subscriber := Subscriber{ID: 1, IsRemote: true}
	require.NoError(t, s.HandleSubscriberMessage(0, subscriber, Holdings{Version: testKey, Blocks: []BlockIndex{3}}))
	s.SetInventory(0, testKey, Inventory{Held: bitset.New(testBlockCount).Set(3)})
	require.NoError(t, s.HandleSubscriberMessage(0, subscriber, UnsentRequest{Version: testKey, Stripes: AllStripes}))
	require.Len(t, takeMessages[Unavailable](s), 1)
}

func TestSourceRefusesInvalidMessages(t *testing.T) {
	s := newStagedScheduler(origin, Inventory{})
	require.NoError(t, s.HandleSubscriberMessage(0, Subscriber{}, BlockRequest{Version: testKey, Block: 1 << 20}))
	require.NoError(t, s.HandleSubscriberMessage(0, Subscriber{}, BlockRequest{Version: testKey + 1}))
	require.Len(t, takeMessages[Unavailable](s), 2)

	require.ErrorIs(t, s.HandleSubscriberMessage(0, Subscriber{}, BlockData{}), ErrProtocol)
	for key := range VersionKey(MaxSubscriptionCount) {
		require.NoError(t, s.HandleSubscriberMessage(0, Subscriber{}, Subscribe{Version: key}))
	}
	require.ErrorIs(t, s.HandleSubscriberMessage(0, Subscriber{}, Subscribe{Version: MaxSubscriptionCount}), ErrProtocol)
}

func TestLateBlockIsRequestedFromASecondSource(t *testing.T) {
	s := newStagedScheduler(worker, Inventory{})
	announceBlocks(s, origin, 0, 3)
	announceBlocks(s, remoteWorker, 0, 3)
	require.Len(t, takeMessages[BlockRequest](s), 1)

	var asked []core.NodeName
	for now := time.Second; now < 20*time.Second; now += time.Second {
		s.HandleSourceMessage(now, origin.Name, Pong{})
		s.HandleSourceMessage(now, remoteWorker.Name, Pong{})
		s.Tick(now)
		for _, effect := range s.TakeEffects() {
			if _, isRequest := effect.Message.(BlockRequest); isRequest {
				asked = append(asked, effect.Source.Name)
			}
		}
	}
	require.Equal(t, []core.NodeName{remoteWorker.Name}, asked)
}

func TestCorruptBlockIsRequestedAgainOnlyAfterANewAnnouncement(t *testing.T) {
	s := newStagedScheduler(worker, Inventory{})
	announceBlocks(s, origin, 0, 3)
	s.HandleBlock(0, origin.Name, BlockReceipt{BlockData: BlockData(takeMessages[BlockRequest](s)[0]), Outcome: BlockCorrupt})
	s.Tick(0)
	require.Equal(t, []Message{Reject{Version: testKey, Block: 3}}, takeMessages[Message](s))

	announceBlocks(s, origin, 0, 3)
	require.Len(t, takeMessages[BlockRequest](s), 1)
}

func TestRefusalCancelsOnlyEarlierAnnouncements(t *testing.T) {
	s := newStagedScheduler(worker, Inventory{})
	announceBlocks(s, origin, 0, 3)
	first := takeMessages[BlockRequest](s)[0]
	announceBlocks(s, origin, 0, 3)
	s.HandleSourceMessage(0, origin.Name, Unavailable{Version: testKey, ID: first.ID})
	retries := takeMessages[BlockRequest](s)
	require.Len(t, retries, 1)

	s.HandleSourceMessage(0, origin.Name, Unavailable{Version: testKey, ID: retries[0].ID})
	require.Empty(t, takeMessages[BlockRequest](s))
}

func TestPendingBlockIsRequestedOnlyIfItTurnsOutMissing(t *testing.T) {
	s := newStagedScheduler(worker, Inventory{Pending: bitset.New(testBlockCount).Set(3), IsResumed: true})
	announceBlocks(s, origin, AllStripes, 3, 4)
	announceBlocks(s, remoteWorker, 0, 3)
	require.Empty(t, s.TakeEffects())

	s.SetInventory(0, testKey, Inventory{BlockCount: testBlockCount, BlockBytes: 1024, IsResumed: true})
	s.Tick(0)
	require.Len(t, takeMessages[BlockRequest](s), 1)
}

func TestChangedAddressIsRedialedAndRemovedVersionUnsubscribed(t *testing.T) {
	s := newStagedScheduler(worker, Inventory{})
	moved := origin
	moved.Address = "moved:1"
	s.SetDesiredState(0, DesiredState{Members: []core.Member{moved, worker, remoteWorker}})
	require.Equal(t, []Effect{
		{Kind: EffectDisconnect, Source: &origin},
		{Kind: EffectConnect, Source: &moved, Path: &Path{}},
		{Kind: EffectSendToSource, Source: &remoteWorker, Message: Unsubscribe{Version: testKey}},
	}, s.TakeEffects())
}

func TestEveryWorkerHasAsManySubscribersAsSources(t *testing.T) {
	var members []core.Member
	for workerCount := 1; workerCount <= 70; workerCount++ {
		members = append(members, core.Member{Name: core.NodeName(fmt.Sprint("worker", workerCount)), Role: core.RoleWorker})
		balances := map[core.NodeName]int{}
		for _, member := range members {
			for _, chain := range newTopology(&member, members).listNeighborChains() {
				require.NotEqual(t, member.Name, chain[0].Name)
				balances[member.Name]++
				balances[chain[0].Name]--
			}
		}
		for name, balance := range balances {
			require.Zero(t, balance, "%s of %d workers", name, workerCount)
		}
	}
}

func TestWindowConvergesToThePipelineDuration(t *testing.T) {
	const roundTrip, blockTime, blockBytes = 200 * time.Millisecond, 2 * time.Millisecond, 1024
	const duration = windowRoundTripCount*roundTrip + DefaultPipelineDuration
	var (
		w                       window
		inFlight                []request
		now, busyUntil, latency time.Duration
	)
	for range 5000 {
		for w.hasRoom(len(inFlight), 1) {
			w.inFlightBytes += blockBytes
			inFlight = append(inFlight, request{sentAt: now, byteCount: blockBytes, deliveredBytes: w.deliveredBytes})
		}
		busyUntil = max(busyUntil, inFlight[0].sentAt) + blockTime
		now = busyUntil + roundTrip
		latency = now - inFlight[0].sentAt
		w.inFlightBytes -= blockBytes
		w.recordDelivery(inFlight[0], latency, duration)
		inFlight = inFlight[1:]
	}
	require.Greater(t, len(inFlight), int(roundTrip/blockTime))
	require.InEpsilon(t, duration, latency, 0.02)
}

func TestRoundTripRisesAfterTwoSlowPingsBetweenDownloads(t *testing.T) {
	var p peer
	measureRoundTrip := func(pingTime time.Duration, isDownloading bool) time.Duration {
		p.isPingPending, p.probedAt = true, p.probedAt+KeepaliveInterval
		if isDownloading {
			p.usedAt = p.probedAt
		}
		p.recordPong(p.probedAt + pingTime)
		return p.RoundTrip
	}
	const short, long = 2 * time.Millisecond, 250 * time.Millisecond
	require.Equal(t, short, measureRoundTrip(short, false))
	require.Equal(t, short, measureRoundTrip(long, false))
	require.Equal(t, long, measureRoundTrip(long, false))
	require.Equal(t, long, measureRoundTrip(time.Second, true))
	require.Equal(t, long, measureRoundTrip(time.Second, true))
}

func TestBlocksCopiedToAnotherOriginStayUnsent(t *testing.T) {
	s := newStagedScheduler(origin, Inventory{Held: bitset.New(testBlockCount).Set(0)})
	second := core.Member{Name: "second-origin", Role: core.RoleOrigin, Site: "d"}
	s.SetDesiredState(0, DesiredState{Members: []core.Member{origin, second, worker}, Versions: []VersionKey{testKey}})
	require.NoError(t, s.HandleSubscriberMessage(0, Subscriber{ID: 1, Name: second.Name, IsRemote: true}, BlockRequest{Version: testKey, ID: 1}))
	require.NoError(t, s.HandleSubscriberMessage(0, Subscriber{ID: 2, Name: worker.Name, IsRemote: true}, UnsentRequest{Version: testKey, ID: 1, Stripes: AllStripes}))
	require.Len(t, takeMessages[BlockData](s), 2)
}

func TestSendersOfUnequalSpeedChooseDifferentBlocks(t *testing.T) {
	const blockCount = 10 * wordBitCount
	var unsent [2]blockSet
	for block := range BlockIndex(blockCount) {
		unsent[0].add(block)
		unsent[1].add(block)
	}
	var sent blockSet
	for turn := range blockCount {
		index := min(turn%4, 1)
		block, _ := share{index: index, count: 2}.pickBlock(nil, unsent[index].selectStripes(AllStripes))
		unsent[index].remove(block)
		sent.add(block)
	}
	require.Equal(t, blockCount, sent.countBlocks())
}

func TestUndecodableBlockIsRequestedAgainWithoutAReject(t *testing.T) {
	s := newStagedScheduler(worker, Inventory{})
	announceBlocks(s, origin, 0, 3)
	s.HandleBlock(0, origin.Name, BlockReceipt{BlockData: BlockData(takeMessages[BlockRequest](s)[0]), Outcome: BlockUndecodable})
	require.Equal(t, []Message{BlockRequest{Version: testKey, ID: 2, Block: 3}}, takeMessages[Message](s))
}
