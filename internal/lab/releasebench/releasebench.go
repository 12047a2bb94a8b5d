// Package releasebench times the path of a release's bytes at unscaled rates, from
// the checkpoint's directory until a distant worker can swap to it.
package releasebench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// Case is a kind of release, or JoinCase.
type Case string

// The cases. In JoinCase a worker with an empty disk fetches the current version from two others of its site.
const (
	FineTuneCase Case = "fine-tune"
	FixCase      Case = "fix"
	NewBaseCase  Case = "new-base"
	JoinCase     Case = "join"
)

// ListCases returns every case.
func ListCases() []Case { return []Case{FineTuneCase, FixCase, NewBaseCase, JoinCase} }

const (
	baseVersion = "base"
	originName  = "origin1"
	// nearWorker is stopped during the measurements, so that it takes no cores from the others.
	nearWorker = "near-worker1"
	farWorker  = "far-worker1"
	farRouter  = "far-router1"
	// joinBandwidth is the roofline of JoinCase. Loopback has no cap.
	joinBandwidth units.Bandwidth = 100e9 / 8
)

// Options describe the model and the emulated hardware.
type Options struct {
	// Executable is the gulmora binary of the nodes and the operator.
	Executable string
	// Directory receives a temporary directory for the checkpoints and the nodes' disks.
	Directory string
	Cases     []Case
	Size      units.Bytes
	BlockSize units.Bytes
	// IsOneFile makes each checkpoint a single file.
	IsOneFile bool
	// IsSequential runs `model push` and then `rollout start`, instead of `rollout start --push`.
	IsSequential bool
	// UsesOnlyDisk sets the workers' host_memory_limit to 0.
	UsesOnlyDisk bool
	// IsBaseCold makes the origins and the worker read the base from their disks.
	IsBaseCold bool
	// HasFarOrigin adds a second origin, in the worker's site, which must also be durable.
	HasFarOrigin bool
	// UploadCheckpoint, if set, returns the location from which the checkpoint in directory is pushed.
	UploadCheckpoint       func(directory string) (location string)
	Link                   units.Bandwidth
	RoundTrip              time.Duration
	OriginDisk, WorkerDisk units.Bandwidth
}

// Validate reports the first invalid option.
func (o Options) Validate() error {
	for _, name := range o.Cases {
		if !slices.Contains(ListCases(), name) {
			return fmt.Errorf("case %q is not one of %v", name, ListCases())
		}
	}
	if min(o.Link, o.OriginDisk, o.WorkerDisk) <= 0 {
		return fmt.Errorf("the bandwidths of the link (%v) and of the disks (%v, %v) must be positive", o.Link, o.OriginDisk, o.WorkerDisk)
	}
	return synthetic.Options{Size: int64(o.Size)}.Validate()
}

