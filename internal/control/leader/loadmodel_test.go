package leader_test

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/router/loadmeter"
)

const (
	modelInterval      = 100 * time.Millisecond
	meanStreamDuration = 10550 * time.Millisecond
	maxStreamDuration  = 90 * time.Second
	// drainDelay covers the delivery of an assignment, and a worker's grace period.
	drainDelay = 600 * time.Millisecond
)

// loadOptions describe a loadedFleet. The zero values are single-resident workers and an engine that resumes streams.
type loadOptions struct {
	workerCounts []int
	slotCount    int
	// siteSlotCounts overrides slotCount for the sites with these indexes.
	siteSlotCounts map[int]int
	utilization    float64
	loadTime       time.Duration
	// The shares of the requests that have no client ID, and that come from one client.
	anonymousShare, busyClientShare float64
	// dualResidentCount is how many workers of each site hold two versions.
	dualResidentCount int
	cannotResume      bool
	// slowVersion's streams take 5 times as long.
	slowVersion string
	seed        uint64
}

// loadedFleet adds a queueing model to a fleet: Poisson arrivals from Zipf-distributed
// clients, and log-normal stream durations. A request without a free slot is refused at once.
type loadedFleet struct {
	*fleet
	loadOptions
	random  *rand.Rand
	clients *rand.Zipf
	workers []*modelWorker
	meters  []loadmeter.Meter
	reports []*controlv1.SiteReport
	streams []*modelStream

	// stagedAt is when each site has the files of the target version.
	stagedAt []clock.Instant

	totalSlotCount int
	nextArrival    clock.Instant
	refusalCount   int
	cohortEpochs   [core.CohortCount]core.Epoch
}

type modelWorker struct {
	name      string
	siteIndex int
	slotCount int
	// restartsAt is when a crashed worker runs again.
	restartsAt       clock.Instant
	holdsTwoVersions bool
	extraLoadTime    time.Duration
	// failingVersion never loads.
	failingVersion string
	instances      []*modelInstance
	// plannedAt is when each version that is not ready yet was first planned.
	plannedAt       map[string]clock.Instant
	reloadDurations map[string]*durationpb.Duration
	streamCount     int
}

type modelInstance struct {
	worker          *modelWorker
	version         string
	readyAt         clock.Instant
	drainStart      clock.Instant // 0 unless the instance drains.
	streamCount     int
	isLoaded, fails bool
}

type modelStream struct {
	siteIndex int
	cohort    core.Cohort
	entry     loadmeter.Entry
	instance  *modelInstance // Nil until the admission.
	endsAt    clock.Instant
}

// newLoadedFleet returns a fleet that serves v1 at a steady load.
func newLoadedFleet(t testing.TB, options loadOptions) *loadedFleet {
	slotCounts := make([]int, len(options.workerCounts))
	for siteIndex := range slotCounts {
		slotCounts[siteIndex] = cmp.Or(options.siteSlotCounts[siteIndex], options.slotCount)
	}
	f := &loadedFleet{fleet: newFleetWithLayout(t, true, options.workerCounts, slotCounts), loadOptions: options}
	f.stagedAt = make([]clock.Instant, len(f.sites))
	f.random = rand.New(rand.NewPCG(options.seed, 1))
	f.clients = rand.NewZipf(f.random, 1.01, 10, 100_000)
	f.meters, f.reports = make([]loadmeter.Meter, len(f.sites)), make([]*controlv1.SiteReport, len(f.sites))
	for siteIndex, s := range f.sites {
		s.sampleReport = func() *controlv1.SiteReport { return f.reports[siteIndex] }
		for index := range options.workerCounts[siteIndex] {
			worker := &modelWorker{name: s.getWorkerName(index), siteIndex: siteIndex, holdsTwoVersions: index < options.dualResidentCount, plannedAt: map[string]clock.Instant{}}
			worker.instances = []*modelInstance{{worker: worker, version: "v1", isLoaded: true}}
			worker.reloadDurations = map[string]*durationpb.Duration{"v1": durationpb.New(options.loadTime)}
			worker.slotCount = slotCounts[siteIndex]
			f.workers, f.totalSlotCount = append(f.workers, worker), f.totalSlotCount+worker.slotCount
		}
		f.sampleSite(siteIndex)
	}
	f.nextArrival, f.stepInterval, f.beforeStep = f.now.Boot, modelInterval, f.advanceModel
	f.waitTimeout = 20 * time.Minute // A rollout in waves takes several loads.
	f.runFor(40 * time.Second)
	return f
}

func (f *loadedFleet) advanceModel() {
	for _, worker := range f.workers {
		if f.now.Boot >= worker.restartsAt {
			f.reconcileWorker(worker)
		}
	}
	for f.nextArrival <= f.now.Boot {
		f.addArrival()
	}
	f.streams = slices.DeleteFunc(f.streams, func(stream *modelStream) bool {
		isOpen := f.advanceStream(stream)
		if !isOpen {
			stream.entry.Close()
			stream.moveTo(nil)
		}
		return !isOpen
	})
	for siteIndex, s := range f.sites {
		if s.holder.IsRenewalDue(f.now) {
			f.sampleSite(siteIndex)
		}
	}
}

