// Package released maps each released version of gulmora to its commit. Tests build earlier
// binaries from these commits, because a clone may lack the tags.
package released

import "github.com/gulmora/gulmora/internal/core"

// Binary is a released version of gulmora.
type Binary struct {
	// Tag is the version number, and the name of its Git tag.
	Tag    string
	Commit string
	// ClusterVersion is the highest cluster version that the binary supports.
	ClusterVersion uint32
}

// The last released binary of each cluster version.
var (
	Version1 = Binary{"v0.1.0", "764dad24103dbbae9c92c521ca0fdcb56da57a26", 1}
	Version2 = Binary{"v0.2.0", "23dfd9f041d6cffc2c7cc59d40549c378bc907e6", core.ClusterVersion2}
	Version3 = Binary{"v0.3.0", "d2754faf4dc809c1d6e4d24cab4a886edd2782a2", core.ClusterVersion3}
	Version4 = Binary{"v0.4.0", "141606fdd026f1f4d9a0128d128172fa914e62d0", core.ClusterVersion4}
	Version5 = Binary{"v0.5.0", "4536d6f7a06f9b5b5e2a1c81bd1e8bce139e6a04", core.ClusterVersion5}
)

// Binaries lists every released binary, oldest first.
var Binaries = []Binary{Version1, Version2, Version3, Version4, Version5}
