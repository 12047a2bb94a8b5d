package timeline

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node/eventlog"
)

const (
	// maxFetchCount is below the usual limit of 1,024 file descriptors.
	maxFetchCount = 512
	fetchTimeout  = 5 * time.Second
)

// NodeEvents is what one node has recorded, with times by the leader's clock.
type NodeEvents struct {
	core.Member
	Events []eventlog.Event
	// Err is why the node has not answered.
	Err error
}

// Collect returns the timeline of each of rollouts, which must be consecutive elements of history.
func Collect(ctx context.Context, control *client.Client, history, rollouts []*controlv1.Rollout) (timelines []Timeline, err error) {
	if len(rollouts) == 0 {
		return nil, nil
	}
	status, err := control.GetStatus(ctx, &controlv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	desired, err := control.GetDesiredState(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the registry: %w", err)
	}
	members := controlapi.ListMembers(desired.GetRegistry(), core.RoleControl, core.RoleRouter, core.RoleWorker)
	nodes := fetchNodes(ctx, control, members, core.NodeName(status.GetLeader()), getTime(rollouts[0].GetStarted()), findEnd(history, rollouts[len(rollouts)-1]))
	for _, rollout := range rollouts {
		timelines = append(timelines, Build(rollout, findEnd(history, rollout), nodes))
	}
	return timelines, ctx.Err()
}

// findEnd returns the time after which the nodes' events belong to a later rollout, or now.
func findEnd(history []*controlv1.Rollout, rollout *controlv1.Rollout) time.Time {
	index := slices.Index(history, rollout)
	if rollout.GetEnded() == nil || index+1 == len(history) {
		return time.Now()
	}
	// A queued rollout begins before the end of its predecessor.
	return slices.MaxFunc([]time.Time{getTime(rollout.GetEnded()), getTime(history[index+1].GetStarted())}, time.Time.Compare)
}

func fetchNodes(ctx context.Context, control *client.Client, members []core.Member, leader core.NodeName, since, until time.Time) []NodeEvents {
	nodes, offsets := make([]NodeEvents, len(members)), make([]time.Duration, len(members))
	var fetches errgroup.Group
	fetches.SetLimit(maxFetchCount)
	for index, member := range members {
		fetches.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
			defer cancel()
			nodes[index].Member = member
			nodes[index].Events, offsets[index], nodes[index].Err = eventlog.FetchEvents(ctx, control.Dialer(), member, since, until)
			return nil
		})
	}
	_ = fetches.Wait() // Each error is in nodes.
	var leaderOffset time.Duration
	if index := slices.IndexFunc(members, func(member core.Member) bool { return member.Name == leader }); index >= 0 {
		leaderOffset = offsets[index]
	}
	for nodeIndex, node := range nodes {
		for index, event := range node.Events {
			node.Events[index].Time = event.Time.Add(leaderOffset - offsets[nodeIndex])
		}
	}
	return nodes
}
