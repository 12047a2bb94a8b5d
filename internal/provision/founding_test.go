package provision

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// readFiles returns the content of every file below directory, by relative path.
func readFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, path))
		contents[path] = string(content)
		return err
	}))
	return contents
}

// writeEditedExample returns the path of the example description, with the first occurrence of oldText replaced.
func writeEditedExample(t *testing.T, oldText, newText string) string {
	example, err := os.ReadFile(examplePath)
	require.NoError(t, err)
	require.Contains(t, string(example), oldText)
	path := filepath.Join(t.TempDir(), "fleet.yaml")
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(example), oldText, newText, 1)), 0o600))
	return path
}

func TestInitializeWithoutStoredDescriptionFoundsNoSecondFleet(t *testing.T) {
	fleet := newExampleFleet(t)
	require.NoError(t, IssueOperator(fleet.loadCluster(t), pki.Identity{Name: "operator-2", Role: core.RoleOperator}, filepath.Join(fleet.directory, operatorDirectory)))
	for _, seed := range listMatches(fleet.directory, "nodes/*/data") {
		require.NoError(t, os.RemoveAll(seed))
	}
	installed, descriptionPath := readFiles(t, fleet.directory), filepath.Join(fleet.directory, descriptionFile)
	require.NoError(t, os.Remove(descriptionPath))
	_, err := Initialize(fleet.directory, examplePath)
	require.NoError(t, err)
	require.Equal(t, installed, readFiles(t, fleet.directory))

	require.NoError(t, os.Remove(descriptionPath))
	require.NoError(t, os.Remove(fleet.clusterPath))
	_, err = Initialize(fleet.directory, examplePath)
	require.ErrorContains(t, err, "copy its description to "+descriptionPath)
	require.NoError(t, os.WriteFile(descriptionPath, []byte(installed[descriptionFile]), 0o600))
	_, err = Initialize(fleet.directory, descriptionPath)
	require.NoError(t, err)
	require.Equal(t, installed, readFiles(t, fleet.directory))
}

func TestFailedFirstInitializeCanBeRepeated(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "fleet [1]")
	obstacle := filepath.Join(GetNodeDirectory(directory, "west-worker-1"), tlsDirectory, "ca.crt")
	require.NoError(t, os.MkdirAll(obstacle, 0o700))
	_, err := Initialize(directory, writeEditedExample(t, "name: north-control", "name: misspelled"))
	require.ErrorContains(t, err, "west-worker-1")
	require.FileExists(t, filepath.Join(directory, foundingMarkerFile))
	firstState := readFiles(t, directory)["nodes/east-control/data/raft.db"]
	require.Contains(t, firstState, "misspelled")

	require.NoError(t, os.Remove(obstacle))
	_, err = Initialize(directory, examplePath)
	require.NoError(t, err)
	files := readFiles(t, directory)
	require.NotContains(t, files, foundingMarkerFile)
	require.NotContains(t, files, "removed/misspelled/data/raft.db")
	for _, name := range []string{"east", "west", "north"} {
		require.True(t, strings.Contains(files["nodes/"+name+"-control/data/raft.db"], "north-control"), name)
	}
}

func TestCopyOfFleetDirectoryRefersToItself(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("fleet.yaml", []byte("nodes: [{name: c, role: control, site: s, address: 'c:1'}]"), 0o600))
	_, err := Initialize("fleet", "fleet.yaml")
	require.NoError(t, err)
	fleet := exampleFleet{clusterPath: "fleet/cluster.json"}
	fleet.directory = fleet.loadCluster(t).FleetDirectory
	require.NoError(t, fleet.removeNode("absent"))
	stored := readFiles(t, "fleet")[clusterfile.Name]
	require.Contains(t, stored, `"fleet_directory": "."`)

	withAbsolutePaths := strings.NewReplacer(`"."`, `"`+fleet.directory+`"`, `"operator/`, `"`+fleet.directory+"/operator/").Replace(stored)
	for _, content := range []string{stored, withAbsolutePaths} {
		copyDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(copyDirectory, os.DirFS("fleet")))
		copied := exampleFleet{copyDirectory, filepath.Join(copyDirectory, clusterfile.Name)}
		require.NoError(t, os.WriteFile(copied.clusterPath, []byte(content), 0o600))
		require.Equal(t, copyDirectory, copied.loadCluster(t).FleetDirectory)
		require.Equal(t, pki.FilesIn(filepath.Join(copyDirectory, operatorDirectory)), copied.loadCluster(t).Operator)
	}
}

func TestNodesOfOneHostCannotShareADataDirectory(t *testing.T) {
	fleet := newExampleFleet(t)
	const original, shared = `east-worker-1.example.com:7400"`, `:7500", data_dir: /var/lib/gulmora/east-origin/`
	_, err := Initialize(fleet.directory, writeEditedExample(t, original, "East-Origin.example.com"+shared))
	require.ErrorContains(t, err, "nodes east-origin and east-worker-1 both have data_dir")
	_, err = Initialize(fleet.directory, writeEditedExample(t, original, "other.example.com"+shared))
	require.NoError(t, err)
	added := Node{Member: core.Member{Name: "added", Role: core.RoleOrigin, Site: "east", Address: "other.example.com:1"}, DataDir: "/var/lib/gulmora/east-origin"}
	err = UpdateNodes(fleet.directory, fleet.clusterPath, func(nodes []Node) []Node { return append(nodes, added) })
	require.ErrorContains(t, err, "nodes east-worker-1 and added both have data_dir")
}
