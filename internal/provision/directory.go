// Package provision writes the fleet directory, from which an operator installs
// nodes and runs commands:
//
//	cluster.json          how commands reach the fleet
//	provisioned.yaml      the Description from which the rest was written
//	.founding             only until the first Provision is complete
//	api-keys.yaml         only until they are imported: digests of the clients' API keys
//	authority/            the certificate authority
//	operator/             the operator credential
//	nodes/NAME/           config.yaml, tls/, and data/, which holds a founding control node's first state
//	removed/NAME/         what nodes/NAME/ held when the node was removed
//	restarting/           the ephemeral workers that `node update` has stopped, and not seen again
//
// Every function that writes the directory holds its lock, so commands can run concurrently.
package provision

import (
	"fmt"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// ConfigFile is the name of the configuration file in a node's directory.
const ConfigFile = "config.yaml"

const (
	descriptionFile    = "provisioned.yaml"
	authorityDirectory = clusterfile.AuthorityDirectory
	operatorDirectory  = "operator"
	tlsDirectory       = "tls"
	lockFile           = ".lock"
	nodesDirectory     = "nodes"
	removedDirectory   = "removed"
	seedDirectory      = "data"
)

// LoadDescription returns the Description that Provision last wrote to directory.
func LoadDescription(directory string) (Description, error) {
	var stored Description
	if err := yamlfile.Load(filepath.Join(directory, descriptionFile), &stored); err != nil {
		return Description{}, fmt.Errorf("read the fleet directory that `gulmora init` wrote: %w", err)
	}
	return stored, nil
}

// GetNodeDirectory returns the directory with the files to install on a node.
func GetNodeDirectory(directory string, name core.NodeName) string {
	return filepath.Join(directory, nodesDirectory, string(name))
}

// GetRestartDirectory returns the directory of a rolling.EphemeralTracker.
func GetRestartDirectory(directory string) string { return filepath.Join(directory, "restarting") }

// GetConfigPath returns the path of a node's configuration file.
func GetConfigPath(directory string, name core.NodeName) string {
	return filepath.Join(GetNodeDirectory(directory, name), ConfigFile)
}

// WithLock calls run while no other process or goroutine writes directory.
func WithLock(directory string, run func() error) error {
	lock := flock.New(filepath.Join(directory, lockFile))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock %s: %w", directory, err)
	}
	defer lock.Close()
	return run()
}
