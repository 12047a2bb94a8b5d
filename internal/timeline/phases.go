package timeline

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/node/eventlog"
)

// minDelay is the least time after half of the workers at which one counts as late.
const minDelay Seconds = 0.1

type phaseName struct {
	state eventlog.State
	name  string
	// delayCause explains a late worker whose time in the phase exceeded the median most.
	delayCause string
}

// phaseNames is in the order in which a worker passes them.
var phaseNames = []phaseName{
	{eventlog.StateFetching, "transfer", "a slower transfer"},
	{eventlog.StateVerified, "turn", "a longer wait for its turn"},
	{eventlog.StateDraining, "drain", "a longer drain"},
	{eventlog.StateLoading, "load", "a slower load"},
	{eventlog.StateConfirming, "confirmation", "a longer wait for the confirmation"},
	{eventlog.StateAsleep, "asleep", "a longer wait for its wake"},
}

// Phase is one state of the workers, before each first served the version.
type Phase struct {
	Name string `json:"name"`
	// WorkerCount workers have finished the phase. The other figures are about them.
	WorkerCount int `json:"workers"`
	// Half, Most and Last are when 50%, 90% and all of them had finished.
	Half Seconds `json:"half_seconds"`
	Most Seconds `json:"p90_seconds"`
	Last Seconds `json:"last_seconds"`
	// MedianDuration is a worker's whole time in the phase.
	MedianDuration Seconds `json:"median_duration_seconds"`
	// CPUCores and DiskBytesPerSecond are the mean use by a worker's process, without its engine, among the first 90%.
	CPUCores           float64 `json:"cpu_cores"`
	DiskBytesPerSecond float64 `json:"disk_bytes_per_second"`
	// Tail is the last 10%, grouped by what delayed each most.
	Tail []WorkerGroup `json:"tail,omitempty"`
}

// WorkerGroup is the workers that share a cause. The most delayed one is first.
type WorkerGroup struct {
	Cause   string          `json:"cause"`
	Workers []core.NodeName `json:"workers"`
	// Site is empty unless all of the workers are in it.
	Site core.SiteName `json:"site,omitempty"`
}

func addToGroup(groups []WorkerGroup, cause string, worker core.Member) []WorkerGroup {
	index := slices.IndexFunc(groups, func(group WorkerGroup) bool { return group.Cause == cause })
	if index < 0 {
		return append(groups, WorkerGroup{Cause: cause, Workers: []core.NodeName{worker.Name}, Site: worker.Site})
	}
	if !slices.Contains(groups[index].Workers, worker.Name) {
		groups[index].Workers = append(groups[index].Workers, worker.Name)
	}
	if groups[index].Site != worker.Site {
		groups[index].Site = ""
	}
	return groups
}

// workerPath is a worker's states until it first served the version.
type workerPath struct {
	core.Member
	periods []period
	// lastState is eventlog.StateReady if it has.
	lastState eventlog.State
}

func newWorkerPath(member core.Member, periods []period) workerPath {
	path := workerPath{Member: member, lastState: eventlog.StateFetching}
	for _, current := range periods {
		if current.begin.State == eventlog.StateIdle && len(path.periods) > 0 {
			break // The rollout has aborted.
		}
		// Before its first event about a version, a running worker waits for that version.
		if current.begin.State == eventlog.StateStarted && current.began == 0 || current.begin.State == eventlog.StateIdle && len(path.periods) == 0 {
			current.begin.State = eventlog.StateFetching
		}
		if path.lastState = current.begin.State; path.lastState == eventlog.StateReady {
			break
		}
		path.periods = append(path.periods, current)
	}
	return path
}

// phaseVisit is one worker's time in a phase.
type phaseVisit struct {
	worker          workerPath
	ended, duration Seconds
	// The use of resources is known only for measured seconds, whose periods lie within the rollout and one process.
	measured              Seconds
	cpuSeconds, diskBytes float64
}

