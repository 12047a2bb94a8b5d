package simulation

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
)

// parameters are the choices that hold for a whole run.
type parameters struct {
	controlCount, siteCount int
	coordinator             leader.Config
	raft                    consensus.Config

	// siteStreamCount is each site's constant load.
	siteStreamCount int
	// singleResidentRate is the probability that a worker holds only one version.
	singleResidentRate float64

	// Each pair of machines has a round trip in this range.
	minRoundTrip, maxRoundTrip time.Duration
	// maxJitter is the largest random addition to a message's delay. It reorders messages.
	maxJitter time.Duration
	// messageFaultRate is the probability of each of loss, duplication and a long delay.
	messageFaultRate float64

	// faultKinds are the enabled faults. A small subset reaches the deep
	// interleavings of those faults more often than a mix of all.
	faultKinds        []faultKind
	meanFaultInterval time.Duration
	// triggerRate is the probability that a protocol step triggers a fault.
	triggerRate float64
	// rebootRate is the probability that a control node's machine restarts with its process.
	rebootRate float64
}

func drawParameters(random *rand.Rand) parameters {
	drawn := parameters{
		controlCount:      chooseOne(random, 3, 5, 5),
		siteCount:         chooseOne(random, 2, 3, 3, 4, 5),
		coordinator:       leader.DefaultConfig(),
		raft:              consensus.DefaultConfig(),
		maxRoundTrip:      chooseOne(random, time.Millisecond, 30*time.Millisecond, 250*time.Millisecond, 250*time.Millisecond),
		messageFaultRate:  chooseOne(random, 0, 0.005, 0.05),
		meanFaultInterval: chooseOne(random, time.Second, 3*time.Second, 8*time.Second),
		rebootRate:        0.3,
		triggerRate:       chooseOne(random, 0, 0.2, 0.6),
	}
	drawn.siteStreamCount, drawn.singleResidentRate = chooseOne(random, 0, 20, 40, 50), chooseOne(random, 0, 0.1, 1, 1)
	drawn.minRoundTrip = drawn.maxRoundTrip * 80 / 250
	drawn.maxJitter = chooseOne(random, 0, drawn.maxRoundTrip/10, drawn.maxRoundTrip)
	drawn.coordinator.LeaseTTL = chooseOne(random, 2*time.Second, 5*time.Second, 10*time.Second, 15*time.Second)
	drawn.coordinator.MaxClockRateError = chooseOne(random, 0.001, 0.05)
	drawn.coordinator.ExtensionLimit = chooseOne(random, 15*time.Second, time.Hour, time.Hour)
	drawn.coordinator.EarlyRelease = chooseOne(random, false, true, true)
	drawn.raft.SnapshotEntryCount = chooseOne[uint64](random, 8, 64, 4096)
	enabledShare := chooseOne(random, 0.15, 0.4, 1)
	for _, kind := range listFaultKinds() {
		isEnabled := random.Float64() < enabledShare
		if isEnabled {
			drawn.faultKinds = append(drawn.faultKinds, kind)
		}
	}
	return drawn
}

func chooseOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func (w *world) drawBoolean(probability float64) bool { return w.random.Float64() < probability }

// drawUniform returns a duration between low and high, inclusive.
func (w *world) drawUniform(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)+1))
}

// drawLogUniform gives each order of magnitude between low and high the same weight.
func (w *world) drawLogUniform(low, high time.Duration) time.Duration {
	// Integer doubling, unlike math.Exp, gives the same result on every processor.
	low <<= w.random.IntN(math.Ilogb(float64(high/low)) + 1)
	return w.drawUniform(low, min(2*low, high))
}

// drawFaultLength returns the length of a fault: from well below an election
// timeout to above the longest lease TTL.
func (w *world) drawFaultLength() time.Duration {
	return w.drawLogUniform(150*time.Millisecond, 19*time.Second)
}