// Run measures each case once, and passes each result to report.
func Run(ctx context.Context, options Options, report func(Result)) (err error) {
	if options.Directory, err = os.MkdirTemp(options.Directory, "gulmora-bench-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
	b := &benchmark{Options: options, report: report, locations: map[Case]string{}}
	if err := b.generateCheckpoint(ctx, baseVersion); err != nil {
		return err
	}
	releases := slices.DeleteFunc(slices.Clone(options.Cases), func(name Case) bool { return name == JoinCase })
	if len(releases) > 0 {
		sites := []topology.Site{{Name: "near", WorkerCount: 1}, {Name: "far", WorkerCount: 1}}
		err = b.useCluster(ctx, sites, func() error { return b.measureReleases(ctx, releases) })
	}
	if err == nil && len(releases) < len(options.Cases) {
		err = b.useCluster(ctx, []topology.Site{{Name: "near", WorkerCount: 3}}, func() error { return b.measureJoin(ctx) })
	}
	return err
}

type benchmark struct {
	Options
	report  func(Result)
	cluster *cluster.Cluster
	// locations has the argument with which each checkpoint is pushed.
	locations map[Case]string
}

func (b *benchmark) getCheckpointPath(name Case) string {
	return filepath.Join(b.Directory, string(name))
}

func (b *benchmark) generateCheckpoint(ctx context.Context, name Case) error {
	base := b.getCheckpointPath(baseVersion)
	options := map[Case]synthetic.Options{
		baseVersion:  {Size: int64(b.Size), Seed: 1, Recipe: &synthetic.Recipe{}},
		NewBaseCase:  {Size: int64(b.Size), Seed: 2, Recipe: &synthetic.Recipe{}},
		FineTuneCase: {From: base, Seed: 3, Recipe: &synthetic.Recipe{Drift: 1e-3}},
		FixCase:      {From: base, Seed: 4, Recipe: &synthetic.Recipe{Drift: 1.6e-5, IsCheckpoint: true}},
	}[name]
	options.Recipe.IsOneFile = b.IsOneFile
	location := b.getCheckpointPath(name)
	if err := synthetic.Generate(ctx, location, options); err != nil {
		return err
	}
	if b.UploadCheckpoint != nil {
		location = b.UploadCheckpoint(location)
	}
	b.locations[name] = location
	return nil
}

// useCluster calls use while a cluster of single-resident workers serves the base version.
func (b *benchmark) useCluster(ctx context.Context, sites []topology.Site, use func() error) (err error) {
	worker := yamlfile.Settings{}.With("resident_version_limit", 1).With("engine.fake.swap_delay", "1s").With("engine.fake.load_after_staging", true)
	// The lab's default divides this machine's memory among all nodes. A real worker has room for the base and the release.
	memoryLimit := 3 * int64(b.Size)
	if b.UsesOnlyDisk {
		memoryLimit = 0
	} else if b.IsBaseCold {
		memoryLimit /= 2 // The release displaces the base.
	}
	worker = worker.With("host_memory_limit", memoryLimit)
	fleet := topology.Default()
	fleet.Sites, fleet.RouterCount, fleet.ControlCount, fleet.OriginSites = sites, 1, 1, []core.SiteName{"near"}
	if fleet.OperatorSite = "near"; b.HasFarOrigin && len(sites) > 1 {
		fleet.OriginSites = append(fleet.OriginSites, "far")
	}
	fleet.Network = topology.Network{MinRoundTrip: b.RoundTrip, MaxRoundTrip: b.RoundTrip, SiteBandwidth: b.Link}
	fleet.Settings = topology.Settings{core.RoleWorker: worker}
	if b.cluster, err = cluster.Start(ctx, cluster.Options{Directory: filepath.Join(b.Directory, "lab"), Executable: b.Executable, Topology: fleet}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.cluster.Close(), b.cluster.RemoveData()) }()
	if err := b.cluster.SaveFile(); err != nil {
		return err
	}
	if _, err := b.runCommand(ctx, "model", "push", b.getCheckpointPath(baseVersion), "--name", baseVersion, "--block-size", fmt.Sprint(int64(b.BlockSize))); err != nil {
		return err
	}
	if _, err := b.cluster.Operator.RollOutVersion(ctx, baseVersion); err != nil {
		return err
	}
	if err := waitUntilIdle(ctx, slices.Concat(b.cluster.File.NodesWithRole(core.RoleOrigin), b.cluster.File.NodesWithRole(core.RoleWorker))); err != nil {
		return err
	}
	if _, err := b.injectDiskModel(fault.SlowWriteBack); err != nil {
		return err
	}
	return use()
}

// injectDiskModel gives the origins and the workers a fault of kind, at the bandwidth of their disks.
func (b *benchmark) injectDiskModel(kind fault.Kind) (injections []*cluster.Injection, _ error) {
	for role, bandwidth := range map[core.Role]units.Bandwidth{core.RoleOrigin: b.OriginDisk, core.RoleWorker: b.WorkerDisk} {
		injection, err := b.cluster.InjectFault(fault.Spec{Kind: kind, Bandwidth: bandwidth}, b.cluster.File.NodesWithRole(role))
		if err != nil {
			return nil, err
		}
		injections = append(injections, injection)
	}
	return injections, nil
}

// runCommand returns the command's CPU time.
func (b *benchmark) runCommand(ctx context.Context, arguments ...string) (time.Duration, error) {
	command := b.cluster.NewCommand(ctx, arguments...)
	command.Env = append(command.Env, "XDG_CACHE_HOME="+filepath.Join(b.Directory, "cache"))
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("gulmora %v: %w: %s", arguments, err, bytes.TrimSpace(output))
	}
	return command.ProcessState.UserTime() + command.ProcessState.SystemTime(), nil
}

func (b *benchmark) getNode(name core.NodeName) clusterfile.Node {
	return b.cluster.File.Nodes[slices.IndexFunc(b.cluster.File.Nodes, func(node clusterfile.Node) bool { return node.Name == name })]
}

// eraseWorker kills a worker and deletes its disk. It starts again when the injection is removed.
func (b *benchmark) eraseWorker(name core.NodeName) (*cluster.Injection, error) {
	injection, err := b.cluster.InjectFault(fault.Spec{Kind: fault.Crash}, []clusterfile.Node{b.getNode(name)})
	if err != nil {
		return nil, err
	}
	return injection, os.RemoveAll(b.getNode(name).DataDir)
}

