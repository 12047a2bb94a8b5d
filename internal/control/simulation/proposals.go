package simulation

import (
	"bytes"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// expiryGracePeriod is the documented time after an election without expiries, on the leader's clock.
const expiryGracePeriod = 2 * time.Second

// maxCommitProposalCount ends a run whose leader commits without end, before it exhausts the memory.
const maxCommitProposalCount = 1000

type proposalRecord struct {
	data       []byte
	proposedAt time.Duration
	// cohortStreamCount is the load of each cohort that routers had reported to the proposer.
	cohortStreamCount int
	// visibleWorkers is the proposer's result of listVisibleWorkers.
	visibleWorkers map[core.NodeName][]*controlv1.WorkerReport
}

// checkProposal records an entry that its proposer appended after leading for tenure.
func (c *checker) checkProposal(position consensus.Position, record proposalRecord, tenure time.Duration) {
	c.proposals[position] = record
	if decodeEntry(record.data).GetCommit() != nil {
		c.world.statistics["commit proposal"]++
	}
	if count := c.world.statistics["commit proposal"]; count > maxCommitProposalCount {
		reportViolation(InvariantLiveness, "leaders have proposed %d commits", count)
	}
	if tenure < expiryGracePeriod && decodeEntry(record.data).GetExpireLease() != nil {
		reportViolation(InvariantExpiryGrace, "the leader of term %d proposes an expiry after %v", position.Term, tenure)
	}
}

// checkEntryPosition exempts cancellations: the winner of an urgent failover appends one without consensus.Log.
func (c *checker) checkEntryPosition(entry consensus.Entry) {
	if !bytes.Equal(c.proposals[entry.Position].data, entry.Data) && decodeEntry(entry.Data).GetCancelEarlyActivation() == nil {
		reportViolation(InvariantLocalProposal, "entry %+v was not proposed at that position", entry.Position)
	}
}

func decodeEntry(data []byte) *controlv1.Entry {
	entry, err := state.DecodeEntry(data)
	requireSuccess(err)
	return entry
}
