package leader_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/router/loadmeter"
	"github.com/gulmora/gulmora/internal/traffic"
)

const (
	modelInterval      = 100 * time.Millisecond
	meanStreamDuration = 10550 * time.Millisecond
	restartTime        = 180 * time.Second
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
	// sleepTime, unless it is 0, lets engines sleep instead of stopping.
	sleepTime, wakeTime time.Duration
	// The shares of the requests that have no client ID, and that come from one client.
	anonymousShare, busyClientShare float64
	// dualResidentCount is how many workers of each site hold two versions.
	dualResidentCount int
	// restartingCount is how many workers of each site take restartTime instead of loadTime.
	restartingCount int
	// pinnedShare is the share of the streams that cannot migrate.
	pinnedShare float64
	// prefillShare is how busy prefill keeps an engine before the rollout. It prefills one prompt at a time.
	prefillShare float64
	// meanDuration and durationSigma replace the mean and the shape of the streams' log-normal durations.
	meanDuration  time.Duration
	durationSigma float64
	// zipfExponent replaces the skew of the clients.
	zipfExponent float64
	// delayLimit replaces requireNoQueueing's limit, for a plan that may queue requests.
	delayLimit time.Duration
	// checkTime follows each load of a version until its commit.
	checkTime time.Duration
	// slowVersion's streams take 5 times as long.
	slowVersion string
	// hungVersion answers no request.
	hungVersion string
	// firstTokenDelay precedes each first token, and occupies only the stream's slot.
	firstTokenDelay time.Duration
	// isUnstreamed requests cannot migrate, and have no output before their end.
	isUnstreamed bool
	// clientTimeout, unless it is 0, ends a request that has had no output.
	clientTimeout time.Duration
	// samplesAttempts makes the routers report the samples of a bake, which slows the model.
	samplesAttempts bool
	// measuresLoads makes a worker forecast the duration of its latest load, extraLoadTime included.
	measuresLoads bool
	seed          uint64
}

// loadedFleet adds a queueing model to a fleet: Poisson arrivals from Zipf-distributed
// clients, and log-normal stream durations. A request without a free slot waits for up to modelQueueTimeout.
type loadedFleet struct {
	*fleet
	loadOptions
	random  *rand.Rand
	clients *rand.Zipf
	workers []*modelWorker
	meters  []loadmeter.Meter
	reports []*controlv1.SiteReport
	// These are indexed by site too.
	recorders     []*bake.Recorder
	trafficMeters []*traffic.Meter

	streams []*modelStream
	// leadingDrains is the result of listLeadingDrains at the start of the step.
	leadingDrains []*modelInstance

	// stagedAt is when each site has the files of the target version.
	stagedAt []clock.Instant
	// inspectionTime is how long after that its workers begin to forecast the version's load.
	inspectionTime time.Duration

	totalSlotCount int
	nextArrival    clock.Instant
	refusalCount   int
	migrationCount int
	// longestDelay is the longest time to a first token.
	longestDelay time.Duration
	// prefillBacklogs has each site's SiteReport.PrefillBacklog.
	prefillBacklogs []float64
	cohortEpochs    [core.CohortCount]core.Epoch
}

type modelWorker struct {
	name      string
	siteIndex int
	slotCount int
	// restartsAt is when a crashed worker runs again.
	restartsAt       clock.Instant
	holdsTwoVersions bool
	// loadTime is what the worker forecasts, and extraLoadTime what it then takes in addition.
	loadTime, extraLoadTime time.Duration
	// startTime, unless it is 0, replaces loadTime until a load has ended.
	startTime     time.Duration
	prefillEndsAt clock.Instant
	pinnedCount   int
	// failingVersion never loads.
	failingVersion string
	// failedTarget is the target whose last load failed, until the next one starts. loadCount counts all loads.
	failedTarget string
	loadCount    int
	// hasFullDisk fails the transfer of every version but v1.
	hasFullDisk bool
	sleepers    modelSleepers
	instances   []*modelInstance
	streamCount int
}