func (f *loadedFleet) addArrival() {
	meanInterval := float64(meanStreamDuration) / (f.utilization * float64(f.totalSlotCount))
	f.nextArrival = f.nextArrival.Add(time.Duration(min(f.random.ExpFloat64()*meanInterval, float64(time.Hour))))
	stream := &modelStream{siteIndex: f.workers[f.random.IntN(len(f.workers))].siteIndex}
	for f.sites[stream.siteIndex].isPartitioned {
		stream.siteIndex = f.random.IntN(len(f.sites))
	}
	if draw := f.random.Float64(); draw >= f.anonymousShare+f.busyClientShare {
		stream.cohort = core.SelectCohort(core.HashClientID(strconv.FormatUint(f.clients.Uint64(), 10)))
	} else if draw >= f.anonymousShare {
		stream.cohort = 1
	}
	stream.entry = f.meters[stream.siteIndex].OpenStream(stream.cohort, f.now.Wall)
	duration := time.Duration(float64(meanStreamDuration) * math.Exp(f.random.NormFloat64()-0.5))
	stream.endsAt = f.now.Boot.Add(min(duration, maxStreamDuration))
	f.streams = append(f.streams, stream)
}

func (f *loadedFleet) advanceStream(stream *modelStream) (isOpen bool) {
	switch source := stream.instance; {
	case stream.endsAt <= f.now.Boot || f.sites[stream.siteIndex].isPartitioned:
		return false
	case source == nil:
		return f.admitStream(stream)
	case (source.drainStart != 0 || f.sites[source.worker.siteIndex].isPartitioned) && !f.cannotResume:
		stream.moveTo(cmp.Or(f.findFreeInstance(source.version, stream.siteIndex), source))
	}
	return true
}

func (f *loadedFleet) admitStream(stream *modelStream) (isOpen bool) {
	admission, err := f.sites[stream.siteIndex].holder.GetLease().Admit(f.now, stream.cohort)
	if errors.Is(err, lease.ErrPaused) || admission.IsHeld {
		return true
	}
	if stream.moveTo(f.findFreeInstance(string(admission.Version), stream.siteIndex)); stream.instance == nil {
		f.refusalCount++
		return false
	}
	if admission.Epoch < f.cohortEpochs[stream.cohort] {
		f.t.Fatalf("cohort %d has epoch %d after epoch %d", stream.cohort, admission.Epoch, f.cohortEpochs[stream.cohort])
	}
	f.cohortEpochs[stream.cohort] = admission.Epoch
	stream.entry.SetVersion(admission.Digest)
	if string(admission.Version) == f.slowVersion {
		stream.endsAt = f.now.Boot.Add(5 * stream.endsAt.Sub(f.now.Boot))
	}
	return true
}

// findFreeInstance prefers the site with siteIndex, and then the least loaded worker.
func (f *loadedFleet) findFreeInstance(version string, siteIndex int) *modelInstance {
	var best *modelInstance
	lowestCost := math.MaxInt
	for _, worker := range f.workers {
		cost := worker.streamCount
		if worker.siteIndex != siteIndex {
			cost += f.slotCount
		}
		if cost >= lowestCost || worker.streamCount == worker.slotCount || f.sites[worker.siteIndex].isPartitioned {
			continue
		}
		if instance := worker.findInstance(version); instance != nil && instance.isLoaded && instance.drainStart == 0 {
			best, lowestCost = instance, cost
		}
	}
	return best
}

func (s *modelStream) moveTo(instance *modelInstance) {
	if s.instance != nil {
		s.instance.streamCount--
		s.instance.worker.streamCount--
	}
	if s.instance = instance; instance != nil {
		instance.streamCount++
		instance.worker.streamCount++
	}
}

func (w *modelWorker) findInstance(version string) *modelInstance {
	for _, instance := range w.instances {
		if instance.version == version {
			return instance
		}
	}
	return nil
}

func (f *loadedFleet) listPlannedVersions(worker *modelWorker) []string {
	desired := f.sites[worker.siteIndex].holder.GetDesiredState()
	if !worker.holdsTwoVersions {
		return []string{controlapi.GetResidentVersion(desired, worker.name).GetName()}
	}
	second := cmp.Or(desired.GetTarget(), desired.GetPrevious(), desired.GetCurrent())
	if previous := desired.GetPrevious(); previous != nil && (controlapi.IsCutoverPending(desired) || controlapi.FindAssignment(desired, worker.name) == previous) {
		second = previous
	}
	return []string{desired.GetCurrent().GetName(), second.GetName()}
}

