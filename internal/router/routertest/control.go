// Package routertest provides a scripted control node and scripted workers, for
// the router's tests and benchmarks.
package routertest

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// LeaseTTL is the duration of every grant. It is long, so that a lease lapses
// only when a test advances the router's clock.
const LeaseTTL = time.Hour

// NewVersion returns the version called name, with a digest that depends only on name.
func NewVersion(name string) *controlv1.Version {
	digest := sha256.Sum256([]byte(name))
	return &controlv1.Version{Name: name, Digest: digest[:]}
}

// ControlState is what a Control tells routers.
type ControlState struct {
	Desired *controlv1.DesiredState
	// Grants overrides the default grant for a router. A nil grant is a refusal.
	Grants map[core.NodeName]*controlv1.Grant
}

// Control is a control node without a log. It starts with version v1 active at epoch 1.
type Control struct {
	controlv1connect.UnimplementedNodeServiceHandler
	Member core.Member

	mutex    sync.Mutex
	state    ControlState
	changed  chan struct{} // Closed and replaced by each Update.
	renewals map[core.NodeName]*controlv1.RenewRequest
}

// StartControl runs a Control until the test ends.
func StartControl(test testing.TB, nodes *nodetest.Fleet) *Control {
	self, member := nodes.NewNode("control", core.RoleControl, "control-site")
	control := &Control{
		Member:   member,
		changed:  make(chan struct{}),
		renewals: map[core.NodeName]*controlv1.RenewRequest{},
		state: ControlState{
			Grants: map[core.NodeName]*controlv1.Grant{},
			Desired: &controlv1.DesiredState{
				Epoch:    1,
				Current:  NewVersion("v1"),
				Phase:    controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE,
				Registry: &controlv1.Registry{},

				ClientIdsOnAnyKey: true,
			},
		},
	}
	control.AddMember(member)
	pattern, handler := controlv1connect.NewNodeServiceHandler(control)
	self.Server.HandleHTTP(pattern, []core.Role{core.RoleRouter}, handler)
	nodetest.Start(test, self.Serve)
	return control
}

// Update calls change on a copy of the state, and publishes that with a new log index.
func (c *Control) Update(change func(ControlState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state.Desired = proto.CloneOf(c.state.Desired)
	c.state.Desired.LogIndex++
	change(c.state)
	close(c.changed)
	c.changed = make(chan struct{})
}

// UpdateRegistry is Update for a change of the registry.
func (c *Control) UpdateRegistry(change func(*controlv1.Registry)) {
	c.Update(func(state ControlState) {
		state.Desired.Registry.LogIndex = state.Desired.GetLogIndex()
		change(state.Desired.GetRegistry())
	})
}

// AddMember registers member.
func (c *Control) AddMember(member core.Member) {
	c.UpdateRegistry(func(registry *controlv1.Registry) {
		index, _ := controlapi.SearchMembers(registry, string(member.Name))
		registry.Members = slices.Insert(registry.Members, index, controlapi.EncodeMembers([]core.Member{member})...)
	})
}

// GetLastRenewal returns the latest request of router, or nil.
func (c *Control) GetLastRenewal(router core.NodeName) *controlv1.RenewRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.renewals[router]
}

// Renew implements controlv1connect.NodeServiceHandler.
func (c *Control) Renew(_ context.Context, request *connect.Request[controlv1.RenewRequest]) (*connect.Response[controlv1.RenewResponse], error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	renewal := request.Msg.GetRenewal()
	router := core.NodeName(renewal.GetRouter())
	if renewal.GetSequence() > c.renewals[router].GetRenewal().GetSequence() {
		c.renewals[router] = request.Msg
	}
	grant, isOverridden := c.state.Grants[router]
	if !isOverridden {
		grant = &controlv1.Grant{Expiry: durationpb.New(LeaseTTL)}
	}
	return connect.NewResponse(&controlv1.RenewResponse{
		Incarnation:  renewal.GetIncarnation(),
		Sequence:     renewal.GetSequence(),
		LogIndex:     c.state.Desired.GetLogIndex(),
		DesiredState: c.state.Desired,
		Grant:        grant,
	}), nil
}

// Watch implements controlv1connect.NodeServiceHandler.
func (c *Control) Watch(ctx context.Context, _ *connect.Request[controlv1.WatchRequest], stream *connect.ServerStream[controlv1.WatchResponse]) error {
	for {
		c.mutex.Lock()
		desired, changed := c.state.Desired, c.changed
		c.mutex.Unlock()
		if err := stream.Send(&controlv1.WatchResponse{DesiredState: desired}); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}
