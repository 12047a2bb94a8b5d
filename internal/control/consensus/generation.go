package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// Requester is the admin's certificate that requested an override. Every message of the generation
// carries it, because the node that accepted the override may have been cut off from its revocation.
type Requester struct {
	Name                 core.NodeName
	CredentialGeneration uint64
	// Control accepted the override, and then had a log of ReplacedGroupID and ReplacedGeneration. The new
	// generation has the entries of its source up to SourceIndex at least. Replica.Override sets these four.
	Control                                          core.NodeName
	ReplacedGroupID, ReplacedGeneration, SourceIndex uint64
}

func encodeRequester(requester Requester) *consensusv1.Requester {
	if requester == (Requester{}) {
		return nil
	}
	return &consensusv1.Requester{
		Name: string(requester.Name), CredentialGeneration: requester.CredentialGeneration,
		Control: string(requester.Control), ReplacedGroupId: requester.ReplacedGroupID,
		ReplacedGeneration: requester.ReplacedGeneration, SourceIndex: requester.SourceIndex,
	}
}

func decodeRequester(requester *consensusv1.Requester) Requester {
	return Requester{
		Name: core.NodeName(requester.GetName()), CredentialGeneration: requester.GetCredentialGeneration(),
		Control: core.NodeName(requester.GetControl()), ReplacedGroupID: requester.GetReplacedGroupId(),
		ReplacedGeneration: requester.GetReplacedGeneration(), SourceIndex: requester.GetSourceIndex(),
	}
}

// hasReplaced reports whether the override replaced a log of groupID or of generation. The ID alone is not enough, because
// the end of a recovery can change it. Every fleet has the first generation, and each later number is unique.
func (r Requester) hasReplaced(groupID, generation uint64) bool {
	return r.ReplacedGroupID == groupID || r.ReplacedGeneration == generation && generation > firstGeneration
}

var (
	errRelayed     = errors.New("its sender has no log of it")
	errLaterChange = errors.New("it has granted no lease, and the running group has confirmed changes that it lacks")
)

// checkLaterGeneration returns why this member does not join the later generation of message, or nil.
func (r *Replica) checkLaterGeneration(message Message) error {
	// The source can be from another generation, whose indexes say nothing. A generation's number is at least the time of its override.
	history := r.options.Application.SummarizeHistory()
	hasLaterChange := history.ChangeIndex > message.Requester.SourceIndex || history.ChangedAt.After(time.UnixMicro(int64(message.Generation)))
	switch leader := r.leadership.Leader; {
	case message.IsRelay:
		return errRelayed
	case message.Generation == r.abandonedGeneration:
		return errors.New("another control node has refused it")
	case r.options.Application.IsRevoked(message.Requester):
		return fmt.Errorf("the revoked admin %s requested it", message.Requester.Name)
	case leader == "" || leader == message.From || leader == message.Requester.Control:
		return nil
	case message.IsRecovering && hasLaterChange && !r.options.Application.AcceptsOverride(true):
		return errLaterChange
	default:
		return nil
	}
}

// refuseGeneration handles a message for which checkLaterGeneration returned cause.
func (r *Replica) refuseGeneration(message Message, cause error) {
	if r.refusedGeneration != message.Generation && !errors.Is(cause, errRelayed) {
		r.refusedGeneration, r.firstRefusedAt = message.Generation, r.readClock()
		r.options.Logger.Error("later generation refused", "control", message.From, "generation", message.Generation, "cause", cause)
	}
	// No router confirms a history before its recovery has ended, and that recovery may wait for the sender's record.
	if errors.Is(cause, errLaterChange) && r.isCurrentReport(message.Report) {
		r.options.Application.MergeRecoveryRecord(message.From, message.Report.GetRecoveryRecord())
	}
	if message.Poll != nil {
		report := r.buildReport(message.Poll)
		report.RefusedGeneration, report.HasLaterChange = message.Generation, errors.Is(cause, errLaterChange)
		report.IsRefusalFinal = !errors.Is(cause, errRelayed) &&
			(!report.GetHasLaterChange() || r.options.Application.IsHistoryConfirmed() && r.hasQuorumAnsweredSince(r.firstRefusedAt))
		r.sendMessage(message.From, Message{Report: report})
	}
}

// generationConflict is the refusal of this member's generation by the leader of an earlier one, which has later changes.
type generationConflict struct {
	leader              core.NodeName
	startedAt, latestAt clock.Instant
}

// hasConflict makes this member act as if its generation had no leader, so that the recovery
// cannot end and the routers report to the other leader.
func (r *Replica) hasConflict() bool {
	return r.conflict.leader != "" && r.readClock().Sub(r.conflict.latestAt) <= r.options.Config.getReportLifetime()
}

// leaveIfRefused returns to the earlier generation of message, if its leader refuses this one. Without a leader there, this member
// may hold the only usable log, and waits for a valid override. A leader with later changes may have lost its quorum, or the fleet's
// history. It must therefore refuse for getStepDownDelay, a quorum must have answered it meanwhile, and a router must have confirmed its history.
func (r *Replica) leaveIfRefused(message Message) error {
	report := message.Report
	if report.GetRefusedGeneration() != r.identity.Generation || !r.isCurrentReport(report) {
		return nil
	}
	// A node with a log of the later generation brings this member back.
	if r.isRelay() && !message.IsRelay {
		return r.joinGeneration(message.Generation, message.Requester, fmt.Sprintf("%s has a log, and this node has none of generation %d", message.From, r.identity.Generation))
	}
	if !report.GetIsLeader() {
		return nil
	}
	if report.GetHasLaterChange() {
		if !r.hasConflict() {
			r.conflict.startedAt = r.readClock()
		}
		r.conflict.leader, r.conflict.latestAt = message.From, r.readClock()
	}
	if !report.GetIsRefusalFinal() || report.GetHasLaterChange() && getPollTime(report).Sub(r.conflict.startedAt) < r.options.Config.getStepDownDelay() {
		return nil
	}
	return r.abandonLog(message, fmt.Sprintf("%s leads an earlier generation, and refuses generation %d: its log has the cause", message.From, r.identity.Generation))
}

