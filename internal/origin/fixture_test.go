package origin

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const (
	testTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
	modelSize    = 1 << 20
)

var manifestOptions = manifest.Options{ChunkSize: modelSize / 8}

// fakeControl is a registry that one control node serves.
type fakeControl struct {
	controlv1connect.UnimplementedNodeServiceHandler
	controlv1connect.UnimplementedOperatorServiceHandler
	beforeRegistration, afterRegistration func()

	mutex            sync.Mutex
	registry         *controlv1.Registry
	lineage          *controlv1.Lineage
	recordedRemovals []core.Digest
	// leaderStatus, if set, replaces the status of a leader that has this registry and a confirmed history.
	leaderStatus atomic.Pointer[controlv1.Status]
	// statusError, if set, is the answer to GetStatus.
	statusError atomic.Pointer[connect.Error]
}

func (c *fakeControl) GetStatus(context.Context, *connect.Request[controlv1.GetStatusRequest]) (*connect.Response[controlv1.GetStatusResponse], error) {
	if err := c.statusError.Load(); err != nil {
		return nil, err
	}
	status := &controlv1.Status{ChangeIndex: c.getState().GetLogIndex(), HistoryState: controlv1.HistoryState_HISTORY_STATE_CONFIRMED}
	return connect.NewResponse(&controlv1.GetStatusResponse{Status: cmp.Or(c.leaderStatus.Load(), status)}), nil
}

func (c *fakeControl) updateRegistry(change func(*controlv1.Registry)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.registry.LogIndex++
	change(c.registry)
}

func (c *fakeControl) getState() *controlv1.DesiredState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &controlv1.DesiredState{LogIndex: c.registry.LogIndex, Registry: proto.CloneOf(c.registry), Lineage: c.lineage, ClusterVersion: core.LatestClusterVersion}
}

func (c *fakeControl) GetDesiredState(context.Context) (*controlv1.DesiredState, error) {
	return c.getState(), nil
}

func (c *fakeControl) GetLatestDesiredState(context.Context) (*controlv1.DesiredState, error) {
	return c.getState(), nil
}

func (c *fakeControl) RecordRemoval(_ context.Context, digest core.Digest) error {
	c.recordedRemovals = append(c.recordedRemovals, digest)
	return nil
}

// replaceState gives the group another history.
func (c *fakeControl) replaceState(registry *controlv1.Registry, lineage *controlv1.Lineage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.registry, c.lineage = registry, lineage
}

func (c *fakeControl) RegisterVersion(_ context.Context, name core.VersionName, digest core.Digest, sizeBytes int64) error {
	if c.beforeRegistration != nil {
		c.beforeRegistration()
	}
	c.updateRegistry(func(registry *controlv1.Registry) {
		registry.Versions = append(registry.Versions, &controlv1.Version{Name: string(name), Digest: digest[:], SizeBytes: sizeBytes})
		registry.RemovedVersions = slices.DeleteFunc(registry.RemovedVersions, func(removed *controlv1.RemovedVersion) bool {
			return removed.GetVersion().GetName() == string(name)
		})
	})
	if c.afterRegistration != nil {
		c.afterRegistration()
	}
	return nil
}

func (c *fakeControl) removeFirstVersion() {
	c.updateRegistry(func(registry *controlv1.Registry) {
		registry.RemovedVersions = append(registry.RemovedVersions, &controlv1.RemovedVersion{Version: registry.Versions[0], LogIndex: registry.LogIndex})
		registry.Versions = slices.Delete(registry.Versions, 0, 1)
	})
}

func (c *fakeControl) Watch(ctx context.Context, _ *connect.Request[controlv1.WatchRequest], stream *connect.ServerStream[controlv1.WatchResponse]) error {
	var sent *controlv1.DesiredState
	for backoff.Sleep(ctx, pollInterval) == nil {
		if state := c.getState(); !proto.Equal(state, sent) {
			if err := stream.Send(&controlv1.WatchResponse{DesiredState: state}); err != nil {
				return err
			}
			sent = state
		}
	}
	return nil
}

// testOrigin is a real origin in this process.
type testOrigin struct {
	node *node.Node
	disk *faultdisk.Disk
	stop func()
}

func (o *testOrigin) start(t *testing.T, config Config) {
	o.stop = nodetest.Start(t, func(ctx context.Context) error { return Run(ctx, o.node, config, Dependencies{FS: o.disk}) })
}