func (b *benchmark) measureReleases(ctx context.Context, names []Case) error {
	if _, err := b.eraseWorker(nearWorker); err != nil {
		return err
	}
	for _, name := range names {
		if err := b.generateCheckpoint(ctx, name); err != nil {
			return err
		}
		if err := b.measureColdRelease(ctx, name); err != nil {
			return fmt.Errorf("case %s: %w", name, err)
		}
		if err := b.removeRelease(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// measureColdRelease empties the page caches first, if the options say so.
func (b *benchmark) measureColdRelease(ctx context.Context, name Case) (err error) {
	var injections []*cluster.Injection
	if b.IsBaseCold {
		if injections, err = b.injectDiskModel(fault.ColdCache); err != nil {
			return err
		}
	}
	err = b.measureRelease(ctx, name)
	for _, injection := range injections {
		err = errors.Join(err, b.cluster.RemoveFault(ctx, injection))
	}
	return err
}

func (b *benchmark) measureRelease(ctx context.Context, name Case) error {
	origin, worker := b.getNode(originName), b.getNode(farWorker)
	if err := waitUntilIdle(ctx, []clusterfile.Node{origin, worker}); err != nil {
		return err
	}
	originBefore, err := readMetrics(ctx, origin)
	if err != nil {
		return err
	}
	workerBefore, err := readMetrics(ctx, worker)
	if err != nil {
		return err
	}
	result := Result{Case: name, SizeBytes: int64(b.Size), Link: b.Link, OriginDisk: b.OriginDisk, WorkerDisk: b.WorkerDisk, RoundTrip: b.RoundTrip}
	result.IsSequential, result.HasFarOrigin = b.IsSequential, b.HasFarOrigin
	stopStreams := measureTokenGaps(ctx, b.getNode(farRouter).URL, b.cluster.File.APIKey)
	startTime := time.Now()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) { return b.pushRelease(groupCtx, name, startTime, &result) })
	group.Go(func() error {
		defer func() { result.Hashed = time.Since(startTime) }()
		return waitForPushedBlock(groupCtx, origin, originBefore)
	})
	group.Go(func() (err error) {
		result.Intake, err = watchIntake(groupCtx, worker, workerBefore, startTime)
		return err
	})
	err = group.Wait()
	var streamErr error
	if result.TokenGap, streamErr = stopStreams(); errors.Join(err, streamErr) != nil {
		return errors.Join(err, streamErr)
	}
	if err := waitUntilIdle(ctx, b.cluster.File.NodesWithRole(core.RoleOrigin)); err != nil {
		return err
	}
	originAfter, err := readMetrics(ctx, origin)
	result.OriginCPU = originAfter.cpuTime - originBefore.cpuTime
	if err == nil {
		b.report(result)
	}
	return err
}

// pushRelease returns when the origin has a durable copy, and the rollout has started.
func (b *benchmark) pushRelease(ctx context.Context, name Case, startTime time.Time, result *Result) (err error) {
	start := []string{"rollout", "start", string(name), "--stage-only", "--detach"}
	push := []string{b.locations[name], "--base", b.locations[baseVersion], "--block-size", fmt.Sprint(int64(b.BlockSize))}
	if !b.IsSequential {
		result.OperatorCPU, err = b.runCommand(ctx, slices.Concat(start, []string{"--push"}, push)...)
		result.Durable = time.Since(startTime)
		return err
	}
	if result.OperatorCPU, err = b.runCommand(ctx, slices.Concat([]string{"model", "push", "--name", string(name)}, push)...); err == nil {
		result.Durable = time.Since(startTime)
		_, err = b.runCommand(ctx, start...)
	}
	return err
}

// removeRelease frees the memory and the disks for the next case.
func (b *benchmark) removeRelease(ctx context.Context, name Case) error {
	for _, arguments := range [][]string{{"rollout", "abort"}, {"model", "remove", string(name)}} {
		if _, err := b.runCommand(ctx, arguments...); err != nil {
			return err
		}
	}
	return os.RemoveAll(b.getCheckpointPath(name))
}

func (b *benchmark) measureJoin(ctx context.Context) error {
	const joiningWorker = "near-worker3"
	// Without the origin, the worker has only its neighbors, as in a site that has none.
	if _, err := b.eraseWorker(originName); err != nil {
		return err
	}
	// A restart empties the neighbors' caches of coded blocks, as the time since a rollout does.
	for _, name := range []core.NodeName{nearWorker, "near-worker2"} {
		injection, err := b.cluster.InjectFault(fault.Spec{Kind: fault.Crash}, []clusterfile.Node{b.getNode(name)})
		if err = errors.Join(err, b.cluster.RemoveFault(ctx, injection)); err != nil {
			return err
		}
	}
	injection, err := b.eraseWorker(joiningWorker)
	if err != nil {
		return err
	}
	neighbors := []clusterfile.Node{b.getNode(nearWorker), b.getNode("near-worker2")}
	if err := errors.Join(cluster.WaitUntilReady(ctx, neighbors), waitUntilIdle(ctx, neighbors)); err != nil {
		return err
	}
	result, startTime := Result{Case: JoinCase, SizeBytes: int64(b.Size), Link: joinBandwidth, WorkerDisk: b.WorkerDisk}, time.Now()
	if err := b.cluster.RemoveFault(ctx, injection); err != nil {
		return err
	}
	if result.Intake, err = watchIntake(ctx, b.getNode(joiningWorker), nodeMetrics{}, startTime); err == nil {
		b.report(result)
	}
	return err
}
