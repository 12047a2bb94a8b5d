package worker

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// engineHandle has the resources of one lifecycle.Engine.
type engineHandle struct {
	id lifecycle.EngineID
	// lifetime ends when the engine is stopped.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// process belongs to the goroutine of operation while that runs, and otherwise to the reconciler's.
	operation sync.WaitGroup
	process   engineProcess
	// inspection is that of process at the end of its latest operation.
	inspection engine.Inspection
	stopWatch  func()
	// offer is nil unless the streamTable has the engine.
	offer *engineOffer
	// isStalled means that the offered instance produces no output, or fails its probes.
	isStalled atomic.Bool
}

type engineOffer struct {
	digest core.Digest
	end    func()
}

func newEngineHandle(ctx context.Context, id lifecycle.EngineID) *engineHandle {
	handle := &engineHandle{id: id, stopWatch: func() {}}
	handle.lifetime, handle.endLifetime = context.WithCancel(ctx)
	return handle
}

// engineProcess is the adapter's view of a process. It has an instance, a sleeper or a reference, or none after an error.
type engineProcess struct {
	inspection engine.Inspection
	// scope is that of the lifecycle.Engine.
	scope *controlv1.SwapScope
	// fingerprint is the complete one of the latest start or swap, or nil.
	fingerprint *controlv1.Fingerprint
	instance    engine.Instance
	sleeper     engine.Sleeper
	// monitor owns instance from its offer onward. It is nil for an engine that cannot hang.
	monitor   *health.Monitor
	reference engine.Reference
	// randomParameters is the parameter digest with which reference has started.
	randomParameters []byte
	// hasRandomWeights means that reference has loaded no version yet.
	hasRandomWeights bool
}

// getFailures returns nil if there is no process.
func (p *engineProcess) getFailures() <-chan error {
	switch {
	case p.monitor != nil:
		return p.monitor.Failed()
	case p.instance != nil:
		return p.instance.Failed()
	case p.sleeper != nil:
		return p.sleeper.Failed()
	case p.reference != nil:
		return p.reference.Failed()
	default:
		return nil
	}
}

// detachInstance requires an instance that can swap. The caller owns the result.
func (p *engineProcess) detachInstance() engine.Process {
	detached := p.instance.(engine.Swappable).Detach()
	p.close()
	return detached
}

func (p *engineProcess) close() {
	switch {
	case p.monitor != nil:
		p.monitor.Close()
	case p.instance != nil:
		p.instance.Close()
	case p.sleeper != nil:
		p.sleeper.Close()
	case p.reference != nil:
		p.reference.Close()
	}
	*p = engineProcess{inspection: p.inspection, scope: p.scope, fingerprint: p.fingerprint}
}
