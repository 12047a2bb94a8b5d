package openai

import (
	"context"

	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// reference is a vLLM that the plugin has started with random weights. No client's request reaches it.
type reference struct {
	*server
	failed      chan error
	stopMonitor context.CancelFunc
}

// StartReference implements engine.Engine.
func (e *Engine) StartReference(ctx context.Context, template *store.Version) (engine.Reference, error) {
	server, _, err := e.startVerifiedServer(ctx, template, true)
	if err != nil {
		return nil, err
	}
	server.inspectPlugin(ctx)              // The reference's scope depends on CanSwapDefaults.
	server.process.output.beginRedaction() // Errors of the start would hide the cause of a later failure.
	monitorCtx, stopMonitor := context.WithCancel(context.Background())
	// The template's files may be deleted while the reference runs.
	return &reference{server, server.monitorFailure(monitorCtx, func() error { return nil }), stopMonitor}, nil
}

func (r *reference) LoadVersion(ctx context.Context, weights *store.Version) error {
	return r.loadInPlace(ctx, weights, "gulmora_rebuild")
}

// SwapVersion keeps the prefix cache, because each request of a fingerprint has a salt of its own.
func (r *reference) SwapVersion(ctx context.Context, weights *store.Version) error {
	return r.loadInPlace(ctx, weights, "gulmora_swap")
}

func (r *reference) Failed() <-chan error { return r.failed }

func (r *reference) Close() {
	r.stopMonitor()
	r.server.Close()
}
