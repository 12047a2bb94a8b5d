package core

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"sync"
)

// A cluster version names the rules of the control group's state machine, and
// the features that depend on them. The group logs its cluster version, and
// raises it once every control node supports a higher one.
const (
	// ClusterVersion2 also applies the entries and snapshots of version 1, which are a subset of its own.
	ClusterVersion2 uint32 = 2
	// ClusterVersion3 adds waves, credentials and joined workers.
	ClusterVersion3 uint32 = 3
	// ClusterVersion4 adds swaps, the one-step cutover, pauses and priorities.
	ClusterVersion4 uint32 = 4
	// ClusterVersion5 corrects rules of recovery and registration, and starts every member from the leader's state.
	ClusterVersion5 uint32 = 5
	// ClusterVersion6 ends the certificates of removed nodes, and has the current rules for swaps, pushes and withdrawals.
	ClusterVersion6 uint32 = 6
	// LatestClusterVersion is the highest version that this binary supports.
	LatestClusterVersion = ClusterVersion6
	// OldestClusterVersion is the lowest version whose running nodes this binary works with. It reads the stored data of all versions.
	OldestClusterVersion = ClusterVersion5
)

// CheckBinarySupported returns the refusal of node, unless this binary works with one whose highest cluster version is clusterVersion.
func CheckBinarySupported(node NodeName, clusterVersion uint32) error {
	if clusterVersion < OldestClusterVersion {
		return fmt.Errorf("%s runs a binary below cluster version %d, which this binary refuses: upgrade the fleet to gulmora v0.5.0 first, or all its nodes together",
			node, OldestClusterVersion)
	}
	return nil
}

// binaryVersion is set by the linker in release archives.
var binaryVersion string

// Binary describes the program that a node runs.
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
