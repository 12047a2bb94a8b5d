package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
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
