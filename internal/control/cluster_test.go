package control_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/keeper"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const (
	waitTimeout  = 60 * time.Second
	pollInterval = 10 * time.Millisecond
)

// cluster is a control group and one site's router, on an in-memory network and real disks.
// The router reports a worker that loads every version at once.
type cluster struct {
	t        *testing.T
	fleet    *nodetest.Fleet
	controls []core.Member
	nodes    map[core.NodeName]*node.Node
	stops    map[core.NodeName]func()
	operator *client.Client
	// writeDelay is added to each Raft write of every control node.
	writeDelay atomic.Int64
}

type delayedStorage struct {
	consensus.Storage
	delay *atomic.Int64
}

func (s delayedStorage) Save(update consensus.Update) error {
	time.Sleep(time.Duration(s.delay.Load()))
	return s.Storage.Save(update)
}

func runWithCluster(t *testing.T, controlCount int, test func(*testing.T, *cluster)) {
	nodetest.RunInMemory(t, func(t *testing.T, fleet *nodetest.Fleet) { test(t, startCluster(t, fleet, controlCount)) })
}

func startCluster(t *testing.T, fleet *nodetest.Fleet, controlCount int) *cluster {
	c := &cluster{t: t, fleet: fleet, nodes: map[core.NodeName]*node.Node{}, stops: map[core.NodeName]func(){}}
	for index := range controlCount {
		c.controls = append(c.controls, c.newNode(core.NodeName(fmt.Sprintf("control-%d", index)), core.RoleControl))
	}
	worker := c.newNode("worker", core.RoleWorker)
	worker.SlotCount = 10
	members := append([]core.Member{worker, c.newNode("router", core.RoleRouter)}, c.controls...)
	for _, member := range c.controls {
		require.NoError(t, control.Bootstrap(c.nodes[member.Name].Config.DataDir, member.Name, members))
		c.startControl(member.Name)
	}
	c.operator = client.New(c.fleet.NewOperatorDialer(), c.controls)
	return c
}

func (c *cluster) newNode(name core.NodeName, role core.Role) core.Member {
	created, member := c.fleet.NewNode(name, role, "east")
	c.nodes[name] = created
	return member
}

// reopenNode replaces a stopped node with a new incarnation on the same port and disk.
func (c *cluster) reopenNode(name core.NodeName) {
	stopped := c.nodes[name]
	stopped.Close()
	reopened, err := node.New(stopped.Config, stopped.Identity.Role, c.t.Output())
	require.NoError(c.t, err)
	c.t.Cleanup(reopened.Close)
	c.nodes[name] = reopened
}

func (c *cluster) startControl(name core.NodeName) {
	host := c.nodes[name]
	if host.Config.Controls == nil {
		host.Config.Controls = c.controls
	}
	c.stops[name] = nodetest.Start(c.t, func(ctx context.Context) error {
		return control.Run(ctx, host, control.DefaultConfig(), control.Dependencies{
			WrapStorage: func(storage consensus.Storage) consensus.Storage { return delayedStorage{storage, &c.writeDelay} },
		})
	})
}

func (c *cluster) startRouter() *keeper.Keeper {
	host := c.nodes["router"]
	host.Config.Controls = c.controls
	var desired atomic.Pointer[controlv1.DesiredState]
	leaseKeeper, err := keeper.New(host, keeper.Callbacks{
		OnDesiredState: desired.Store,
		SampleReport: func() *controlv1.SiteReport {
			target := &controlv1.WorkerVersion{Digest: desired.Load().GetTarget().GetDigest(), State: controlv1.VersionState_VERSION_STATE_READY}
			return &controlv1.SiteReport{Workers: []*controlv1.WorkerReport{{Name: "worker", Versions: []*controlv1.WorkerVersion{target}}}}
		},
	})
	require.NoError(c.t, err)
	c.stops["router"] = nodetest.Start(c.t, leaseKeeper.Run)
	return leaseKeeper
}

func (c *cluster) rollOut(version core.VersionName) *controlv1.Rollout {
	require.NoError(c.t, c.operator.RegisterVersion(c.t.Context(), version, sha256.Sum256([]byte(version)), 1))
	started, err := c.operator.StartRollout(c.t.Context(), version, nil)
	require.NoError(c.t, err)
	return c.waitUntilActive(started)
}

func (c *cluster) waitUntilActive(started *controlv1.Rollout) *controlv1.Rollout {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	ended, err := c.operator.WaitForRollout(ctx, started.GetId(), nil)
	require.NoError(c.t, err)
	require.Equal(c.t, controlv1.RolloutState_ROLLOUT_STATE_ACTIVE, ended.GetState())
	return ended
}

func (c *cluster) getStatus() *controlv1.Status {
	status, err := c.operator.GetStatus(c.t.Context(), &controlv1.GetStatusRequest{IncludeNodes: true})
	require.NoError(c.t, err)
	return status
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, waitTimeout, pollInterval, description)
}

func (c *cluster) waitForAdmission(leaseKeeper *keeper.Keeper, epoch core.Epoch, version core.VersionName) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the router admits %s at epoch %d", version, epoch), func() bool {
		admission, err := leaseKeeper.Admit(core.DefaultCohort)
		return err == nil && admission.Epoch == epoch && admission.Version == version && !admission.IsHeld
	})
}

// readMetric returns the first sample of a gauge or a counter.
func readMetric(t testing.TB, host *node.Node, name string) float64 {
	families, err := host.Metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if sample := family.GetMetric()[0]; family.GetName() == name {
			return sample.GetGauge().GetValue() + sample.GetCounter().GetValue()
		}
	}
	require.Fail(t, "metric is not exported", name)
	return 0
}
