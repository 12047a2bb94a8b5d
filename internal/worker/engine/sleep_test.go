package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFreedMemoryMustLeaveRoomOnEveryDevice(t *testing.T) {
	freed := DeviceMemory{Capacity: 80, Awake: 72, Asleep: 8}
	require.NoError(t, CheckFreedMemory([]DeviceMemory{freed, freed}))
	require.ErrorContains(t, CheckFreedMemory(nil), "unknown")
	for expected, device := range map[string]DeviceMemory{
		"still uses 0 B of its 0 B on device 1":   {},
		"still uses 10 B of its 20 B on device 1": {Capacity: 80, Awake: 20, Asleep: 10},
		"exceed the 80 B of device 1":             {Capacity: 80, Awake: 72, Asleep: 9},
	} {
		require.ErrorContains(t, CheckFreedMemory([]DeviceMemory{freed, device}), expected)
	}
}
