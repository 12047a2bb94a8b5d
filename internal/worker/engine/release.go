package engine

import (
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/model/store"
)

// ReadRelease returns the verified release file of weights, whose blocks must be staged.
func ReadRelease(weights *store.Version) (release.Release, error) {
	files := weights.Manifest().Files()
	return release.Read(files, func(fileIndex int) ([]byte, error) { return weights.ReadFile(files[fileIndex].Path) })
}
