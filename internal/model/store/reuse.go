package store

import "github.com/gulmora/gulmora/internal/model/manifest"

// reusePlan has, for each block of a new version, where another local version
// probably has the same bytes. It is nil if there is nothing to reuse.
type reusePlan []blockSource

type blockSource struct {
	version   *Version
	fileIndex int
	offset    int64
}

// planReuse matches the blocks of target by digest. The digests of a version
// with another block size or hash function are not comparable, so if no
// comparable version supplies a block, the same path and offset is tried.
func planReuse(target *manifest.Manifest, candidates []*Version) reusePlan {
	var plan reusePlan
	for _, candidate := range candidates {
		source := candidate.manifest
		isComparable := source.BlockSize() == target.BlockSize() && source.Algorithm() == target.Algorithm()
		var findExtent extentFinder
		if isComparable {
			findExtent = newDigestFinder(target, candidate)
		} else {
			findExtent = newPositionFinder(target, source)
		}
		for index := range target.BlockCount() {
			extent, found := findExtent(index)
			if !found || !isComparable && plan.hasSource(index) {
				continue
			}
			if plan == nil {
				plan = make(reusePlan, target.BlockCount())
			}
			plan[index] = blockSource{version: candidate, fileIndex: extent.FileIndex, offset: extent.Offset}
		}
	}
	return plan
}

// extentFinder maps a block index of the new version to an extent of another.
type extentFinder func(index int) (extent manifest.Extent, found bool)

func newDigestFinder(target *manifest.Manifest, source *Version) extentFinder {
	blockIndex, state := manifest.NewBlockIndex(source.manifest), source.GetBlockState()
	stored := state.Verified.Union(state.Pending)
	return func(index int) (manifest.Extent, bool) {
		sourceIndex, found := blockIndex.FindBlock(target.BlockDigest(index))
		return source.manifest.LocateBlock(sourceIndex), found && stored.Test(uint(sourceIndex))
	}
}

func newPositionFinder(target, source *manifest.Manifest) extentFinder {
	return func(index int) (manifest.Extent, bool) {
		extent := target.LocateBlock(index)
		fileIndex, found := source.FindFile(target.Files()[extent.FileIndex].Path)
		extent.FileIndex = fileIndex
		return extent, found && extent.Offset+int64(extent.Length) <= source.Files()[fileIndex].Size
	}
}

func (p reusePlan) hasSource(index int) bool { return p != nil && p[index].version != nil }

// copyBlock reports whether it stored the block. A source that is corrupt,
// different or removed is not an error: the block is then fetched from a peer.
func (p reusePlan) copyBlock(target *Version, index int, buffer []byte) bool {
	if !p.hasSource(index) {
		return false
	}
	source := p[index]
	extent := manifest.Extent{FileIndex: source.fileIndex, Offset: source.offset, Length: target.manifest.BlockLength(index)}
	if source.version.files.readExtent(extent, buffer) != nil || target.WriteBlock(index, buffer[:extent.Length]) != nil {
		return false
	}
	target.counters.reusedBytes.Add(float64(extent.Length))
	return true
}
