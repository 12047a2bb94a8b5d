package swapcheck

import (
	"bytes"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// ConfirmerCount workers confirm a version at once, so that the loss of one costs no time.
	ConfirmerCount = 2
	// referenceTimeout is how long a swapped engine waits for reference engines, which may hang or lack the files, before a fresh start also tries.
	referenceTimeout = time.Minute
)

// rowKey identifies a version in a scope.
type rowKey struct{ profile, platform, digest string }

func newRowKey(scope *controlv1.SwapScope, digest []byte) rowKey {
	return rowKey{string(scope.GetProfile()), scope.GetPlatform(), string(digest)}
}

// Confirmation is how far the table has confirmed the swap to a version.
type Confirmation int

const (
	// ConfirmationByStart means that a swapped engine would wait for a fresh start.
	ConfirmationByStart Confirmation = iota
	// ConfirmationImminent means that the table has a fingerprint, or that a reference engine is about to give it one.
	ConfirmationImminent
	// ConfirmationComplete means that a swapped engine has equaled an independent load.
	ConfirmationComplete
)

// GetConfirmation uses the reference engines' reports of the last ComputeUpdate. A nil digest stands for a future version.
func (j *Job) GetConfirmation(desired *controlv1.DesiredState, scope *controlv1.SwapScope, digest []byte) Confirmation {
	record := controlapi.FindScopeRecord(desired, scope)
	version := controlapi.FindVersionRecord(record, digest)
	switch {
	case slices.ContainsFunc(version.GetFreshStarts(), (*controlv1.FreshStart).GetNeedsRandomSwap):
		return ConfirmationByStart
	case controlapi.HasConfirmedSwap(version):
		return ConfirmationComplete
	case len(version.GetFreshStarts()) > 0:
		return ConfirmationByStart
	case len(version.GetAccepted()) > 0:
		return ConfirmationImminent
	}
	// The update with a reported load's fingerprint is not applied yet.
	if loadingCount, loadedCount := j.countReferences(record, digest); loadingCount+loadedCount > 0 {
		return ConfirmationImminent
	}
	return ConfirmationByStart
}

// countReferences returns the qualified reference engines of record's scope that are expected to load the version with digest, and those that have.
func (j *Job) countReferences(record *controlv1.ScopeRecord, digest []byte) (loadingCount, loadedCount int) {
	if !record.GetHasQualifiedReference() || j.waits.getElapsed(newRowKey(record.GetScope(), digest), j.now) >= referenceTimeout {
		return 0, 0
	}
	for _, worker := range j.references {
		load := controlapi.FindLoad(worker.Report, digest, kindReference)
		switch engine := worker.Report.GetReference(); {
		case engine.GetError() != "" || !controlapi.IsSameScope(engine.GetScope(), record.GetScope()):
		case load == nil && controlapi.FindWorkerVersion(worker.Report, digest).GetState() != controlv1.VersionState_VERSION_STATE_FAILED:
			loadingCount++
		case load != nil && load.GetError() == "":
			loadedCount++
		}
	}
	return loadingCount, loadedCount
}

// selectFreshStarts returns the fresh starts of version, which is the row of record that votes have yielded.
func (j *Job) selectFreshStarts(votes *tally, record *controlv1.ScopeRecord, version *controlv1.VersionRecord) (starts []*controlv1.FreshStart) {
	// One fresh start that contradicts references and swaps may be the only correct load.
	isChallenged := !votes.hasAcceptedVote(kindStart) && len(votes.listDissents(kindStart)) > 0
	inexact := selectLoads(selectKind(votes.versionLoads, kindSwap), func(load workerLoad) bool {
		return record.GetBanReason() == "" && controlapi.NeedsRandomSwap(record, version, load.EngineLoad)
	})
	var running []workerLoad
	for _, start := range votes.row.GetFreshStarts() {
		isNeeded := !version.GetIsAgreed() || isChallenged || len(inexact) > 0 && start.GetNeedsRandomSwap()
		if load, isRunning := votes.findRunningStart(start); isRunning && isNeeded {
			running, starts = append(running, load), append(starts, start)
		}
	}
	if waiting := selectLoads(votes.listDissents(kindSwap), workerLoad.isWaiting); len(waiting) > 0 && !version.GetIsAgreed() {
		j.waits.renew(newRowKey(votes.scope, votes.digest), j.now)
		if loadingCount, _ := j.countReferences(votes.stored, votes.digest); loadingCount == 0 {
			running = addConfirmers(running, waiting)
		}
	} else if waiting = selectLoads(inexact, workerLoad.isWaiting); len(waiting) > 0 {
		running = addConfirmers(running, waiting)
	} else if len(running) == 0 && (!version.GetIsAgreed() || isChallenged) {
		running = votes.selectArbiter(version.GetIsAgreed())
	}
	for _, load := range running[len(starts):] {
		needsRandomSwap := load.isWaiting() && !record.GetHasPassedRandomSwap() && (len(inexact) > 0 || votes.hasInexactLoad())
		starts = append(starts, &controlv1.FreshStart{Worker: load.worker.getName(), LoadId: load.GetId(), NeedsRandomSwap: needsRandomSwap})
	}
	return starts
}

