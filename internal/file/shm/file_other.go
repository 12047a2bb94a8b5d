//go:build !linux

package shm

import "errors"

func checkSupport() error { return errors.ErrUnsupported }

// CreateFile is supported only on Linux.
func CreateFile(string, int64, int64) (File, error) { return nil, errors.ErrUnsupported }
