// Package labtest gives a Go test a cluster of real processes.
//
//	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
//	lab.Run(t, "lab", "fault", "kill", "site1-worker1")
//	router := lab.File.NodesWithRole(core.RoleRouter)[0]
package labtest

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/topology"
)

const (
	// Timeout bounds the start of a cluster and each command. It is generous, so
	// that a busy machine fails no test.
	Timeout = 6 * time.Minute

	logTailLineCount = 15
)

// Options configure a Lab.
type Options struct {
	Topology topology.Topology
	// KeepEmpty skips the rollout of cluster.InitialVersion.
	KeepEmpty bool
	// ProxyLocalTraffic is passed to cluster.Options.
	ProxyLocalTraffic bool
}

// Lab is a running cluster that is closed when its test ends.
type Lab struct {
	*cluster.Cluster
	// Executable is the path of the gulmora binary.
	Executable string
}

// NewTopology returns a small topology: one control node, and two sites 10 ms
// apart with one router and two workers each.
func NewTopology() topology.Topology {
	small := topology.Default()
	small.SiteCount, small.WorkerCount, small.RouterCount, small.ControlCount = 2, 2, 1, 1
	small.Network.MinRoundTrip, small.Network.MaxRoundTrip = 10*time.Millisecond, 10*time.Millisecond
	return small
}

// BuildExecutable builds the gulmora binary into a temporary directory of t. It skips the test under -short.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	slowtest.SkipIfShort(t)
	executable := filepath.Join(t.TempDir(), "gulmora")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-s", "-o", executable,
		"github.com/gulmora/gulmora/cmd/gulmora").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

// Start starts a cluster. The test fails if one of its processes exits on its
// own, and a failed test prints the end of each node's log.
func Start(t testing.TB, options Options) *Lab {
	t.Helper()
	lab := &Lab{Executable: BuildExecutable(t)}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	var err error
	lab.Cluster, err = cluster.Start(ctx, cluster.Options{
		Directory:         t.TempDir(),
		Executable:        lab.Executable,
		Topology:          options.Topology,
		ProxyLocalTraffic: options.ProxyLocalTraffic,
		OnFailure:         func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, lab.Close())
		if t.Failed() {
			lab.printLogTails(t)
		}
	})
	require.NoError(t, lab.Operator.EnsureServing(ctx, options.KeepEmpty))
	require.NoError(t, lab.SaveFile())
	return lab
}

// Run runs a gulmora command that must succeed, and returns its standard output.
func (l *Lab) Run(t testing.TB, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	var errorOutput bytes.Buffer
	command := l.NewCommand(ctx, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "gulmora %v: %s%s", arguments, output, &errorOutput)
	return string(output)
}

func (l *Lab) printLogTails(t testing.TB) {
	for _, node := range l.File.Nodes {
		content, _ := os.ReadFile(l.LogPath(node.Name))
		lines := bytes.SplitAfter(content, []byte("\n"))
		t.Logf("end of the log of %s:\n%s", node.Name, bytes.Join(lines[max(len(lines)-logTailLineCount, 0):], nil))
	}
}
