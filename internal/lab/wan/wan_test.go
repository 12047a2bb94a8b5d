package wan

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testNetwork has sites a, b and c, each with one machine of the same name. Connections start at a.
type testNetwork struct {
	*Network
	t         *testing.T
	directory string
}

func newTestNetwork(t *testing.T) *testNetwork {
	t.Helper()
	directory := t.TempDir()
	network, err := Create(directory, []Machine{{Name: "a", Site: "a", SourceIP: "127.0.0.1"}, {Name: "b", Site: "b"}, {Name: "c", Site: "c"}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	return &testNetwork{network, t, directory}
}

// connect returns both ends of a connection through a proxy that has its own mapping, as a proxy process does.
func (n *testNetwork) connect(destination core.NodeName) (client, server net.Conn) {
	t := n.t
	t.Helper()
	target, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer target.Close()
	listeners, err := Listen([]Route{{
		Listen: "127.0.0.1:0", SourceSite: "a", Target: target.Addr().String(), TargetSite: core.SiteName(destination), Destination: destination,
	}})
	require.NoError(t, err)
	mapped, err := Open(n.directory)
	require.NoError(t, err)
	nodetest.Start(t, func(ctx context.Context) error {
		defer mapped.Close()
		return mapped.Serve(ctx, listeners)
	})
	client, err = net.Dial("tcp", listeners[0].Addr().String())
	require.NoError(t, err)
	server, err = target.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func transfer(sender, receiver net.Conn, data []byte) ([]byte, error) {
	var group errgroup.Group
	received := make([]byte, len(data))
	group.Go(func() error { _, err := sender.Write(data); return err })
	group.Go(func() error { _, err := io.ReadFull(receiver, received); return err })
	return received, group.Wait()
}

// requireDuration checks that operation never takes less than 95% of expected,
// and that it can take less than 105%. A busy machine only adds time, so the
// upper bound applies to the minimum of several samples.
func requireDuration(t *testing.T, expected time.Duration, operation func() error) {
	t.Helper()
	var samples []time.Duration
	for range 20 {
		start := time.Now()
		require.NoError(t, operation())
		elapsed := time.Since(start)
		require.GreaterOrEqual(t, elapsed, expected*95/100)
		if elapsed <= expected*105/100 {
			return
		}
		samples = append(samples, elapsed)
	}
	t.Fatalf("durations %v all exceed %v by more than 5%%", samples, expected)
}

func requireNoData(t *testing.T, connection net.Conn) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, connection.SetReadDeadline(time.Time{}))
}

func TestBucketSchedulesExactlyItsRate(t *testing.T) {
	var limit bucket
	limit.setRate(1e6)
	start := clock.Instant(time.Hour)
	var end clock.Instant
	for range 1000 {
		end = limit.reserve(start, 3000)
	}
	require.Equal(t, 3*time.Second-burstDuration, end.Sub(start))
}

func TestDelayIsAccurateInEachDirection(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newTestNetwork(t)
	network.SetLinkDelay("a", "b", 125*time.Millisecond, 0)
	network.SetLinkDelay("b", "a", 250*time.Millisecond, 0)
	client, server := network.connect("b")
	requireDuration(t, 125*time.Millisecond, func() error { _, err := transfer(client, server, []byte{1}); return err })
	requireDuration(t, 250*time.Millisecond, func() error { _, err := transfer(server, client, []byte{1}); return err })
}

func TestCapsAreAccurateAndSharedBetweenProxies(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const rate = 2e6
	for name, testCase := range map[string]struct {
		configure    func(*Network)
		destinations []core.NodeName
		isDownload   bool
	}{
		"link":            {func(n *Network) { n.SetLinkBandwidth("a", "b", rate) }, []core.NodeName{"b", "b", "b", "b"}, false},
		"one connection":  {func(n *Network) { n.SetLinkBandwidth("b", "a", rate) }, []core.NodeName{"b"}, true},
		"site egress":     {func(n *Network) { n.SetSiteBandwidth("a", 0, rate) }, []core.NodeName{"b", "c"}, false},
		"site ingress":    {func(n *Network) { n.SetSiteBandwidth("a", rate, 0) }, []core.NodeName{"b", "c"}, true},
		"machine egress":  {func(n *Network) { n.SetMachineBandwidth("a", 0, rate) }, []core.NodeName{"b", "c"}, false},
		"machine ingress": {func(n *Network) { n.SetMachineBandwidth("b", rate, 0) }, []core.NodeName{"b", "b"}, false},
		"caps in series": {func(n *Network) {
			n.SetSiteBandwidth("a", rate, rate)
			n.SetSiteBandwidth("b", rate, rate)
			n.SetLinkBandwidth("a", "b", 2*rate)
		}, []core.NodeName{"b"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			testCase.configure(network.Network)
			data := make([]byte, rate/len(testCase.destinations))
			var transfers []func() error
			for _, destination := range testCase.destinations {
				sender, receiver := network.connect(destination)
				if testCase.isDownload {
					sender, receiver = receiver, sender
				}
				transfers = append(transfers, func() error { _, err := transfer(sender, receiver, data); return err })
			}
			requireDuration(t, time.Second, func() error {
				var group errgroup.Group
				for _, run := range transfers {
					group.Go(run)
				}
				return group.Wait()
			})
		})
	}
}

func TestWindowLimitsThroughput(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newTestNetwork(t)
	network.SetLinkDelay("a", "b", 100*time.Millisecond, 0)
	network.SetLinkDelay("b", "a", 100*time.Millisecond, 0)
	network.SetWindow(units.MB)
	client, server := network.connect("b")
	start := time.Now()
	_, err := transfer(client, server, make([]byte, 4*units.MB))
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), 700*time.Millisecond, "four windows need three and a half round trips")
}

