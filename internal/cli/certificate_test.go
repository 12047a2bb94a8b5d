package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func TestPersonalCredentialHasNoFleetDirectory(t *testing.T) {
	fleetDirectory, personalDirectory := t.TempDir(), t.TempDir()
	for _, arguments := range [][]string{
		{"init", "../../deploy/fleet.yaml", "--dir", fleetDirectory},
		{"certificate", "operator", "alice", personalDirectory, "--cluster", filepath.Join(fleetDirectory, clusterfile.Name)},
	} {
		require.Equal(t, exitSuccess, Execute(t.Context(), arguments, t.Output(), t.Output()))
	}
	personal, err := clusterfile.Load(filepath.Join(personalDirectory, clusterfile.Name))
	require.NoError(t, err)
	require.Empty(t, personal.FleetDirectory)
}

func TestSwitchWithJoinedWorkersNeedsControlNodesThatReplaceTheirKeys(t *testing.T) {
	registry := &controlv1.Registry{Members: []*controlv1.Member{{Name: "joined", KeySha256: []byte("key")}, {Name: "provisioned"}}}
	_, err := listJoinedWorkers(&controlv1.DesiredState{Registry: registry, ClusterVersion: core.ClusterVersion4}, pki.RotationSwitch)
	require.ErrorContains(t, err, "upgrade the control nodes first")
	names, err := listJoinedWorkers(&controlv1.DesiredState{Registry: registry, ClusterVersion: core.ClusterVersion5}, pki.RotationSwitch)
	require.NoError(t, err)
	require.Equal(t, []string{"joined"}, names)
}