type modelInstance struct {
	worker          *modelWorker
	version         string
	readyAt         clock.Instant
	drainStart      clock.Instant // 0 unless the instance drains.
	streamCount     int
	isLoaded, fails bool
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
	f.clients = rand.NewZipf(f.random, cmp.Or(options.zipfExponent, 1.01), 10, 100_000)
	f.meanDuration, f.durationSigma = cmp.Or(f.meanDuration, meanStreamDuration), cmp.Or(f.durationSigma, 1)
	f.prefillBacklogs = make([]float64, len(f.sites))
	f.meters, f.reports = make([]loadmeter.Meter, len(f.sites)), make([]*controlv1.SiteReport, len(f.sites))
	for siteIndex, s := range f.sites {
		s.sampleReport = func() *controlv1.SiteReport { return f.reports[siteIndex] }
		f.recorders = append(f.recorders, bake.NewRecorder(func() clock.Instant { return f.now.Boot }))
		f.trafficMeters = append(f.trafficMeters, traffic.NewMeter(f.now.Wall))
		for index := range options.workerCounts[siteIndex] {
			worker := &modelWorker{name: s.getWorkerName(index), siteIndex: siteIndex, holdsTwoVersions: index < options.dualResidentCount}
			worker.instances = []*modelInstance{{worker: worker, version: "v1", isLoaded: true}}
			if worker.loadTime = options.loadTime; index >= options.workerCounts[siteIndex]-options.restartingCount {
				worker.loadTime = restartTime
			}
			worker.slotCount, worker.sleepers = slotCounts[siteIndex], modelSleepers{sleepTime: options.sleepTime, wakeTime: options.wakeTime}
			f.workers, f.totalSlotCount = append(f.workers, worker), f.totalSlotCount+worker.slotCount
		}
		f.sampleSite(siteIndex)
	}
	f.nextArrival, f.stepInterval, f.beforeStep = f.now.Boot, modelInterval, f.advanceModel
	f.waitTimeout = 20 * time.Minute // A rollout in waves takes several loads.
	f.runFor(max(40*time.Second, 4*f.meanDuration))
	f.longestDelay = 0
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
	f.advanceStreams()
	f.startMigrations()
	for siteIndex, s := range f.sites {
		if f.samplesAttempts {
			f.recorders[siteIndex].Sweep()
		}
		if s.holder.IsRenewalDue(f.now) {
			f.sampleSite(siteIndex)
		}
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
	if worker.hasFullDisk {
		return []string{"v1"}
	}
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
		isUnloaded := !instance.isLoaded || instance.streamCount == 0 && now.Sub(instance.drainStart) >= drainDelay
		if isUnloaded {
			worker.sleepers.unloadInstance(instance, now)
		}
		return isUnloaded
	})
	defer worker.reconcileSleepers(f.sites[worker.siteIndex].holder.GetDesiredState())
	for _, version := range planned {
		switch instance := worker.findInstance(version); {
		case instance == nil:
			if len(worker.instances) < len(planned) {
				readyAt := worker.sleepers.beginLoad(version, worker.getLoadTime()+worker.extraLoadTime, now)
				instance = &modelInstance{worker: worker, version: version, readyAt: readyAt, fails: version == worker.failingVersion}
				worker.instances, worker.loadCount = append(worker.instances, instance), worker.loadCount+1
				if version == worker.failedTarget {
					worker.failedTarget = ""
				}
			}
		case !instance.isLoaded && instance.fails && now >= instance.readyAt:
			worker.failedTarget = version
			if version != worker.failingVersion { // The worker's own retry succeeds.
				instance.fails, instance.readyAt, worker.failedTarget = false, now.Add(worker.loadTime), ""
			}
		case !instance.isLoaded && !instance.fails && now >= instance.readyAt:
			instance.isLoaded = now.Sub(instance.readyAt) >= f.checkTime || version != f.sites[worker.siteIndex].holder.GetDesiredState().GetTarget().GetName()
			worker.startTime = 0
			if f.measuresLoads {
				worker.loadTime, worker.extraLoadTime = worker.loadTime+worker.extraLoadTime, 0
			}
		}
	}
}

func (w *modelWorker) getLoadTime() time.Duration { return cmp.Or(w.startTime, w.loadTime) }

// crashWorker leaves the worker's streams to resume elsewhere.
func (f *loadedFleet) crashWorker(worker *modelWorker, downtime time.Duration) {
	for _, instance := range worker.instances {
		instance.drainStart = f.now.Boot
	}
	worker.instances, worker.sleepers.versions, worker.restartsAt = nil, nil, f.now.Boot.Add(downtime)
}

