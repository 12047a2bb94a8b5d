package timeline_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node/eventlog"
	"github.com/gulmora/gulmora/internal/timeline"
)

func getTime(seconds float64) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func newAction(seconds float64) *controlv1.Action {
	return &controlv1.Action{Time: timestamppb.New(getTime(seconds))}
}

// step is an event about the subject of its node. The node's process uses half of a core.
type step struct {
	seconds float64
	state   eventlog.State
}

func newNode(name string, role core.Role, steps ...step) timeline.NodeEvents {
	node := timeline.NodeEvents{Member: core.Member{Name: core.NodeName(name), Role: role, Site: "east"}}
	for _, next := range append([]step{{-100, eventlog.StateStarted}}, steps...) {
		event := eventlog.Event{Time: getTime(next.seconds), State: next.state, Reason: "the reason", CPUSeconds: next.seconds / 2, PeakLength: int(next.seconds)}
		if next.state != eventlog.StateStarted {
			event.Subject = map[core.Role]string{core.RoleWorker: "v2", core.RoleRouter: eventlog.QueueSubject, core.RoleControl: "7"}[role]
		}
		node.Events = append(node.Events, event)
	}
	return node
}

func newWorker(name string, verifiedAt, loadingAt float64) timeline.NodeEvents {
	return newNode(name, core.RoleWorker,
		step{1, eventlog.StateFetching}, step{verifiedAt, eventlog.StateVerified}, step{loadingAt, eventlog.StateLoading}, step{loadingAt + 4, eventlog.StateReady})
}

func buildTimeline(nodes ...timeline.NodeEvents) timeline.Timeline {
	return timeline.Build(&controlv1.Rollout{Id: 7, Version: "v2", Started: newAction(0), Committed: newAction(20), Ended: newAction(21)}, getTime(500), nodes)
}

func TestPhasesHavePercentilesAndTheCausesOfTheirTails(t *testing.T) {
	nodes := []timeline.NodeEvents{
		newWorker("slow-link", 30, 31), newWorker("last-turn", 10, 40),
		newNode("restarted", core.RoleWorker, step{1, eventlog.StateFetching}, step{5, eventlog.StateStarted}, step{6, eventlog.StateFetching},
			step{12, eventlog.StateLoading}, step{60, eventlog.StateReady}),
		newNode("failed", core.RoleWorker, step{10, eventlog.StateLoading}, step{11, eventlog.StateFailed}, step{50, eventlog.StateReady}),
		newNode("hung", core.RoleWorker, step{10, eventlog.StateLoading}, step{600, eventlog.StateReady}),
	}
	for index := range 27 {
		nodes = append(nodes, newWorker(fmt.Sprint("worker", index), 10, 11))
	}
	result := buildTimeline(nodes...)
	listGroups := func(causesAndNames ...string) (groups []timeline.WorkerGroup) {
		for index := 0; index < len(causesAndNames); index += 2 {
			groups = append(groups, timeline.WorkerGroup{Cause: causesAndNames[index], Workers: []core.NodeName{core.NodeName(causesAndNames[index+1])}, Site: "east"})
		}
		return groups
	}
	require.Equal(t, []timeline.Phase{
		{
			Name: "transfer", WorkerCount: 32, Half: 10, Most: 10, Last: 30, MedianDuration: 10, CPUCores: 0.5,
			Tail: listGroups("a slower transfer", "slow-link", "a restart of its process", "restarted"),
		},
		{
			Name: "turn", WorkerCount: 29, Half: 11, Most: 11, Last: 40, MedianDuration: 1, CPUCores: 0.5,
			Tail: listGroups("a longer wait for its turn", "last-turn", "a slower transfer", "slow-link"),
		},
		{
			Name: "load", WorkerCount: 30, Half: 15, Most: 15, Last: 60, MedianDuration: 4, CPUCores: 0.5,
			Tail: listGroups("a restart of its process", "restarted", "a longer wait for its turn", "last-turn", "a slower transfer", "slow-link"),
		},
	}, result.Phases)
	require.Equal(t, listGroups("the reason", "failed"), result.FailedLoads)
	require.Equal(t, listGroups("loading", "hung"), result.UnfinishedWorkers)
}

func TestRollbackBeginsInTheEarlierState(t *testing.T) {
	result := buildTimeline(
		newNode("still-loaded", core.RoleWorker, step{-50, eventlog.StateLoading}, step{-40, eventlog.StateReady}),
		newNode("replaced", core.RoleWorker, step{-40, eventlog.StateReady}, step{-30, eventlog.StateVerified}, step{2, eventlog.StateReady}),
		newNode("deleted", core.RoleWorker, step{-40, eventlog.StateReady}, step{-30, eventlog.StateIdle}, step{9, eventlog.StateReady}),
	)
	require.Equal(t, []timeline.Phase{
		{Name: "transfer", WorkerCount: 1, Half: 9, Most: 9, Last: 9, MedianDuration: 9}, {Name: "turn", WorkerCount: 1, Half: 2, Most: 2, Last: 2, MedianDuration: 2},
	}, result.Phases)
	require.Empty(t, result.UnfinishedWorkers)
}

func TestQueueEndsWithItsLastOverlappingPeriod(t *testing.T) {
	first := newNode("first", core.RoleRouter, step{19, eventlog.StateQueueing}, step{40, eventlog.StateIdle}, step{300, eventlog.StateQueueing})
	second := newNode("second", core.RoleRouter, step{-9, eventlog.StateQueueing}, step{-8, eventlog.StateIdle}, step{35, eventlog.StateQueueing}, step{45, eventlog.StateIdle})
	require.Equal(t, &timeline.Queue{Began: 19, Ended: new(timeline.Seconds(45)), RouterCount: 2, PeakLength: 45, PeakRouter: "second"}, buildTimeline(first, second).Queue)
	require.Nil(t, buildTimeline(second).Queue)
	require.Nil(t, buildTimeline(first, newNode("standing", core.RoleRouter, step{20, eventlog.StateQueueing})).Queue.Ended)
}

func TestStallsOfEveryLeaderAndMissingNodesAreListed(t *testing.T) {
	joined, dead := newNode("joined", core.RoleWorker, step{90, eventlog.StateReady}), newNode("dead", core.RoleWorker)
	joined.Events, dead.Err = joined.Events[1:], errors.New("connection refused")
	result := buildTimeline(joined, dead,
		newNode("successor", core.RoleControl, step{9, eventlog.StateStalled}, step{15, eventlog.StateIdle}),
		newNode("crashed", core.RoleControl, step{3, eventlog.StateStalled}, step{60, eventlog.StateStarted}))
	require.Equal(t, [][]string{
		{"EVENT", "FROM", "TO", "DETAIL"},
		{"stall", "3.0s", "open", "the reason"},
		{"stall", "9.0s", "15.0s", "the reason"},
		{"no events", "", "", "dead, joined; dead: connection refused"},
	}, result.FormatEvents())
	require.Empty(t, result.Phases)
}
