package subprocess

import "syscall"

// NewAttributes gives a child its own process group, and SIGKILL when its
// parent dies.
func NewAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
