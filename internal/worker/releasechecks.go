package worker

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// maxCheckConcurrency bounds the checks of a release that run at once.
const maxCheckConcurrency = 8

var (
	errChecksNotNeeded = errors.New("another worker of the site has passed the checks, and the version is committed")
	errNotPlanned      = errors.New("the worker no longer loads the version")
)

// releaseChecks runs the checks of release files.
type releaseChecks struct {
	site        core.SiteName
	concurrency int
	desired     *desiredState
	results     *checkResults
	logger      *slog.Logger
	// changed is notified when checks begin.
	changed wakeup.Signal

	mutex   sync.Mutex
	running []*checkRun
}

type checkRun struct {
	digest core.Digest
	cancel context.CancelCauseFunc
}

func newReleaseChecks(self *node.Node, slotCount int, desired *desiredState, changed wakeup.Signal) *releaseChecks {
	return &releaseChecks{
		site: self.Config.Site, concurrency: min(slotCount, maxCheckConcurrency), desired: desired,
		results: newCheckResults(self.Config.DataDir), logger: self.Logger, changed: changed,
	}
}

// runChecks runs the checks of weights on instance if they are required. Their duration is no part of a
// forecast, because loads after the commit have none. The result has only Err and Fault.
func (c *releaseChecks) runChecks(ctx context.Context, instance engine.Instance, weights *store.Version) (time.Duration, lifecycle.Result) {
	startTime, digest := time.Now(), weights.Manifest().Digest()
	if !c.isRequired(digest) {
		c.acceptVersion(digest)
		return 0, lifecycle.Result{}
	}
	settings, err := engine.ReadRelease(weights)
	if err != nil {
		return 0, lifecycle.Result{Err: err}
	}
	result := lifecycle.Result{Err: c.sendChecks(ctx, instance, digest, settings.Checks)}
	duration := time.Since(startTime)
	switch {
	case result.Err == nil:
		c.recordResult(digest, true)
	case errors.As(result.Err, new(engine.WrongAnswerError)):
		result.Fault = lifecycle.FaultRelease
		c.recordResult(digest, false)
	case errors.Is(result.Err, errChecksNotNeeded):
		result.Err = nil
		c.acceptVersion(digest)
	case errors.Is(result.Err, errNotPlanned):
		result.Fault = lifecycle.FaultNone
	}
	return duration, result
}

// sendChecks returns the cause of a cancellation, unless a check has already had a wrong answer.
func (c *releaseChecks) sendChecks(ctx context.Context, instance engine.Instance, digest core.Digest, checks []release.Check) error {
	if len(checks) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	run := &checkRun{digest, cancel}
	c.mutex.Lock()
	c.running = append(c.running, run)
	c.mutex.Unlock()
	c.changed.Notify()
	err := engine.RunChecks(ctx, instance, checks, c.concurrency)
	c.mutex.Lock()
	c.running = slices.DeleteFunc(c.running, func(other *checkRun) bool { return other == run })
	c.mutex.Unlock()
	if err != nil && ctx.Err() != nil && !errors.As(err, new(engine.WrongAnswerError)) {
		return context.Cause(ctx)
	}
	return err
}

// cancelUnneeded ends the checks of versions that planned lacks, and those that a commit has made unnecessary, because
// clients then wait for this worker. It returns the versions whose checks were running.
func (c *releaseChecks) cancelUnneeded(planned []core.Digest) (checked []core.Digest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, run := range c.running {
		checked = append(checked, run.digest)
		if !slices.Contains(planned, run.digest) {
			run.cancel(errNotPlanned)
		} else if run.digest == controlapi.GetDigest(c.desired.getLatest().GetCurrent()) && !c.isRequired(run.digest) {
			run.cancel(errChecksNotNeeded)
		}
	}
	return checked
}

func (c *releaseChecks) recordResult(digest core.Digest, hasPassed bool) {
	if err := c.results.recordResult(digest, hasPassed); err != nil {
		c.logger.Warn("cannot store the result of the checks", "digest", digest, "error", err)
	}
}

// acceptVersion records a load that needed no checks, so that the version needs none once a later commit lists this site as untried.
func (c *releaseChecks) acceptVersion(digest core.Digest) {
	if c.results.accepted.contains(digest) {
		return
	}
	if err := c.results.accepted.setMember(digest, true); err != nil {
		c.logger.Warn("cannot store that the version needs no checks", "digest", digest, "error", err)
	}
}

// isRequired is true for a committed version only after a wrong answer, or if no worker of this site had passed
// the checks at the commit, as in a site that was added later. They would otherwise lengthen every reload that the clients wait for.
func (c *releaseChecks) isRequired(digest core.Digest) bool {
	desired := c.desired.getLatest()
	accepted, current := &c.results.accepted, controlapi.GetDigest(desired.GetCurrent())
	// A worker that has accepted the current version loads the previous one without checks, so that an outdated one cannot stop a rollback.
	isUntried := slices.Contains(desired.GetUntriedSites(), string(c.site)) && !accepted.contains(current) &&
		(digest == current || digest == controlapi.GetDigest(desired.GetPrevious()))
	return c.desired.isCandidate(digest) || c.results.failed.contains(digest) || isUntried && !accepted.contains(digest)
}

// isCandidate reports whether digest is the target of a rollout, and neither the
// current nor the previous version.
func (d *desiredState) isCandidate(digest core.Digest) bool {
	latest := d.getLatest()
	return digest == controlapi.GetDigest(latest.GetTarget()) &&
		digest != controlapi.GetDigest(latest.GetCurrent()) && digest != controlapi.GetDigest(latest.GetPrevious())
}
