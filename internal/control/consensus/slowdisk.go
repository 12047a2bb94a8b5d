package consensus

import (
	"go.etcd.io/raft/v3"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
)

// slowSaveLimit is the number of consecutive slow writes after which a leader transfers leadership.
const slowSaveLimit = 2

// slowSaves describes the consecutive slow writes up to the latest write.
type slowSaves struct {
	count int
	// firstEndedAt is valid if count is positive.
	firstEndedAt clock.Instant
}

// saveUpdate makes update durable, and records whether that was slow.
func (r *Replica) saveUpdate(update Update) error {
	startedAt := r.readClock()
	if err := r.saveWithMarker(update); err != nil {
		return err
	}
	now := r.readClock()
	if now.Sub(startedAt) < r.options.Config.getSlowSaveDuration() {
		r.slowSaves = slowSaves{}
		return nil
	}
	r.options.Logger.Warn("slow Raft write", "seconds", now.Sub(startedAt).Seconds(), "entry_count", len(update.Entries))
	if r.slowSaves.count++; r.slowSaves.count == 1 {
		r.slowSaves.firstEndedAt = now
	}
	if r.leadership.IsLeader {
		r.sendPolls() // Ticks are lost during a write, so the periodic poll is late.
	}
	return nil
}

// transferFromSlowDisk makes control the leader if this member's disk is slow and
// control's is not. Followers would not do so: writes that are shorter than the
// election timeout delay every grant, but leave time for heartbeats.
func (r *Replica) transferFromSlowDisk(control core.NodeName) {
	if r.slowSaves.count < slowSaveLimit || !r.isLeading() || r.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	// An earlier report may precede a delay that affects every disk.
	report := r.reports[control]
	if getPollTime(report) < r.slowSaves.firstEndedAt || report.GetHasSlowDisk() {
		return
	}
	if r.isReportedVoting(findMemberByID(r.membership, report.GetRaftId())) {
		r.options.Logger.Warn("transferring leadership because of a slow disk", "successor", control)
		r.raft.TransferLeader(report.GetRaftId())
	}
}
