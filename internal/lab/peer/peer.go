// Package peer measures aria2, a BitTorrent client, on the lab's emulated links,
// as a reference for rollout time. It runs one aria2c process for each origin
// and worker. aria2 gets no TLS, fsync, engine load, request traffic or faults.
package peer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	// requestSize is the unit of BitTorrent requests.
	requestSize  = 16 * units.KiB
	pollInterval = 100 * time.Millisecond
)

// Options describe one measurement.
type Options struct {
	// Executable is the gulmora binary, which runs the proxies.
	Executable  string
	Topology    topology.Topology
	Content     Content
	Arrangement Arrangement
	// TorrentCount is the number of equal parts of the model.
	TorrentCount int
	PieceSize    units.Bytes
	// Aria2Options override the default options of every aria2c process.
	Aria2Options []string
}

// Validate checks the arrangement, the torrent count and the piece size.
func (o Options) Validate() error {
	if planners[o.Arrangement] == nil {
		return fmt.Errorf("arrangement %q is not one of %v", o.Arrangement, ListArrangements())
	}
	if o.TorrentCount < 1 || o.TorrentCount > topology.MaxSiteCount {
		return fmt.Errorf("torrent count %d must be from 1 to %d", o.TorrentCount, topology.MaxSiteCount)
	}
	if o.PieceSize <= 0 || o.PieceSize%requestSize != 0 {
		return fmt.Errorf("piece size %d is not a multiple of 16KiB", o.PieceSize)
	}
	return nil
}

// Result is the outcome of one measurement.
type Result struct {
	// GateSeconds is the time until 70% of every site's workers have verified files.
	GateSeconds       float64 `json:"gate_seconds"`
	AllWorkersSeconds float64 `json:"all_workers_seconds"`
	// WideAreaCopies is the mean number of model copies that entered a remote site.
	WideAreaCopies float64 `json:"wide_area_copies"`
}

type run struct {
	options   Options
	directory string
	fleet     fleet
	torrents  []torrent
	links     *cluster.Links
}

// Measure distributes options.Content to every worker, in a temporary
// directory that it removes.
func Measure(ctx context.Context, options Options) (_ Result, err error) {
	if err := errors.Join(options.Validate(), options.Topology.Validate()); err != nil {
		return Result{}, err
	}
	r := &run{options: options, fleet: newFleet(options.Topology)}
	if r.directory, err = os.MkdirTemp("", "gulmora-peer-"); err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.directory)) }()
	if err := os.WriteFile(filepath.Join(r.directory, completionHookName), []byte(completionHook), 0o700); err != nil {
		return Result{}, err
	}
	r.torrents = make([]torrent, options.TorrentCount)
	for index := range r.torrents {
		size := (int64(options.Content.Size) + int64(index)) / int64(options.TorrentCount)
		r.torrents[index], err = createTorrent(r.directory, planTorrent(r.fleet, options.Arrangement, index), options.Content, size, int64(options.PieceSize))
		if err != nil {
			return Result{}, err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.links, err = cluster.StartLinks(ctx, cluster.Options{Directory: r.directory, Executable: options.Executable, Topology: options.Topology, OnFailure: cancel})
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, r.links.Close()) }()
	return r.transferModel(ctx)
}

func (r *run) transferModel(ctx context.Context) (Result, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return Result{}, err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	tracker := newTracker(r.fleet.nodes, r.torrents, r.links.GetRoute)
	tasks.Go(func() { cancel(transport.ServeHTTP(ctx, listener, tracker, slog.Default())) })
	for _, node := range r.fleet.nodes {
		child, err := r.startAria2(node, "http://"+listener.Addr().String())
		if err != nil {
			return Result{}, err
		}
		context.AfterFunc(ctx, func() { _ = child.Kill() })
		tasks.Go(func() {
			state := child.ExitState()
			output, _ := os.ReadFile(r.getLogPath(node))
			cancel(fmt.Errorf("aria2c of %s ended with %s: %s", node, state, output))
		})
	}
	select {
	case <-tracker.started:
	case <-ctx.Done():
	}
	for start := time.Now(); backoff.Sleep(ctx, pollInterval) == nil; {
		if result, isComplete := r.collectResult(start); isComplete {
			return result, nil
		}
	}
	return Result{}, context.Cause(ctx)
}

func (r *run) collectResult(start time.Time) (result Result, isComplete bool) {
	for _, workers := range r.fleet.workers {
		var durations []float64
		for _, worker := range workers {
			completion, isComplete := r.readCompletionTime(worker)
			if !isComplete {
				return Result{}, false
			}
			durations = append(durations, completion.Sub(start).Seconds())
		}
		slices.Sort(durations)
		gateCount := (len(workers)*controlapi.GatePercent + 99) / 100
		result.GateSeconds = max(result.GateSeconds, durations[gateCount-1])
		result.AllWorkersSeconds = max(result.AllWorkersSeconds, slices.Max(durations))
	}
	for _, link := range r.options.Topology.Links() {
		if slices.Contains(r.fleet.remoteSites, link.To) {
			result.WideAreaCopies += float64(r.links.GetLinkBytes(link.From, link.To)) / float64(r.options.Content.Size) / float64(len(r.fleet.remoteSites))
		}
	}
	return result, true
}
