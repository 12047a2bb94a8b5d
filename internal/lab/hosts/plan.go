// Package hosts runs a scenario on several machines. They exchange no commands: each derives the same
// fixed timeline from a plan directory, and executes its own part by its own clock.
//
// The caller:
//
//  1. calls [CreatePlan], and copies the directory to every host;
//  2. calls [Machine.StartNodes] on every host, in any order;
//  3. calls [Machine.PushVersions] and [Machine.InstallFirstVersion] on the operator's host;
//  4. calls [Machine.PlayTimeline] on every host, with one start time;
//  5. gathers the hosts' output directories, and passes them to [Plan.MergeResults];
//  6. calls [Machine.StopNodes] on every host.
package hosts

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/runner"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// The entries of a plan directory.
const (
	scenarioFile          = "scenario.yaml"
	layoutFile            = "hosts.yaml"
	digestFile            = "weights.yaml"
	clientCertificateFile = "client-tls.crt"
	clientKeyFile         = "client-tls.key"
	fleetDirectory        = "fleet"
	networkDirectory      = "network"
)

// hostMemoryFactor times the model's size is a worker's default host_memory_limit, because workers share a host. It holds two versions.
const hostMemoryFactor = 2.1

// Plan is a scenario with its nodes assigned to hosts, and its steps to instants.
type Plan struct {
	directory string
	scenario  scenario.Scenario
	layout    Layout
	nodes     []placement
	schedule  schedule
	cluster   *clusterfile.File
	// weights holds each version's result of checker.ComputeWeightsDigest.
	weights map[core.VersionName]core.Digest
}

func readPlan(directory, scenarioPath, layoutPath string) (_ *Plan, err error) {
	p := &Plan{layout: Layout{FirstPort: defaultFirstPort}}
	if p.directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	content, err := os.ReadFile(scenarioPath)
	if err != nil {
		return nil, err
	}
	if p.scenario, err = scenario.Parse(content); err != nil {
		return nil, fmt.Errorf("%s: %w", scenarioPath, err)
	}
	if err := yamlfile.Load(layoutPath, &p.layout); err != nil {
		return nil, err
	}
	if p.nodes, err = p.layout.placeNodes(p.scenario.Topology); err != nil {
		return nil, fmt.Errorf("%s: %w", layoutPath, err)
	}
	_, hasLinks := p.layout.findHost(Host.hasLinks)
	p.schedule, err = newSchedule(p.scenario, p.nodes, hasLinks)
	if err := errors.Join(err, validateTraffic(p.scenario.Traffic)); err != nil {
		return nil, fmt.Errorf("%s: %w", scenarioPath, err)
	}
	return p, nil
}

// CreatePlan writes everything that the hosts need to directory. A second call keeps the fleet's
// credentials, so that a running fleet can play another timeline.
func CreatePlan(ctx context.Context, directory, scenarioPath, layoutPath string) (*Plan, error) {
	p, err := readPlan(directory, scenarioPath, layoutPath)
	if err != nil {
		return nil, err
	}
	if p.cluster, err = provision.Provision(p.getPath(fleetDirectory), p.describeFleet()); err != nil {
		return nil, err
	}
	if p.weights, err = p.computeDigests(ctx); err != nil {
		return nil, err
	}
	return p, errors.Join(
		p.cluster.Save(p.getPath(fleetDirectory, clusterfile.Name)), p.ensureClientCertificate(), p.saveAddressMaps(),
		yamlfile.Save(p.getPath(digestFile), p.weights), copyFile(scenarioPath, p.getPath(scenarioFile)), copyFile(layoutPath, p.getPath(layoutFile)))
}

// LoadPlan reads a directory that CreatePlan wrote.
func LoadPlan(directory string) (*Plan, error) {
	p, err := readPlan(directory, filepath.Join(directory, scenarioFile), filepath.Join(directory, layoutFile))
	if err != nil {
		return nil, err
	}
	if p.cluster, err = clusterfile.Load(p.getPath(fleetDirectory, clusterfile.Name)); err != nil {
		return nil, err
	}
	return p, yamlfile.Load(p.getPath(digestFile), &p.weights)
}

func (p *Plan) getPath(elements ...string) string {
	return filepath.Join(p.directory, filepath.Join(elements...))
}

// getNodeRelativePath returns how a node's configuration file names an entry, wherever the plan directory is.
func getNodeRelativePath(elements ...string) string {
	return filepath.Join("..", "..", "..", filepath.Join(elements...))
}

func copyFile(from, to string) error {
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, content, 0o600)
}

func (p *Plan) describeFleet() provision.Description {
	description := cluster.DescribeSettings(runner.BuildTopology(p.scenario), int64(hostMemoryFactor*float64(p.scenario.Model.Size)),
		getNodeRelativePath(clientCertificateFile), getNodeRelativePath(clientKeyFile))
	description.DataRoot = filepath.Join(p.layout.Directory, dataDirectory)
	for _, node := range p.nodes {
		described := provision.Node{
			Member:      core.Member{Name: node.Name, Role: node.Role, Site: node.Site, Address: node.getPeerAddress(), SlotCount: node.SlotCount},
			AdminListen: node.getLocalAddress(adminPort),
			Network:     transport.NetworkConfig{SourceIP: node.host.getLoopbackIP()},
		}
		if node.linkPort != 0 {
			described.Network.AddressMapFile = getNodeRelativePath(networkDirectory, string(node.Site)+".yaml")
		}
		if node.Role == core.RoleRouter {
			described.ClientListen = node.getLocalAddress(clientPort)
		}
		description.Nodes = append(description.Nodes, described)
	}
	return description
}

func (p *Plan) ensureClientCertificate() error {
	if _, err := os.Stat(p.getPath(clientKeyFile)); err == nil || !p.scenario.Topology.HasClientTLS {
		return nil
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	var addresses []string
	for _, node := range p.nodes {
		if node.Role == core.RoleRouter {
			addresses = append(addresses, node.getLocalAddress(clientPort))
		}
	}
	return cluster.SaveClientCertificate(p.getPath(clientCertificateFile), p.getPath(clientKeyFile), key, addresses)
}

// describeVersion has a fixed seed, so that the operator's host generates the files whose digest the plan has.
func (p *Plan) describeVersion(index int, weightsDirectory string) (synthetic.Options, []cluster.ExtraFile) {
	version := p.scenario.Model.Versions[index]
	return runner.DescribeVersion(p.scenario.Model, version, uint64(index)+1, filepath.Join(weightsDirectory, string(version.From)))
}

func (p *Plan) computeDigests(ctx context.Context) (map[core.VersionName]core.Digest, error) {
	weightsDirectory, err := os.MkdirTemp("", "gulmora-plan-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(weightsDirectory)
	digests := map[core.VersionName]core.Digest{}
	for index, version := range p.scenario.Model.Versions {
		directory := filepath.Join(weightsDirectory, string(version.Name))
		options, extraFiles := p.describeVersion(index, weightsDirectory)
		if err = cluster.GenerateVersion(ctx, directory, options, extraFiles); err == nil {
			digests[version.Name], err = checker.ComputeWeightsDigest(directory)
		}
		if err != nil {
			return nil, fmt.Errorf("generate version %s: %w", version.Name, err)
		}
	}
	return digests, nil
}
