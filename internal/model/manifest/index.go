package manifest

import (
	"github.com/gulmora/gulmora/internal/core"
)

// CountNewBytes returns the size of the blocks of m that none of the older
// manifests has: the bytes that a node with those versions must fetch.
func (m *Manifest) CountNewBytes(older ...*Manifest) (newBytes int64) {
	isStored := map[core.Digest]bool{}
	for _, other := range older {
		for index := range other.BlockCount() {
			isStored[other.BlockDigest(index)] = true
		}
	}
	for index := range m.BlockCount() {
		if !isStored[m.BlockDigest(index)] {
			newBytes += int64(m.BlockLength(index))
		}
	}
	return newBytes
}

// FindFile returns the index of the file that has the path.
func (m *Manifest) FindFile(filePath string) (index int, found bool) {
	return searchPath(m.files, filePath)
}
