package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
)

// stepTimeout covers a start-up poll or an election.
const stepTimeout = 4 * time.Second

// diskRollback restores the disk of the one member that two quorums share, while
// the rest of the group is split in halves. Independent random faults
// rarely line up like this.
type diskRollback struct {
	*world
	pivot *controlNode
	image consensus.MemoryStorage
	// halves cannot reach each other. Each is a majority together with pivot.
	halves [2][]*controlNode
}

// splitGroup starts a diskRollback in which selected is at selectedIndex of the
// sequence halves[0], pivot, halves[1]. It returns nil while any control node is recovering.
func (w *world) splitGroup(selected *controlNode, selectedIndex int) *diskRollback {
	if w.countRecoveringControls() > 0 {
		return nil
	}
	var order []*controlNode
	for _, index := range w.random.Perm(len(w.controls)) {
		if w.controls[index] != selected {
			order = append(order, w.controls[index])
		}
	}
	order = slices.Insert(order, selectedIndex, selected)
	middle := len(order) / 2
	rollback := &diskRollback{w, order[middle], order[middle].disk.MemoryStorage, [2][]*controlNode{order[:middle], order[middle+1:]}}
	rollback.pivot.catchUpIndex = math.MaxUint64
	for _, control := range rollback.halves[0] {
		w.network.setCut(control, rollback.halves[1], true)
	}
	return rollback
}

// forgetQuorumMembership lets the pivot forget an election or a commit that it
// completed with one half.
func (f fault) forgetQuorumMembership() bool {
	leader := f.findLeader()
	if leader == nil {
		return false
	}
	rollback := f.splitGroup(chooseOne(f.random, leader, chooseOne(f.random, f.controls...)), 0)
	if rollback == nil {
		return false
	}
	pivot, startIndex := rollback.pivot, f.checker.highestIndex
	f.network.setCut(pivot, rollback.halves[0], true)
	pausesLeader := slices.Contains(rollback.halves[0], leader) && f.drawBoolean(0.6)
	f.waitUntil(stepTimeout, func() bool {
		if pausesLeader {
			leader.pauseFor(time.Second) // It then does not notice that it is deposed.
		}
		return f.checker.highestIndex > startIndex+2 || (pivot != leader && pivot.leadership.Leader == pivot.Name)
	}, rollback.restorePivot)
	return true
}

// forgetPendingAcknowledgement lets the pivot forget an entry that the leader can still commit.
func (f fault) forgetPendingAcknowledgement() bool {
	leader := f.findLeader()
	if leader == nil {
		return false
	}
	return f.forgetResponseTo(leader)
}

// forgetPendingVote lets the pivot forget a vote for a candidate that can still win.
func (f fault) forgetPendingVote() bool {
	return f.startElection(func(candidate *controlNode) { f.forgetResponseTo(candidate) })
}

// forgetOwnTerm lets the pivot forget a term that it won with one half, before
// any entry of that term has reached a peer.
func (f fault) forgetOwnTerm() bool {
	images := map[*controlNode]consensus.MemoryStorage{}
	for _, control := range f.controls {
		images[control] = control.disk.MemoryStorage
	}
	return f.startElection(func(candidate *controlNode) {
		rollback := f.splitGroup(candidate, len(f.controls)/2)
		if rollback == nil {
			return
		}
		rollback.image = images[candidate]
		f.network.setCut(candidate, rollback.halves[1], true)
		f.waitUntil(stepTimeout, func() bool { return candidate.leadership.Leader == candidate.Name }, func() {
			f.network.setCut(candidate, rollback.halves[0], true)
			f.runAfter(2*f.parameters.maxRoundTrip, rollback.restorePivot)
		})
	})
}

// startElection transfers leadership, and calls handleCandidate once a node has entered a later term.
func (f fault) startElection(handleCandidate func(*controlNode)) bool {
	leader := f.findLeader()
	if leader == nil {
		return false
	}
	if isTransferring := leader.transferLeadership(); !isTransferring {
		return false
	}
	term, candidateIndex := leader.leadership.Term, -1
	f.waitUntil(stepTimeout, func() bool {
		candidateIndex = slices.IndexFunc(f.controls, func(control *controlNode) bool { return control.leadership.Term > term })
		return candidateIndex >= 0
	}, func() {
		if candidateIndex >= 0 {
			handleCandidate(f.controls[candidateIndex])
		}
	})
	return true
}

// forgetResponseTo restores the pivot's disk after it has answered requester, and
// delays the rest of requester's quorum until the pivot has recovered.
func (w *world) forgetResponseTo(requester *controlNode) bool {
	rollback := w.splitGroup(requester, 0)
	if rollback == nil {
		return false
	}
	resumeAt, writeCount := w.now+2*stepTimeout, len(rollback.pivot.disk.images)
	for _, control := range rollback.halves[0] {
		w.network.links[requester.index][control.index].stalledUntil = resumeAt
	}
	w.waitUntil(stepTimeout, func() bool { return len(rollback.pivot.disk.images) > writeCount }, func() {
		requester.pauseFor(resumeAt - w.now)
		rollback.restorePivot()
	})
	erasesRequester := w.drawBoolean(0.5)
	if erasesRequester {
		w.runAfter(resumeAt-w.now, func() { rollback.eraseRequester(requester) })
	}
	return true
}

// eraseRequester erases a second disk once requester's quorum is complete. The
// pivot keeps its earlier answers from the rest of that quorum.
func (d *diskRollback) eraseRequester(requester *controlNode) {
	d.network.setCut(d.pivot, d.halves[0], true)
	d.runAfter(2*d.parameters.maxRoundTrip, func() {
		fault{d.world, requester.machine, 0}.eraseDisk()
		d.network.setCut(d.pivot, d.halves[0][:1], false)
	})
}

// restorePivot restarts the pivot from its image. It may poll one half or both,
// and then reaches only one.
func (d *diskRollback) restorePivot() {
	d.logger.Info("disk restored", "node", d.pivot.Name)
	d.pivot.crashProcess()
	d.pivot.disk.MemoryStorage = d.image
	d.pivot.endCrash()
	d.network.setCut(d.pivot, d.halves[0], false)
	d.network.setCut(d.pivot, d.halves[1], true)
	healsCut := d.drawBoolean(0.75)
	if healsCut {
		d.runAfter(time.Second, func() { d.network.setCut(d.pivot, d.halves[1], false) })
	}
	d.waitUntil(3*stepTimeout, func() bool {
		return d.pivot.replica != nil && d.pivot.replica.GetStatus().Phase != consensus.PhasePolling
	}, func() {
		d.network.setCut(d.pivot, chooseOne(d.random, d.halves[:]...), true)
		d.runAfter(2*stepTimeout, d.healGroup)
	})
}

func (d *diskRollback) healGroup() {
	for _, control := range d.controls {
		d.network.setCut(control, d.controls, false)
	}
	d.pivot.catchUpIndex = d.checker.highestIndex + 1
}

// waitUntil calls next once condition holds or timeout has passed. It polls
// faster than messages arrive, unless round trips are very short.
func (w *world) waitUntil(timeout time.Duration, condition func() bool, next func()) {
	deadline := w.now + timeout
	var poll func()
	poll = func() {
		if condition() || w.now >= deadline {
			next()
			return
		}
		w.runAfter(max(w.parameters.minRoundTrip/3, 3*time.Millisecond), poll)
	}
	poll()
}
