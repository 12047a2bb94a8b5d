package runner

import (
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// wireMeter sums the coded bytes of one version that each site has taken in.
type wireMeter struct {
	workerBytes map[core.NodeName]int64
	siteBytes   map[core.SiteName]int64
}

func (m *wireMeter) recordCopies(workers []clusterfile.Node, copies map[core.NodeName]*controlv1.WorkerVersion) {
	if m.workerBytes == nil {
		m.workerBytes, m.siteBytes = map[core.NodeName]int64{}, map[core.SiteName]int64{}
	}
	for _, worker := range workers {
		held, isReported := copies[worker.Name]
		if !isReported {
			continue
		}
		increase := held.GetWireBytes() - m.workerBytes[worker.Name]
		if held.GetWireBytes() < m.workerBytes[worker.Name]/2 {
			// A restart has reset the counter. A smaller decrease is another router's older report.
			increase = held.GetWireBytes()
		}
		m.siteBytes[worker.Site] += increase
		m.workerBytes[worker.Name] = held.GetWireBytes()
	}
}

// computeMedian is not affected by a site that was lost midway.
func (m *wireMeter) computeMedian() units.Bytes {
	if len(m.siteBytes) == 0 {
		return 0
	}
	return units.Bytes(slices.Sorted(maps.Values(m.siteBytes))[len(m.siteBytes)/2])
}

// MeasureWireBytes returns the coded bytes that the median site has taken in, from one report of each worker.
func MeasureWireBytes(workers []clusterfile.Node, copies map[core.NodeName]*controlv1.WorkerVersion) units.Bytes {
	var meter wireMeter
	meter.recordCopies(workers, copies)
	return meter.computeMedian()
}
