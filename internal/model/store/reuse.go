package store

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// minLinkedFileSize keeps the small files of versions independent, because
// sharing them saves nothing.
const minLinkedFileSize = 1 << 20

// reuseMethod is how a block gets from one version into another.
type reuseMethod uint8

const (
	reuseByCopy reuseMethod = iota
	reuseByClone
	// reuseByLink applies to all blocks of a file or to none.
	reuseByLink
)

// reusePlan has, for each block of a new version, where another local version
// probably has the same bytes. It is nil if there is nothing to reuse.
type reusePlan []blockSource

type blockSource struct {
	version   *Version
	offset    int64
	fileIndex int32
	method    reuseMethod
}

// advance returns the source of the data that follows byteCount bytes later.
func (s blockSource) advance(byteCount int64) blockSource {
	s.offset += byteCount
	return s
}

func (s blockSource) getPath() string { return s.version.files.getPath(int(s.fileIndex)) }

func haveComparableDigests(a, b *manifest.Manifest) bool {
	return a.BlockSize() == b.BlockSize() && a.Algorithm() == b.Algorithm()
}

// planReuse matches the blocks of target by digest. The digests of a version
// with another block size or hash function are not comparable, so if no
// comparable version supplies a block, the same path and offset is tried.
func planReuse(target *manifest.Manifest, candidates []*Version, canClone func() bool) reusePlan {
	plan := make(reusePlan, target.BlockCount())
	plan.matchDigests(target, candidates)
	if plan.hasAnySource() {
		if target.BlockSize() >= disk.CloneAlignment && canClone() {
			plan.selectClones()
		} else {
			plan.selectLinks(target, candidates)
		}
	}
	for _, candidate := range candidates {
		if !haveComparableDigests(target, candidate.manifest) {
			plan.matchPositions(target, candidate)
		}
	}
	if !plan.hasAnySource() {
		return nil
	}
	return plan
}

func (p reusePlan) hasAnySource() bool {
	return slices.ContainsFunc(p, func(source blockSource) bool { return source.version != nil })
}

func (p reusePlan) matchDigests(target *manifest.Manifest, candidates []*Version) {
	indexes := make(map[core.Digest]int32, len(p))
	for index := range p {
		indexes[target.BlockDigest(index)] = int32(index)
	}
	for _, candidate := range candidates {
		if !haveComparableDigests(target, candidate.manifest) {
			continue
		}
		state := candidate.GetBlockState()
		for sourceIndex := range state.Verified.Union(state.Pending).EachSet() {
			index, found := indexes[candidate.manifest.BlockDigest(int(sourceIndex))]
			if found && (p[index].version == nil || state.Verified.Test(sourceIndex)) {
				extent := candidate.manifest.LocateBlock(int(sourceIndex))
				p[index] = blockSource{version: candidate, fileIndex: int32(extent.FileIndex), offset: extent.Offset}
			}
		}
	}
	for index := range p {
		p[index] = p[indexes[target.BlockDigest(index)]]
	}
}

func (p reusePlan) matchPositions(target *manifest.Manifest, candidate *Version) {
	for fileIndex, file := range target.Files() {
		sourceIndex, found := candidate.manifest.FindFile(file.Path)
		if !found {
			continue
		}
		blocks := target.BlocksOfFile(fileIndex)
		for index := blocks.Start; index < blocks.End; index++ {
			if extent := target.LocateBlock(index); extent.Offset+int64(extent.Length) <= candidate.manifest.Files()[sourceIndex].Size {
				p[index] = cmp.Or(p[index], blockSource{version: candidate, fileIndex: int32(sourceIndex), offset: extent.Offset})
			}
		}
	}
}

func (p reusePlan) selectClones() {
	for index := range p {
		// A memory copy or a coded log may have blocks that its files lack.
		if p.hasSource(index) && (p[index].version.usesOnlyFiles() || p[index].version.GetStatus().Durable) {
			p[index].method = reuseByClone
		}
	}
}

// selectLinks finds the files of target that a durable version has unchanged.
func (p reusePlan) selectLinks(target *manifest.Manifest, candidates []*Version) {
	sources := map[core.Digest]blockSource{}
	for _, candidate := range candidates {
		if haveComparableDigests(target, candidate.manifest) && candidate.GetStatus().Durable {
			for fileIndex := range candidate.manifest.Files() {
				sources[candidate.manifest.HashFile(fileIndex)] = blockSource{version: candidate, fileIndex: int32(fileIndex), method: reuseByLink}
			}
		}
	}
	for fileIndex, file := range target.Files() {
		if source, found := sources[target.HashFile(fileIndex)]; found && file.Size >= minLinkedFileSize {
			blocks := target.BlocksOfFile(fileIndex)
			for index := blocks.Start; index < blocks.End; index++ {
				p[index] = source.advance(target.LocateBlock(index).Offset)
			}
		}
	}
}

func (p reusePlan) hasSource(index int) bool { return p != nil && p[index].version != nil }

func (p reusePlan) isShared(index int) bool { return p != nil && p[index].method != reuseByCopy }

// countSharedBytes returns the size of the blocks that will need no space.
func (p reusePlan) countSharedBytes(target *manifest.Manifest) (sharedBytes int64) {
	for index := range p {
		if p.isShared(index) {
			sharedBytes += int64(target.BlockLength(index))
		}
	}
	return sharedBytes
}

// createLinks must precede the creation of the files. The blocks of a file that
// cannot be linked are copied.
func (p reusePlan) createLinks(files *fileSet) {
	for fileIndex := range files.manifest.Files() {
		blocks, path := files.manifest.BlocksOfFile(fileIndex), files.getPath(fileIndex)
		if p == nil || blocks.Start >= blocks.End || p[blocks.Start].method != reuseByLink {
			continue
		}
		if err := files.fs.MkdirAll(filepath.Dir(path)); err == nil {
			_ = files.fs.Link(p[blocks.Start].getPath(), path)
		}
	}
}

// cloneBlocks clones each run of blocks that is contiguous in both versions. The
// blocks of a run that cannot be cloned are copied.
func (p reusePlan) cloneBlocks(files *fileSet, blocks manifest.BlockRange) {
	for index := blocks.Start; p != nil && index < blocks.End; {
		source, first := p[index], files.manifest.LocateBlock(index)
		length, end := int64(first.Length), min(blocks.End, files.manifest.BlocksOfFile(first.FileIndex).End)
		for index++; index < end && p[index] == source.advance(length); index++ {
			length += int64(files.manifest.BlockLength(index))
		}
		if source.method == reuseByClone {
			_ = files.useFile(first.FileIndex, func(file disk.File) error {
				return file.CloneRange(source.getPath(), disk.Range{Offset: source.offset, Length: length}, first.Offset)
			})
		}
	}
}
