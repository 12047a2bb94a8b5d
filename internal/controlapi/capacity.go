package controlapi

import (
	"bytes"
	"cmp"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// GatePercent is the share of each live site's registered slots that must have
// verified a version before it commits.
const GatePercent = 70

// MeetsGate reports whether verifiedSlots is at least GatePercent of registeredSlots.
func MeetsGate(verifiedSlots, registeredSlots int64) bool {
	return verifiedSlots*100 >= registeredSlots*GatePercent
}

// GetGateSlots returns the slots of member that the gate counts, even if it is dead or drained.
func GetGateSlots(member *controlv1.Member) int64 {
	if member.GetJoining() || member.GetLeaving() || member.GetReference() {
		return 0
	}
	return member.GetSlots()
}

// SumRegisteredSlots adds up GetGateSlots for site.
func SumRegisteredSlots(registry *controlv1.Registry, site core.SiteName) int64 {
	var slotCount int64
	for _, member := range registry.GetMembers() {
		if member.GetSite() == string(site) {
			slotCount += GetGateSlots(member)
		}
	}
	return slotCount
}

// HasWorkerMajority reports whether workerCount is more than half of site's registered workers, or site has none.
func HasWorkerMajority(registry *controlv1.Registry, site string, workerCount int) bool {
	registeredCount := 0
	for _, member := range registry.GetMembers() {
		if member.GetSite() == site && member.GetRole() == string(core.RoleWorker) {
			registeredCount++
		}
	}
	return registeredCount == 0 || 2*workerCount > registeredCount
}

// FindWorkerVersion returns worker's state of the version with digest, or nil.
func FindWorkerVersion(worker *controlv1.WorkerReport, digest []byte) *controlv1.WorkerVersion {
	for _, version := range worker.GetVersions() {
		if bytes.Equal(version.GetDigest(), digest) {
			return version
		}
	}
	return nil
}

// HasCompleteCopy reports whether every chunk of version is verified, in memory or on the disk.
func HasCompleteCopy(version *controlv1.WorkerVersion) bool {
	return version.GetState() >= controlv1.VersionState_VERSION_STATE_VERIFIED
}

// IsReady reports whether version is loaded and probed.
func IsReady(version *controlv1.WorkerVersion) bool {
	return version.GetState() == controlv1.VersionState_VERSION_STATE_READY
}

// CountsTowardGate reports whether worker's slots count as verified for digest.
func CountsTowardGate(worker *controlv1.WorkerReport, digest []byte) bool {
	version := FindWorkerVersion(worker, digest)
	return IsReady(version) || (worker.GetSingleResident() || worker.GetRetainsPrevious()) && HasCompleteCopy(version)
}

// SumCapacity adds up the registered slots of workers for the incoming version of
// desired. A worker counts once, and only if it is an undrained member of site.
func SumCapacity(desired *controlv1.DesiredState, site core.SiteName, workers []*controlv1.WorkerReport) *controlv1.SiteCapacity {
	capacity := &controlv1.SiteCapacity{Digest: GetIncomingVersion(desired).GetDigest()}
	counted := make(map[string]bool, len(workers))
	for _, worker := range workers {
		member := FindMember(desired.GetRegistry(), worker.GetName())
		if member.GetSite() != string(site) || member.GetDrained() || counted[worker.GetName()] {
			continue
		}
		counted[worker.GetName()] = true
		// A worker keeps running if its registration of fewer slots is refused.
		slotCount := min(GetGateSlots(member), cmp.Or(worker.GetSlotCount(), member.GetSlots()))
		capacity.RunningSlots += slotCount
		if CountsTowardGate(worker, capacity.Digest) {
			capacity.VerifiedSlots += slotCount
		}
		if IsReady(FindWorkerVersion(worker, capacity.Digest)) {
			capacity.ReadySlots += slotCount
		}
	}
	return capacity
}

// SiteLoad is a controlv1.SiteReport or a controlv1.SiteStatus.
type SiteLoad interface {
	GetActiveStreams() int64
	GetOccupiedSlots() int64
}

// CountOccupiedSlots returns the load of site in slots, by streams or by tokens. A node of cluster version 5 reports only streams.
func CountOccupiedSlots(site SiteLoad) int64 {
	return max(site.GetActiveStreams(), site.GetOccupiedSlots())
}
