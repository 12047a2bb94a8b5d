//go:build !linux

package disk

import "os"

func evictRange(*os.File, Range) {}
