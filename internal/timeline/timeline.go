// Package timeline explains where the time of a rollout went, from the events that the nodes have recorded.
package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node/eventlog"
)

// queueMargin is how long after the last load, or the activation, a new queue still counts as the rollout's.
const queueMargin Seconds = 5

// Seconds is a duration, or a time after the rollout's start.
type Seconds float64

func (s Seconds) String() string { return fmt.Sprintf("%.1fs", float64(s)) }

// Timeline is the result of `gulmora rollout timeline`.
type Timeline struct {
	ID        uint64    `json:"id"`
	Kind      string    `json:"kind"`
	Version   string    `json:"version"`
	State     string    `json:"state"`
	StartedAt time.Time `json:"started_at"`
	// Committed is the first commit, and Ended the activation or the abort.
	Committed *Seconds `json:"committed_seconds,omitempty"`
	Ended     *Seconds `json:"ended_seconds,omitempty"`
	Phases    []Phase  `json:"phases"`
	// UnfinishedWorkers have not served the version, and are grouped by their last state.
	UnfinishedWorkers []WorkerGroup `json:"unfinished_workers,omitempty"`
	// FailedLoads are grouped by their error.
	FailedLoads []WorkerGroup `json:"failed_loads,omitempty"`
	Stalls      []Stall       `json:"stalls,omitempty"`
	// Queue is nil if no request waited.
	Queue *Queue `json:"queue,omitempty"`
	// MissingNodes has the reason for each node whose events are not included.
	MissingNodes map[core.NodeName]string `json:"missing_nodes,omitempty"`
}

// Stall is a period in which the leader reported the rollout as stalled.
type Stall struct {
	Began Seconds `json:"began_seconds"`
	// Ended is nil if the stall lasts, or its leader has stopped.
	Ended  *Seconds `json:"ended_seconds,omitempty"`
	Reason string   `json:"reason"`
}

// Queue is the requests that waited at routers, which sample their queues twice a second.
type Queue struct {
	Began Seconds `json:"began_seconds"`
	// Ended is nil while a router has a queue.
	Ended       *Seconds `json:"ended_seconds,omitempty"`
	RouterCount int      `json:"routers"`
	// PeakLength is the longest queue of one router, which is PeakRouter.
	PeakLength int           `json:"peak_length"`
	PeakRouter core.NodeName `json:"peak_router,omitempty"`
}

// period is the time in which one subject of a node had one state.
type period struct {
	begin, end eventlog.Event
	// began is 0 for a state from before the rollout. ended is nil if the state lasts.
	began Seconds
	ended *Seconds
}

func getTime(action *controlv1.Action) time.Time { return action.GetTime().AsTime() }

func (t *Timeline) getOffset(instant time.Time) Seconds {
	return Seconds(max(instant.Sub(t.StartedAt), 0).Round(time.Millisecond).Seconds())
}

func (t *Timeline) getActionOffset(action *controlv1.Action) *Seconds {
	if action == nil {
		return nil
	}
	return new(t.getOffset(getTime(action)))
}

// listPeriods returns the states of subject from the rollout's start to until. A start of the process is a state of every subject.
func (t *Timeline) listPeriods(events []eventlog.Event, subject string, until time.Time) (periods []period) {
	for _, event := range events {
		switch {
		case event.Time.After(until) || event.Subject != subject && event.State != eventlog.StateStarted:
			continue
		case !event.Time.After(t.StartedAt):
			periods = nil
		case len(periods) > 0:
			periods[len(periods)-1].end, periods[len(periods)-1].ended = event, new(t.getOffset(event.Time))
		}
		periods = append(periods, period{begin: event, began: t.getOffset(event.Time)})
	}
	return periods
}

// Build ignores the events after until.
func Build(rollout *controlv1.Rollout, until time.Time, nodes []NodeEvents) Timeline {
	t := Timeline{
		ID: rollout.GetId(), Kind: controlapi.FormatEnum(rollout.GetKind()), Version: rollout.GetVersion(), State: controlapi.FormatEnum(rollout.GetState()),
		StartedAt: getTime(rollout.GetStarted()), Phases: []Phase{}, MissingNodes: map[core.NodeName]string{},
	}
	t.Committed, t.Ended = t.getActionOffset(rollout.GetCommitted()), t.getActionOffset(rollout.GetEnded())
	settled := *cmp.Or(t.Ended, new(t.getOffset(until)))
	var workers []workerPath
	for _, node := range nodes {
		switch {
		case node.Err != nil:
			t.MissingNodes[node.Name] = node.Err.Error()
		case len(node.Events) == 0 || t.getOffset(node.Events[0].Time) > settled:
			t.MissingNodes[node.Name] = "it has no events of that time"
		case node.Role == core.RoleWorker:
			workers = append(workers, newWorkerPath(node.Member, t.listPeriods(node.Events, t.Version, until)))
		case node.Role == core.RoleControl:
			t.addStalls(t.listPeriods(node.Events, fmt.Sprint(t.ID), until))
		}
	}
	t.addWorkers(workers)
	slices.SortFunc(t.Stalls, func(a, b Stall) int { return cmp.Compare(a.Began, b.Began) })
	for _, phase := range t.Phases {
		settled = max(settled, phase.Last)
	}
	t.addQueues(nodes, settled+queueMargin, until)
	return t
}

func (t *Timeline) addStalls(periods []period) {
	for _, current := range periods {
		if current.begin.State == eventlog.StateStalled {
			stall := Stall{Began: current.began, Reason: current.begin.Reason}
			if current.end.State == eventlog.StateIdle {
				stall.Ended = current.ended
			}
			t.Stalls = append(t.Stalls, stall)
		}
	}
}

// addQueues includes the queues that begin until settled, or while an included one lasts.
func (t *Timeline) addQueues(nodes []NodeEvents, settled Seconds, until time.Time) {
	type routerPeriod struct {
		period
		router core.NodeName
	}
	var periods []routerPeriod
	for _, node := range nodes {
		for _, current := range t.listPeriods(node.Events, eventlog.QueueSubject, until) {
			if current.begin.State == eventlog.StateQueueing {
				periods = append(periods, routerPeriod{current, node.Name})
			}
		}
	}
	slices.SortFunc(periods, func(a, b routerPeriod) int { return cmp.Compare(a.began, b.began) })
	routers := map[core.NodeName]bool{}
	for _, current := range periods {
		if current.began > settled && (t.Queue == nil || t.Queue.Ended != nil && current.began > *t.Queue.Ended) {
			return
		}
		queue := cmp.Or(t.Queue, &Queue{Began: current.began, Ended: current.ended})
		if current.ended == nil || queue.Ended != nil && *current.ended > *queue.Ended {
			queue.Ended = current.ended
		}
		if current.end.PeakLength > queue.PeakLength {
			queue.PeakLength, queue.PeakRouter = current.end.PeakLength, current.router
		}
		routers[current.router] = true
		t.Queue, queue.RouterCount = queue, len(routers)
	}
}
