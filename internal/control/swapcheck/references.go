package swapcheck

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// A scope has one reference engine for each workersPerReference workers, and at most ConfirmerCount.
	workersPerReference = 10
	// minSiteWorkerCount workers keep serving in a reference's site.
	minSiteWorkerCount = 2
	// deviationCount standard deviations of random arrivals must fit without a worker that becomes a reference.
	deviationCount = 3
	// overloadTimeout exceeds the queue of a cutover, which ends long before a returning worker has started.
	overloadTimeout = 30 * time.Second
	// Outside a cutover, saturationTimeout applies while saturatedDeviationCount standard deviations of random arrivals do not fit.
	saturationTimeout, saturatedDeviationCount = 3 * time.Second, 2
	// furtherRiseRatio of the load's recent rise is expected during saturationTimeout and the wake of the returning worker's engine.
	furtherRiseRatio = 0.5
	// A worker with less than minReturnedShare of the serving slots relieves no overload, and its return would add a start to the next fix.
	minReturnedShare = 0.005
	// reselectionDelay follows a return to service, so that a load near the limit does not restart engines all the time.
	reselectionDelay = 10 * time.Minute
	// absenceTimeout is how long a reference worker may be unreachable before another replaces it.
	absenceTimeout = 5 * time.Minute
	// After these many failures a scope gets no further reference, before and after one has qualified.
	maxUnqualifiedFailureCount, maxFailureCount = 2, 8
)

// hasQualifyingLoad reports whether a reference engine, which began with random weights, has equaled a fresh start.
func (s *scopeView) hasQualifyingLoad() bool { return slices.ContainsFunc(s.loads, s.isQualifyingLoad) }

func (s *scopeView) isQualifyingLoad(load workerLoad) bool {
	consensus := controlapi.FindConsensus(controlapi.FindVersionRecord(s.stored, load.GetDigest()), load.GetFingerprint())
	return load.GetKind() == kindReference && controlapi.CountWitnesses(consensus, kindStart) > 0
}

func (s *scopeView) listReferenceFailures() []*controlv1.ReferenceFailure {
	failures := slices.Clone(s.stored.GetReferenceFailures())
	for _, load := range s.loads {
		if !load.worker.Member.GetReference() || hasFailed(failures, load.worker) {
			continue
		}
		if reason := s.findReferenceFailure(load); reason != "" {
			failures = append(failures, &controlv1.ReferenceFailure{Worker: load.worker.getName(), Reason: fmt.Sprintf("%.300s", reason)})
		}
	}
	return failures
}

func hasFailed(failures []*controlv1.ReferenceFailure, worker *Worker) bool {
	return slices.ContainsFunc(failures, func(failure *controlv1.ReferenceFailure) bool { return failure.GetWorker() == worker.getName() })
}

// findReferenceFailure returns why the worker of load is useless as a reference, or "". A target that fails to load may be at fault itself.
func (s *scopeView) findReferenceFailure(load workerLoad) string {
	version := controlapi.FindVersionRecord(s.stored, load.GetDigest())
	switch {
	case load.GetKind() != kindReference:
	case load.GetError() != "" && !s.stored.GetHasQualifiedReference() && bytes.Equal(load.GetDigest(), s.fleet.Desired.GetCurrent().GetDigest()):
		return load.GetError()
	case load.GetFingerprint() != nil && version.GetIsAgreed() && controlapi.FindConsensus(version, load.GetFingerprint()) == nil:
		return "it differs from other loads in " + controlapi.DescribeFingerprintDifference(version.GetAccepted()[0].GetFingerprint(), load.GetFingerprint())
	}
	return load.worker.Report.GetReference().GetError()
}

// computeRoles returns the changes of Member.reference. It selects new references only in a round without a dismissal.
func (j *Job) computeRoles(fleet Fleet, scopes []*scopeView) map[string]bool {
	roles := map[string]bool{}
	for _, name := range j.listDismissals(fleet, scopes) {
		roles[name] = false
	}
	if len(roles) == 0 && !fleet.IsRollingOut {
		for _, worker := range j.selectReferences(fleet, scopes) {
			roles[worker.getName()] = true
		}
	}
	return roles
}

func (j *Job) listDismissals(fleet Fleet, scopes []*scopeView) (names []string) {
	for _, name := range ListReferenceWorkers(fleet.Desired) {
		isRunning := slices.ContainsFunc(j.references, func(worker Worker) bool { return worker.getName() == name })
		if !isRunning && j.absences.renew(name, j.now) >= absenceTimeout {
			names = append(names, name)
		}
	}
	isOverloaded := map[core.RegionName]bool{}
	for _, worker := range j.references {
		for _, region := range fleet.listLoadRegions(worker) {
			isOverloaded[region] = j.isOverloaded(fleet.selectRegion(region), region)
		}
	}
	for _, worker := range slices.Backward(j.references) {
		engine := worker.Report.GetReference()
		isUseless := slices.ContainsFunc(scopes, func(scope *scopeView) bool {
			return controlapi.IsSameScope(scope.scope, engine.GetScope()) && (scope.stored.GetBanReason() != "" || hasFailed(scope.stored.GetReferenceFailures(), &worker))
		})
		relievesOverload := slices.ContainsFunc(fleet.listLoadRegions(worker), func(region core.RegionName) bool {
			return isOverloaded[region] && worker.Slots >= minReturnedShare*fleet.selectRegion(region).sumServingSlots()
		})
		switch {
		case isUseless || engine.GetError() != "" || j.isNeededBySite(fleet, worker):
			names = append(names, worker.getName())
		case worker.Slots > 0 && (relievesOverload || len(names) == 0 && j.isTooCostly(fleet, worker)):
			// The next round counts its slots.
			names, j.selectableAt = append(names, worker.getName()), j.now.Add(reselectionDelay)
			isOverloaded[""], isOverloaded[worker.Region] = false, false
		}
	}
	return names
}

