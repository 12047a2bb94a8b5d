package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// Initialize writes the fleet directory and its cluster file for the description at descriptionPath.
func Initialize(directory, descriptionPath string) (description Description, err error) {
	if _, err := os.Stat(directory); err != nil {
		if _, err := loadEditedDescription(descriptionPath); err != nil {
			return description, err
		}
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return description, err
		}
	}
	// The file is read under the lock, because it can be the directory's own provisioned.yaml.
	err = WithLock(directory, func() error {
		if description, err = loadEditedDescription(descriptionPath); err != nil {
			return err
		}
		clusterPath := filepath.Join(directory, clusterfile.Name)
		if previous, err := clusterfile.Load(clusterPath); err == nil {
			if err := description.checkKeepsNodes(previous.Nodes); err != nil {
				return fmt.Errorf("%s: %w", descriptionPath, err)
			}
		}
		return applyDescription(directory, clusterPath, description)
	})
	return description, err
}

func loadEditedDescription(path string) (description Description, err error) {
	if err := yamlfile.Load(path, &description); err != nil {
		return description, err
	}
	if err := description.checkDataDirectories(); err != nil {
		return description, fmt.Errorf("%s: %w", path, err)
	}
	return description, nil
}

// UpdateNodes applies update to the directory's list of nodes, and rewrites the cluster file at clusterPath.
func UpdateNodes(directory, clusterPath string, update func([]Node) []Node) error {
	return WithLock(directory, func() error {
		description, err := LoadDescription(directory)
		if err != nil {
			return err
		}
		// A stored description can have a shared data_dir, which must not block the removal of a node.
		hadSharedDirectory := description.checkDataDirectories() != nil
		nodeCount := len(description.Nodes)
		description.Nodes = update(description.Nodes)
		if err = description.Validate(); err == nil && (!hadSharedDirectory || len(description.Nodes) > nodeCount) {
			err = description.checkDataDirectories()
		}
		if err != nil {
			return err
		}
		return applyDescription(directory, clusterPath, description)
	})
}

func (d Description) indexMembers() map[core.NodeName]core.Member {
	members := make(map[core.NodeName]core.Member, len(d.Nodes))
	for _, entry := range d.Nodes {
		members[entry.Name] = entry.Member
	}
	return members
}

// checkKeepsNodes refuses the two changes that a node's restart cannot carry into the registry.
func (d Description) checkKeepsNodes(previous []clusterfile.Node) error {
	members := d.indexMembers()
	for _, node := range previous {
		if members[node.Name].Role != node.Role {
			return fmt.Errorf("the fleet has the %s %s, and this description does not: copy its entry from %s, or run `gulmora node remove %[2]s`; "+
				"if no node is installed yet, use a new --dir", node.Role, node.Name, descriptionFile)
		}
	}
	return nil
}

func applyDescription(directory, clusterPath string, description Description) error {
	if err := moveNodeDirectories(directory, description.indexMembers()); err != nil {
		return err
	}
	cluster, err := writeFleet(directory, description)
	if err != nil {
		return err
	}
	if previous, err := clusterfile.Load(clusterPath); err == nil {
		cluster.LabSocket, cluster.APIKey = previous.LabSocket, cmp.Or(cluster.APIKey, previous.APIKey)
		// Outside a lab, the operator adds this key to the cluster file.
		cluster.ClientIDAPIKey = cmp.Or(cluster.ClientIDAPIKey, previous.ClientIDAPIKey)
		cluster.RegionalAPIKeys = previous.RegionalAPIKeys
	}
	return cluster.Save(clusterPath)
}

// moveNodeDirectories leaves only members in nodes/, from which operators install.
// A removed node's directory is kept, and returns with the node, because it can
// hold the node's data or the operator's own files.
func moveNodeDirectories(directory string, members map[core.NodeName]core.Member) error {
	active, removed := filepath.Join(directory, nodesDirectory), filepath.Join(directory, removedDirectory)
	for _, identity := range listProvisionedNodes(active) {
		if _, isMember := members[identity.Name]; !isMember {
			target := filepath.Join(removed, string(identity.Name))
			if err := errors.Join(os.RemoveAll(target), os.MkdirAll(removed, 0o700), os.Rename(GetNodeDirectory(directory, identity.Name), target)); err != nil {
				return err
			}
		}
	}
	for _, identity := range listProvisionedNodes(removed) {
		if identity.HasSameHolder(pki.IdentityOf(members[identity.Name])) {
			if err := restoreNodeDirectory(directory, identity.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// restoreNodeDirectory discards a certificate of the fleet's authority, which may have been replaced since.
func restoreNodeDirectory(directory string, name core.NodeName) error {
	authority, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	target := GetNodeDirectory(directory, name)
	if err := os.Rename(filepath.Join(directory, removedDirectory, string(name)), target); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	files := pki.FilesIn(filepath.Join(target, tlsDirectory))
	if isReplaceable := authority.CheckReplaceable(files) == nil; !isReplaceable {
		return nil
	}
	if err := os.RemoveAll(files.Key); err != nil {
		return err
	}
	return os.RemoveAll(files.Certificate)
}

// listProvisionedNodes ignores the entries of parent that have no certificate with their own name.
func listProvisionedNodes(parent string) (identities []pki.Identity) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		identity, err := pki.ReadIdentity(pki.FilesIn(filepath.Join(parent, entry.Name(), tlsDirectory)))
		if err == nil && string(identity.Name) == entry.Name() {
			identities = append(identities, identity)
		}
	}
	return identities
}
