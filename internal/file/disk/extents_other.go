//go:build !linux

package disk

import (
	"errors"
	"os"
)

// reserveSpace leaves the file sparse, so a full disk fails a later write.
func reserveSpace(*os.File, Range) error { return nil }

func cloneRange(_, _ *os.File, _ Range, _ int64) error { return errors.ErrUnsupported }

func listSharedRanges(*os.File) []Range { return nil }
