package engine

import (
	"context"

	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine/profile"
)

// Inspection is what an engine can tell about a version without loading it.
type Inspection struct {
	Profile profile.Profile
	// NoSwapReason is why an engine that holds the version cannot swap. If it is
	// empty, the version's instances implement Swappable.
	NoSwapReason string
	// NoSleepReason is why an engine that holds the version cannot sleep. It can if this is empty and its instance implements Sleepable.
	NoSleepReason string
}

// Swappable is an instance whose process can outlive it.
type Swappable interface {
	Instance
	Fingerprinter
	// Detach ends the instance and its requests, none of which has output after it
	// returns. The caller then owns the process, which Close no longer stops.
	Detach() Process
}

// Process is a running engine that has no instance.
type Process interface {
	// Swap overwrites every parameter with those of weights, which have the process's
	// profile. files is the snapshot that the caller verifies. The instance owns the
	// process, and shares no cache with an earlier one. After an error the process
	// holds unknown weights, and the caller closes it.
	Swap(ctx context.Context, weights *store.Version, files *store.Snapshot) (Swappable, error)
	// Close frees the process's memory before it returns.
	Close()
}
