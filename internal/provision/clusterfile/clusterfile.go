// Package clusterfile reads and writes cluster.json, which tells operator
// commands and clients how to reach a fleet.
package clusterfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	// FormatVersion is the version of the file's format.
	FormatVersion = 1
	// Name is the file's name in a fleet or lab directory.
	Name = "cluster.json"
	// AuthorityDirectory is the subdirectory that only a fleet directory has.
	AuthorityDirectory = "authority"
)

// File is the content of cluster.json. Relative paths start at the file's directory.
type File struct {
	FormatVersion int `json:"format_version"`
	// APIKey is the secret of the fleet's first API key. A personal credential has none.
	APIKey string `json:"api_key,omitempty"`
	// ClientIDAPIKey is the secret of a lab cluster's second API key, which requires client IDs.
	ClientIDAPIKey string `json:"client_id_api_key,omitempty"`
	// RegionalAPIKeys has the secret of a lab cluster's API key for each region.
	RegionalAPIKeys map[core.RegionName]string `json:"regional_api_keys,omitempty"`
	// FleetDirectory holds the certificate authority and the nodes' files. A personal credential has none.
	FleetDirectory string `json:"fleet_directory,omitempty"`
	// Operator is the operator credential.
	Operator pki.Files `json:"operator"`
	// LabSocket is where the supervisor of a lab cluster takes `lab fault` commands.
	LabSocket string `json:"lab_socket,omitempty"`
	// AddressMapFile is that of transport.NetworkConfig. It puts the operator of a lab cluster inside a site.
	AddressMapFile string `json:"address_map_file,omitempty"`
	Nodes          []Node `json:"nodes"`
}

// Node is one node as the operator reaches it.
type Node struct {
	core.Member
	DataDir string `json:"data_dir"`
	// URL is a router's client address. For other roles it equals AdminURL.
	URL string `json:"url,omitempty"`
	// AdminURL serves /healthz, /readyz and /metrics.
	AdminURL string `json:"admin_url,omitempty"`
}

// Load reads the file at path, and makes its paths absolute.
func Load(path string) (*File, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	var file File
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := core.CheckFormatVersion(file.FormatVersion, FormatVersion); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// Cluster version 4 stored absolute paths after some commands. In a copy of the fleet directory, they name the original.
	if _, err := os.Stat(filepath.Join(filepath.Dir(path), AuthorityDirectory)); err == nil && filepath.IsAbs(file.FleetDirectory) {
		original := file.FleetDirectory
		for _, storedPath := range file.getPaths() {
			if relativePath, err := filepath.Rel(original, *storedPath); err == nil && filepath.IsLocal(relativePath) {
				*storedPath = relativePath
			}
		}
	}
	return &file, core.ResolvePaths(path, file.getPaths()...)
}

func (f *File) getPaths() []*string {
	return append(f.Operator.GetPaths(), &f.FleetDirectory, &f.AddressMapFile)
}

// Save atomically writes the file, readable by its owner only. It stores paths
// relative to the file, so that the whole directory can move.
func (f *File) Save(path string) error {
	stored := *f
	stored.FormatVersion = FormatVersion
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	for _, storedPath := range stored.getPaths() {
		if *storedPath == "" {
			continue
		}
		if *storedPath, err = filepath.Abs(*storedPath); err == nil {
			*storedPath, err = filepath.Rel(directory, *storedPath)
		}
		if err != nil {
			return err
		}
	}
	content, err := json.MarshalIndent(stored, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o600)
}

// NodesWithRole returns the nodes that have role, in file order.
func (f *File) NodesWithRole(role core.Role) []Node {
	var nodes []Node
	for _, node := range f.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// MembersWithRole returns the registry entries of NodesWithRole.
func (f *File) MembersWithRole(role core.Role) []core.Member {
	var members []core.Member
	for _, node := range f.NodesWithRole(role) {
		members = append(members, node.Member)
	}
	return members
}

// NewDialer returns a dialer that has the operator credential.
func (f *File) NewDialer() (*transport.Dialer, error) {
	credentials, err := pki.Load(f.Operator)
	if err != nil {
		return nil, fmt.Errorf("operator credential: %w", err)
	}
	return transport.NewDialer(credentials, transport.NetworkConfig{AddressMapFile: f.AddressMapFile})
}
