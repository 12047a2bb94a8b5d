//go:build !linux

package shm

import "errors"

func checkSupport() error { return errors.ErrUnsupported }

// CreateFile is supported only on Linux.
func CreateFile(string, int64, int64) (File, error) { return nil, errors.ErrUnsupported }

// CheckFreeMemory has no source of the free memory on this system.
func CheckFreeMemory(int64, int64) error { return nil }
