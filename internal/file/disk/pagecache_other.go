//go:build !linux

package disk

import (
	"math"
	"os"
)

// GetMemoryBytes returns math.MaxInt64, which means unknown.
func GetMemoryBytes() int64 { return math.MaxInt64 }

func evictRange(*os.File, Range) {}
