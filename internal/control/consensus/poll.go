package consensus

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// tickPoll expires reports and polls the other control nodes. The leader polls to find members
// that are joining; a voter that follows a leader has nothing to ask.
func (r *Replica) tickPoll() error {
	if r.tickCount%countTicks(r.options.Config.getPollInterval()) != 0 {
		return nil
	}
	maps.DeleteFunc(r.reports, func(_ core.NodeName, report *consensusv1.Report) bool { return r.isExpired(report) })
	if r.isVoting() && r.leadership.Leader != "" && !r.leadership.IsLeader {
		return nil
	}
	r.sendPolls()
	return r.evaluatePoll()
}

func (r *Replica) sendPolls() {
	r.refreshControls()
	poll := &consensusv1.Poll{Incarnation: r.incarnation, SentAt: int64(r.readClock())}
	for _, control := range r.otherControls {
		r.sendMessage(control.Name, Message{Poll: poll})
	}
}

func (r *Replica) isExpired(report *consensusv1.Report) bool {
	return r.readClock().Sub(getPollTime(report)) > r.options.Config.getReportLifetime()
}

// isCurrentReport reports whether report answers a recent poll of this process.
func (r *Replica) isCurrentReport(report *consensusv1.Report) bool {
	return report.GetPoll().GetIncarnation() == r.incarnation && !r.isExpired(report)
}

func getPollTime(report *consensusv1.Report) clock.Instant {
	return clock.Instant(report.GetPoll().GetSentAt())
}

func (r *Replica) buildReport(poll *consensusv1.Poll) *consensusv1.Report {
	binary := core.GetBinary()
	report := &consensusv1.Report{
		Poll:           poll,
		Incarnation:    r.incarnation,
		RaftId:         r.raftID,
		IsJoining:      r.isJoining(),
		IsVoting:       r.isVoting(),
		IsLeader:       r.leadership.IsLeader,
		HasLeader:      r.leadership.Leader != "",
		HasSlowDisk:    r.slowSaves.count > 0,
		Term:           r.getHardState().GetTerm(),
		LastPosition:   encodeLogPosition(r.getUsablePosition()),
		Membership:     r.membership,
		BinaryVersion:  binary.Version,
		ClusterVersion: binary.ClusterVersion,
	}
	if r.isJoining() {
		report.RecoveryRecord = r.options.Application.EncodeRecoveryRecord()
	}
	return report
}

func (r *Replica) recordReport(sender core.NodeName, report *consensusv1.Report) error {
	if !r.isCurrentReport(report) {
		return nil
	}
	if previous, exists := r.reports[sender]; exists && getPollTime(report) <= getPollTime(previous) {
		return nil
	}
	r.reports[sender] = report
	r.options.Application.RecordBinary(sender, core.Binary{Version: report.GetBinaryVersion(), ClusterVersion: report.GetClusterVersion()})
	r.options.Application.MergeRecoveryRecord(sender, report.GetRecoveryRecord())
	if report.GetIncarnation() != r.controlIncarnations[sender] {
		r.controlIncarnations[sender] = report.GetIncarnation()
		r.earliestPollTime = max(r.earliestPollTime, r.readClock())
	}
	r.transferFromSlowDisk(sender)
	if err := r.rejoinIfRemoved(r.findNewestMembership()); err != nil {
		return err
	}
	return r.evaluatePoll()
}

// evaluatePoll ends the start-up poll once enough control nodes have answered.
func (r *Replica) evaluatePoll() error {
	isPolling := r.raft == nil
	if (!isPolling && r.hasReachedFloor()) || !r.isPollComplete() {
		return nil
	}
	floor := r.computeFloor()
	if !isPolling {
		// The log that set the floor may since have been lost, with entries that
		// were never committed. A restart would lower the floor in the same way.
		if floor.position.Compare(r.floor.position) < 0 {
			r.floor.position = floor.position
		}
		return nil
	}
	r.floor = floor
	if err := r.persistTerm(floor.term); err != nil {
		return err
	}
	r.options.Logger.Info("start-up poll complete", "term", floor.term, "best_index", floor.position.Index, "last_index", r.lastPosition.Index)
	return r.resumeRaft()
}

// resumeRaft starts Raft on the loaded log. It skips the first election timeout
// if no control node knows a leader.
func (r *Replica) resumeRaft() error {
	if err := r.startRaft(r.applied.Index); err != nil {
		return err
	}
	if r.findControlWithLeader() == "" {
		r.election.silentTickCount = countTicks(r.options.Config.ElectionTimeout)
	}
	return nil
}

