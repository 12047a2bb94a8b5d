package provision

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

func TestKeyFileIsInstalledUntilItIsImportedOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	fleet := newExampleFleet(t)
	_, key := apikey.Generate("old")
	require.NoError(t, apikey.Save(GetKeyFilePath(fleet.directory), key))
	custom := Node{
		Member:   core.Member{Name: "custom", Role: core.RoleRouter, Site: "east", Address: "custom:7400"},
		Settings: yamlfile.Settings{}.With("api_keys_file", "other.yaml").With("client_listen", ":443"),
	}
	require.NoError(t, UpdateNodes(fleet.directory, fleet.clusterPath, func(nodes []Node) []Node { return append(nodes, custom) }))
	refuseImport := func([]apikey.Key) error { return errors.New("unavailable") }
	require.ErrorContains(t, ImportKeyFile(fleet.directory, refuseImport), "other.yaml")
	require.NoError(t, fleet.removeNode(custom.Name))
	require.EqualError(t, ImportKeyFile(fleet.directory, refuseImport), "unavailable")
	routerCopy := GetKeyFilePath(GetNodeDirectory(fleet.directory, "east-router-1"))
	require.FileExists(t, routerCopy)

	imported := make(chan []apikey.Key, 4)
	var commands errgroup.Group
	for range cap(imported) {
		commands.Go(func() error {
			return ImportKeyFile(fleet.directory, func(keys []apikey.Key) error {
				imported <- keys
				return nil
			})
		})
	}
	require.NoError(t, commands.Wait())
	require.Len(t, imported, 1)
	require.Equal(t, []apikey.Key{key}, <-imported)
	require.NoError(t, fleet.addWorker("added"))
	require.NoFileExists(t, routerCopy)
}
