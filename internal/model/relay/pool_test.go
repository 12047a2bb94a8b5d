package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

const testRoundTrip = 250 * time.Millisecond

func newRemotePool(budget *connectionBudget) *connectionPool {
	pool := &connectionPool{isRemote: true, path: &scheduler.Path{RoundTrip: testRoundTrip}, budget: budget}
	openConnections(pool, 1)
	return pool
}

func openConnections(pool *connectionPool, count int) {
	for range count {
		pool.connections = append(pool.connections, &sourceConnection{queue: &outbox{ready: wakeup.NewSignal()}, cancel: func() {}})
	}
	pool.dispatchRequests(0)
}

func enqueueRequests(pool *connectionPool, count, blockBytes int) {
	for id := range scheduler.RequestID(count) {
		pool.enqueueRequest(0, blockRequest{message: scheduler.BlockRequest{}, id: id + 1, byteCount: blockBytes}, blockBytes)
	}
}

func TestRequestsWaitForConnectionsThatAreBeingOpened(t *testing.T) {
	pool := newRemotePool(&connectionBudget{config: DefaultConfig()})
	enqueueRequests(pool, 40, 1<<20)
	require.Len(t, pool.connections[0].requests, minPipelineDepth)

	openConnections(pool, pool.countMissingConnections())
	require.Empty(t, pool.waiting)
	require.Len(t, pool.connections[0].requests, minPipelineDepth)
	for _, connection := range pool.connections[1:] {
		require.LessOrEqual(t, len(connection.requests), 1)
	}
}

func TestSourcesShareTheBufferLimitAndReturnItWhenIdle(t *testing.T) {
	budget := &connectionBudget{config: Config{MaxConnectionCount: 96, MaxBufferBytes: 96 << 20}}
	first, second := newRemotePool(budget), newRemotePool(budget)
	enqueueRequests(first, 100, 4<<20)
	require.Equal(t, 24, first.targetCount)
	enqueueRequests(second, 100, 4<<20)
	openConnections(second, second.countMissingConnections())
	first.tick(0)
	require.Equal(t, []int{12, 12}, []int{first.targetCount, second.targetCount})

	for second.requestedBytes > 0 {
		for _, connection := range second.connections {
			for _, request := range slices.Clone(connection.requests) {
				second.completeRequest(0, connection, request.id)
			}
		}
	}
	second.tick(2 * idleConnectionTimeout)
	first.tick(0)
	require.Len(t, second.connections, 1)
	require.Equal(t, 24, first.targetCount)
}

func TestLossProbeFindsTheConnectionsThatFillAPath(t *testing.T) {
	const pathBytes = 3 << 20
	for name, testCase := range map[string]struct {
		connectionBytes    int
		hasLoss, hasBuffer bool
		minCount, maxCount int
	}{
		"no loss":                              {pathBytes / 2, false, true, 0, 0},
		"loss from congestion alone":           {2 * pathBytes, true, true, 0, 0},
		"0.1% loss":                            {pathBytes / 32, true, true, 24, 96},
		"1% loss":                              {pathBytes / 180, true, true, 135, 400},
		"a buffer too shallow to show a queue": {pathBytes / 32, true, false, 32, 8 + pathBytes/minRoundTripBytes},
	} {
		var probe lossProbe
		path := &scheduler.Path{RoundTrip: testRoundTrip}
		for step := range 30 {
			offeredBytes := max(probe.connectionCount, 1) * testCase.connectionBytes
			path.LastPingTime = testRoundTrip
			if offeredBytes > pathBytes && testCase.hasBuffer {
				path.LastPingTime *= 2
			}
			probe.evaluate(0, path, min(offeredBytes, pathBytes), testCase.hasLoss)
			if step >= 5 {
				require.GreaterOrEqual(t, probe.connectionCount, testCase.minCount, name)
				require.LessOrEqual(t, probe.connectionCount, testCase.maxCount, name)
			}
		}
	}
}

func TestHoldingsPrecedeTheFirstRequestsOnEveryConnection(t *testing.T) {
	pool := newRemotePool(&connectionBudget{config: DefaultConfig()})
	openConnections(pool, 1)
	holdings := scheduler.Holdings{Blocks: []scheduler.BlockIndex{1}}
	pool.sendBeforeRequests(holdings)
	enqueueRequests(pool, 1, 1<<20)
	pool.sendBeforeRequests(holdings)
	require.Equal(t, appendMessage(appendMessage(nil, holdings, 0), holdings, 0), pool.connections[0].queue.encoded)
	require.Equal(t, appendMessage(appendMessage(nil, holdings, 0), scheduler.BlockRequest{}, 0), pool.connections[1].queue.encoded)
}

func TestDefaultBudgetDoesNotFallWithLargeBlocks(t *testing.T) {
	const demand = 1000
	budget := connectionBudget{config: DefaultConfig(), remoteDemand: demand}
	require.Equal(t, defaultBufferedBlockCount, budget.getShare(demand, 1<<20))
	require.Equal(t, defaultBufferedBlockCount, budget.getShare(demand, 4<<20))
	require.Equal(t, budget.config.MaxConnectionCount, budget.getShare(demand, 16<<10))
}
