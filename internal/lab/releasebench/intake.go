package releasebench

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

const (
	pollInterval = 20 * time.Millisecond
	// A node is idle when it uses less than idleCPUTime in idleInterval.
	idleInterval = 500 * time.Millisecond
	idleCPUTime  = 100 * time.Millisecond
	// progressTimeout ends a measurement in which the worker gains no block, and does not finish.
	progressTimeout = 5 * time.Minute
)

type nodeMetrics struct {
	cpuTime                                time.Duration
	wireBytes, unwrittenBytes, pushedBytes float64
	// verifiedCount counts the versions that the worker reports as verified, loading or ready.
	verifiedCount float64
}

func readMetrics(ctx context.Context, node clusterfile.Node) (metrics nodeMetrics, err error) {
	text, err := cluster.ReadEndpoint(ctx, node, "/metrics")
	if err != nil {
		return metrics, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	sumValues := func(name string, labelValues ...string) (sum float64) {
		for _, metric := range families[name].GetMetric() {
			if labelValues == nil || slices.Contains(labelValues, metric.GetLabel()[0].GetValue()) {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
		return sum
	}
	return nodeMetrics{
		cpuTime:   time.Duration(sumValues("process_cpu_seconds_total") * float64(time.Second)),
		wireBytes: sumValues("gulmora_relay_new_bytes_total"), unwrittenBytes: sumValues("gulmora_store_unwritten_bytes"),
		pushedBytes:   sumValues("gulmora_origin_pushed_bytes_total"),
		verifiedCount: sumValues("gulmora_worker_versions", "verified", "loading", "ready"),
	}, err
}

// waitUntilIdle waits until nodes have finished their transfers, hashes and write-backs.
func waitUntilIdle(ctx context.Context, nodes []clusterfile.Node) error {
	for _, node := range nodes {
		for previous := (nodeMetrics{cpuTime: -time.Hour}); ; {
			current, err := readMetrics(ctx, node)
			if err != nil {
				return err
			}
			if current.cpuTime-previous.cpuTime < idleCPUTime && current.unwrittenBytes == 0 {
				break
			}
			if err := backoff.Sleep(ctx, idleInterval); err != nil {
				return err
			}
			previous = current
		}
	}
	return nil
}

// waitForPushedBlock returns when origin has received more bytes from a push than before.
func waitForPushedBlock(ctx context.Context, origin clusterfile.Node, before nodeMetrics) error {
	for {
		if current, err := readMetrics(ctx, origin); err != nil || current.pushedBytes > before.pushedBytes {
			return err
		}
		if err := backoff.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// Intake is what a worker's metrics showed. Its times count from the start of the case.
type Intake struct {
	FirstBlock time.Duration `json:"first_block_ns"`
	LastBlock  time.Duration `json:"last_block_ns"`
	// Verified is when the worker reported the version, which for an engine that swaps means locked and hashed.
	Verified    time.Duration `json:"verified_ns"`
	WrittenBack time.Duration `json:"written_back_ns"`
	WireBytes   int64         `json:"wire_bytes"`
	// SteadyTransfer is the time of the transfer at the rate between a quarter and 95% of its bytes.
	SteadyTransfer time.Duration `json:"steady_transfer_ns"`
	WorkerCPU      time.Duration `json:"worker_cpu_ns"`
}

type progressSample struct {
	elapsed   time.Duration
	wireBytes float64
}

// watchIntake polls worker until it has verified one version more than before, and has written it to its disk.
func watchIntake(ctx context.Context, worker clusterfile.Node, before nodeMetrics, startTime time.Time) (intake Intake, err error) {
	samples := []progressSample{{}}
	for intake.WrittenBack == 0 {
		if err := backoff.Sleep(ctx, pollInterval); err != nil {
			return intake, err
		}
		current, err := readMetrics(ctx, worker)
		elapsed, last := time.Since(startTime), samples[len(samples)-1]
		if elapsed-last.elapsed > progressTimeout && current.unwrittenBytes == 0 {
			return intake, fmt.Errorf("%s has made no progress for %v; the last error of /metrics is: %w", worker.Name, progressTimeout, err)
		}
		if err != nil {
			continue // The worker may be starting.
		}
		if wireBytes := current.wireBytes - before.wireBytes; wireBytes > last.wireBytes {
			samples = append(samples, progressSample{elapsed, wireBytes})
		}
		if intake.Verified == 0 && current.verifiedCount > before.verifiedCount && len(samples) > 1 {
			intake.Verified, intake.WorkerCPU = elapsed, current.cpuTime-before.cpuTime
		}
		if intake.Verified > 0 && current.unwrittenBytes == 0 {
			intake.WrittenBack = elapsed
		}
	}
	intake.summarizeTransfer(samples[1:])
	return intake, nil
}

func (i *Intake) summarizeTransfer(samples []progressSample) {
	last := samples[len(samples)-1]
	findSample := func(fraction float64) progressSample {
		return samples[slices.IndexFunc(samples, func(sample progressSample) bool { return sample.wireBytes >= fraction*last.wireBytes })]
	}
	i.FirstBlock, i.LastBlock, i.WireBytes = samples[0].elapsed, last.elapsed, int64(last.wireBytes)
	i.SteadyTransfer = i.LastBlock - i.FirstBlock
	if start, end := findSample(0.25), findSample(0.95); end.wireBytes > start.wireBytes {
		i.SteadyTransfer = time.Duration(float64(end.elapsed-start.elapsed) * last.wireBytes / (end.wireBytes - start.wireBytes))
	}
}