func (f *loadedFleet) reconcileWorker(worker *modelWorker) {
	now, planned := f.now.Boot, f.listPlannedVersions(worker)
	worker.instances = slices.DeleteFunc(worker.instances, func(instance *modelInstance) bool {
		if slices.Contains(planned, instance.version) {
			instance.drainStart = 0
			return false
		}
		instance.drainStart = cmp.Or(instance.drainStart, now)
		return !instance.isLoaded || instance.streamCount == 0 && now.Sub(instance.drainStart) >= drainDelay
	})
	maps.DeleteFunc(worker.plannedAt, func(version string, _ clock.Instant) bool { return !slices.Contains(planned, version) })
	for _, version := range planned {
		switch instance := worker.findInstance(version); {
		case instance == nil:
			worker.plannedAt[version] = cmp.Or(worker.plannedAt[version], now)
			if len(worker.instances) < len(planned) {
				instance = &modelInstance{worker: worker, version: version, readyAt: now.Add(f.loadTime + worker.extraLoadTime), fails: version == worker.failingVersion}
				worker.instances = append(worker.instances, instance)
			}
		case !instance.isLoaded && !instance.fails && now >= instance.readyAt:
			instance.isLoaded, worker.reloadDurations[version] = true, durationpb.New(now.Sub(worker.plannedAt[version]))
		}
	}
}

// crashWorker leaves the worker's streams to resume elsewhere.
func (f *loadedFleet) crashWorker(worker *modelWorker, downtime time.Duration) {
	for _, instance := range worker.instances {
		instance.drainStart = f.now.Boot
	}
	worker.instances, worker.restartsAt = nil, f.now.Boot.Add(downtime)
	clear(worker.plannedAt)
	clear(worker.reloadDurations)
}

func (f *loadedFleet) sampleSite(siteIndex int) {
	desired := f.sites[siteIndex].holder.GetDesiredState()
	report := &controlv1.SiteReport{Load: f.meters[siteIndex].SampleReport(f.now.Wall)}
	for _, worker := range f.workers {
		if worker.siteIndex != siteIndex || f.now.Boot < worker.restartsAt {
			continue
		}
		reported := &controlv1.WorkerReport{Name: worker.name, SingleResident: !worker.holdsTwoVersions, Binary: &controlv1.Binary{ClusterVersion: core.LatestClusterVersion}}
		reported.RetainsPrevious = worker.holdsTwoVersions && controlapi.FindAssignment(desired, worker.name) != nil
		for _, version := range []*controlv1.Version{desired.GetCurrent(), desired.GetPrevious(), desired.GetTarget()} {
			if version != nil {
				reported.Versions = append(reported.Versions, f.describeVersion(worker, version))
			}
		}
		report.Workers = append(report.Workers, reported)
		report.ActiveStreams += int64(worker.streamCount)
	}
	f.reports[siteIndex] = report
}

func (f *loadedFleet) describeVersion(worker *modelWorker, version *controlv1.Version) *controlv1.WorkerVersion {
	described := &controlv1.WorkerVersion{Digest: version.GetDigest(), State: verified, ReloadDuration: worker.reloadDurations[version.GetName()]}
	switch instance := worker.findInstance(version.GetName()); {
	case instance == nil:
		if version.GetName() != "v1" && f.now.Boot < f.stagedAt[worker.siteIndex] {
			described.State, described.StagedBytes = fetching, int64(f.now.Boot)
		}
	case instance.fails && f.now.Boot >= instance.readyAt:
		described.State, described.Error = failed, "the probe failed"
	case !instance.isLoaded:
		described.State = controlv1.VersionState_VERSION_STATE_LOADING
	case instance.drainStart != 0:
		described.Draining = true
	default:
		described.State = ready
	}
	return described
}

// runRollout executes command, and returns the time until its rollout is active. It must never stall.
func (f *loadedFleet) runRollout(command string) time.Duration {
	f.t.Helper()
	f.execute(command)
	return f.runUntil(func(rollout *controlv1.Rollout) bool {
		require.NotEqual(f.t, controlv1.RolloutState_ROLLOUT_STATE_STALLED, rollout.GetState(), rollout.GetReason())
		return rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_ACTIVE
	})
}

func (f *loadedFleet) countWorkers(version string) int {
	workerCount := 0
	for _, worker := range f.workers {
		if slices.Contains(f.listPlannedVersions(worker), version) {
			workerCount++
		}
	}
	return workerCount
}

// requireSettled checks that all workers reach version, and that no request was refused.
func (f *loadedFleet) requireSettled(version string) {
	f.t.Helper()
	f.runUntil(func(*controlv1.Rollout) bool { return len(f.GetState().GetDesiredState().GetAssignments()) == 0 })
	f.runFor(time.Second)
	require.Len(f.t, f.workers, f.countWorkers(version))
	require.Zero(f.t, f.refusalCount, "refusals")
}