// abandonLog joins the generation of message, which may be earlier than this member's.
func (r *Replica) abandonLog(message Message, cause string) error {
	r.abandonedGeneration, r.isLogAbandoned = r.identity.Generation, true
	clear(r.foreignPolls)
	return r.joinGeneration(message.Generation, message.Requester, cause)
}

// getGroupID returns the ID of the group that wrote this member's log. It is 0 if the log awaits its replacement.
func (r *Replica) getGroupID() uint64 {
	if r.isLogAbandoned || r.lastPosition.Generation != r.identity.Generation {
		return 0
	}
	return r.options.Application.SummarizeHistory().GroupID
}

// getUsablePosition returns the end of the log that an override may use. A log of a later generation than this member's is abandoned too.
func (r *Replica) getUsablePosition() LogPosition {
	if r.isLogAbandoned || r.lastPosition.Generation > r.identity.Generation {
		return LogPosition{}
	}
	return r.lastPosition
}

func (r *Replica) isRelay() bool {
	return r.lastPosition.Generation != r.identity.Generation && r.override == nil
}

// isUnidentified reports whether this member's log could be from any fleet, and has not yet taken part in this one.
func (r *Replica) isUnidentified() bool {
	return r.raft == nil && r.options.Application.SummarizeHistory().PredatesGroupIDs && !r.isRecovering()
}

func (r *Replica) isRecovering() bool {
	return r.lastPosition.Generation != r.identity.Generation || r.options.Application.SummarizeHistory().IsRecovering
}

// isForeign reports whether the sender's log and this member's come from different fleets. Their
// terms, indexes and generations then say nothing about each other. A restore can replace a group with another.
func (r *Replica) isForeign(message Message) bool {
	groupID := r.getGroupID()
	switch {
	case groupID != 0 && message.IsUnidentified:
		return true // Until the sender has rejoined, or has found no majority without it.
	case groupID == 0 || message.GroupID == 0 || groupID == message.GroupID:
		return false
	case message.Generation > r.identity.Generation:
		return !message.Requester.hasReplaced(groupID, r.identity.Generation)
	case message.Generation == r.identity.Generation:
		return !message.IsRecovering && !r.isRecovering() // The end of a recovery can change the ID.
	default:
		return !r.identity.Requester.hasReplaced(message.GroupID, message.Generation)
	}
}

// foreignPoll is the latest answer of a control node whose log is from another fleet. groupID is 0 if the log is unidentified.
type foreignPoll struct {
	groupID uint64
	report  *consensusv1.Report
}

// handleForeignMessage gives up this member's log for one of the group that the routers have served. If they have
// served neither, it does so once most configured control nodes are members of the other group.
func (r *Replica) handleForeignMessage(message Message) error {
	if message.Poll != nil {
		r.sendMessage(message.From, Message{Report: r.buildReport(message.Poll)})
	}
	if !r.isCurrentReport(message.Report) {
		return nil
	}
	if message.IsUnidentified {
		r.foreignPolls[message.From] = foreignPoll{report: message.Report}
		return nil
	}
	hasMajority := r.recordForeignPoll(message)
	if servedID := r.options.Application.GetServedGroupID(); servedID == r.getGroupID() || servedID != message.GroupID && !hasMajority {
		return nil
	}
	return r.abandonLog(message, fmt.Sprintf("%s comes from control group %016x, and the fleet has group %016x", databaseFileName, r.getGroupID(), message.GroupID))
}

// recordForeignPoll reports whether most configured control nodes are members of the group that sent the report in message.
func (r *Replica) recordForeignPoll(message Message) (hasMajority bool) {
	r.foreignPolls[message.From] = foreignPoll{message.GroupID, message.Report}
	controlCount, agreeingCount := 1, 0
	for _, seed := range r.options.Seeds {
		if seed.Name != r.options.Name {
			controlCount++
		}
		if poll := r.foreignPolls[seed.Name]; poll.groupID == message.GroupID && !poll.report.GetIsJoining() && !r.isExpired(poll.report) {
			agreeingCount++
		}
	}
	return 2*agreeingCount > controlCount
}

// listForeignControls returns the control nodes that have recently answered with the log of another fleet.
func (r *Replica) listForeignControls() []core.NodeName {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.foreignPolls)), func(control core.NodeName) bool {
		poll := r.foreignPolls[control]
		return r.isExpired(poll.report) || poll.groupID == 0 || r.getGroupID() == 0 || r.getGroupID() == poll.groupID
	})
}

// listAnsweringControls returns the control nodes that would follow this member into a new generation. An unidentified one does.
func (r *Replica) listAnsweringControls() []core.NodeName {
	controls := slices.Collect(maps.Keys(r.reports))
	for control, poll := range r.foreignPolls {
		if poll.groupID == 0 && !r.isExpired(poll.report) {
			controls = append(controls, control)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(controls)))
}
