package hosts

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/report"
)

const (
	scrapeTimeout = 800 * time.Millisecond
	metricsFile   = "metrics.jsonl"
)

// metrics maps a series, with its labels and without the prefix gulmora_, to its value.
type metrics map[string]float64

// readMetrics is empty if node does not answer. It omits histograms' buckets, and the leader's series for each worker.
func readMetrics(ctx context.Context, node *localNode) metrics {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	body, _ := cluster.ReadEndpoint(ctx, node.Node, "/metrics")
	values := metrics{}
	for line := range strings.Lines(string(body)) {
		line, isOwn := strings.CutPrefix(line, "gulmora_")
		if isOwn && !strings.Contains(line, "_bucket{") && !strings.HasPrefix(line, "control_worker_") {
			separator := strings.LastIndexByte(line, ' ')
			values[line[:max(separator, 0)]], _ = strconv.ParseFloat(strings.TrimSpace(line[separator+1:]), 64)
		}
	}
	return values
}

// sumIncrease adds the increases since earlier of a counter's series. A decrease is a restart.
func (m metrics) sumIncrease(earlier metrics, name string) (total int) {
	for series, value := range m {
		if series == name || strings.HasPrefix(series, name+"{") {
			if value >= earlier[series] {
				value -= earlier[series]
			}
			total += int(value)
		}
	}
	return total
}

// metricsLine is one line of metricsFile, which is for diagnosis. It has the series that have changed.
type metricsLine struct {
	UnixSecond int64         `json:"unix_second"`
	Node       core.NodeName `json:"node"`
	Changes    metrics       `json:"changes"`
}

// sampler turns a host's counters into increases.
type sampler struct {
	machine      *Machine
	totals       report.Usage
	cpuSeconds   map[int]float64
	metrics      map[core.NodeName]metrics
	metricsLines bytes.Buffer
}

// runSampler adds a sample to the result in each second until ctx ends, and reports the nodes that exit by themselves.
func (p *player) runSampler(ctx context.Context) error {
	s := &sampler{machine: p.Machine, metrics: map[core.NodeName]metrics{}}
	hasExited := map[*localNode]bool{}
	for isFirst := true; sleepUntil(ctx, time.Now().Truncate(time.Second).Add(time.Second)) == nil; isFirst = false {
		sample := report.HostSample{UnixSecond: time.Now().Unix()}
		var err error
		if sample.Usage, err = s.measureUsage(); err != nil {
			return err
		}
		if s.scrapeNodes(ctx, &sample); !isFirst {
			p.mutex.Lock()
			p.result.Samples = append(p.result.Samples, sample)
			p.mutex.Unlock()
		}
		for _, node := range p.nodes {
			if !hasExited[node] && node.hasExited() {
				hasExited[node] = true
				p.recordFailure("node "+string(node.Name), fmt.Errorf("it exited by itself at %s", time.Now().Format(time.TimeOnly)))
			}
		}
	}
	return p.saveOutput(metricsFile, &s.metricsLines)
}

func (s *sampler) measureUsage() (report.Usage, error) {
	totals, err := readMachineTotals()
	usage := totals
	usage.Add(s.totals, -1)
	cpuSeconds := map[int]float64{}
	measureProcess := func(status procfs.ProcStat, exists bool) float64 {
		if !exists {
			return 0
		}
		cpuSeconds[status.PID] = status.CPUTime()
		return status.CPUTime() - s.cpuSeconds[status.PID]
	}
	for _, node := range s.machine.nodes {
		usage.Nodes += measureProcess(node.daemon.readStatus())
	}
	self, selfErr := readProcess(os.Getpid())
	usage.Lab = measureProcess(self, selfErr == nil) + measureProcess(s.machine.describeLinks().readStatus())
	s.totals, s.cpuSeconds = totals, cpuSeconds
	return usage, errors.Join(err, selfErr)
}

// readMachineTotals leaves the figures of disks and interfaces at 0 if the kernel does not report them.
func readMachineTotals() (totals report.Usage, _ error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return totals, err
	}
	statistics, err := system.Stat()
	if err != nil {
		return totals, err
	}
	cpu := statistics.CPUTotal
	totals = report.Usage{Busy: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, Stolen: cpu.Steal, DiskWait: cpu.Iowait, Idle: cpu.Idle}
	interfaces, _ := system.NetDev()
	for name, counters := range interfaces {
		if name != "lo" {
			totals.SentBytes = max(totals.SentBytes, float64(counters.TxBytes))
		}
	}
	if devices, err := blockdevice.NewFS(procfs.DefaultMountPoint, procfs.DefaultMountPoint); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			totals.DiskSeconds = max(totals.DiskSeconds, float64(disk.IOsTotalTicks)/1000)
		}
	}
	return totals, nil
}

// scrapeNodes reads the routers and the control nodes. Workers are too many, and have their timeline.
func (s *sampler) scrapeNodes(ctx context.Context, sample *report.HostSample) {
	var scrapes sync.WaitGroup
	scraped := make([]metrics, len(s.machine.nodes))
	for index, node := range s.machine.nodes {
		if (node.Role == core.RoleRouter || node.Role == core.RoleControl) && node.isRunning() {
			scrapes.Go(func() { scraped[index] = readMetrics(ctx, node) })
		}
	}
	scrapes.Wait()
	for index, current := range scraped {
		if len(current) == 0 {
			continue
		}
		name := s.machine.nodes[index].Name
		earlier := s.metrics[name]
		getIncrease := func(counter string) int { return current.sumIncrease(earlier, "router_"+counter+"_total") }
		sample.Dispatch.Add(report.Dispatch{
			AttemptCount: getIncrease("attempts"), RetryCount: getIncrease("retries"), SpillCount: getIncrease("spills"),
			MigrationCount: getIncrease("migrations"), RepeatedTokenCount: getIncrease("repeated_prefill_tokens"),
		})
		sample.QueueLength += int(current["router_queued_requests"])
		s.metrics[name] = current
		_ = json.NewEncoder(&s.metricsLines).Encode(metricsLine{sample.UnixSecond, name, current.listChanges(earlier)}) // It fails only for a NaN.
	}
}

// listChanges gives a series that has disappeared the value 0.
func (m metrics) listChanges(earlier metrics) metrics {
	changes := maps.Clone(m)
	for series := range earlier {
		changes[series] = m[series]
	}
	maps.DeleteFunc(changes, func(series string, value float64) bool { return value == earlier[series] })
	return changes
}
