package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// minGenerationGap is the least number of log indexes that an override skips.
const minGenerationGap = 1 << 20

// ErrOverrideTooEarly reports that the group may still recover by itself. A
// later attempt can succeed.
var ErrOverrideTooEarly = errors.New("an election may be in progress")

// errControlSilent reports that an override would leave a running control node in the old generation.
var errControlSilent = errors.New("repair the network between the control nodes, or stop that node")

// OverrideRequest is the input of Replica.Override.
type OverrideRequest struct {
	Requester Requester
	// Backup is the content of a backup file, or empty.
	Backup []byte
	// ReachableControls answer the operator, who therefore does not assert that they are stopped.
	ReachableControls []core.NodeName
}

// pendingOverride is an override that waits for control nodes to leave the old generation.
type pendingOverride struct {
	// controls answered when the override was requested.
	controls []core.NodeName
	// backup is the source of the new generation, or nil for this member's log.
	backup *consensusv1.Backup
	term   uint64
	// deadline is when the override is abandoned, because a control node has stopped answering.
	deadline clock.Instant
}

// Override starts a new generation from request.Backup, or from this member's log
// if that is empty. The caller asserts that the other control nodes which do not answer
// are not running a group of their own. A group that has a leader
// refuses, unless this member is that leader and Application.AcceptsOverride.
//
// This member first retires its Raft ID, and each answering control node does so on the
// next poll. Only then does it become the sole voter, so that no grant of the
// old generation commits after ApplyRecovery. The other control nodes join as learners.
//
// An error means that nothing changed, and the Replica remains usable.
func (r *Replica) Override(request OverrideRequest) error {
	r.discountStarvation()
	override := &pendingOverride{controls: r.listAnsweringControls(), deadline: r.readClock().Add(r.options.Config.getOverrideDelay())}
	source := r.getUsablePosition()
	request.Requester.SourceIndex = r.applied.Index
	if len(request.Backup) > 0 {
		backup, err := decodeBackup(request.Backup)
		if err != nil {
			return err
		}
		override.backup, source = backup, decodeLogPosition(backup.GetPosition())
		request.Requester.SourceIndex = source.Index
	}
	// A leader has the newest log, whose length says nothing about a backup from a lost history.
	if !r.isLeading() || !r.options.Application.AcceptsOverride(override.backup != nil) {
		if err := cmp.Or(r.checkQuorumLost(), r.checkNewestSource(source, override.controls)); err != nil {
			return err
		}
	}
	if err := r.checkSilentControls(request.ReachableControls, override.controls); err != nil {
		return err
	}
	request.Requester.Control, request.Requester.ReplacedGroupID = r.options.Name, r.options.Application.SummarizeHistory().GroupID
	request.Requester.ReplacedGeneration = r.lastPosition.Generation
	override.term = max(source.Term, r.computeFloor().term) + 1
	// Routers and workers ignore messages with lower log indexes, and the lost log
	// may have been longer than any that survives. It grew by less than one entry
	// a microsecond, so the wall clock bounds it. The reports cover a clock that is behind an earlier override.
	wallMicroseconds := uint64(max(r.options.Clock.Now().Wall.UnixMicro(), 0))
	generation := max(max(source.Index, r.identity.Generation, r.options.Application.GetHighestReportedIndex())+minGenerationGap, wallMicroseconds)
	if err := r.joinGeneration(generation, request.Requester, "the operator requested an override"); err != nil {
		return err
	}
	r.override = override
	return nil
}

// discountStarvation keeps a pause of this process from counting as the absence of a leader, or
// as the silence of a control node during an override. Election timers need no such care: they count ticks.
func (r *Replica) discountStarvation() {
	now := r.readClock()
	if gap := now.Sub(r.tickedAt); gap > r.options.Config.ElectionTimeout {
		r.leaderSeenAt = now
		if r.override != nil {
			r.override.deadline = r.override.deadline.Add(gap)
		}
	}
	r.tickedAt = now
}

func (r *Replica) checkQuorumLost() error {
	if r.leadership.Leader != "" {
		return fmt.Errorf("the control group has leader %s, so the quorum is not lost", r.leadership.Leader)
	}
	if elapsed, required := r.readClock().Sub(r.leaderSeenAt), r.options.Config.getOverrideDelay(); elapsed < required {
		return fmt.Errorf("%w: %s has had no leader for %v, and an override requires %v",
			ErrOverrideTooEarly, r.options.Name, elapsed.Round(time.Millisecond), required)
	}
	if control := r.findControlWithLeader(); control != "" {
		return fmt.Errorf("control node %s has a leader", control)
	}
	return nil
}

