package consensus

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const testTimeout = time.Minute

func TestGroupReplicatesAndRecoversOverTLS(t *testing.T) {
	nodetest.RunInMemory(t, func(t *testing.T, fleet *nodetest.Fleet) {
		var hosts []*node.Node
		client := Client{Dialer: fleet.NewOperatorDialer()}
		for _, name := range []core.NodeName{"a", "b", "c"} {
			host, member := fleet.NewNode(name, core.RoleControl, "site")
			hosts, client.Controls = append(hosts, host), append(client.Controls, member)
		}
		var groups []*Group
		var stopFunctions []func()
		for _, host := range hosts {
			require.NoError(t, Bootstrap(host.Config.DataDir, host.Config.Name, client.Controls, encodeInitialState(t, client.Controls)))
			group, err := Open(host, DefaultConfig(), &listApplication{}, nil)
			require.NoError(t, err)
			require.ErrorContains(t, group.CheckReady(), "polling")
			stopServer, stopGroup := nodetest.Start(t, host.Serve), nodetest.Start(t, group.Run)
			groups, stopFunctions = append(groups, group), append(stopFunctions, func() { stopGroup(); stopServer() })
		}
		require.Eventually(t, func() bool {
			return slices.ContainsFunc(groups, func(group *Group) bool {
				var err error
				return group.Do(t.Context(), func() { _, err = group.replica.Propose([]byte("x")) }) == nil && err == nil
			})
		}, testTimeout, TickInterval)
		waitForValues(t, groups[2], "x")

		_, err := client.Override(t.Context(), nil)
		require.ErrorContains(t, err, "the quorum is not lost")
		worker, _ := fleet.NewNode("worker", core.RoleWorker, "site")
		_, _, err = Client{Dialer: worker.Dialer, Controls: client.Controls}.CreateBackup(t.Context())
		require.ErrorContains(t, err, "permission_denied")

		stopFunctions[0]()
		stopFunctions[1]()
		require.ErrorIs(t, groups[0].Do(t.Context(), func() {}), ErrStopped)
		require.Eventually(t, func() bool { return groups[2].GetStatus().Leader == "" }, testTimeout, TickInterval)
		leader, err := client.Override(t.Context(), nil)
		require.NoError(t, err)
		require.EqualValues(t, "c", leader)
		waitForValues(t, groups[2], "x", recoveryValue)
	})
}

func waitForValues(t *testing.T, group *Group, expected ...string) {
	t.Helper()
	require.Eventually(t, func() (isEqual bool) {
		err := group.Do(t.Context(), func() { isEqual = slices.Equal(expected, getApplication(group.replica).Values) })
		return err == nil && isEqual
	}, testTimeout, TickInterval)
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	nodetest.RunInMemory(t, func(t *testing.T, fleet *nodetest.Fleet) {
		sender, _ := fleet.NewNode("sender", core.RoleControl, "site")
		receiver, receiverMember := fleet.NewNode("receiver", core.RoleControl, "site")
		accepted := make(chan struct{}, 16)
		receiver.Server.HandleProtocol(protocolName, []core.Role{core.RoleControl}, func(_ context.Context, connection *transport.Conn) {
			accepted <- struct{}{}
			_, _ = io.Copy(io.Discard, connection)
		})
		nodetest.Start(t, receiver.Serve)

		links := &network{config: DefaultConfig(), dialer: sender.Dialer, logger: slog.New(slog.DiscardHandler), queues: map[core.Member]chan Message{}}
		t.Cleanup(links.links.Wait)
		links.send(t.Context(), receiverMember, Message{Poll: &consensusv1.Poll{}})
		require.Eventually(t, func() bool { return len(accepted) >= 2 }, testTimeout, TickInterval)
	})
}