// findRunningStart returns the load that start replaces, unless that start has ended or will not happen.
func (t *tally) findRunningStart(start *controlv1.FreshStart) (replaced workerLoad, isRunning bool) {
	for _, load := range t.versionLoads {
		switch {
		case load.worker.getName() != start.GetWorker():
		case load.GetId() == start.GetLoadId():
			version, report := load.getVersion(), load.worker.Report
			isAssigned := !report.GetSingleResident() || bytes.Equal(controlapi.GetResidentVersion(t.fleet.Desired, report.GetName()).GetDigest(), t.digest)
			hasEnded := version.GetState() == controlv1.VersionState_VERSION_STATE_FAILED || controlapi.IsReady(version) && !load.hasEngine()
			replaced, isRunning = load, isAssigned && !hasEnded
		case load.GetId() > start.GetLoadId():
			isRunning = false
		}
	}
	return replaced, isRunning
}

// addConfirmers adds waiting engines to running, up to ConfirmerCount. It prefers different sites.
func addConfirmers(running, waiting []workerLoad) []workerLoad {
	for _, getLocation := range []func(*controlv1.Member) string{(*controlv1.Member).GetSite, (*controlv1.Member).GetName} {
		for _, load := range waiting {
			isTaken := slices.ContainsFunc(running, func(other workerLoad) bool {
				return getLocation(other.worker.Member) == getLocation(load.worker.Member)
			})
			if !isTaken && len(running) < ConfirmerCount {
				running = append(running, load)
			}
		}
	}
	return running
}

// selectArbiter returns at most one serving engine whose restart can decide a disagreement: a swapped one if the row is agreed, and otherwise one of
// only two workers. It ignores the load, because a wait is better than a wrong answer, but another engine of the version must take requests meanwhile.
func (t *tally) selectArbiter(isAgreed bool) []workerLoad {
	serving := selectLoads(t.versionLoads, workerLoad.isServing)
	dissents := t.listDissents(kindStart)
	// If loads are not reproducible, the last two workers of an outgoing version always differ, and the rollout needs their slots.
	isOutgoing := t.fleet.IsRollingOut && !bytes.Equal(t.digest, controlapi.GetIncomingVersion(t.fleet.Desired).GetDigest())
	if !isAgreed && (len(serving) != 2 || isOutgoing || t.acceptedCount == 0 || !slices.ContainsFunc(dissents, workerLoad.isServing)) {
		return nil
	}
	starts := selectKind(t.versionLoads, kindStart)
	for _, load := range serving {
		startCount := len(selectLoads(starts, func(start workerLoad) bool { return start.worker == load.worker }))
		hasSubstitute := slices.ContainsFunc(serving, func(other workerLoad) bool { return other.worker != load.worker && other.worker.Slots > 0 })
		if hasSubstitute && (startCount == 0 || startCount == 1 && !isAgreed) {
			return []workerLoad{load}
		}
	}
	return nil
}

// ListConfirmingWorkers returns the sorted names of the workers that must start the incoming version.
func ListConfirmingWorkers(desired *controlv1.DesiredState) (names []string) {
	for _, record := range desired.GetReferenceTable() {
		for _, start := range controlapi.FindVersionRecord(record, controlapi.GetIncomingVersion(desired).GetDigest()).GetFreshStarts() {
			names = append(names, start.GetWorker())
		}
	}
	slices.Sort(names)
	return names
}
