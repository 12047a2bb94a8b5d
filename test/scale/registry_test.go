// Package scale_test measures large fleets, or one real site in the registry of one.
package scale_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/history"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

var (
	executablePath = flag.String("executable", "", "the gulmora binary to measure; the default is a build of the working tree")
	workerCount    = flag.Int("workers", 200, "the running workers")
	routerCount    = flag.Int("routers", 10, "the running routers")
	phaseDuration  = flag.Duration("phase", 20*time.Second, "the duration of each kind of change")
)

const (
	siteCount, absentWorkersPerSite = 30, 200
	traffic                         = `{rate: 500, probes: 0, mix: [{prompt_tokens: {mean: 50, cv: 0}, output_tokens: {mean: 5, cv: 0}}]}`
	// settlingTime follows the registration of the absent workers, and precedes the first phase.
	settlingTime = 10 * time.Second
)

// site is a lab of one site. The workers of the other sites are only registered, at absentAddress.
type site struct {
	*testing.B
	executable, directory, absentAddress string
	control                              *client.Client
	startedAt                            time.Time
}

// phase makes one change each second.
type phase struct {
	name               string
	change             func(ctx context.Context, index int) error
	startedAt, endedAt history.Time
}

// BenchmarkRegistryChanges reports the p99 first token without changes, and with one change
// of the registry each second. At its default size it needs about 32 cores and 2 minutes.
func BenchmarkRegistryChanges(b *testing.B) {
	s := startSite(b)
	historyPath := filepath.Join(s.directory, "history.jsonl")
	stopLoad := s.startCommand("lab", "load", "--traffic", s.writeFile("traffic.yaml", traffic), "--duration", "0", "-o", historyPath)
	time.Sleep(settlingTime)
	phases := []*phase{
		{name: "unchanged", change: func(context.Context, int) error { return nil }},
		{name: "drains", change: s.toggleDrain},
		{name: "churn", change: s.toggleMembership},
	}
	for _, current := range phases {
		current.startedAt = history.TimeOf(time.Now())
		ticks := time.Tick(time.Second)
		for index := range int(phaseDuration.Seconds()) {
			require.NoError(b, current.change(b.Context(), index))
			<-ticks
		}
		current.endedAt = history.TimeOf(time.Now())
	}
	stopLoad()
	s.reportDelays(historyPath, phases)
	output, err := s.newCommand("lab", "check", historyPath, "--weights", "initial="+filepath.Join(s.directory, "lab/weights/initial")).CombinedOutput()
	require.NoError(b, err, "%s", output)
}

// startLab returns once the lab accepts commands.
func startLab(b *testing.B, topology string, timeout time.Duration) *site {
	s := &site{B: b, executable: *executablePath, directory: b.TempDir(), absentAddress: nodetest.ReserveAddresses(b, 1)[0]}
	if s.executable == "" {
		s.executable = labtest.BuildExecutable(b)
	}
	s.startedAt = time.Now()
	s.startCommand("lab", "up", "--dir", filepath.Join(s.directory, "lab"), "--config", s.writeFile("topology.yaml", topology))
	require.Eventually(b, func() bool { _, err := os.Stat(s.getClusterPath()); return err == nil }, timeout, 100*time.Millisecond)
	return s
}

func startSite(b *testing.B) *site {
	s := startLab(b, fmt.Sprintf(`{sites: [{name: site1, workers: %d, routers: %d}], slots: 256, controls: 3}`, *workerCount, *routerCount), labtest.Timeout)
	cluster, err := clusterfile.Load(s.getClusterPath())
	require.NoError(b, err)
	dialer, err := cluster.NewDialer()
	require.NoError(b, err)
	b.Cleanup(dialer.Close)
	s.control = client.New(dialer, cluster.MembersWithRole(core.RoleControl))

	var absent []core.Member
	for index := absentWorkersPerSite; index < siteCount*absentWorkersPerSite; index++ {
		absent = append(absent, s.newAbsentWorker(index/absentWorkersPerSite, fmt.Sprint("worker", index)))
	}
	require.NoError(b, s.control.AddNodes(b.Context(), absent))
	return s
}

func (s *site) newAbsentWorker(siteIndex int, suffix string) core.Member {
	name := fmt.Sprint("site", 1+siteIndex)
	return core.Member{Name: core.NodeName(name + "-" + suffix), Role: core.RoleWorker, Site: core.SiteName(name), Address: s.absentAddress, SlotCount: 256}
}

// toggleDrain changes a running worker.
func (s *site) toggleDrain(ctx context.Context, index int) error {
	drain := &controlv1.DrainNodes{Names: []string{"site1-worker1"}, Drained: index%2 == 0}
	_, err := s.control.Execute(ctx, &controlv1.Command{Operation: &controlv1.Command_DrainNodes{DrainNodes: drain}})
	return err
}

// toggleMembership adds and removes a worker in each site in turn, as an autoscaler would. The running site is the first.
func (s *site) toggleMembership(ctx context.Context, index int) error {
	worker := s.newAbsentWorker(index/2%siteCount, "spot")
	if index%2 == 0 {
		return s.control.AddNodes(ctx, []core.Member{worker})
	}
	return s.control.RemoveNode(ctx, worker.Name)
}

// reportDelays counts a failed request with the time until its failure.
func (s *site) reportDelays(historyPath string, phases []*phase) {
	file, err := os.Open(historyPath)
	require.NoError(s, err)
	defer file.Close()
	reader, err := history.NewReader(file)
	require.NoError(s, err)
	delays, failureCount := map[string][]time.Duration{}, 0
	require.NoError(s, reader.Scan(s.Context(), func(record *history.Record) {
		for _, current := range phases {
			if record.ScheduledAt < current.startedAt || record.ScheduledAt >= current.endedAt {
				continue
			}
			delays[current.name] = append(delays[current.name], history.Earliest(record.FirstTokenAt, record.EndedAt).Sub(record.ScheduledAt))
			if record.Outcome.IsFailure() {
				failureCount++
			}
		}
	}))
	for name, sorted := range delays {
		slices.Sort(sorted)
		s.ReportMetric(1000*sorted[len(sorted)*99/100].Seconds(), name+"-p99-ms")
		s.ReportMetric(1000*sorted[len(sorted)-1].Seconds(), name+"-max-ms")
	}
	s.ReportMetric(float64(failureCount), "failures")
	s.ReportMetric(0, "ns/op")
}

func (s *site) getClusterPath() string { return filepath.Join(s.directory, "lab", clusterfile.Name) }

func (s *site) writeFile(name, content string) (path string) {
	path = filepath.Join(s.directory, name)
	require.NoError(s, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (s *site) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(s.executable, arguments...)
	command.Env = append(os.Environ(), "GULMORA_CLUSTER="+s.getClusterPath())
	return command
}

// startCommand runs a command until stop is called or the benchmark ends.
func (s *site) startCommand(arguments ...string) (stop func()) {
	return nodetest.Start(s.B, func(ctx context.Context) error {
		command := s.newCommand(arguments...)
		if err := command.Start(); err != nil {
			return err
		}
		defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(os.Interrupt) })()
		return command.Wait()
	})
}
