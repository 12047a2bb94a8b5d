package openai

import (
	"path"
	"regexp"
	"sync"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/integrity"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// directoryPathPattern captures the path that follows {directory}.
var directoryPathPattern = regexp.MustCompile(regexp.QuoteMeta(directoryPlaceholder) + `([^\s"',]*)`)

// checkpointChecker remembers the versions that have passed. The zero value is ready for use.
type checkpointChecker struct {
	mutex     sync.Mutex
	hasPassed map[core.Digest]bool
}

// checkVersion refuses files that are certainly damaged or ambiguous, which earlier releases let a push store.
// config must be the one that weights select.
func (c *checkpointChecker) checkVersion(config Config, weights *store.Version) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	digest := weights.Manifest().Digest()
	if c.hasPassed[digest] {
		return nil
	}
	for _, match := range directoryPathPattern.FindAllStringSubmatch(config.joinTemplates(), -1) {
		directory := path.Join(".", match[1])
		if integrity.CheckCheckpoint(weights, directory) == nil {
			continue
		}
		// The defect may be the disk's, which peers repair once the store has found the block.
		if err := integrity.CheckCheckpoint(verifyingReader{weights, &sync.Map{}}, directory); err != nil {
			return err
		}
	}
	if c.hasPassed == nil {
		c.hasPassed = map[core.Digest]bool{}
	}
	c.hasPassed[digest] = true
	return nil
}

// verifyingReader hashes each block before its first read.
type verifyingReader struct {
	*store.Version
	verifiedIndexes *sync.Map
}

func (r verifyingReader) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	blocks, _ := r.Manifest().FindBlocks(extent) // The store refuses an invalid extent.
	for index := blocks.Start; index < blocks.End; index++ {
		if _, isVerified := r.verifiedIndexes.Load(index); isVerified {
			continue
		}
		if err := r.VerifyBlock(index); err != nil {
			return nil, err
		}
		r.verifiedIndexes.Store(index, true)
	}
	return r.Version.ReadExtent(extent, buffer)
}