func TestJitterKeepsDataInOrderAndCountsIt(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	network.SetLinkDelay("a", "b", time.Millisecond, 30*time.Millisecond)
	client, server := network.connect("b")
	expected := make([]byte, 5*units.MB)
	_, _ = rand.Read(expected)
	received, err := transfer(client, server, expected)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
	require.Equal(t, 5*units.MB, network.GetLinkBytes("a", "b"))
	require.Zero(t, network.GetLinkBytes("b", "a"))
	sentSize, receivedSize := network.GetWideAreaBytes("a")
	require.Equal(t, 5*units.MB, sentSize)
	require.Zero(t, receivedSize)
}

func TestOneWayPartitionHoldsDataUntilHealed(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	client, server := network.connect("b")
	network.SetLinkBlocked("a", "b", true)
	_, err := client.Write([]byte("held"))
	require.NoError(t, err)
	received, err := transfer(server, client, []byte("reverse"))
	require.NoError(t, err)
	require.Equal(t, "reverse", string(received))
	require.NoError(t, client.Close())
	requireNoData(t, server)

	network.SetLinkBlocked("a", "b", false)
	received, err = io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "held", string(received))
}

func TestBlockedMachineHidesItsCrash(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	client, server := network.connect("b")
	network.SetMachineBlocked("b", true)
	require.NoError(t, server.Close())
	requireNoData(t, client)
	network.SetMachineBlocked("b", false)
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestResetEndsOnlyThatMachinesConnections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	client, server := network.connect("b")
	otherClient, otherServer := network.connect("c")
	_, err := transfer(client, server, []byte{1})
	require.NoError(t, err)
	network.ResetConnections("b")
	for _, connection := range []net.Conn{client, server} {
		_, err := connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
	}
	_, err = transfer(otherClient, otherServer, []byte{1})
	require.NoError(t, err)
}

func TestCorruptionChangesOneSegment(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	client, server := network.connect("b")
	network.CorruptSegments("a", 1)
	for _, expected := range [][]byte{{0, 0xff, 0}, {0, 0, 0}} {
		received, err := transfer(client, server, make([]byte, 3))
		require.NoError(t, err)
		require.Equal(t, expected, received)
	}
}
