// Package cutover_test measures cutovers under load on whole fleets in virtual time, so the results do not depend on the host's processors.
package cutover_test

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/origin"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/worker"
)

const (
	clientPort   = 8000
	modelSize    = 10_000
	waitTimeout  = 3 * time.Minute
	pollInterval = 250 * time.Millisecond
	loadDelay    = 5 * time.Second
	swapDelay    = 4 * time.Second
	// clientLatency is above 0 because a push divides by the time of its upload.
	clientLatency = 100 * time.Microsecond
)

// fleetOptions describes a fleet whose workers hold one version, and its traffic, which has no client IDs.
type fleetOptions struct {
	siteCount, workerCount, routerCount, slotCount, controlCount int
	tokenInterval                                                time.Duration
	// firstTokenOverhead is added to the default delay of a first token.
	firstTokenOverhead time.Duration
	// prefillRate is in tokens a second. An engine prefills one prompt at a time.
	prefillRate float64
	// requestRate is the requests a second of all sites.
	requestRate          float64
	meanOutputTokenCount float64
	seed                 uint64
	// regions, unless nil, has that of each site, whose traffic then uses only that region's key.
	regions []core.RegionName
}

// fleet runs every role with default settings.
type fleet struct {
	fleetOptions
	t        *testing.T
	nodes    *nodetest.Fleet
	operator *client.Client
	sites    []core.SiteName
	// routerAddresses has the client addresses of each site.
	routerAddresses map[core.SiteName][]string
	key             apikey.Key
	secret          string
	// regionalSecrets is keyed by site.
	regionalSecrets map[core.SiteName]string
}

// startFleet returns a fleet that has its reference engines, serves v2, and has served v1.
func startFleet(t *testing.T, nodes *nodetest.Fleet, options fleetOptions) *fleet {
	layout := topology.Default()
	layout.SiteCount, layout.WorkerCount, layout.RouterCount = options.siteCount, options.workerCount, options.routerCount
	layout.SlotCount, layout.ControlCount = options.slotCount, options.controlCount
	f := &fleet{fleetOptions: options, t: t, nodes: nodes, sites: layout.SiteNames(), routerAddresses: map[core.SiteName][]string{}}
	f.secret, f.key = apikey.Generate("test")
	layout.OriginSites = []core.SiteName{f.sites[0], f.sites[len(f.sites)/2]}
	for _, link := range layout.Links() {
		nodes.Network.SetLink(link.From, link.To, memnet.Link{Latency: link.RoundTrip / 2})
	}
	for _, site := range f.sites {
		nodes.Network.SetLink(nodetest.ClientSite, site, memnet.Link{Latency: clientLatency})
	}
	f.startNodes(layout.Nodes())
	f.createRegionalKeys()
	for _, version := range []core.VersionName{"v1", "v2"} {
		f.rollOut(version)
	}
	return f
}

func (f *fleet) startNodes(layout []topology.Node) {
	created, members := make([]*node.Node, len(layout)), make([]core.Member, len(layout))
	for index, described := range layout {
		created[index], members[index] = f.nodes.NewNode(described.Name, described.Role, described.Site)
		members[index].SlotCount = described.SlotCount
		if f.regions != nil && described.Role == core.RoleRouter {
			region := f.regions[slices.Index(f.sites, described.Site)]
			created[index].Config.Region, members[index].Region = region, region
		}
	}
	controls := slices.DeleteFunc(slices.Clone(members), func(member core.Member) bool { return member.Role != core.RoleControl })
	for _, self := range created {
		self.Config.Controls = controls
		nodetest.Start(f.t, f.prepareRole(self, members))
	}
	f.operator = client.New(f.nodes.NewOperatorDialer(), controls)
	f.waitForStatus("the cluster version is the latest", func(status *controlv1.Status) bool { return status.GetClusterVersion() == core.LatestClusterVersion })
}

func (f *fleet) prepareRole(self *node.Node, members []core.Member) (run func(context.Context) error) {
	switch self.Identity.Role {
	case core.RoleControl:
		require.NoError(f.t, control.Bootstrap(self.Config.DataDir, self.Config.Name, members))
		return func(ctx context.Context) error {
			return control.Run(ctx, self, control.DefaultConfig(), control.Dependencies{})
		}
	case core.RoleOrigin:
		return func(ctx context.Context) error {
			return origin.Run(ctx, self, origin.DefaultConfig(), origin.Dependencies{})
		}
	case core.RoleWorker:
		config := f.newWorkerConfig()
		return func(ctx context.Context) error { return worker.Run(ctx, self, config, worker.Dependencies{}) }
	default:
		config, listener := f.prepareRouter(self)
		return func(ctx context.Context) error {
			return router.Run(ctx, self, config, router.Dependencies{ClientListener: listener})
		}
	}
}

func (f *fleet) newWorkerConfig() worker.Config {
	config := worker.DefaultConfig()
	config.SlotCount, config.ResidentVersionLimit, config.Engine.Type = f.slotCount, 1, worker.EngineFake
	engine := &config.Engine.Fake
	engine.LoadDelay, engine.SwapDelay, engine.LoadsAfterStaging = loadDelay, new(swapDelay), true
	engine.TokenInterval, engine.PrefillRate, engine.PrefillConcurrency = f.tokenInterval, f.prefillRate, 1
	engine.FirstTokenDelay += f.firstTokenOverhead
	return config
}

func (f *fleet) prepareRouter(self *node.Node) (router.Config, net.Listener) {
	config := router.DefaultConfig()
	config.ClientListen, config.APIKeysFile = nodetest.GetHost(self).GetAddress(clientPort), filepath.Join(f.t.TempDir(), apikey.FileName)
	config.WithdrawalDelay, config.ShutdownTimeout = 0, 0
	require.NoError(f.t, apikey.Save(config.APIKeysFile, f.key))
	listener, err := self.Network.Listen(config.ClientListen)
	require.NoError(f.t, err)
	f.routerAddresses[self.Config.Site] = append(f.routerAddresses[self.Config.Site], config.ClientListen)
	return config, listener
}

// rollOut pushes a new version, and returns when it is active and every worker has loaded it.
func (f *fleet) rollOut(version core.VersionName) {
	request := push.Request{Name: version, Directory: filepath.Join(f.t.TempDir(), "model")}
	require.NoError(f.t, synthetic.Generate(f.t.Context(), request.Directory, synthetic.Options{Size: modelSize, Seed: core.HashClientID(string(version))}))
	_, err := push.NewClient(f.operator).Publish(f.t.Context(), request)
	require.NoError(f.t, err)
	_, err = f.operator.StartRollout(f.t.Context(), version, nil)
	require.NoError(f.t, err)
	f.waitForStatus("the rollout is active, and the references are ready", func(status *controlv1.Status) bool {
		return status.GetRollout().GetState() == controlv1.RolloutState_ROLLOUT_STATE_ACTIVE && !status.GetSwaps().GetIsPreparingReferences()
	})
	time.Sleep(loadDelay + swapDelay)
}

func (f *fleet) waitForStatus(description string, matches func(*controlv1.Status) bool) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		status, err := f.operator.GetStatus(f.t.Context(), &controlv1.GetStatusRequest{})
		return err == nil && matches(status)
	}, waitTimeout, pollInterval, description)
}
