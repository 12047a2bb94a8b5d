// Package inject runs a node whose clock, disk and engine obey its supervisor.
// Only the hidden `lab node` command calls it, so no production command can
// inject a fault.
package inject

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/node/launch"
)

// State is the sum of the faults inside one node. The supervisor writes it to
// the node's standard input as JSON, at the start and after every change.
type State struct {
	WallClockOffset time.Duration
	ClockRateError  float64
	Disk            faultdisk.Faults
	// EngineSlowdown is 0 for a healthy engine.
	EngineSlowdown float64
}

// AddFault adds the part of spec that acts inside a node, if any.
func (s *State) AddFault(spec fault.Spec) {
	switch spec.Kind {
	case fault.ClockStep:
		s.WallClockOffset += spec.Offset
	case fault.ClockDrift:
		s.ClockRateError = spec.Rate
	case fault.SlowDisk:
		s.Disk.BytesPerSecond, s.Disk.SyncDelay = int64(spec.Bandwidth), spec.Delay
	case fault.SlowWriteBack:
		s.Disk.WriteBackBytesPerSecond = int64(spec.Bandwidth)
	case fault.ColdCache:
		s.Disk.ColdReadBytesPerSecond = int64(spec.Bandwidth)
	case fault.FullMemory:
		s.Disk.FullMemory = true
	case fault.FullDisk:
		s.Disk.Full = true
	case fault.CorruptWrites:
		s.Disk.CorruptWrites = true
	case fault.FailingSync:
		s.Disk.FailSync = true
	case fault.SlowEngine:
		s.EngineSlowdown = max(s.EngineSlowdown, spec.Factor)
	default:
	}
}

// RunNode runs a node until it has shut down after the end of ctx. If
// supervisorInput closes, it returns at once, and the caller must exit.
func RunNode(ctx context.Context, role core.Role, configPath string, supervisorInput io.Reader) error {
	var current atomic.Pointer[State]
	nodeClock, nodeDisk := newSkewedClock(clock.System{}), faultdisk.New()
	decoder := json.NewDecoder(supervisorInput)
	applyNextState := func() error {
		var state State
		if err := decoder.Decode(&state); err != nil {
			return fmt.Errorf("read from the supervisor: %w", err)
		}
		nodeClock.setSkew(state.WallClockOffset, state.ClockRateError)
		nodeDisk.SetFaults(state.Disk)
		current.Store(&state)
		return nil
	}
	if err := applyNextState(); err != nil {
		return err
	}

	dependencies := launch.Dependencies{Clock: nodeClock}
	dependencies.Control.WrapStorage = func(storage consensus.Storage) consensus.Storage { return faultyStorage{storage, nodeDisk} }
	dependencies.Origin.FS = nodeDisk
	dependencies.Worker.FS = nodeDisk
	dependencies.Worker.EngineSlowdown = func() float64 { return max(current.Load().EngineSlowdown, 1) }
	results := make(chan error, 2)
	go func() { results <- launch.Run(ctx, role, configPath, dependencies) }()
	go func() {
		var err error
		for err == nil {
			err = applyNextState()
		}
		results <- err
	}()
	return <-results
}