// restart starts a stopped origin on the same address and data directory.
func (o *testOrigin) restart(t *testing.T) {
	t.Helper()
	restarted, err := node.New(o.node.Config, core.RoleOrigin, t.Output())
	require.NoError(t, err)
	t.Cleanup(restarted.Close)
	o.node = restarted
	o.start(t, DefaultConfig())
}

// hasCopy hashes the origin's files independently of its store.
func (o *testOrigin) hasCopy(digest core.Digest) bool {
	_, directory, _ := store.InspectVersion(o.node.Config.DataDir, digest)
	m, err := manifest.Build(context.Background(), directory, manifestOptions)
	return err == nil && m.Digest() == digest
}

func (o *testOrigin) waitForCopy(t *testing.T, digest core.Digest, expected bool) {
	t.Helper()
	require.Eventually(t, func() bool { return o.hasCopy(digest) == expected }, testTimeout, pollInterval)
}

// waitForReadiness waits until the result of the readiness check, as text, matches pattern.
func (o *testOrigin) waitForReadiness(t *testing.T, pattern string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Regexp(t, pattern, fmt.Sprint(o.node.CheckReadiness()))
	}, testTimeout, pollInterval)
}

type testFleet struct {
	nodes       *nodetest.Fleet
	controlNode *node.Node
	control     *fakeControl
	origins     []*testOrigin
	members     []core.Member
	client      push.Client
}

func runWithFleet(t *testing.T, originCount int, config Config, test func(*testing.T, *testFleet)) {
	runWithFleetInSites(t, slices.Repeat([]core.SiteName{"east"}, originCount), config, test)
}

// runWithFleetInSites runs test in memory and in virtual time, with one origin for each element of sites.
func runWithFleetInSites(t *testing.T, sites []core.SiteName, config Config, test func(*testing.T, *testFleet)) {
	nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) { test(t, startFleet(t, nodes, sites, config)) })
}

func startFleet(t *testing.T, nodes *nodetest.Fleet, sites []core.SiteName, config Config) *testFleet {
	controlNode, controlMember := nodes.NewNode("control1", core.RoleControl, "east")
	f := &testFleet{nodes: nodes, controlNode: controlNode, control: &fakeControl{}}
	f.client = push.Client{Dialer: nodes.NewOperatorDialer(), Control: f.control}
	for i, site := range sites {
		// A push measures its upload rate, which needs a link that takes time.
		nodes.Network.SetLink(nodetest.ClientSite, site, memnet.Link{Latency: time.Millisecond, BytesPerSecond: 10 * modelSize})
		originNode, member := nodes.NewNode(core.NodeName(fmt.Sprint("origin", i+1)), core.RoleOrigin, site)
		originNode.Config.Controls = []core.Member{controlMember}
		f.origins, f.members = append(f.origins, &testOrigin{node: originNode, disk: faultdisk.New()}), append(f.members, member)
		f.origins[i].start(t, config)
	}
	f.control.registry = &controlv1.Registry{LogIndex: 1, Members: controlapi.EncodeMembers(append([]core.Member{controlMember}, f.members...))}
	path, handler := controlv1connect.NewNodeServiceHandler(f.control)
	controlNode.Server.HandleHTTP(path, []core.Role{core.RoleOrigin}, handler)
	path, handler = controlv1connect.NewOperatorServiceHandler(f.control)
	controlNode.Server.HandleHTTP(path, []core.Role{core.RoleOrigin}, handler)
	nodetest.Start(t, controlNode.Serve)
	return f
}

func newRequest(t *testing.T, name core.VersionName, options synthetic.Options) push.Request {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "model")
	if options.ChunkSize = manifestOptions.ChunkSize; options.From == "" {
		options.Size = modelSize
	}
	require.NoError(t, synthetic.Generate(t.Context(), directory, options))
	return push.Request{Directory: directory, Name: name, Manifest: manifestOptions, StallTimeout: testTimeout}
}

func (f *testFleet) publishVersion(t *testing.T, request push.Request) core.Digest {
	t.Helper()
	m, err := f.client.Publish(t.Context(), request)
	require.NoError(t, err)
	return m.Digest()
}

// requireRefusal checks that a push fails and registers nothing.
func (f *testFleet) requireRefusal(t *testing.T, request push.Request, pattern string) {
	t.Helper()
	before := f.control.getState().GetLogIndex()
	_, err := f.client.Publish(t.Context(), request)
	require.Error(t, err)
	require.Regexp(t, pattern, err.Error())
	require.Equal(t, before, f.control.getState().GetLogIndex())
}
