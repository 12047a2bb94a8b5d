package transport

import (
	"syscall"
	"time"
)

const hasLowWaterMark = false

// deferPortSelection does nothing: macOS has no IP_BIND_ADDRESS_NO_PORT.
func deferPortSelection(_, _ string, _ syscall.RawConn) error { return nil }

// setCongestionControl does nothing: macOS has no TCP_CONGESTION.
func setCongestionControl(int, string) {}

func getCongestionControl(int) string { return "" }

func countOutOfOrderPackets(int) uint32 { return 0 }

func setAcknowledgementTimeout(int, time.Duration) {}
