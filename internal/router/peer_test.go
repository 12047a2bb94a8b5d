package router_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/dispatch"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// peerFault is what an unresponsivePeer does after its first request.
type peerFault string

const (
	peerStopsReading peerFault = "stops reading"
	peerAnswersPings peerFault = "answers only pings"
	// peerSendsHeartbeats looks like a peer behind a long queue, not a dead one.
	peerSendsHeartbeats peerFault = "sends heartbeats"
)

// unresponsivePeer is another site's router that offers many slots, and answers
// nothing after its first request. Its link stays open.
type unresponsivePeer struct {
	fault           peerFault
	testEnded       <-chan struct{}
	session         atomic.Pointer[streamlink.Session]
	requestCount    atomic.Int64
	hasIgnoredProbe atomic.Bool
}

func (f *testFleet) addUnresponsivePeer(site core.SiteName, fault peerFault) *unresponsivePeer {
	peer := &unresponsivePeer{fault: fault, testEnded: f.test.Context().Done()}
	self, member := f.nodes.NewNode(f.newNodeName(site, core.RoleRouter), core.RoleRouter, site)
	self.Server.HandleProtocol(dispatch.SpillProtocol, []core.Role{core.RoleRouter}, func(ctx context.Context, conn *transport.Conn) {
		session := streamlink.NewSession(conn)
		peer.session.Store(session)
		_ = session.Run(ctx, peer)
	})
	nodetest.Start(f.test, self.Serve)
	f.control.AddMember(member)
	return peer
}

func (p *unresponsivePeer) HandleStart(streamlink.StreamID, *workerv1.Request) {
	p.requestCount.Add(1)
	switch p.fault {
	case peerSendsHeartbeats:
		p.session.Load().SetLoad(1)
	case peerStopsReading:
		<-p.testEnded
	}
}

func (*unresponsivePeer) HandleCancel(streamlink.StreamID) {}

func (p *unresponsivePeer) HandleState([]byte) error {
	if p.requestCount.Load() == 0 {
		offer := &routerv1.VersionCapacity{Digest: routertest.NewVersion("v1").GetDigest(), SpareSlots: 1 << 40}
		p.session.Load().SendState(&routerv1.Capacity{AnswersProbe: true, ClusterVersion: core.LatestClusterVersion, Versions: []*routerv1.VersionCapacity{offer}})
	} else {
		p.hasIgnoredProbe.Store(true)
	}
	return nil
}

func TestRequestLeavesSilentSiteWithoutTryingItsOtherRouter(t *testing.T) {
	for _, fault := range []peerFault{peerStopsReading, peerAnswersPings} {
		t.Run(string(fault), func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				first, second := fleet.addUnresponsivePeer("north", fault), fleet.addUnresponsivePeer("north", fault)
				east := fleet.addRouter("east")
				fleet.addWorker("west", 1)
				fleet.addRouter("west")
				east.waitForMetric("connected_peers", 3)
				east.waitForMetric("spill_targets", 3)

				stream, response := fleet.openStream(east)
				response.requireLabel("1", "v1", "west")
				finishStream(stream, response)
				require.EqualValues(t, 1, first.requestCount.Load()+second.requestCount.Load())
			})
		})
	}
}

func TestCongestedLinkGetsNoMoreRequests(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		congested := fleet.addUnresponsivePeer("north", peerSendsHeartbeats)
		east := fleet.addRouter("east")
		east.startChat(streamedChat)
		waitUntil(t, "the peer has ignored a probe", congested.hasIgnoredProbe.Load)
		east.waitForMetric("spill_targets", 0)
		east.startChat(streamedChat)
		east.waitForMetric("queued_requests", 1)
		time.Sleep(quietPeriod)
		require.EqualValues(t, 1, congested.requestCount.Load())
	})
}

func TestSpilledRequestMakesOneHopAtMost(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		var serving []*testRouter
		for _, site := range []core.SiteName{"north", "west"} {
			fleet.addWorker(site, 1)
			serving = append(serving, fleet.addRouter(site))
		}
		for _, other := range serving {
			other.waitForMetric("spill_targets", 1)
		}
		pending := fleet.addRouter("east").startChat(streamedChat)
		fleet.receiveStream().Fail(workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY)
		sendGreeting(fleet.receiveStream())
		receiveValue(t, pending).requireGreeting()
		for _, other := range serving {
			require.Zero(t, other.readMetric("spills_total"))
		}
	})
}

func TestRequestSpillsAfterAWorkerRefusesItLate(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		remoteWorker := fleet.addWorker("west", 100)
		fleet.addRouter("west")
		east := fleet.addRouter("east", func(config *router.Config) { config.Routing.QueueTimeout = 3 * time.Second })
		east.waitForMetric("spill_targets", 1)

		pending := east.startChat(unstreamedChat)
		refused := fleet.receiveStream()
		time.Sleep(east.config.Routing.QueueTimeout)
		refused.Worker.SetLoad(1)
		refused.Fail(workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY)

		spilled := fleet.receiveStream()
		require.Same(t, remoteWorker, spilled.Worker)
		sendGreeting(spilled)
		receiveValue(t, pending).requireGreeting()
	})
}

func (*unresponsivePeer) HandleSuspects(*workerv1.SuspectUpdates) {}
