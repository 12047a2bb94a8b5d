//go:build !linux

package subprocess

import "syscall"

// NewAttributes gives a child its own process group. When the parent dies, the
// kernel signals the group only if the child is stopped.
func NewAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
