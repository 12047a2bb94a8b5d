package control_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

func TestWatchAndRenewalSendDeltasOnlyToARouterThatReadsThem(t *testing.T) {
	for _, version := range []uint32{core.ClusterVersion5, core.ClusterVersion6} {
		t.Run(fmt.Sprint("cluster version ", version), func(t *testing.T) { checkRegistryForm(t, version) })
	}
}

func checkRegistryForm(t *testing.T, version uint32) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.getStatus()
		dialer := c.nodes["router"].Dialer
		watch, err := controlv1connect.NewNodeServiceClient(dialer.HTTPClient(c.controls[0])).Watch(t.Context(),
			connect.NewRequest(&controlv1.WatchRequest{Binary: &controlv1.Binary{ClusterVersion: version}}))
		require.NoError(t, err)
		defer watch.Close()
		require.True(t, watch.Receive(), watch.Err())
		base := watch.Msg().GetDesiredState().GetRegistry()

		require.NoError(t, c.operator.RemoveNode(t.Context(), "worker"))
		expected, err := c.operator.GetLatestDesiredState(t.Context())
		require.NoError(t, err)
		for watch.Msg().GetDesiredState().GetLogIndex() < expected.GetRegistry().GetLogIndex() {
			require.True(t, watch.Receive(), watch.Err())
		}
		renewal, err := client.New(dialer, c.controls).Renew(t.Context(), &controlv1.RenewRequest{
			Renewal: &controlv1.Renewal{Incarnation: 1, ClusterVersion: version}, RegistryIndex: base.GetLogIndex(),
		})
		require.NoError(t, err)
		for _, received := range []*controlv1.DesiredState{watch.Msg().GetDesiredState(), renewal.GetDesiredState()} {
			require.Equal(t, version == core.ClusterVersion5, received.GetRegistry() != nil)
			require.NoError(t, registrydelta.Expand(received, base))
			require.True(t, proto.Equal(expected.GetRegistry(), received.GetRegistry()))
		}
	})
}

func TestNodeBelowTheOldestClusterVersionGetsNoState(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *cluster) {
		c.getStatus()
		watch, err := controlv1connect.NewNodeServiceClient(c.nodes["worker"].Dialer.HTTPClient(c.controls[0])).Watch(t.Context(),
			connect.NewRequest(&controlv1.WatchRequest{Binary: &controlv1.Binary{ClusterVersion: core.ClusterVersion4}}))
		require.NoError(t, err)
		defer watch.Close()
		require.False(t, watch.Receive())
		require.ErrorContains(t, watch.Err(), "worker runs a binary below cluster version 5")
	})
}
