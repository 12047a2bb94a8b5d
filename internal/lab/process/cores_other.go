//go:build !linux

package process

import (
	"errors"
	"os/exec"
)

// ReserveCores fails on this system.
func ReserveCores(int) (cores []int, release func() error, err error) {
	return nil, nil, errors.New("reserving cores requires Linux")
}

func startOnCores(child *exec.Cmd, _ []int) error { return child.Start() }
