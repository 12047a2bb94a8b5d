package simulation

import (
	"encoding/binary"
	"slices"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
)

// historyCursor counts the proposals that a state reflects. Unlike a log index
// it has no gaps, so it reveals a committed entry that is skipped.
type historyCursor struct {
	Generation, EntryCount uint64
}

// appendTo returns a Coordinator's snapshot as a checkedApplication's.
func (c historyCursor) appendTo(state []byte) ([]byte, error) {
	return binary.Append(state, binary.BigEndian, c)
}

// checkedApplication reports what a Coordinator applies to the checker.
type checkedApplication struct {
	*leader.Coordinator
	node   *controlNode
	cursor historyCursor
	// isOverridden is true from an accepted override until the next snapshot is
	// restored. Entries that apply meanwhile may be uncommitted.
	isOverridden        bool
	leadershipChangedAt clock.Instant
	// renewals has each router's newest renewal since leadershipChangedAt.
	renewals map[string]receivedRenewal
}

// Apply implements consensus.Application.
func (a *checkedApplication) Apply(entry consensus.Entry) error {
	before := a.GetState().GetDesiredState()
	previousEpoch, previousWaveIndex, previousPhase := before.GetEpoch(), before.GetWaveIndex(), before.GetPhase()
	previousWithdrawnSites, previousFencing := before.GetWithdrawnSites(), before.GetFencing()
	var residents []string
	if entry.Index > a.node.world.checker.highestIndex {
		residents = a.node.world.listResidentVersions(before)
	}
	w, wasRecovering := a.node.world, a.GetState().IsRecovering()
	if err := a.Coordinator.Apply(entry); err != nil {
		return err
	}
	after := a.GetState().GetDesiredState()
	isNewWave := after.GetEpoch() != previousEpoch || after.GetWaveIndex() != previousWaveIndex
	if a.cursor.Generation <= w.checker.abandonedGeneration {
		// A copy from a recovery can finish it again, and then continues the routers' history.
		if isNewWave && slices.ContainsFunc(w.routers, func(member *router) bool { return member.wouldAccept(after) }) {
			w.checker.recordWave(after)
		}
		return nil
	}
	if a.isOverridden {
		if isNewWave && entry.Index > w.checker.lastWaveIndex {
			w.checker.recordWave(after)
		}
		return nil
	}
	a.cursor.EntryCount++
	_, wasApplied := w.checker.entries[a.cursor]
	isNewest := w.checker.checkEntry(a.node, a.cursor, entry)
	if !isNewest {
		// A leader that was paused across an override is the first to learn that its last wave had committed.
		if isNewWave && !wasApplied && w.checker.isQuorumLost {
			w.checker.recordVersions(after)
		}
		return nil
	}
	w.checker.checkEntryPosition(entry)
	w.checker.checkLiveSet(a.GetState())
	w.checker.recordFencingEntry(a.cursor.Generation, entry.Index, decodeEntry(entry.Data), previousFencing, a.GetState())
	if wasRecovering && !a.GetState().IsRecovering() {
		w.checker.checkRecoveredVersions(after, a.cursor.Generation)
	}
	if isNewWave {
		w.checker.recordWave(after)
	}
	if after.GetEpoch() != previousEpoch {
		w.checker.checkCommit(a.GetState(), a.cursor.Generation)
	}
	if isNewWave && controlapi.IsWavePending(after) {
		w.checker.checkWave(a.GetState(), entry.Position)
	}
	if !slices.Equal(after.GetWithdrawnSites(), previousWithdrawnSites) {
		w.checker.checkWithdrawals(a.GetState(), previousWithdrawnSites)
	}
	// Workers never followed the state that precedes the end of a recovery.
	if after.GetLogIndex() == entry.Index && !wasRecovering {
		w.checker.checkAssignedCapacity(a.GetState(), residents, w.checker.proposals[entry.Position])
	}
	if after.GetPhase() != previousPhase {
		w.recordEvent("cutover: " + controlapi.FormatEnum(previousPhase) + " to " + controlapi.FormatEnum(after.GetPhase()))
		if after.GetReleaseAttempt() > 0 && a.GetState().GetLatestRollout().GetReleasedEarly() {
			w.recordEvent("cutover: released in a later attempt")
		}
		w.triggerFault(a.node.machine, chooseOne(w.random, w.routers...).machine)
	}
	return nil
}

// ApplyRecovery implements consensus.Application.
func (a *checkedApplication) ApplyRecovery(entry consensus.Entry) error {
	a.cursor = historyCursor{Generation: entry.Index}
	return a.Coordinator.ApplyRecovery(entry)
}

// EncodeSnapshot implements consensus.Application.
func (a *checkedApplication) EncodeSnapshot() ([]byte, error) {
	state, err := a.Coordinator.EncodeSnapshot()
	if err != nil {
		return nil, err
	}
	return a.cursor.appendTo(state)
}

// RestoreSnapshot implements consensus.Application.
func (a *checkedApplication) RestoreSnapshot(snapshot consensus.Entry) error {
	stateSize := len(snapshot.Data) - binary.Size(a.cursor)
	if _, err := binary.Decode(snapshot.Data[stateSize:], binary.BigEndian, &a.cursor); err != nil {
		return err
	}
	a.isOverridden, snapshot.Data = false, snapshot.Data[:stateSize]
	return a.Coordinator.RestoreSnapshot(snapshot)
}

// SetLeadership implements consensus.Application.
func (a *checkedApplication) SetLeadership(leadership consensus.Leadership) {
	a.node.leadership, a.leadershipChangedAt = leadership, a.node.Now().Boot
	a.renewals = map[string]receivedRenewal{}
	if leadership.Leader == a.node.Name {
		a.node.world.checker.checkLeader(a.node, a.cursor.Generation, leadership.Term)
	}
	a.Coordinator.SetLeadership(leadership)
}

// Advance implements consensus.Application.
func (a *checkedApplication) Advance(consensus.Log) { a.Coordinator.Advance(a) }

// Propose implements consensus.Log.
func (a *checkedApplication) Propose(data []byte) (consensus.Position, error) {
	position, err := a.node.replica.Propose(data)
	if err == nil {
		record := proposalRecord{data, a.node.world.now, a.countReportedStreams(), a.listVisibleWorkers()}
		a.node.world.checker.checkProposal(position, record, a.node.Now().Boot.Sub(a.leadershipChangedAt))
	}
	return position, err
}
