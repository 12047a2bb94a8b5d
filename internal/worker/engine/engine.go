// Package engine defines what a worker needs from an inference engine. Its
// subpackages are the adapters.
package engine

import (
	"context"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// Engine loads versions.
type Engine interface {
	// Inspect fails if the engine cannot run weights, whose blocks must be staged.
	// It starts nothing, so a worker calls it before it unloads another version.
	Inspect(weights *store.Version) (Inspection, error)
	// Load returns an instance that holds only verified bytes of weights. It may
	// be called while the weights are still being staged. ctx bounds only the call.
	Load(ctx context.Context, weights *store.Version) (Instance, error)
	// StartReference starts the production command for the profile of template, with random
	// parameters and a compile cache of its own. template must be complete and have no
	// NoSwapReason, and its parameters are not read. ctx bounds only the call.
	StartReference(ctx context.Context, template *store.Version) (Reference, error)
}

// Instance is one loaded version. It shares neither weights nor caches with
// other instances. It is safe for concurrent use.
type Instance interface {
	// StartStream returns at once, and generates into sink until it calls
	// sink.End or ctx ends. A Relay converts the engine's response.
	StartStream(ctx context.Context, request *workerv1.Request, sink Sink)
	// Failed delivers the cause if the instance becomes unusable.
	Failed() <-chan error
	// Close frees the instance's memory before it returns.
	Close()
}

// PromptCounter is an Instance that can count a prompt's tokens without a prefill.
type PromptCounter interface {
	// CountPromptTokens returns the count that the usage of request would have, or 0 if that is unknown.
	CountPromptTokens(ctx context.Context, request *workerv1.Request) uint32
}

// Sink receives one stream's output, from one goroutine at a time. No method blocks.
type Sink interface {
	// WriteOutput queues a copy of the next part of a streamed response.
	WriteOutput(output openaiwire.Output)
	// End queues the stream's last event.
	End(end *workerv1.End)
	// Flush sends what is queued. An engine that decodes streams in a batch
	// writes to all of their sinks before it flushes any, which yields one frame.
	Flush()
}