// listLoadRegions returns the empty name, which stands for the whole load, and the region of worker if that has API keys.
func (f Fleet) listLoadRegions(worker Worker) []core.RegionName {
	if _, hasKeys := f.RegionalStreamCounts[worker.Region]; hasKeys {
		return []core.RegionName{"", worker.Region}
	}
	return []core.RegionName{""}
}

// selectRegion returns the workers of region and the load that only they can serve, or f for the empty name.
func (f Fleet) selectRegion(region core.RegionName) Fleet {
	if region != "" {
		f.StreamCount = f.RegionalStreamCounts[region]
		f.Workers = slices.DeleteFunc(slices.Clone(f.Workers), func(worker Worker) bool { return worker.Region != region })
	}
	return f
}

type overloadKey struct {
	region  core.RegionName
	timeout time.Duration
}

// isOverloaded reports whether the serving workers have long lacked their slack, or are so full that requests are about to queue.
func (j *Job) isOverloaded(fleet Fleet, region core.RegionName) bool {
	hasLasted := func(timeout time.Duration) bool {
		return j.overload.renew(overloadKey{region, timeout}, j.now) >= timeout
	}
	slots := fleet.sumServingSlots()
	projectedCount := fleet.StreamCount * (1 + furtherRiseRatio*fleet.RiseShare)
	isSaturated := !fleet.IsRollingOut && !fleet.HasCutoverQueue && slots < projectedCount+saturatedDeviationCount*math.Sqrt(projectedCount)
	neededSlots := max((1+fleet.SlackShare)*fleet.StreamCount, 1)
	if region != "" { // One worker can be much of a region, whose cutover has no other slots.
		neededSlots += saturatedDeviationCount * math.Sqrt(fleet.StreamCount)
	}
	return slots < neededSlots && hasLasted(overloadTimeout) || isSaturated && hasLasted(saturationTimeout)
}

// sumServingSlots returns the slots of the workers that serve, or will once their engines have loaded.
func (f Fleet) sumServingSlots() (slots float64) {
	for _, worker := range f.Workers {
		if !worker.Member.GetReference() {
			slots += worker.Slots
		}
	}
	return slots
}

// selectReferences returns the serving workers that should become references. It waits until the scope of every present one is known.
func (j *Job) selectReferences(fleet Fleet, scopes []*scopeView) (selected []*Worker) {
	if j.now < j.selectableAt || len(j.references) < len(ListReferenceWorkers(fleet.Desired)) || slices.ContainsFunc(j.references, isStartingReference) {
		return nil
	}
	if !slices.ContainsFunc(scopes, func(scope *scopeView) bool { return scope.countMissingReferences(j.references) > 0 }) {
		return nil
	}
	sites, spareSlots := fleet.measureSites()
	servingSlots, regionalSpareSlots := fleet.sumServingSlots(), map[core.RegionName]float64{}
	for region := range fleet.RegionalStreamCounts {
		_, regionalSpareSlots[region] = fleet.selectRegion(region).measureSites()
	}
	for _, scope := range scopes {
		candidates := scope.listReferenceCandidates()
		missingCount := scope.countMissingReferences(j.references)
		for index := range missingCount {
			isRedundant := missingCount-index < scope.getReferenceLimit()
			candidates = slices.DeleteFunc(candidates, func(worker *Worker) bool {
				regionalSlots, hasKeys := regionalSpareSlots[worker.Region]
				isTooCostly := isRedundant && fleet.getCutoverCost(servingSlots-worker.Slots, worker.Slots) > maxSelectedCost
				isNeeded := worker.Slots >= spareSlots || hasKeys && worker.Slots >= regionalSlots || !sites[worker.Member.GetSite()].canSpare(worker)
				return isTooCostly || isNeeded || slices.Contains(selected, worker)
			})
			if len(candidates) == 0 {
				break
			}
			worker := slices.MinFunc(candidates, sites.compareCandidates)
			selected, spareSlots, servingSlots = append(selected, worker), spareSlots-worker.Slots, servingSlots-worker.Slots
			sites[worker.Member.GetSite()].addReference(worker)
			if _, hasKeys := regionalSpareSlots[worker.Region]; hasKeys {
				regionalSpareSlots[worker.Region] -= worker.Slots
			}
		}
	}
	return selected
}

