package engine

import (
	"context"
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Sleepable is an instance whose process can move its weights to host memory, and free its device memory.
type Sleepable interface {
	Instance
	// TakeFingerprint is that of a Fingerprinter. The result after a wake must equal the one after the latest start or swap.
	TakeFingerprint(ctx context.Context) (*controlv1.Fingerprint, error)
	// DetachSleeper ends the instance and its requests, none of which reaches the process after it returns.
	// The caller then owns the process, which is still awake, and which Close no longer stops.
	DetachSleeper() Sleeper
}

// Sleeper is a process without an instance. Its caller calls Sleep once, and then Wake at most once.
// After an error the process is unusable, and the caller closes it.
type Sleeper interface {
	// Sleep keeps the weights in host memory. It returns measurements of each device, never an engine's own claim of success.
	Sleep(ctx context.Context) ([]DeviceMemory, error)
	// Wake returns an instance that owns the process, and shares no cache with an earlier one.
	Wake(ctx context.Context) (Sleepable, error)
	// Failed delivers the cause if the process becomes unusable while it is asleep. It sends the process no request.
	Failed() <-chan error
	// Close frees the process's memory before it returns.
	Close()
}

// DeviceMemory is the use of one device's memory around a sleep.
type DeviceMemory struct {
	Capacity units.Bytes
	// Awake and Asleep are the engine's use before and after the sleep.
	Awake, Asleep units.Bytes
}

// CheckFreedMemory passes if a sleep has freed most of the engine's memory on each of
// devices, and an awake engine of the same size fits beside the remainder.
func CheckFreedMemory(devices []DeviceMemory) error {
	if len(devices) == 0 {
		return errors.New("the engine's device memory is unknown")
	}
	for index, device := range devices {
		switch {
		case 2*device.Asleep >= device.Awake:
			return fmt.Errorf("the engine still uses %v of its %v on device %d", device.Asleep, device.Awake, index)
		case device.Awake+device.Asleep > device.Capacity:
			return fmt.Errorf("a sleeper's %v and an awake engine's %v exceed the %v of device %d", device.Asleep, device.Awake, device.Capacity, index)
		}
	}
	return nil
}
