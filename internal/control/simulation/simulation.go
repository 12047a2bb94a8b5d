package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// faultDuration is how long faults and random commands are injected.
	faultDuration = time.Minute
	// convergenceTimeout is how long the fleet then has to end all faults, recover
	// and complete one more rollout.
	convergenceTimeout = 3 * time.Minute
)

// Statistics counts the events of a run by name.
type Statistics map[string]int

// world is one run.
type world struct {
	scheduler
	random     *rand.Rand
	logger     *slog.Logger
	parameters parameters
	statistics Statistics

	machines []*machine
	controls []*controlNode
	sites    []*site
	routers  []*router
	network  *network
	operator *operator
	checker  *checker
	// latestLoss is nil until a quorum is lost.
	latestLoss *quorumLoss
	// highestGeneration is that of the latest accepted override.
	highestGeneration uint64
	// diskReplacementCount is how often every control disk was replaced at once.
	diskReplacementCount int
	// sharedWitnessUntil is the end of the fault that moves a witness between two sides.
	sharedWitnessUntil time.Duration
}

// Run simulates seed. It returns the first Violation, if any, and writes the
// run's events to trace unless that is nil. faultNames, if given, replace the seed's own choice of faults.
func Run(seed uint64, trace io.Writer, faultNames ...string) (Statistics, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	drawn := drawParameters(random)
	if len(faultNames) > 0 {
		drawn.faultKinds = slices.DeleteFunc(listFaultKinds(), func(kind faultKind) bool { return !slices.Contains(faultNames, kind.name) })
		if len(drawn.faultKinds) != len(faultNames) {
			return nil, fmt.Errorf("faultNames %q has an unknown or repeated name", faultNames)
		}
	}
	w := newWorld(random, drawn, trace)
	err := catchViolation(func() {
		w.startFleet()
		w.operator.scheduleRandomCommand()
		w.scheduleRandomFault()
		w.runFor(faultDuration)
		w.convergeFleet()
	})
	if err != nil {
		return w.statistics, fmt.Errorf("seed %d at %v: %w", seed, w.now, err)
	}
	w.statistics["virtual seconds"] = int(w.now.Seconds())
	return w.statistics, nil
}

// catchViolation returns the Violation that ends run. Any other panic, such as a
// failed assertion of the Raft library, violates InvariantNoFailure.
func catchViolation(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case Violation:
			err = cause
		default:
			err = Violation{InvariantNoFailure, fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())}
		}
	}()
	run()
	return nil
}

func newWorld(random *rand.Rand, parameters parameters, trace io.Writer) *world {
	w := &world{random: random, parameters: parameters, statistics: Statistics{}, logger: slog.New(slog.DiscardHandler)}
	if trace != nil {
		w.logger = slog.New(slog.NewTextHandler(trace, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, w.now)
			}
			return attribute
		}}))
	}
	w.logger.Info("run started", "parameters", parameters)
	w.checker = newChecker(w)
	return w
}

// startFleet creates the machines, bootstraps the control group and starts every process.
func (w *world) startFleet() {
	var members []core.Member
	for index := range w.parameters.siteCount {
		created := newSite(w, core.SiteName(fmt.Sprint("site", index+1)))
		w.sites, w.routers = append(w.sites, created), append(w.routers, created.routers...)
		members = append(members, created.listMembers()...)
	}
	for index := range w.parameters.controlCount {
		name := core.NodeName(fmt.Sprint("control", index+1))
		w.controls = append(w.controls, newControlNode(w, name, w.sites[index%len(w.sites)].name))
	}
	w.operator = &operator{machine: w.addMachine("operator", core.RoleOperator, "", nil), recoveryIndexes: map[*controlv1.Command]uint64{}}
	w.network = newNetwork(w)

	controlMembers := w.listControlMembers()
	state, err := state.EncodeInitialSnapshot(append(members, controlMembers...))
	requireSuccess(err)
	state, err = historyCursor{Generation: 1}.appendTo(state)
	requireSuccess(err)
	for _, control := range w.controls {
		requireSuccess(consensus.BootstrapStorage(control.disk, control.Name, controlMembers, state))
		control.foundingImage = control.disk.MemoryStorage
	}
	for _, started := range w.machines {
		started.startProcess()
	}
	for _, started := range w.sites {
		started.scheduleStaging()
	}
	w.operator.registerVersions()
}

func (w *world) listControlMembers() []core.Member {
	members := make([]core.Member, len(w.controls))
	for index, control := range w.controls {
		members[index] = control.Member
	}
	return members
}

// findLeader returns the control node that leads the highest term, or nil.
func (w *world) findLeader() *controlNode {
	var leader *controlNode
	for _, control := range w.controls {
		if control.leadership.IsLeader && (leader == nil || control.leadership.Term > leader.leadership.Term) {
			leader = control
		}
	}
	return leader
}

// recordEvent counts an event and writes it to the trace.
func (w *world) recordEvent(name string, attributes ...any) {
	w.statistics[name]++
	w.logger.Info(name, attributes...)
}
