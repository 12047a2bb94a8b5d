package planner

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// overdueDrainTime is the time after which a drain probably waits for streams that do not migrate.
const overdueDrainTime = 5 * time.Second

// Role is the part that a version has in a cutover.
type Role int

const (
	// Incoming is the version that all cohorts should reach.
	Incoming Role = iota
	// Outgoing is the version of all other cohorts, or the last that they left.
	Outgoing
	// Retired is an older version. It has no cohorts, but can have open streams.
	Retired
	// RoleCount is the number of roles.
	RoleCount
)

// VersionState is the state of one version on one worker.
type VersionState int

// The states of a version. A draining version is loaded, and becomes ready at once if it is assigned again.
const (
	StateIncomplete VersionState = iota
	StateFailed
	StateVerified
	StateDraining
	StateReady
)

// Fleet is what the leader has measured.
type Fleet struct {
	// Workers are the running, undrained workers of the live sites.
	Workers []Worker
	Sites   []Site
	// Regions has those whose API keys must be served throughout.
	Regions []Region
	// Cohorts has the cohorts that each version admits. Those of a pending wave are in two sets.
	Cohorts [RoleCount]core.CohortSet
	Load
	// PrefillSlots is the slots of as many workers as the prefill of all requests keeps busy.
	// ColdPrefillSlots is the same with empty prefix caches, as after a reload and for a migration.
	PrefillSlots, ColdPrefillSlots float64
	// QueueTimeout is how long every router lets a request wait for a slot.
	QueueTimeout time.Duration
	// IdleDuration is the time since the last request.
	IdleDuration time.Duration
	// HasClientIDs means that a recent request has had a client ID. Load can miss short requests.
	HasClientIDs bool
	// HasWokenIncoming means that an engine of Incoming has slept, and has then woken and passed its checks.
	HasWokenIncoming bool
}

// Site is one live site.
type Site struct {
	// OccupiedSlots is the load on the site's workers.
	OccupiedSlots float64
	// StreamCounts has the open streams of the site's clients.
	StreamCounts [RoleCount]float64
	// RegionalStreamCounts is the part of them that cannot leave Region.
	RegionalStreamCounts [RoleCount]float64
	Region               core.RegionName
	// HasLoadedIncoming means that one of its workers has been ready for Incoming during this rollout.
	HasLoadedIncoming bool
	// HasServedIncoming means that the rollout is a rollback, and that the site has served its version before.
	HasServedIncoming bool
}

// Worker is one machine's capacity.
type Worker struct {
	// SiteIndex refers to Fleet.Sites.
	SiteIndex        int
	Slots            float64
	IsSingleResident bool
	// Assignment is the only version of a single-resident worker. Any other worker
	// also holds Outgoing, and is assigned Incoming or Retired.
	Assignment Role
	States     [RoleCount]VersionState
	// HasStaleReport means that States predates the assignment. The worker keeps that assignment,
	// because after a change back, the report would show a version that may have been unloaded.
	HasStaleReport bool
	// LacksFiles means that Incoming has failed in its transfer, which says nothing about the version.
	LacksFiles bool
	// IsRetry means that the worker should show whether a failure of Incoming persists: its own, for which States has Incoming as verified, or one in its site.
	IsRetry bool
	// UnconfirmedScope, unless empty, identifies the workers that swap to Incoming, none of which has equaled an independent load of it yet.
	UnconfirmedScope string
	// IsConfirmationImminent means that such a load needs no fresh start. Otherwise the LoadDuration of an unconfirmed worker includes one.
	IsConfirmationImminent bool
	// UnmovableStreamCount is the number of its streams that cannot migrate.
	UnmovableStreamCount float64
	// LoadDuration is the expected time from the end of a drain until the worker is ready for Incoming.
	LoadDuration time.Duration
	// PhaseDuration is how long the worker has been draining for Incoming, or loading it.
	PhaseDuration time.Duration
	SleepState
}

func (w *Worker) isReady(role Role) bool {
	return w.States[role] == StateReady && (w.Assignment == role || !w.IsSingleResident && role != Retired)
}

// isPlanned reports whether the worker is ready for role, or becomes ready without another assignment.
func (w *Worker) isPlanned(role Role) bool {
	if role == Retired {
		return w.Assignment == Retired && w.States[Retired] >= StateDraining
	}
	holdsVersion := w.Assignment == role || !w.IsSingleResident && role == Outgoing
	return w.isReady(role) || holdsVersion && w.States[role] != StateFailed
}

// IsLoading reports whether the worker is expected to become ready for Incoming.
func (w *Worker) IsLoading() bool { return w.isPlanned(Incoming) && !w.isReady(Incoming) }

// HasFailedToLoad reports whether Incoming has failed although the worker has its files.
func (w *Worker) HasFailedToLoad() bool { return w.States[Incoming] == StateFailed && !w.LacksFiles }

// IsDraining reports whether the worker must unload another version before it loads Incoming.
func (w *Worker) IsDraining() bool {
	return w.IsSingleResident && w.IsLoading() && max(w.States[Outgoing], w.States[Retired]) >= StateDraining
}

// isArriving reports whether the worker is loading, and its drain is not overdue.
func (w *Worker) isArriving() bool {
	return w.IsLoading() && (!w.IsDraining() || w.PhaseDuration <= overdueDrainTime)
}

// estimateLoadTimeLeft returns seconds, above 0. A worker that is late is expected to be as late again.
func (w *Worker) estimateLoadTimeLeft() float64 {
	return max((w.LoadDuration - w.PhaseDuration).Abs(), time.Millisecond).Seconds()
}

func (f *Fleet) sumSlots(matches func(*Worker) bool) float64 {
	var slots float64
	for index := range f.Workers {
		if worker := &f.Workers[index]; matches(worker) {
			slots += worker.Slots
		}
	}
	return slots
}

func (f *Fleet) sumSlotsBySite(matches func(*Worker) bool) []float64 {
	slots := make([]float64, len(f.Sites))
	for index := range f.Workers {
		if worker := &f.Workers[index]; matches(worker) {
			slots[worker.SiteIndex] += worker.Slots
		}
	}
	return slots
}

func matchAll(*Worker) bool { return true }

func matchReady(role Role) func(*Worker) bool {
	return func(worker *Worker) bool { return worker.isReady(role) }
}

func matchReadyOrArriving(worker *Worker) bool {
	return worker.isReady(Incoming) || worker.isArriving()
}

func matchPlanned(role Role) func(*Worker) bool {
	return func(worker *Worker) bool { return worker.isPlanned(role) }
}

func (f *Fleet) countStreams(role Role) float64 {
	var streamCount float64
	for _, site := range f.Sites {
		streamCount += site.StreamCounts[role]
	}
	return streamCount
}
