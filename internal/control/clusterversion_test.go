package control_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestClusterVersionRisesWithALargeState(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodetest.RunInMemory(t, func(t *testing.T, fleet *nodetest.Fleet) {
		c := &cluster{t: t, fleet: fleet, nodes: map[core.NodeName]*node.Node{}, stops: map[core.NodeName]func(){}}
		for index := range 3 {
			c.controls = append(c.controls, c.newNode(core.NodeName(fmt.Sprint("control-", index)), core.RoleControl))
		}
		founding, err := state.EncodeInitialSnapshot(c.controls)
		require.NoError(t, err)
		// Random keys do not compress. Concatenated messages merge.
		additions := &controlv1.Snapshot{StateMachineVersion: core.ClusterVersion4, DepartedKeys: [][]byte{make([]byte, 9<<20)}}
		_, _ = rand.Read(additions.DepartedKeys[0])
		founding, err = proto.MarshalOptions{}.MarshalAppend(founding, additions)
		require.NoError(t, err)
		for _, member := range c.controls {
			require.NoError(t, consensus.Bootstrap(c.nodes[member.Name].Config.DataDir, member.Name, c.controls, founding))
			c.startControl(member.Name)
		}
		c.operator = client.New(fleet.NewOperatorDialer(), c.controls)
		c.waitUntil("the cluster version rises", func() bool { return c.getStatus().GetClusterVersion() == core.LatestClusterVersion })
	})
}
