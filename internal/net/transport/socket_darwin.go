package transport

import "syscall"

const hasLowWaterMark = false

// deferPortSelection does nothing: macOS has no IP_BIND_ADDRESS_NO_PORT.
func deferPortSelection(_, _ string, _ syscall.RawConn) error { return nil }