func (r *Replica) persistTerm(term uint64) error {
	if term <= r.getHardState().GetTerm() {
		return nil
	}
	hardState := &raftpb.HardState{Term: &term, Commit: new(r.getHardState().GetCommit())}
	if err := r.saveUpdate(Update{Identity: r.identity, HardState: hardState}); err != nil {
		return err
	}
	return r.log.SetHardState(hardState)
}

// isPollComplete reports whether every other control node has answered, or a majority of the
// voters has answered as voting members. That majority must include the leader
// of the highest term, the only member sure to hold every entry that this
// member acknowledged in that term.
func (r *Replica) isPollComplete() bool {
	if r.readClock() < r.earliestPollTime {
		return false
	}
	highestTerm := r.computeFloor().term
	voterCount, votingCount, hasLeaderAnswered := 0, 0, false
	for _, member := range r.findNewestMembership().GetMembers() {
		if member.GetIsVoter() {
			voterCount++
		}
		if name := core.NodeName(member.GetName()); r.hasAnsweredPoll(name) && r.isReportedVoting(member) {
			votingCount++
			report := r.reports[name]
			hasLeaderAnswered = hasLeaderAnswered || (report.GetIsLeader() && report.GetTerm() == highestTerm)
		}
	}
	return (votingCount > voterCount/2 && hasLeaderAnswered) || len(r.listMissingControls()) == 0 || r.canRelyOnMarker()
}

func (r *Replica) hasAnsweredPoll(name core.NodeName) bool {
	report, exists := r.reports[name]
	return exists && getPollTime(report) >= r.earliestPollTime
}

// listMissingControls returns the other control nodes that have not answered the start-up poll.
// It includes registered nodes outside the membership: they may have joined
// after a restored disk was copied.
func (r *Replica) listMissingControls() []core.NodeName {
	var missing []core.NodeName
	for _, control := range r.mergeControls(nil) {
		if !r.hasAnsweredPoll(control.Name) {
			missing = append(missing, control.Name)
		}
	}
	return missing
}

// computeFloor takes the best log among the voters only. While a minority is
// damaged, one of them holds every committed entry. A longer log on a member that
// cannot campaign would be a floor that no candidate reaches.
func (r *Replica) computeFloor() voteFloor {
	floor, newest := voteFloor{term: r.getHardState().GetTerm()}, r.findNewestMembership()
	for _, report := range r.reports {
		floor.term = max(floor.term, report.GetTerm())
		canCampaign := isVoter(newest, report.GetRaftId()) && isVoter(report.GetMembership(), report.GetRaftId())
		if reported := decodeLogPosition(report.GetLastPosition()).Position; canCampaign && reported.Compare(floor.position) > 0 {
			floor.position = reported
		}
	}
	return floor
}

// isReportedVoting reports whether member is a voter that recently said it votes.
func (r *Replica) isReportedVoting(member *consensusv1.Member) bool {
	report := r.reports[core.NodeName(member.GetName())]
	return member.GetIsVoter() && report.GetIsVoting() && report.GetRaftId() == member.GetRaftId()
}

// hasQuorumAnsweredSince reports whether a majority of the voters, this member included, has answered a poll that was sent at or after start.
// Leadership does not prove that, because delayed messages prolong it.
func (r *Replica) hasQuorumAnsweredSince(start clock.Instant) bool {
	voterCount, answeredCount := 0, 0
	for _, member := range r.membership.GetMembers() {
		if !member.GetIsVoter() {
			continue
		}
		voterCount++
		if member.GetRaftId() == r.raftID || r.isReportedVoting(member) && getPollTime(r.reports[core.NodeName(member.GetName())]) >= start {
			answeredCount++
		}
	}
	return answeredCount > voterCount/2
}

// findControlWithLeader returns a control node that recently knew a leader, or "".
func (r *Replica) findControlWithLeader() core.NodeName {
	for _, control := range r.otherControls {
		if r.reports[control.Name].GetHasLeader() {
			return control.Name
		}
	}
	return ""
}

// findNewestMembership returns the latest committed configuration that this
// member holds or a control node reported.
func (r *Replica) findNewestMembership() *consensusv1.Membership {
	newest := r.membership
	for _, report := range r.reports {
		if report.GetMembership().GetIndex() > newest.GetIndex() {
			newest = report.GetMembership()
		}
	}
	return newest
}
