package consensus

import (
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// Marker has the write IDs with which a disk holds every vote and acknowledgement
// of its member. The two differ only during a write. The zero Marker matches no disk.
type Marker [2]uint64

// MarkerStore keeps a Marker in the machine's memory, which outlives a process
// and is not restored with a disk. It may lose its content between processes.
type MarkerStore interface {
	LoadMarker() Marker
	SaveMarker(marker Marker) error
}

// MemoryMarkerStore is a MarkerStore in the process's own memory.
type MemoryMarkerStore struct{ marker Marker }

// LoadMarker implements MarkerStore.
func (s *MemoryMarkerStore) LoadMarker() Marker { return s.marker }

// SaveMarker implements MarkerStore.
func (s *MemoryMarkerStore) SaveMarker(marker Marker) error {
	s.marker = marker
	return nil
}

// verifyDisk compares the disk's writeID with the marker. No other copy of the disk matches afterward.
func (r *Replica) verifyDisk(writeID uint64) error {
	marker := r.options.Markers.LoadMarker()
	r.writeID, r.isDiskVerified = writeID, writeID != 0 && slices.Contains(marker[:], writeID)
	return r.saveMarker(Marker{writeID, writeID})
}

func (r *Replica) saveWithMarker(update Update) error {
	update.WriteID = r.options.GenerateRandom()
	if err := r.saveMarker(Marker{r.writeID, update.WriteID}); err != nil {
		return err
	}
	if err := r.options.Storage.Save(update); err != nil {
		return err
	}
	r.writeID = update.WriteID
	return r.saveMarker(Marker{r.writeID, r.writeID})
}

// saveMarker saves the zero Marker instead while the disk may lack a promise of an earlier process.
func (r *Replica) saveMarker(marker Marker) error {
	if hasCaughtUp := r.raft != nil && r.hasReachedFloor(); !r.isDiskVerified && !hasCaughtUp {
		marker = Marker{}
	}
	return r.options.Markers.SaveMarker(marker)
}

// canRelyOnMarker reports whether the start-up poll may end without its usual
// proof, because this member has forgotten nothing and completes a majority. The
// poll gets half an election timeout first: it also detects a disk that was used on
// another machine, which the marker cannot.
func (r *Replica) canRelyOnMarker() bool {
	if config := r.options.Config; !r.isDiskVerified || r.readClock().Sub(r.startedAt) < config.getPollDelay()+config.ElectionTimeout/2 {
		return false
	}
	voterCount, runningCount := 0, 0
	for _, member := range r.findNewestMembership().GetMembers() {
		if !member.GetIsVoter() {
			continue
		}
		voterCount++
		if member.GetRaftId() == r.raftID || r.hasAnsweredPoll(core.NodeName(member.GetName())) {
			runningCount++
		}
	}
	return runningCount > voterCount/2
}
