package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

const examplePath = "../../deploy/fleet.yaml"

// exampleFleet is a fleet directory that was written from examplePath.
type exampleFleet struct{ directory, clusterPath string }

func newExampleFleet(t *testing.T) exampleFleet {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "fleet")
	_, err := Initialize(directory, examplePath)
	require.NoError(t, err)
	return exampleFleet{directory, filepath.Join(directory, clusterfile.Name)}
}

func (f exampleFleet) addWorker(name core.NodeName) error {
	entry := Node{Member: core.Member{Name: name, Role: core.RoleWorker, Site: "east", Address: string(name) + ":7400", SlotCount: 1}}
	return UpdateNodes(f.directory, f.clusterPath, func(nodes []Node) []Node { return append(nodes, entry) })
}

func (f exampleFleet) removeNode(name core.NodeName) error {
	return UpdateNodes(f.directory, f.clusterPath, func(nodes []Node) []Node {
		return slices.DeleteFunc(nodes, func(entry Node) bool { return entry.Name == name })
	})
}

func (f exampleFleet) loadCluster(t *testing.T) *clusterfile.File {
	cluster, err := clusterfile.Load(f.clusterPath)
	require.NoError(t, err)
	return cluster
}

func TestConcurrentCommandsLoseNoChange(t *testing.T) {
	slowtest.SkipIfShort(t)
	fleet := newExampleFleet(t)
	const addedCount = 50
	initial := fleet.loadCluster(t)
	var commands errgroup.Group
	for index := range addedCount {
		commands.Go(func() error { return fleet.addWorker(core.NodeName(fmt.Sprint("added-", index))) })
	}
	for range 2 {
		commands.Go(func() error { return RenewCertificates(fleet.directory) })
		commands.Go(func() error { return RotateAuthority(fleet.directory, pki.RotationPrepare) })
		commands.Go(func() error {
			_, err := Initialize(fleet.directory, filepath.Join(fleet.directory, descriptionFile))
			return err
		})
	}
	commands.Go(func() error { return fleet.removeNode("east-worker-2") })
	require.NoError(t, commands.Wait())

	description, err := LoadDescription(fleet.directory)
	require.NoError(t, err)
	require.Len(t, description.Nodes, len(initial.Nodes)+addedCount-1)
	require.Len(t, fleet.loadCluster(t).Nodes, len(description.Nodes))
	authority, err := loadAuthority(fleet.directory)
	require.NoError(t, err)
	for _, member := range description.listMembers() {
		holder := getNodeHolder(fleet.directory, member)
		require.True(t, holder.hasCertificate(), member.Name)
		bundle, err := os.ReadFile(pki.FilesIn(holder.directory).CA)
		require.NoError(t, err)
		require.Equal(t, authority.GetBundle(), bundle, member.Name)
	}
}

func TestInitializeRefusesToDropANodeOrChangeItsRole(t *testing.T) {
	fleet := newExampleFleet(t)
	example, err := os.ReadFile(examplePath)
	require.NoError(t, err)
	editedPath := filepath.Join(t.TempDir(), "fleet.yaml")
	require.NoError(t, os.WriteFile(editedPath, []byte(strings.Replace(string(example), "role: origin", "role: control", 1)), 0o600))
	_, err = Initialize(fleet.directory, editedPath)
	require.ErrorContains(t, err, "gulmora node remove east-origin")

	require.NoError(t, fleet.addWorker("added"))
	_, err = Initialize(fleet.directory, examplePath)
	require.ErrorContains(t, err, "gulmora node remove added")
	require.FileExists(t, GetConfigPath(fleet.directory, "added"))
}

func TestInitializeWritesNothingPastALimit(t *testing.T) {
	const control = "worker: {engine: {type: fake}}\nnodes:\n- {name: c, role: control, site: s, address: 'c:1'}\n"
	var origins strings.Builder
	for index := range state.MaxMemberCount {
		fmt.Fprintf(&origins, "- {name: o%d, role: origin, site: s, address: 'o%[1]d:1'}\n", index)
	}
	for _, nodes := range []string{origins.String(), "- {name: w, role: worker, site: s, address: 'w:1', slots: 99999999}"} {
		path, directory := filepath.Join(t.TempDir(), "fleet.yaml"), filepath.Join(t.TempDir(), "fleet")
		require.NoError(t, os.WriteFile(path, []byte(control+nodes), 0o600))
		_, err := Initialize(directory, path)
		require.ErrorContains(t, err, "above the limit")
		require.NoDirExists(t, directory)
	}
}

func TestRemovedNodeLeavesTheInstallListAndKeepsItsFiles(t *testing.T) {
	slowtest.SkipIfShort(t)
	fleet := newExampleFleet(t)
	require.NoError(t, fleet.addWorker("added"))
	ownFile := filepath.Join(GetNodeDirectory(fleet.directory, "added"), "notes")
	require.NoError(t, os.WriteFile(ownFile, nil, 0o600))
	for range 2 {
		require.NoError(t, fleet.removeNode("added"))
		require.NoError(t, RenewCertificates(fleet.directory))
		require.NoDirExists(t, GetNodeDirectory(fleet.directory, "added"))
		require.NoError(t, fleet.addWorker("added"))
		require.FileExists(t, ownFile)
	}
}

func TestPersonalCredentialHasNoSecretOfTheFleet(t *testing.T) {
	fleet := newExampleFleet(t)
	cluster, outputDirectory := fleet.loadCluster(t), t.TempDir()
	cluster.ClientIDAPIKey, cluster.LabSocket = "secret", "lab.sock"
	identity := pki.Identity{Name: "ci", Role: core.RoleReleaser}
	require.NoError(t, IssueOperator(cluster, identity, outputDirectory))
	personal, err := clusterfile.Load(filepath.Join(outputDirectory, clusterfile.Name))
	require.NoError(t, err)
	require.Equal(t, &clusterfile.File{FormatVersion: clusterfile.FormatVersion, Operator: pki.FilesIn(outputDirectory), Nodes: cluster.Nodes}, personal)
	entries, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 4)

	require.ErrorContains(t, IssueOperator(cluster, identity, fleet.directory), "belongs to a fleet directory")
	require.NotEmpty(t, fleet.loadCluster(t).APIKey)
}

func TestUpdateKeepsTheOperatorsClientIDKey(t *testing.T) {
	fleet := newExampleFleet(t)
	cluster := fleet.loadCluster(t)
	cluster.ClientIDAPIKey = "gm-secret"
	require.NoError(t, cluster.Save(fleet.clusterPath))
	require.NoError(t, fleet.addWorker("added"))
	require.Equal(t, "gm-secret", fleet.loadCluster(t).ClientIDAPIKey)
}
