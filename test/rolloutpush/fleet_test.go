// Package rolloutpush_test tests `rollout start --push` on whole fleets.
package rolloutpush_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/origin"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/worker"
)

const (
	slotCount    = 10
	waitTimeout  = 3 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// fleet runs every role in virtual time.
type fleet struct {
	*nodetest.Fleet
	t        *testing.T
	controls []core.Member
	nodes    map[core.NodeName]*node.Node
	stops    map[core.NodeName]func()
	disks    map[core.NodeName]*volatileDisk
	operator *client.Client
	// initialEpoch is the epoch before the rollout that requireCommit waits for.
	initialEpoch uint64
	// operatorSite is where startPush runs request.
	operatorSite core.SiteName
	request      push.Request
}

// startFleet adds three control nodes in site east to members, which need no address or slots. The fleet has no version.
func startFleet(t *testing.T, nodes *nodetest.Fleet, members ...core.Member) *fleet {
	f := &fleet{Fleet: nodes, t: t, nodes: map[core.NodeName]*node.Node{}, stops: map[core.NodeName]func(){}, operatorSite: nodetest.ClientSite}
	f.disks = map[core.NodeName]*volatileDisk{}
	for _, name := range []core.NodeName{"control1", "control2", "control3"} {
		members = append(members, core.Member{Name: name, Role: core.RoleControl, Site: "east"})
	}
	for index, member := range members {
		f.nodes[member.Name], members[index] = f.NewNode(member.Name, member.Role, member.Site)
		if member.Role == core.RoleWorker {
			members[index].SlotCount = slotCount
		}
	}
	f.controls = members[len(members)-3:]
	for _, member := range members {
		self := f.nodes[member.Name]
		self.Config.Controls = f.controls
		if member.Role == core.RoleControl {
			require.NoError(t, control.Bootstrap(self.Config.DataDir, member.Name, members))
		}
		f.startNode(self)
	}
	f.operator = client.New(f.NewOperatorDialer(), f.controls)
	f.waitForStatus("the cluster version is 6", func(status *controlv1.Status) bool { return status.GetClusterVersion() >= core.ClusterVersion6 })
	return f
}

func (f *fleet) startNode(self *node.Node) {
	name, fileSystem := self.Identity.Name, newVolatileDisk()
	f.nodes[name], f.disks[name] = self, fileSystem
	f.stops[name] = nodetest.Start(f.t, func(ctx context.Context) error { return runRole(ctx, self, fileSystem) })
}

func generateModel(t *testing.T, options synthetic.Options) (directory string) {
	directory = filepath.Join(t.TempDir(), "model")
	require.NoError(t, synthetic.Generate(t.Context(), directory, options))
	return directory
}

func runRole(ctx context.Context, self *node.Node, fileSystem disk.FS) error {
	switch self.Identity.Role {
	case core.RoleControl:
		return control.Run(ctx, self, control.DefaultConfig(), control.Dependencies{})
	case core.RoleOrigin:
		return origin.Run(ctx, self, origin.DefaultConfig(), origin.Dependencies{FS: fileSystem})
	case core.RoleWorker:
		config := worker.DefaultConfig()
		config.SlotCount, config.Engine.Type = slotCount, worker.EngineFake
		config.Engine.Fake.SwapDelay = new(time.Second) // A worker whose engine can swap keeps its copies in memory.
		return worker.Run(ctx, self, config, worker.Dependencies{FS: fileSystem})
	default:
		listener, err := self.Network.Listen(nodetest.GetHost(self).GetAddress(8000))
		if err != nil {
			return err
		}
		return router.Run(ctx, self, router.DefaultConfig(), router.Dependencies{ClientListener: listener})
	}
}

func (f *fleet) waitForStatus(description string, matches func(*controlv1.Status) bool) *controlv1.Status {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		status, err := f.operator.GetStatus(f.t.Context(), &controlv1.GetStatusRequest{})
		if err == nil && matches(status) {
			return status
		}
		require.True(f.t, time.Now().Before(deadline), "timed out until %s: %v, %v", description, status, err)
	}
}

func (f *fleet) waitForEnd() *controlv1.Status {
	f.t.Helper()
	return f.waitForStatus("the rollout ends", func(status *controlv1.Status) bool { return status.GetRollout().GetEnded() != nil })
}

// runningPush is one run of the command.
type runningPush struct {
	host   *memnet.Host
	cancel context.CancelFunc
	result chan error
}

// startPush uses a releaser's credential.
func (f *fleet) startPush() runningPush {
	ctx, cancel := context.WithCancel(f.t.Context())
	started := runningPush{host: f.Network.AddHost(f.operatorSite), cancel: cancel, result: make(chan error, 1)}
	credentials, err := pki.Load(f.Issue(pki.Identity{Name: "pipeline", Role: core.RoleReleaser}))
	require.NoError(f.t, err)
	dialer, err := transport.NewDialer(credentials, transport.NetworkConfig{Override: started.host})
	require.NoError(f.t, err)
	f.t.Cleanup(dialer.Close)
	go func() {
		releaser := client.New(dialer, f.controls)
		_, _, err := push.NewClient(releaser).PublishAndRollOut(ctx, f.request, push.RolloutRequest{Control: releaser})
		started.result <- err
	}()
	return started
}

// requireCommit checks that the rollout commits, and only with two durable copies.
func (f *fleet) requireCommit(running runningPush) {
	f.t.Helper()
	f.waitForStatus("the commit", func(status *controlv1.Status) bool { return status.GetEpoch() > f.initialEpoch })
	reports, err := push.NewClient(f.operator).ListCopies(f.t.Context())
	require.NoError(f.t, err)
	state, err := f.operator.GetLatestDesiredState(f.t.Context())
	require.NoError(f.t, err)
	copyCount := 0
	for _, report := range reports {
		for _, stored := range report.Copies {
			if stored.GetComplete() && slices.Equal(stored.GetDigest(), state.GetCurrent().GetDigest()) {
				copyCount++
			}
		}
	}
	require.GreaterOrEqual(f.t, copyCount, 2)
	require.NoError(f.t, <-running.result)
	require.Equal(f.t, controlv1.RolloutState_ROLLOUT_STATE_ACTIVE, f.waitForEnd().GetRollout().GetState())
}

// requireAbort checks that the rollout aborts with a reason that matches pattern, and that the name is not bound.
func (f *fleet) requireAbort(pattern string) {
	f.t.Helper()
	status := f.waitForEnd()
	require.Equal(f.t, controlv1.RolloutState_ROLLOUT_STATE_ABORTED, status.GetRollout().GetState())
	require.Regexp(f.t, pattern, status.GetRollout().GetReason())
	require.Zero(f.t, status.GetEpoch())
	require.Empty(f.t, status.GetVersions())
}
