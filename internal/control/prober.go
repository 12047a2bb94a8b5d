package control

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

const (
	probeInterval  = time.Second
	probeTimeout   = 3 * time.Second
	timerTolerance = 250 * time.Millisecond
)

// prober polls /readyz of the origins and the other control nodes, which no router
// reports. Followers poll too, so that a new leader has results at once.
type prober struct {
	node     *node.Node
	registry atomic.Pointer[controlv1.Registry]
	// results maps a node's name to its latest probeResult.
	results sync.Map
}

type probeResult struct {
	state  controlv1.NodeState
	reason string
}

func (p *prober) run(ctx context.Context, group *consensus.Group) {
	for backoff.Sleep(ctx, probeInterval) == nil {
		var probes sync.WaitGroup
		for _, member := range controlapi.ListMembers(p.registry.Load(), core.RoleControl, core.RoleOrigin) {
			if connected, exists := group.FindControl(member.Name); exists && member.Role == core.RoleControl {
				member = connected
			}
			if member.Name != p.node.Config.Name {
				probes.Go(func() { p.updateResult(ctx, member) })
			}
		}
		probes.Wait()
	}
}

// updateResult keeps the previous result if the timeout fired late, because this process was then starved.
func (p *prober) updateResult(ctx context.Context, member core.Member) {
	start := time.Now()
	result := p.probeMember(ctx, member)
	if time.Since(start) < probeTimeout+timerTolerance {
		p.results.Store(string(member.Name), result)
	}
}

func (p *prober) probeMember(ctx context.Context, member core.Member) probeResult {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	client, baseURL := p.node.Dialer.HTTPClient(member)
	_, err := transport.FetchBody(ctx, client, baseURL+"/readyz")
	if failure, hasFailed := errors.AsType[*url.Error](err); hasFailed {
		if failure.Timeout() {
			return probeResult{controlv1.NodeState_NODE_STATE_UNREACHABLE, "no response within " + probeTimeout.String()}
		}
		return probeResult{controlv1.NodeState_NODE_STATE_UNREACHABLE, failure.Err.Error()}
	}
	if refusal, _ := errors.AsType[transport.StatusError](err); refusal.StatusCode == http.StatusServiceUnavailable {
		return probeResult{controlv1.NodeState_NODE_STATE_NOT_READY, refusal.Reason}
	}
	return probeResult{state: controlv1.NodeState_NODE_STATE_RUNNING}
}

// listReady probes members now, because a periodic result can precede an operator's own check of /readyz.
func (p *prober) listReady(ctx context.Context, members []core.Member) (ready []core.Member) {
	results := make([]probeResult, len(members))
	var probes sync.WaitGroup
	for index, member := range members {
		probes.Go(func() { results[index] = p.probeMember(ctx, member) })
	}
	probes.Wait()
	for index, member := range members {
		if results[index].state == controlv1.NodeState_NODE_STATE_RUNNING {
			ready = append(ready, member)
		}
	}
	return ready
}

// setStates sets the state of each of nodes that has been probed.
func (p *prober) setStates(nodes []*controlv1.NodeStatus) {
	for _, status := range nodes {
		role := core.Role(status.GetRole())
		if result, exists := p.results.Load(status.GetName()); exists && (role == core.RoleControl || role == core.RoleOrigin) {
			controlapi.SetNodeState(status, result.(probeResult).state, result.(probeResult).reason)
		}
	}
}