// measurePhase is false unless the worker has been in state, and has gone on to another phase.
func (p workerPath) measurePhase(state eventlog.State) (visit phaseVisit, isFinished bool) {
	visit.worker = p
	for _, current := range p.periods {
		if current.begin.State != state {
			continue
		}
		if current.ended == nil {
			return visit, false
		}
		visit.ended, visit.duration = *current.ended, visit.duration+*current.ended-current.began
		isFinished = !slices.Contains([]eventlog.State{eventlog.StateStarted, eventlog.StateFailed, eventlog.StateIdle}, current.end.State)
		if current.began > 0 && current.end.State != eventlog.StateStarted {
			visit.measured += *current.ended - current.began
			visit.cpuSeconds, visit.diskBytes = visit.cpuSeconds+current.end.CPUSeconds-current.begin.CPUSeconds, visit.diskBytes+float64(current.end.DiskBytes-current.begin.DiskBytes)
		}
	}
	return visit, isFinished
}

// getPercentile returns the smallest of sorted that percent of them do not exceed.
func getPercentile[Element any](sorted []Element, percent int) Element {
	return sorted[(len(sorted)*percent+99)/100-1]
}

func (t *Timeline) addWorkers(workers []workerPath) {
	medians := map[eventlog.State]Seconds{}
	for _, named := range phaseNames {
		var visits []phaseVisit
		for _, worker := range workers {
			if visit, isFinished := worker.measurePhase(named.state); isFinished {
				visits = append(visits, visit)
			}
		}
		if len(visits) > 0 {
			slices.SortFunc(visits, func(a, b phaseVisit) int { return cmp.Compare(a.duration, b.duration) })
			medians[named.state] = getPercentile(visits, 50).duration
			t.Phases = append(t.Phases, newPhase(named, visits, medians))
		}
	}
	for _, worker := range workers {
		if worker.lastState != eventlog.StateReady {
			t.UnfinishedWorkers = addToGroup(t.UnfinishedWorkers, string(worker.lastState), worker.Member)
		}
		for _, current := range worker.periods {
			if current.begin.State == eventlog.StateFailed {
				t.FailedLoads = addToGroup(t.FailedLoads, current.begin.Reason, worker.Member)
			}
		}
	}
}

// newPhase requires the medians of the phases up to named.
func newPhase(named phaseName, visits []phaseVisit, medians map[eventlog.State]Seconds) Phase {
	slices.SortStableFunc(visits, func(a, b phaseVisit) int { return cmp.Compare(a.ended, b.ended) })
	phase := Phase{
		Name: named.name, WorkerCount: len(visits), MedianDuration: medians[named.state],
		Half: getPercentile(visits, 50).ended, Most: getPercentile(visits, 90).ended, Last: getPercentile(visits, 100).ended,
	}
	var total phaseVisit
	for index, visit := range slices.Backward(visits) {
		if visit.ended <= phase.Most {
			total.measured, total.cpuSeconds, total.diskBytes = total.measured+visit.measured, total.cpuSeconds+visit.cpuSeconds, total.diskBytes+visit.diskBytes
		}
		if (visit.ended > phase.Most || index == len(visits)-1) && visit.ended >= phase.Half+minDelay {
			phase.Tail = addToGroup(phase.Tail, visit.explainDelay(medians), visit.worker.Member)
		}
	}
	if total.measured > 0 {
		phase.CPUCores, phase.DiskBytesPerSecond = total.cpuSeconds/float64(total.measured), total.diskBytes/float64(total.measured)
	}
	return phase
}

// explainDelay returns a fault before the visit's end, or else the phase in which the worker exceeded the median most.
func (v phaseVisit) explainDelay(medians map[eventlog.State]Seconds) string {
	durations := map[eventlog.State]Seconds{}
	for _, current := range v.worker.periods {
		switch {
		case current.ended == nil || *current.ended > v.ended:
		case current.begin.State == eventlog.StateStarted:
			return "a restart of its process"
		case current.begin.State == eventlog.StateFailed:
			return fmt.Sprintf("a failure: %s", current.begin.Reason)
		default:
			durations[current.begin.State] += *current.ended - current.began
		}
	}
	return slices.MaxFunc(phaseNames, func(a, b phaseName) int {
		return cmp.Compare(durations[a.state]-medians[a.state], durations[b.state]-medians[b.state])
	}).delayCause
}
