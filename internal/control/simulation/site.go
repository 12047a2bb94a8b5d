package simulation

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const stagingInterval = 200 * time.Millisecond

// site has real lease holders and modelled workers.
type site struct {
	world   *world
	name    core.SiteName
	routers []*router
	workers []*worker
	// desired is the newest state that a router has passed to the workers.
	desired *controlv1.DesiredState
	// renewedAt is when a router last sent a renewal.
	renewedAt time.Duration
	// verifiedAt is, by version name, when 70% of the slots last had that version.
	verifiedAt map[string]time.Duration
}

// worker stages the desired versions at its own speed.
type worker struct {
	core.Member
	recordDisk
	// acceptedRecord was the record after the state of acceptedIndex.
	acceptedIndex  uint64
	acceptedRecord *controlv1.EpochRecord
	nextPollAt     time.Duration
	// advanceRate is the probability that a version advances in one stagingInterval.
	advanceRate float64
	downUntil   time.Duration
	// loadedAt is, by version name, when the worker last had that version ready.
	loadedAt map[string]time.Duration
	voter    workerVoter
	// report is replaced, never modified.
	report *controlv1.WorkerReport
}

// siteSlotCount is the sum of each site's workers' slots, so slots are percentages.
const siteSlotCount = 100

func newSite(w *world, name core.SiteName) *site {
	created := &site{world: w, name: name, verifiedAt: map[string]time.Duration{}}
	for index := range chooseOne(w.random, 1, 2) {
		added := &router{site: created, isVirtual: w.drawBoolean(0.5)}
		added.machine = w.addMachine(core.NodeName(fmt.Sprint(name, "-router", index+1)), core.RoleRouter, name, added)
		created.routers = append(created.routers, added)
	}
	for index, slotCount := range chooseOne(w.random, []int{69, 1, 30}, []int{35, 35, 30}, []int{20, 20, 20, 20, 20}, []int{siteSlotCount}) {
		added := &worker{
			Member:      newMember(core.NodeName(fmt.Sprint(name, "-worker", index+1)), core.RoleWorker, name),
			advanceRate: chooseOne(w.random, 0.1, 0.6, 1, 1, 1),
			loadedAt:    map[string]time.Duration{},
		}
		added.SlotCount, added.voter.machine = slotCount, w.newMachine(added.Member, nil)
		added.report = &controlv1.WorkerReport{Name: string(added.Name), SingleResident: w.drawBoolean(w.parameters.singleResidentRate)}
		created.workers = append(created.workers, added)
	}
	return created
}

func (s *site) listMembers() []core.Member {
	var members []core.Member
	for _, member := range s.routers {
		members = append(members, member.Member)
	}
	for _, member := range s.workers {
		members = append(members, member.Member)
	}
	return members
}

func (s *site) scheduleStaging() {
	s.world.runAfter(stagingInterval, s.scheduleStaging)
	s.recordVerifiedVersions()
	for _, staging := range s.workers {
		if staging.isRunning(s.world.now) {
			staging.getVoter()
			s.advanceRecord(staging)
			s.advanceWorker(staging)
		}
	}
}

func (s *site) advanceWorker(staging *worker) {
	var versions []*controlv1.WorkerVersion
	for _, version := range []*controlv1.Version{s.desired.GetCurrent(), s.desired.GetPrevious(), s.desired.GetTarget()} {
		if version == nil {
			continue
		}
		state := max(staging.getVersionState(version), controlv1.VersionState_VERSION_STATE_FETCHING)
		isAdvancing := s.world.drawBoolean(staging.advanceRate)
		if isAdvancing {
			state = min(state+1, controlv1.VersionState_VERSION_STATE_READY)
		}
		if staging.report.GetSingleResident() && version.GetName() != controlapi.GetResidentVersion(s.desired, staging.Name).GetName() {
			state = min(state, controlv1.VersionState_VERSION_STATE_VERIFIED)
		}
		versions = append(versions, &controlv1.WorkerVersion{Digest: version.GetDigest(), State: state})
	}
	staging.setVersions(versions)
}

// recordVerifiedVersions updates verifiedAt and loadedAt. It must run before any worker loses
// a version. It shares no code with the commit gate.
func (s *site) recordVerifiedVersions() {
	for _, version := range modelVersions {
		slotCount := 0
		for _, counted := range s.workers {
			requiredState := controlv1.VersionState_VERSION_STATE_READY
			if counted.report.GetSingleResident() {
				requiredState = controlv1.VersionState_VERSION_STATE_VERIFIED
			}
			state := counted.getVersionState(version)
			if state >= requiredState {
				slotCount += counted.SlotCount
			}
			if state == controlv1.VersionState_VERSION_STATE_READY {
				counted.loadedAt[version.GetName()] = s.world.now
			}
		}
		if slotCount >= 70 {
			s.verifiedAt[version.GetName()] = s.world.now
		}
	}
}

func (w *worker) isRunning(now time.Duration) bool { return now >= w.downUntil }

func (w *worker) getVersionState(version *controlv1.Version) controlv1.VersionState {
	for _, staged := range w.report.GetVersions() {
		if string(staged.GetDigest()) == string(version.GetDigest()) {
			return staged.GetState()
		}
	}
	return controlv1.VersionState_VERSION_STATE_UNSPECIFIED
}

func (w *worker) setVersions(versions []*controlv1.WorkerVersion) {
	w.report = &controlv1.WorkerReport{
		Name: w.report.GetName(), SingleResident: w.report.GetSingleResident(), Versions: versions, EpochRecord: w.record,
		Binary: &controlv1.Binary{ClusterVersion: core.LatestClusterVersion},
	}
}
