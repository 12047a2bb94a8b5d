package processtest

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/load"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

const leaseTTL = 3 * time.Second

// testFleet is a lab under traffic.
type testFleet struct {
	*labtest.Lab
	t         *testing.T
	controls  []clusterfile.Node
	generator *load.Generator
	versions  []core.VersionName
	// servedEpoch is the highest epoch that every site has served.
	servedEpoch core.Epoch
}

// runFleet is runFleetOfSize with two sites and five control nodes.
func runFleet(t *testing.T, run func(*testFleet)) { runFleetOfSize(t, 2, 5, run) }

// runFleetOfSize calls run, and then checks the history of the traffic.
func runFleetOfSize(t *testing.T, siteCount, controlCount int, run func(*testFleet)) {
	topology := labtest.NewTopology()
	topology.SiteCount, topology.ControlCount, topology.WorkerCount, topology.LeaseTTL = siteCount, controlCount, 1, leaseTTL
	lab := labtest.Start(t, labtest.Options{Topology: topology})
	traffic := load.DefaultConfig()
	traffic.Rate, traffic.ProbeCount = 10, 1
	traffic.Mix = []load.RequestClass{{PromptTokens: load.Length{Mean: 20}, OutputTokens: load.Length{Mean: 20}}}
	generator, err := load.New(traffic, load.NewTarget(lab.File))
	require.NoError(t, err)
	historyPath := filepath.Join(t.TempDir(), "history.jsonl")
	stopTraffic := nodetest.Start(t, func(ctx context.Context) error { return generator.Run(ctx, historyPath) })

	fleet := &testFleet{Lab: lab, t: t, controls: lab.File.NodesWithRole(core.RoleControl), generator: generator, versions: []core.VersionName{cluster.InitialVersion}}
	fleet.requireHigherEpoch()
	run(fleet)

	stopTraffic()
	arguments := []string{"lab", "check", historyPath}
	for _, name := range fleet.versions {
		version, _ := lab.Operator.GetVersion(name)
		arguments = append(arguments, "--weights", fmt.Sprint(name, "=", version.Directory))
	}
	lab.Run(t, arguments...)
}

func (f *testFleet) newContext() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), labtest.Timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// injectFault returns the function that ends the fault.
func (f *testFleet) injectFault(spec fault.Spec, nodes ...clusterfile.Node) (endFault func()) {
	injection, err := f.InjectFault(spec, nodes)
	require.NoError(f.t, err)
	return func() { require.NoError(f.t, f.RemoveFault(f.newContext(), injection)) }
}

func (f *testFleet) restartNodes(spec fault.Spec, nodes ...clusterfile.Node) {
	f.injectFault(spec, nodes...)()
}

// replaceRevokedCertificate waits for the revocation of the removed member, and issues the certificate that `node add` would.
func (f *testFleet) replaceRevokedCertificate(member core.Member) {
	control := client.New(f.Operator.Dialer(), f.File.MembersWithRole(core.RoleControl))
	var generation uint64
	require.NoError(f.t, cluster.WaitUntil(f.newContext(), func() error {
		access, err := control.GetAccess(f.newContext())
		if generation = controlapi.GetNodeGeneration(access, member.Name); err == nil && generation == 0 {
			return fmt.Errorf("%s is not revoked", member.Name)
		}
		return err
	}))
	require.NoError(f.t, provision.RaiseNodeGeneration(f.File.FleetDirectory, member, generation))
}

func (f *testFleet) publishNewVersion() core.VersionName {
	name := core.VersionName(fmt.Sprint("v", len(f.versions)))
	f.versions = append(f.versions, name)
	require.NoError(f.t, f.Operator.PublishVersion(f.newContext(), name, synthetic.Options{Size: 1 << 16, Seed: uint64(len(f.versions))}, 0))
	return name
}

func (f *testFleet) rollOutNewVersion() {
	f.Run(f.t, "rollout", "start", string(f.publishNewVersion()))
	f.requireHigherEpoch()
}

// requireHigherEpoch waits until each of sites, by default every site, serves the newest version at a new epoch.
func (f *testFleet) requireHigherEpoch(sites ...core.SiteName) {
	if len(sites) == 0 {
		sites = cluster.ListSites(f.File.Nodes)
	}
	require.NoError(f.t, f.generator.WaitForEpoch(f.newContext(), f.servedEpoch+1, sites))
	var status struct {
		Epoch   core.Epoch
		Version core.VersionName
	}
	require.NoError(f.t, json.Unmarshal([]byte(f.Run(f.t, "status", "--json")), &status))
	require.Greater(f.t, status.Epoch, f.servedEpoch)
	require.Equal(f.t, f.versions[len(f.versions)-1], status.Version)
	f.servedEpoch = status.Epoch
}

// waitForStatuses returns the first output of `quorum status` that satisfies isExpected.
func (f *testFleet) waitForStatuses(isExpected func([]consensus.NodeStatus) bool) (statuses []consensus.NodeStatus) {
	require.NoError(f.t, cluster.WaitUntil(f.newContext(), func() error {
		statuses = nil
		require.NoError(f.t, json.Unmarshal([]byte(f.Run(f.t, "quorum", "status", "--json")), &statuses))
		if !isExpected(statuses) {
			return fmt.Errorf("unexpected statuses %+v", statuses)
		}
		return nil
	}))
	return statuses
}

// waitForVoters waits until exactly voterCount nodes are ready, and they are the whole membership.
func (f *testFleet) waitForVoters(voterCount int) (statuses []consensus.NodeStatus, leaderIndex int) {
	statuses = f.waitForStatuses(func(statuses []consensus.NodeStatus) bool {
		readyCount := 0
		for _, status := range statuses {
			if status.Reason == "" && len(status.Members) == voterCount {
				readyCount++
			}
		}
		leaderIndex = slices.IndexFunc(statuses, func(status consensus.NodeStatus) bool { return status.IsLeader })
		return readyCount == voterCount && leaderIndex >= 0
	})
	return statuses, leaderIndex
}

// requireRefusal runs a gulmora command that must exit with status 1.
func (f *testFleet) requireRefusal(expectedMessage string, arguments ...string) {
	command := f.NewCommand(f.newContext(), arguments...)
	output, _ := command.CombinedOutput()
	require.Equal(f.t, 1, command.ProcessState.ExitCode(), "%s", output)
	require.Contains(f.t, string(output), expectedMessage)
}

// readMetric returns a node's gauge without labels.
func (f *testFleet) readMetric(node, name string) float64 {
	metrics, err := cluster.ReadEndpoint(f.newContext(), f.findNodes(node)[0], "/metrics")
	require.NoError(f.t, err)
	_, sample, _ := strings.Cut(string(metrics), "\n"+name+" ")
	var value float64
	_, err = fmt.Sscan(sample, &value)
	require.NoError(f.t, err, "metric %s of %s", name, node)
	return value
}

func (f *testFleet) waitForMetric(node, name string, minimum float64) {
	require.NoError(f.t, cluster.WaitUntil(f.newContext(), func() error {
		if value := f.readMetric(node, name); value < minimum {
			return fmt.Errorf("%s of %s is %v, expected at least %v", name, node, value, minimum)
		}
		return nil
	}))
}
