package openai

import (
	"path"
	"regexp"

	"github.com/gulmora/gulmora/internal/model/integrity"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// directoryPathPattern captures the path that follows {directory}.
var directoryPathPattern = regexp.MustCompile(regexp.QuoteMeta(directoryPlaceholder) + `([^\s"',]*)`)

// checkCheckpoints refuses files from which the server would silently load undefined or arbitrary values. Earlier releases let a push store those.
func (c Config) checkCheckpoints(weights *store.Version) error {
	for _, match := range directoryPathPattern.FindAllStringSubmatch(c.joinTemplates(), -1) {
		directory := path.Join(".", match[1])
		if integrity.CheckCheckpoint(weights, directory) == nil {
			continue
		}
		// The defect may be the disk's, which peers repair once the store has found the block.
		if err := integrity.CheckCheckpoint(verifyingReader{weights, map[int]bool{}}, directory); err != nil {
			return err
		}
	}
	return nil
}

// verifyingReader hashes each block before its first read.
type verifyingReader struct {
	*store.Version
	isVerified map[int]bool
}

func (r verifyingReader) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	blocks, _ := r.Manifest().FindBlocks(extent) // The store refuses an invalid extent.
	for index := blocks.Start; index < blocks.End; index++ {
		if r.isVerified[index] {
			continue
		}
		if err := r.VerifyBlock(index); err != nil {
			return nil, err
		}
		r.isVerified[index] = true
	}
	return r.Version.ReadExtent(extent, buffer)
}
