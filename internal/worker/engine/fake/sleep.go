package fake

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// The simulated device is one H100, of which vLLM takes 90%.
const (
	deviceCapacity = 80 * units.GiB
	awakeMemory    = 72 * units.GiB
	asleepMemory   = 2 * units.GiB
)

var errOutOfMemory = errors.New("out of device memory: another engine is awake")

// deviceClaim is the memory of one awake process. Releasing a nil claim has no effect.
type deviceClaim struct{ engine *Engine }

// claimDevice returns nil for an engine that cannot sleep, whose processes share the device.
func (e *Engine) claimDevice() (claim *deviceClaim, _ error) {
	if e.config.CanSleep() {
		if claim = (&deviceClaim{e}); !e.deviceOwner.CompareAndSwap(nil, claim) {
			return nil, errOutOfMemory
		}
	}
	return claim, nil
}

func (c *deviceClaim) release() {
	if c != nil {
		c.engine.deviceOwner.CompareAndSwap(c, nil)
	}
}

// DetachSleeper implements engine.Sleepable.
func (i *instance) DetachSleeper() engine.Sleeper {
	return &sleeper{source: i, device: i.device.Swap(nil)}
}

type sleeper struct {
	source *instance
	device *deviceClaim
}

func (s *sleeper) Sleep(ctx context.Context) ([]engine.DeviceMemory, error) {
	if err := backoff.Sleep(ctx, *s.source.engine.config.SleepDelay); err != nil {
		return nil, err
	}
	memory := engine.DeviceMemory{Capacity: deviceCapacity, Awake: awakeMemory, Asleep: awakeMemory}
	if s.source.defect != DefectSleepFreesNothing {
		s.device.release()
		memory.Asleep = asleepMemory
	}
	return []engine.DeviceMemory{memory}, nil
}

func (s *sleeper) Wake(ctx context.Context) (engine.Sleepable, error) {
	source := s.source
	device, err := source.engine.claimDevice()
	if err != nil {
		return nil, err
	}
	s.device = device
	if err := backoff.Sleep(ctx, *source.engine.config.WakeDelay); err != nil {
		return nil, err
	}
	if source.defect == DefectWakeOutOfMemory {
		return nil, errors.New("out of device memory: the version has the defect " + string(source.defect))
	}
	woken, err := source.engine.newInstance(source.weightsDigest, source.defect)
	if err != nil {
		return nil, err
	}
	if woken.parameterDigest = source.parameterDigest; source.defect == DefectCorruptWake {
		woken.weightsDigest = sha256.Sum256(woken.weightsDigest[:])
	}
	woken.device.Store(device)
	s.device = nil
	return woken, nil
}

// Failed implements engine.Sleeper. The fake engine fails only on requests.
func (*sleeper) Failed() <-chan error { return nil }

func (s *sleeper) Close() { s.device.release() }
