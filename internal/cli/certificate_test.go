package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func TestPersonalCredentialHasNoFleetDirectory(t *testing.T) {
	slowtest.SkipIfShort(t)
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
