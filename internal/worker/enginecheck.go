package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/worker/engine/conformance"
)

// CheckOutcome is how a step of CheckEngine has ended.
type CheckOutcome string

// Values of CheckOutcome.
const (
	CheckPassed CheckOutcome = "passed"
	CheckFailed CheckOutcome = "failed"
	// CheckUnsupported means that the engine or its command lacks the feature. A fleet works without it.
	CheckUnsupported CheckOutcome = "unsupported"
)

// CheckStep is the result of one step of CheckEngine.
type CheckStep struct {
	Name    string       `json:"name"`
	Outcome CheckOutcome `json:"outcome"`
	Seconds float64      `json:"seconds"`
	// Detail is the cause of a failure, the reason for CheckUnsupported, or a remark.
	Detail string `json:"detail,omitempty"`
}

// EngineCheck is the input of CheckEngine.
type EngineCheck struct {
	// Config must be valid.
	Config Config
	// ModelDirectory has the files that would be pushed.
	ModelDirectory string
	// ParentDirectory gets a temporary copy of them. "" is the system's temporary directory.
	ParentDirectory string
	// Logger gets what a worker would log.
	Logger *slog.Logger
	// ReportStep is called at the end of each step. A step is omitted if one that it needs has not passed.
	ReportStep func(CheckStep)
}

// CheckEngine runs a worker's operations on its engine, without a fleet. It returns an error only if the steps could not run.
func CheckEngine(ctx context.Context, check EngineCheck) (err error) {
	directory, err := os.MkdirTemp(check.ParentDirectory, "engine-check-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	versions, err := store.Open(directory, store.Options{Logger: check.Logger})
	if err != nil {
		return err
	}
	defer versions.Close()
	self, changed := &node.Node{Config: node.Config{DataDir: directory}, Logger: check.Logger}, wakeup.NewSignal()
	desired := &desiredState{}
	loads := &loader{
		config: check.Config, engine: newEngine(self, check.Config.Engine, Dependencies{}), stager: &stager{versions: versions}, desired: desired, history: &loadHistory{},
		checks: newReleaseChecks(self, check.Config.SlotCount, desired, changed), metrics: newMetrics(prometheus.NewRegistry(), check.Config.SlotCount), logger: check.Logger,
	}
	preparations := newPreparer(loads.engine, loads.stager, check.Config.getHostMemoryLimit(), changed)
	defer preparations.group.Wait()
	preparerCtx, stopPreparer := context.WithCancel(ctx)
	defer stopPreparer()
	checker := &engineChecker{loader: loads, reportStep: check.ReportStep}
	if checker.runStep(ctx, "stage", func() (string, error) {
		return "", checker.stageVersion(preparerCtx, check.ModelDirectory, preparations)
	}) {
		checker.runEngineSteps(ctx)
	}
	return ctx.Err()
}

// engineChecker has the state of CheckEngine.
type engineChecker struct {
	*loader
	reportStep func(CheckStep)
	weights    *store.Version
	prepared   *preparation
}

// runStep reports whether step has passed. It runs and reports nothing once ctx has ended.
func (c *engineChecker) runStep(ctx context.Context, name string, step func() (remark string, _ error)) bool {
	if ctx.Err() != nil {
		return false
	}
	startTime := time.Now()
	remark, err := step()
	if ctx.Err() != nil {
		return false
	}
	result := CheckStep{Name: name, Outcome: CheckPassed, Seconds: time.Since(startTime).Round(time.Millisecond).Seconds(), Detail: remark}
	if err != nil {
		result.Outcome, result.Detail = CheckFailed, err.Error()
	}
	if errors.As(err, new(conformance.UnsupportedError)) {
		result.Outcome = CheckUnsupported
	}
	c.reportStep(result)
	return err == nil
}

// stageVersion makes the files of directory the target of a rollout, so that the chat probe and the release's checks apply.
func (c *engineChecker) stageVersion(ctx context.Context, directory string, preparations *preparer) error {
	source, err := manifest.ScanDirectory(directory)
	if err != nil {
		return err
	}
	hashed, err := source.HashFiles(ctx, manifest.Options{}, func(int64) {})
	if err != nil {
		return err
	}
	digest := hashed.Manifest.Digest()
	c.desired.latest = &controlv1.DesiredState{Target: &controlv1.Version{Digest: digest[:]}}
	preparations.setVersions(ctx, []core.Digest{digest}, func(core.Digest) int64 { return source.TotalBytes() })
	if c.weights, err = c.stager.versions.Stage(ctx, digest, hashed.Manifest.Bytes()); err != nil {
		return err
	}
	if err := copyBlocks(ctx, hashed, c.weights); err != nil {
		return fmt.Errorf("copy the files: %w", err)
	}
	for {
		if c.prepared = preparations.getResults()[digest]; c.prepared != nil && (c.prepared.failure != nil || c.prepared.NoSwapReason != "" || c.prepared.isVerified) {
			return c.prepared.failure
		}
		select {
		case <-preparations.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func copyBlocks(ctx context.Context, source *manifest.HashedSource, destination *store.Version) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < source.Manifest.BlockCount() && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			data, err := source.ReadBlock(index, make([]byte, source.Manifest.BlockLength(index)))
			if err != nil {
				return err
			}
			return destination.WriteBlock(index, data)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return destination.WaitComplete(ctx)
}
