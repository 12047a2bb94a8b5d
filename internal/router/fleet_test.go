package router_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// All durations are virtual time, except in the tests that run another process.
const (
	// testTimeout bounds every wait for something that must happen.
	testTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
	// quietPeriod is how long a test watches for something that must not happen.
	quietPeriod = 300 * time.Millisecond
	// shortTimeout is for a router's timeout that must expire in one step of a test and not in the others.
	shortTimeout = 5 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testFleet runs real routers between a scripted control node and scripted workers.
type testFleet struct {
	test    *testing.T
	nodes   *nodetest.Fleet
	control *routertest.Control
	// streams receives the requests of every worker.
	streams   chan *routertest.Stream
	nodeCount int
	siteSlots map[core.SiteName]int
	// regions has that of each site's later routers.
	regions map[core.SiteName]core.RegionName
	// Every router accepts key.
	key    apikey.Key
	secret string
	// logger, if set, replaces that of later routers.
	logger *slog.Logger
}

// runWithFleet runs test in memory and in virtual time.
func runWithFleet(t *testing.T, test func(*testing.T, *testFleet)) {
	nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) { test(t, newTestFleet(t, nodes)) })
}

// runOnSockets is runWithFleet on loopback and in real time, for a client in another process.
// It is not parallel, so the tests in virtual time cannot delay its heartbeats.
func runOnSockets(t *testing.T, test func(*testing.T, *testFleet)) {
	test(t, newTestFleet(t, nodetest.NewFleet(t)))
}

func newTestFleet(t *testing.T, nodes *nodetest.Fleet) *testFleet {
	secret, key := apikey.Generate("test")
	return &testFleet{
		key:       key,
		secret:    secret,
		test:      t,
		nodes:     nodes,
		control:   routertest.StartControl(t, nodes),
		streams:   make(chan *routertest.Stream, 4096),
		siteSlots: map[core.SiteName]int{},
	}
}

func (f *testFleet) newNodeName(site core.SiteName, role core.Role) core.NodeName {
	f.nodeCount++
	return core.NodeName(fmt.Sprintf("%s-%s-%d", site, role, f.nodeCount))
}

func (f *testFleet) addWorker(site core.SiteName, slotCount int) *routertest.Worker {
	member := core.Member{Name: f.newNodeName(site, core.RoleWorker), Site: site, SlotCount: slotCount}
	worker := routertest.StartWorker(f.test, f.nodes, member, func(stream *routertest.Stream) { f.streams <- stream })
	f.control.AddMember(worker.Member)
	f.siteSlots[site] += slotCount
	return worker
}

// receiveStream returns the next request that any worker gets.
func (f *testFleet) receiveStream() *routertest.Stream {
	f.test.Helper()
	return receiveValue(f.test, f.streams)
}

// serveStreams runs handle in a goroutine for each request until the test ends.
func (f *testFleet) serveStreams(handle func(*routertest.Stream)) {
	go func() {
		for {
			select {
			case stream := <-f.streams:
				go handle(stream)
			case <-f.test.Context().Done():
				return
			}
		}
	}()
}

// sendGreeting completes a stream with the text "hello world".
func sendGreeting(stream *routertest.Stream) {
	stream.SendTokens("hello ", "world")
	stream.Finish()
}

type testRouter struct {
	testClient
	node   *node.Node
	config router.Config
	clock  adjustableClock
	// stop begins a graceful shutdown and waits for its end.
	stop func()
}

type adjustableClock struct {
	base   clock.Clock
	offset atomic.Int64
}

func (c *adjustableClock) Now() clock.Reading {
	now := c.base.Now()
	now.Boot = now.Boot.Add(time.Duration(c.offset.Load()))
	return now
}

// addRouter returns once the router is ready, and knows its site's workers.
func (f *testFleet) addRouter(site core.SiteName, options ...func(*router.Config)) *testRouter {
	f.test.Helper()
	added := f.startRouter(site, options...)
	added.waitForMetric("ready_slots", f.siteSlots[site])
	waitUntil(f.test, "the router is ready", func() bool { return added.node.CheckReadiness() == nil })
	return added
}

func (f *testFleet) startRouter(site core.SiteName, options ...func(*router.Config)) *testRouter {
	self, member := f.nodes.NewNode(f.newNodeName(site, core.RoleRouter), core.RoleRouter, site)
	host, _, _ := net.SplitHostPort(member.Address)
	listener, err := self.Network.Listen(net.JoinHostPort(host, "0"))
	require.NoError(f.test, err)
	client := newTestClient(f.test, f.nodes.NewClientNetwork(), listener.Addr().String(), f.secret)
	started := &testRouter{node: self, config: router.DefaultConfig(), testClient: client, clock: adjustableClock{base: self.Clock}}
	started.config.ClientListen = listener.Addr().String()
	started.config.APIKeysFile = filepath.Join(f.test.TempDir(), "keys.yaml")
	started.config.WithdrawalDelay, started.config.ShutdownTimeout = 0, 0
	for _, option := range options {
		option(&started.config)
	}
	require.NoError(f.test, started.config.Validate())
	require.NoError(f.test, apikey.Save(started.config.APIKeysFile, f.key))
	self.Config.Controls, self.Clock = []core.Member{f.control.Member}, &started.clock
	self.Logger = cmp.Or(f.logger, self.Logger)
	self.Config.Region, member.Region = f.regions[site], f.regions[site]
	f.control.AddMember(member)
	started.stop = nodetest.Start(f.test, func(ctx context.Context) error {
		return router.Run(ctx, self, started.config, router.Dependencies{ClientListener: listener})
	})
	return started
}

// readMetric returns the sum of the series of gulmora_router_<name>.
func (r *testRouter) readMetric(name string) int {
	families, err := r.node.Metrics.Gather()
	require.NoError(r.test, err)
	var sum float64
	for _, family := range families {
		if family.GetName() == "gulmora_router_"+name {
			for _, metric := range family.GetMetric() {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
		}
	}
	return int(sum)
}

func (r *testRouter) waitForMetric(name string, expected int) {
	r.test.Helper()
	waitUntil(r.test, fmt.Sprintf("%s is %d", name, expected), func() bool { return r.readMetric(name) == expected })
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func receiveValue[Value any](t *testing.T, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("timeout while waiting for a %T", value)
	}
	return value
}

func requireNoValue[Value any](t *testing.T, channel <-chan Value) {
	t.Helper()
	select {
	case value := <-channel:
		t.Fatalf("received an unexpected %T", value)
	case <-time.After(quietPeriod):
	}
}
