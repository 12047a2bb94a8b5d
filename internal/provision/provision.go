package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/control"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// concurrentWriteLimit bounds the nodes whose files are written at once. The time goes to fsync.
const concurrentWriteLimit = 32

// replacedDescription is a stored Description that Provision overwrites. An earlier
// release may have written settings that are no longer valid.
type replacedDescription Description

// Validate checks only the format version.
func (d replacedDescription) Validate() error {
	return core.CheckFormatVersion(d.FormatVersion, descriptionFormatVersion)
}

// Provision writes the fleet directory for description, and returns the
// cluster file for the caller to save there.
//
// Only the first successful call creates the authority, the API key and the
// control group's first state. A later call rewrites the configuration files
// and issues certificates for new nodes.
func Provision(directory string, description Description) (cluster *clusterfile.File, err error) {
	if err := description.Validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	err = WithLock(directory, func() error {
		cluster, err = writeFleet(directory, description)
		return err
	})
	return cluster, err
}

// writeFleet requires the lock, and a valid description.
func writeFleet(directory string, description Description) (*clusterfile.File, error) {
	isNewFleet, err := beginFounding(directory)
	if err != nil {
		return nil, err
	}
	openAuthority := pki.LoadAuthority
	if isNewFleet {
		openAuthority = pki.CreateAuthority
	}
	authority, err := openAuthority(filepath.Join(directory, authorityDirectory))
	if err != nil {
		return nil, err
	}
	for _, holder := range description.listHolders(directory) {
		if err := holder.checkCertificate(authority); err != nil {
			return nil, err
		}
	}
	operator := getOperatorHolder(directory)
	var keys []apikey.Key
	if err = operator.ensureCertificate(authority); err == nil && isNewFleet {
		keys, err = createInitialAPIKeys(directory, description)
	}
	if err != nil {
		return nil, err
	}
	controls := description.listControls()
	nodes := make([]clusterfile.Node, len(description.Nodes))
	var group errgroup.Group
	group.SetLimit(concurrentWriteLimit)
	for index, entry := range description.Nodes {
		group.Go(func() error {
			content, config, err := description.renderConfig(entry, controls)
			if err == nil {
				err = writeNodeFiles(directory, entry.Member, content, authority)
			}
			if err == nil && isNewFleet && entry.Role == core.RoleControl {
				err = control.Bootstrap(filepath.Join(GetNodeDirectory(directory, entry.Name), seedDirectory), entry.Name, description.listMembers(), apikey.EncodeKeys(keys...)...)
			}
			if err != nil {
				return fmt.Errorf("provision node %s: %w", entry.Name, err)
			}
			nodes[index] = describeNode(entry, config)
			return core.ResolvePaths(GetConfigPath(directory, entry.Name), &nodes[index].DataDir)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	description.FormatVersion = descriptionFormatVersion
	if err := yamlfile.Save(filepath.Join(directory, descriptionFile), description); err != nil {
		return nil, err
	}
	if err := errors.Join(finishFounding(directory), copyKeyFileToRouters(directory, description)); err != nil {
		return nil, err
	}
	secret, err := defaultKey.readSecret(directory)
	clientIDSecret, clientIDErr := clientIDKey.readSecret(directory)
	regionalSecrets, regionalErr := readRegionalSecrets(directory, description)
	return &clusterfile.File{
		RegionalAPIKeys: regionalSecrets,
		APIKey:          secret,
		ClientIDAPIKey:  clientIDSecret,
		FleetDirectory:  directory,
		Operator:        pki.FilesIn(operator.directory),
		Nodes:           nodes,
	}, errors.Join(err, clientIDErr, regionalErr)
}

func writeNodeFiles(directory string, member core.Member, configContent []byte, authority *pki.Authority) error {
	if err := getNodeHolder(directory, member).ensureCertificate(authority); err != nil {
		return err
	}
	return disk.UpdateFile(GetConfigPath(directory, member.Name), configContent, 0o644)
}

func describeNode(entry Node, config launch.Config) clusterfile.Node {
	described := clusterfile.Node{Member: entry.Member, DataDir: config.Node.DataDir}
	if config.Node.AdminListen != "" {
		described.AdminURL = buildURL("http", config.Node.AdminListen, entry.Address)
	}
	described.URL, described.Region = described.AdminURL, config.Node.Region
	if entry.Role == core.RoleRouter {
		scheme := "http"
		if config.Router.ClientTLS.Certificate != "" {
			scheme = "https"
		}
		described.URL = cmp.Or(entry.URL, buildURL(scheme, config.Router.ClientListen, entry.Address))
	}
	return described
}

// buildURL returns the URL of listenAddress. If that binds every interface, the host is nodeAddress's.
func buildURL(scheme, listenAddress, nodeAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(nodeAddress)
	}
	return scheme + "://" + net.JoinHostPort(host, port)
}
