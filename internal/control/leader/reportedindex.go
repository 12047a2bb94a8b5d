package leader

import (
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// recordSiteIndexes runs on every member, also without a leader or a log.
func (c *Coordinator) recordSiteIndexes(request *controlv1.RenewRequest) {
	c.highestReportedIndex = max(c.highestReportedIndex, request.GetRenewal().GetSeenIndex(), request.GetPosition().GetLogIndex(),
		request.GetCoverage().GetHighestLogIndex())
	for _, worker := range request.GetReport().GetWorkers() {
		c.recordReportedIndex(worker.GetEpochRecord())
	}
}

func (c *Coordinator) recordReportedIndex(record *controlv1.EpochRecord) {
	c.highestReportedIndex = max(c.highestReportedIndex, controlapi.GetPosition(record, nil).GetLogIndex())
}

// GetHighestReportedIndex implements consensus.Application.
func (c *Coordinator) GetHighestReportedIndex() uint64 { return c.highestReportedIndex }
