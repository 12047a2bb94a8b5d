//go:build !linux

package load

import "syscall"

// enableAllSourcePorts has an effect only on Linux.
func enableAllSourcePorts(_, _ string, _ syscall.RawConn) error { return nil }