func (f *loadedFleet) sampleSite(siteIndex int) {
	desired := f.sites[siteIndex].holder.GetDesiredState()
	report := &controlv1.SiteReport{
		Load: f.meters[siteIndex].SampleReport(f.now.Wall), PrefillBacklog: f.prefillBacklogs[siteIndex], UnmovableStreamCounts: map[string]uint32{},
	}
	report.Traffic, report.EpochSamples = f.trafficMeters[siteIndex].SampleReport(f.now.Wall, nil), f.recorders[siteIndex].ListReportedSamples(desired)
	report.Load.QueuedCount, report.Load.QueueTimeout = f.countQueuedStreams(siteIndex), durationpb.New(modelQueueTimeout)
	for _, worker := range f.workers {
		if worker.siteIndex != siteIndex || f.now.Boot < worker.restartsAt {
			continue
		}
		reported := &controlv1.WorkerReport{Name: worker.name, SingleResident: !worker.holdsTwoVersions, Binary: &controlv1.Binary{ClusterVersion: core.LatestClusterVersion}}
		reported.NextLoad = worker.forecastLoad("")
		reported.RetainsPrevious = worker.holdsTwoVersions && controlapi.FindAssignment(desired, worker.name) != nil
		for _, version := range []*controlv1.Version{desired.GetCurrent(), desired.GetPrevious(), desired.GetTarget()} {
			if version != nil {
				reported.Versions = append(reported.Versions, f.describeVersion(worker, version))
			}
		}
		report.Workers = append(report.Workers, reported)
		report.UnmovableStreamCounts[worker.name] = uint32(worker.pinnedCount)
		report.ActiveStreams += int64(worker.streamCount)
	}
	f.reports[siteIndex] = report
}

func (f *loadedFleet) describeVersion(worker *modelWorker, version *controlv1.Version) *controlv1.WorkerVersion {
	described := &controlv1.WorkerVersion{Digest: version.GetDigest(), State: verified, StagedBytes: version.GetSizeBytes(), LoadForecast: worker.forecastLoad(version.GetName())}
	switch instance := worker.findInstance(version.GetName()); {
	case worker.hasFullDisk && version.GetName() != "v1":
		described.State, described.StagedBytes, described.Error = failed, 0, "the disk is full"
	case instance == nil && version.GetName() == worker.failedTarget && version == f.sites[worker.siteIndex].holder.GetDesiredState().GetTarget():
		described.State, described.Error, described.AwaitsRetry = failed, "the probe failed", true
	case instance == nil:
		if version.GetName() != "v1" && f.now.Boot < f.stagedAt[worker.siteIndex] {
			described.State, described.StagedBytes = fetching, int64(f.now.Boot)
		}
		if version.GetName() != "v1" && f.now.Boot < f.stagedAt[worker.siteIndex].Add(f.inspectionTime) {
			described.LoadForecast = nil
		}
	case instance.fails && f.now.Boot >= instance.readyAt:
		described.State, described.Error = failed, "the probe failed"
	case !instance.isLoaded:
		described.State, described.IsChecking = controlv1.VersionState_VERSION_STATE_LOADING, f.checkTime > 0 && f.now.Boot >= instance.readyAt
	case instance.drainStart != 0:
		described.Draining = true
	default:
		described.State, described.LoadForecast = ready, nil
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

// requireNoQueueing bounds the delay too, because a request is refused only after modelQueueTimeout.
func (f *loadedFleet) requireNoQueueing() {
	f.t.Helper()
	require.Zero(f.t, f.refusalCount, "refusals")
	require.Less(f.t, f.longestDelay, cmp.Or(f.delayLimit, time.Second), "the longest time to a first token")
}

// requireSettled checks that all workers reach version, and that no request was refused or delayed.
func (f *loadedFleet) requireSettled(version string) {
	f.t.Helper()
	f.runUntil(func(*controlv1.Rollout) bool { return len(f.GetState().GetDesiredState().GetAssignments()) == 0 })
	f.runFor(time.Second)
	require.Len(f.t, f.workers, f.countWorkers(version))
	f.requireNoQueueing()
}
