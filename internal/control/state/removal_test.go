package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestRemovalByDigestIsAuditedUnlessTheDigestIsRegistered(t *testing.T) {
	m := newMachine(t)
	m.setClusterVersion(core.ClusterVersion4)
	require.Error(t, m.execute("remove_version {digest: %s}", formatDigest("unregistered")))

	m.setClusterVersion(core.ClusterVersion5)
	require.ErrorContains(t, m.execute("remove_version {digest: %s}", formatDigest("v1")), `is registered as "v1"`)
	require.NoError(t, m.execute("remove_version {digest: %s}", formatDigest("unregistered")))
	change := m.ListChanges()[len(m.ListChanges())-1]
	require.Regexp(t, "^remove_version digest=[0-9a-f]{12}$", change.GetOperation()+" "+change.GetArguments())
}

func TestNameKeepsItsContentAfterItsTombstoneIsDropped(t *testing.T) {
	m := newMachine(t)
	require.NoError(t, m.execute(`remove_version {name: "v1"}`))
	encoded, err := m.EncodeSnapshot()
	require.NoError(t, err)
	filler := slices.Repeat([]*controlv1.RemovedVersion{{Version: &controlv1.Version{Name: "other"}}}, 8191)
	appended, err := proto.Marshal(&controlv1.Snapshot{DesiredState: &controlv1.DesiredState{Registry: &controlv1.Registry{RemovedVersions: filler}}})
	require.NoError(t, err)
	m.State, err = state.DecodeSnapshot(append(encoded, appended...))
	require.NoError(t, err)

	require.NoError(t, m.execute(`remove_version {name: "v2"}`))
	require.Equal(t, "other", m.GetDesiredState().GetRegistry().GetRemovedVersions()[0].GetVersion().GetName())
	require.ErrorContains(t, m.execute(`register_version {version {name: "v1" digest: %s}}`, formatDigest("v3")), "a name never changes its content")
	require.NoError(t, m.execute("register_version {%s}", formatVersion("v1")))
}
