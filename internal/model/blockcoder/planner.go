package blockcoder

import (
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// replanDelayFactor is the least ratio of the time between two plans to the time that one takes.
const replanDelayFactor = 4

// planKey is a target with its possible bases, of which the last may be nil.
type planKey struct {
	target *store.Version
	bases  [MaxBaseCount]*store.Version
}

// planner keeps the Plan of a planKey current while the target's blocks arrive.
type planner struct {
	planKey

	mutex sync.Mutex
	plan  Plan
	// verifiedBytes and missingExtents describe the target at the time of plan.
	verifiedBytes  int64
	missingExtents map[int]manifest.Extent
	nextPlanTime   time.Time
}

// getPlan returns the plan for a block of the given file.
func (p *planner) getPlan(fileIndex int) Plan {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	extent, wasMissing := p.missingExtents[fileIndex]
	verifiedBytes := p.target.GetVerifiedBytes()
	isStale := verifiedBytes >= 2*p.verifiedBytes || wasMissing && p.target.HasExtent(extent)
	if startTime := time.Now(); isStale && !startTime.Before(p.nextPlanTime) {
		var bases []manifest.ModelReader
		for _, base := range p.bases {
			if base != nil {
				bases = append(bases, base)
			}
		}
		p.verifiedBytes, p.missingExtents = verifiedBytes, map[int]manifest.Extent{}
		p.plan = ChoosePlan(p.target.Manifest(), p.target.GetBlockState().Verified, &partialReader{ModelReader: p.target, missingExtents: p.missingExtents}, bases)
		p.nextPlanTime = time.Now().Add(replanDelayFactor * time.Since(startTime))
	}
	return p.plan
}

// partialReader records, by file index, an extent that could not be read.
type partialReader struct {
	manifest.ModelReader
	mutex          sync.Mutex
	missingExtents map[int]manifest.Extent
}

func (r *partialReader) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	data, err := r.ModelReader.ReadExtent(extent, buffer)
	if err != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.missingExtents[extent.FileIndex] = extent
	}
	return data, err
}