// checkSilentControls fails if one of reachable is not among answering, and could elect
// a leader of the old generation together with the nodes that are stopped now.
func (r *Replica) checkSilentControls(reachable, answering []core.NodeName) error {
	isSilent := func(control core.NodeName) bool {
		return control != r.options.Name && !slices.Contains(answering, control)
	}
	index := slices.IndexFunc(reachable, isSilent)
	if index < 0 {
		return nil
	}
	// This member's membership can be old or empty, so every known control node may be a voter.
	known, voters := []core.NodeName{r.options.Name}, listVoters(r.findNewestMembership())
	for _, control := range r.otherControls {
		known = append(known, control.Name)
	}
	for _, group := range [][]core.NodeName{known, voters} {
		if 2*len(slices.DeleteFunc(slices.Clone(group), isSilent)) < len(group) {
			return fmt.Errorf("control node %s answers the operator but not %s, so it could keep the old generation running: %w", reachable[index], r.options.Name, errControlSilent)
		}
	}
	return nil
}

func (r *Replica) checkNewestSource(source LogPosition, controls []core.NodeName) error {
	newestName, newest := r.options.Name, r.getUsablePosition()
	for _, control := range controls {
		if position := decodeLogPosition(r.reports[control].GetLastPosition()); position.Compare(newest) > 0 {
			newestName, newest = control, position
		}
	}
	if newest.Compare(source) > 0 {
		return fmt.Errorf("control node %s has a newer log (index %d, against %d): run `gulmora quorum override` to recover from it",
			newestName, newest.Index, source.Index)
	}
	if source.Index == 0 {
		return fmt.Errorf("neither %s nor its %d answering control nodes hold a log: run `gulmora quorum restore FILE`", r.options.Name, len(controls))
	}
	return nil
}

// completeOverride writes the new generation once each other control node has reported from it.
func (r *Replica) completeOverride() error {
	override := r.override
	if slices.ContainsFunc(override.controls, func(control core.NodeName) bool { return r.reports[control] == nil }) {
		if r.readClock() > override.deadline {
			r.options.Logger.Error("override abandoned: a control node stopped answering", "controls", override.controls)
			r.override = nil
		}
		return nil
	}
	r.override = nil
	applicationState, err := r.buildRecoveredState(override)
	if err != nil {
		return fmt.Errorf("recover the control state: %w", err)
	}
	self := core.Member{Name: r.options.Name}
	for _, node := range slices.Concat(r.options.Application.ListControlMembers(), r.options.Seeds) {
		if node.Name == self.Name {
			self = node
		}
	}
	identity := Identity{Generation: r.identity.Generation, Requester: r.identity.Requester, RaftID: r.raftID}
	members := []*consensusv1.Member{buildMember(self, r.raftID, true)}
	state, err := writeGeneration(r.options.Storage, identity, override.term, members, applicationState)
	if err != nil {
		return err
	}
	if err := r.loadState(state); err != nil {
		return err
	}
	r.leaderSeenAt = r.readClock()
	r.options.Logger.Warn("started a new generation of the control group", "generation", identity.Generation, "controls", override.controls)
	return r.resumeRaft()
}

func (r *Replica) buildRecoveredState(override *pendingOverride) ([]byte, error) {
	application := r.options.Application
	var err error
	if backup := override.backup; backup != nil {
		position := decodeLogPosition(backup.GetPosition()).Position
		err = application.RestoreSnapshot(Entry{Position: position, Data: backup.GetApplicationState(), AppendedAt: r.readClock()})
	} else {
		err = r.applyLogTail()
	}
	if err != nil {
		return nil, err
	}
	position := Position{Term: override.term, Index: r.identity.Generation}
	if err := application.ApplyRecovery(Entry{Position: position, AppendedAt: r.readClock()}); err != nil {
		return nil, err
	}
	return application.EncodeSnapshot()
}

// applyLogTail applies the proposals on disk beyond the known commit index: the
// lost members may have committed them.
func (r *Replica) applyLogTail() error {
	state, err := r.options.Storage.Load()
	if err != nil {
		return err
	}
	for _, entry := range state.Entries {
		if entry.GetIndex() <= r.applied.Index || !isProposal(entry) {
			continue
		}
		if err := r.options.Application.Apply(Entry{Position: getEntryPosition(entry), Data: entry.GetData(), AppendedAt: r.readClock()}); err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	return nil
}
