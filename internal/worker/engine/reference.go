package engine

import (
	"context"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
)

// Reference is a process that never serves. It computes the fingerprints that swapped
// engines must equal. One goroutine at a time may call its methods, except Failed.
type Reference interface {
	Fingerprinter
	// LoadVersion frees the model, and builds one from weights with the engine's ordinary
	// loader. weights have the reference's profile, and the caller verifies their files.
	// After an error the process is unusable, and the caller closes it.
	LoadVersion(ctx context.Context, weights *store.Version) error
	// SwapVersion overwrites the model's weights as Process.Swap does. It has the contract of LoadVersion.
	SwapVersion(ctx context.Context, weights *store.Version) error
	// Failed delivers the cause if the process becomes unusable.
	Failed() <-chan error
	// Close frees the process's memory before it returns.
	Close()
}

// Fingerprinter describes what a process holds and computes.
type Fingerprinter interface {
	// GetPlatform describes the engine's build and device. An error means that this process cannot swap safely.
	GetPlatform(ctx context.Context) (string, error)
	// CanSwapDefaults reports whether a swap of this process applies another chat template and other generation defaults. It never changes.
	CanSwapDefaults() bool
	// TakeFingerprint needs a process without requests. The worker calls it after every start, swap
	// and LoadVersion. If only the logprobs fail, it returns the digests with the error.
	TakeFingerprint(ctx context.Context) (*controlv1.Fingerprint, error)
}
