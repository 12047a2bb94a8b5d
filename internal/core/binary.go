package core

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// A cluster version names the rules of the control group's state machine, and
// the features that depend on them. The group logs its cluster version, and
// raises it once every control node supports a higher one.
const (
	// ClusterVersion2 also applies the entries and snapshots of version 1, which are a subset of its own.
	ClusterVersion2 uint32 = 2
	// ClusterVersion3 is the first version that nodes report.
	ClusterVersion3 uint32 = 3
	// LatestClusterVersion is the highest version that this binary supports.
	LatestClusterVersion = ClusterVersion3
)

// binaryVersion is set by the linker in release archives.
var binaryVersion string

// Binary describes the program that a node runs. It is zero for one that supports only ClusterVersion2.
type Binary struct {
	Version string
	// ClusterVersion is the highest cluster version that the program supports.
	ClusterVersion uint32
}

var readBinaryVersion = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return cmp.Or(binaryVersion, build.Main.Version)
	}
	return binaryVersion
})

// GetBinary describes this program.
func GetBinary() Binary {
	return Binary{Version: readBinaryVersion(), ClusterVersion: LatestClusterVersion}
}