func isStartingReference(worker Worker) bool { return worker.Report.GetReference().GetScope() == nil }

func (s *scopeView) listReferenceCandidates() (candidates []*Worker) {
	for _, load := range s.listLoads(s.fleet.Desired.GetCurrent().GetDigest()) {
		if worker := load.worker; load.isServing() && worker.Slots > 0 && !worker.Member.GetReference() && !hasFailed(s.stored.GetReferenceFailures(), worker) {
			candidates = append(candidates, worker)
		}
	}
	return candidates
}

func (s *scopeView) getReferenceLimit() int {
	return min(s.workerCount/workersPerReference, ConfirmerCount)
}

func (s *scopeView) countMissingReferences(references []Worker) int {
	failureCount := len(s.stored.GetReferenceFailures())
	if s.stored.GetBanReason() != "" || failureCount >= maxFailureCount || failureCount >= maxUnqualifiedFailureCount && !s.stored.GetHasQualifiedReference() {
		return 0
	}
	count := s.getReferenceLimit()
	for _, worker := range references {
		if controlapi.IsSameScope(worker.Report.GetReference().GetScope(), s.scope) {
			count--
		}
	}
	return count
}

type siteLoad struct {
	servingCount, referenceCount int
	// originCount is 0 or 1.
	originCount int
	// servingSlots and registeredSlots are the two sides of the gate, if every serving worker verifies the next version.
	servingSlots, registeredSlots int64
}

// canSpare reports whether the site keeps enough workers, and still meets the gate, if worker becomes a reference.
func (s *siteLoad) canSpare(worker *Worker) bool {
	slots := controlapi.GetGateSlots(worker.Member)
	return s.servingCount > minSiteWorkerCount && controlapi.MeetsGate(s.servingSlots-slots, s.registeredSlots-slots)
}

func (s *siteLoad) addReference(worker *Worker) {
	slots := controlapi.GetGateSlots(worker.Member)
	s.servingCount, s.referenceCount = s.servingCount-1, s.referenceCount+1
	s.servingSlots, s.registeredSlots = s.servingSlots-slots, s.registeredSlots-slots
}

// siteLoads is keyed by the site's name.
type siteLoads map[string]*siteLoad

// measureSites also returns the ready slots that the load does not need.
func (f Fleet) measureSites() (sites siteLoads, spareSlots float64) {
	sites, spareSlots = siteLoads{}, -(1+f.SlackShare)*f.StreamCount-deviationCount*math.Sqrt(f.StreamCount)
	for _, member := range f.Desired.GetRegistry().GetMembers() {
		site := cmp.Or(sites[member.GetSite()], &siteLoad{})
		site.registeredSlots += controlapi.GetGateSlots(member)
		if sites[member.GetSite()] = site; member.GetRole() == string(core.RoleOrigin) {
			site.originCount = 1
		}
	}
	for _, worker := range f.Workers {
		if site := sites[worker.Member.GetSite()]; worker.Member.GetReference() {
			site.referenceCount++
		} else if worker.Slots > 0 && controlapi.IsReady(controlapi.FindWorkerVersion(worker.Report, f.Desired.GetCurrent().GetDigest())) {
			site.servingCount++
			site.servingSlots += controlapi.GetGateSlots(worker.Member)
			spareSlots += worker.Slots
		}
	}
	return sites, spareSlots
}

// compareCandidates prefers a site without a reference, and then one with an origin, which has each version first.
func (s siteLoads) compareCandidates(first, second *Worker) int {
	firstSite, secondSite := s[first.Member.GetSite()], s[second.Member.GetSite()]
	return cmp.Or(
		cmp.Compare(firstSite.referenceCount, secondSite.referenceCount), cmp.Compare(secondSite.originCount, firstSite.originCount),
		cmp.Compare(first.Slots, second.Slots), cmp.Compare(secondSite.servingCount, firstSite.servingCount), cmp.Compare(second.getName(), first.getName()),
	)
}

// ListReferenceWorkers returns the sorted names of the workers with Member.reference.
func ListReferenceWorkers(desired *controlv1.DesiredState) (names []string) {
	for _, member := range desired.GetRegistry().GetMembers() {
		if member.GetReference() {
			names = append(names, member.GetName())
		}
	}
	return names
}

// IsPreparingReferences reports whether a reference engine is about to be selected, or cannot confirm a release yet.
func (j *Job) IsPreparingReferences(fleet Fleet) bool {
	scopes := fleet.listScopes()
	if slices.ContainsFunc(scopes, func(scope *scopeView) bool { return scope.stored == nil }) || len(j.selectReferences(fleet, scopes)) > 0 {
		return true
	}
	return slices.ContainsFunc(fleet.Workers, func(worker Worker) bool {
		hasLoaded := slices.ContainsFunc(worker.Report.GetLoads(), func(load *controlv1.EngineLoad) bool { return load.GetKind() == kindReference })
		isQualified := controlapi.FindScopeRecord(fleet.Desired, worker.Report.GetReference().GetScope()).GetHasQualifiedReference()
		return worker.Member.GetReference() && (!hasLoaded || !isQualified)
	})
}
