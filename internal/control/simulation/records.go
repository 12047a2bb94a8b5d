package simulation

import (
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// A worker polls the control nodes at workerPollInterval once no router was connected for routerSilenceLimit.
const (
	routerSilenceLimit = 5 * time.Second
	workerPollInterval = 2 * time.Second
)

// recordDisk holds the epoch record of a router or a worker.
type recordDisk struct {
	record *controlv1.EpochRecord
	// images has each earlier record.
	images []*controlv1.EpochRecord
	// isUnreliable is true once the disk was replaced, or its node was unregistered.
	isUnreliable bool
	// isWitness is true if a recovery depends on this disk, which is then never replaced.
	isWitness bool
}

func (d *recordDisk) saveRecord(record *controlv1.EpochRecord) {
	if record != d.record {
		d.images, d.record = append(d.images, d.record), record
	}
}

func (d *recordDisk) knowsWave(logIndex uint64) bool {
	return d.record.GetServing().GetPosition().GetLogIndex() >= logIndex
}

func (d *recordDisk) wouldAccept(desired *controlv1.DesiredState) bool {
	return controlapi.CheckContinuity(controlapi.GetPosition(d.record, nil), desired) == nil
}

// replaceRecordDisk erases disk or restores an earlier image, and reports whether it did.
func (w *world) replaceRecordDisk(disk *recordDisk) bool {
	if disk.isWitness || len(disk.images) == 0 {
		return false
	}
	disk.record, disk.isUnreliable = chooseOne(w.random, nil, chooseOne(w.random, disk.images...)), true
	return true
}

func (s *site) listRecordDisks() []*recordDisk {
	var disks []*recordDisk
	for _, member := range s.routers {
		disks = append(disks, &member.recordDisk)
	}
	for _, member := range s.workers {
		disks = append(disks, &member.recordDisk)
	}
	return disks
}

// isConnectedTo is false for a router that has received no registry since it started.
func (r *router) isConnectedTo(member *worker) bool {
	return r.holder != nil && member.isRunning(r.world.now) && (member != r.hiddenWorker || r.world.now >= r.hiddenUntil) &&
		r.holder.GetDesiredState() != nil
}

// advanceRecord persists the state of each connected router, or polls the control nodes if there is none.
func (s *site) advanceRecord(member *worker) {
	w := s.world
	for _, source := range s.routers {
		if source.isConnectedTo(member) && !source.isPaused() {
			member.nextPollAt = w.now + routerSilenceLimit
			member.acceptState(source.holder.GetDesiredState())
		}
	}
	if w.now < member.nextPollAt {
		return
	}
	member.nextPollAt = w.now + workerPollInterval
	for _, control := range w.controls {
		if control.replica != nil && !control.isPaused() && control.isReady() {
			control.application.RecordWatch(member.Name, &controlv1.WatchRequest{EpochRecord: controlapi.CopyEpochRecord(member.record)})
			member.acceptState(control.application.NewWatchResponse(s.name, 0).GetDesiredState())
		}
	}
}

func (w *worker) acceptState(desired *controlv1.DesiredState) {
	isKnown := desired.GetLogIndex() <= w.acceptedIndex && w.record == w.acceptedRecord
	if !isKnown && w.wouldAccept(desired) {
		w.saveRecord(controlapi.AdvanceEpochRecord(w.record, desired, w.Name))
		w.acceptedIndex, w.acceptedRecord = desired.GetLogIndex(), w.record
	}
}

func (f fault) replaceRouterDisk() bool {
	f.target.crashFor(chooseOne(f.random, 0, f.length))
	return f.replaceRecordDisk(&f.getRouter().recordDisk)
}

// changeLeaseTTL edits the configuration of every control node, and restarts one or all of them.
func (f fault) changeLeaseTTL() bool {
	f.parameters.coordinator.LeaseTTL = chooseOne(f.random, 2*time.Second, 5*time.Second, longLeaseTTL)
	return chooseOne(f.random, fault.crashTarget, fault.restartGroup)(fault{f.world, f.target, 0})
}
