package admission

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/net/rawsocket"
)

const (
	// quantum is the time of turns for each processor between two yields.
	quantum = 4 * time.Millisecond
	// The quantum grows by the wait beyond standingDelay, over extensionDivisor. Refusals cannot shorten
	// the wait of admitted work, whereas tokens share reads and writes if their goroutines run less often.
	extensionDivisor    = 16
	maxQuantumExtension = 7 * quantum
	// minTurnCost stands for the work that even a short turn causes in other goroutines.
	minTurnCost = quantum / 64
	// maxStreamDelay is the wait of open streams' tokens above which no turn starts.
	maxStreamDelay = 200 * time.Millisecond
	// maxHandshakeStreamDelay is lower, because a further connection only adds to a saturated router's delay.
	maxHandshakeStreamDelay = 25 * time.Millisecond
	// streamPollInterval is the time between checks of that wait.
	streamPollInterval = 5 * time.Millisecond
)

// Gate is safe for concurrent use.
type Gate struct {
	// Refusals paces refusals of requests, and the others those of connections.
	Refusals, PlaintextRejections, TLSRejections *Pacer

	processorCount int
	getStreamDelay func() time.Duration
	needsYield     wakeup.Signal

	mutex sync.Mutex
	queue queue
	// runningCounts is by rank, and runningCount their sum.
	runningCounts [rankCount]int
	runningCount  int
	// usedDuration is the cost of the turns since the last yield.
	usedDuration time.Duration
	// quantumExtension follows the delay at the last yield.
	quantumExtension time.Duration
	isStopped        bool
}

// NewGate returns a Gate, which needs Run. getStreamDelay returns how long tokens wait to be written.
func NewGate(getStreamDelay func() time.Duration) *Gate {
	processorCount := runtime.GOMAXPROCS(0)
	return &Gate{
		Refusals:            newPacer(refusalShare * float64(processorCount)),
		PlaintextRejections: newPacer(plaintextRejectionShare * float64(processorCount)),
		TLSRejections:       newPacer(tlsRejectionShare * float64(processorCount)),
		processorCount:      processorCount, getStreamDelay: getStreamDelay, needsYield: wakeup.NewSignal(),
	}
}

// Admit reports whether new work of rank would get its turn soon enough.
func (g *Gate) Admit(rank Rank) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.queue.admit(rank, time.Now())
}

// BeginReceive makes Admit count a request of rank that waits for its body, until EndReceive.
func (g *Gate) BeginReceive(rank Rank) { g.addReceivingCount(rank, 1) }

// EndReceive must follow BeginReceive, also if the body has failed.
func (g *Gate) EndReceive(rank Rank) { g.addReceivingCount(rank, -1) }

func (g *Gate) addReceivingCount(rank Rank, change int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	own := &g.queue.ranks[rank]
	own.receivingCount = max(own.receivingCount+change, 0)
}

// Readmit repeats Admit for work whose input has arrived since. Admit refuses nothing until some
// work waits for a turn, so it can pass a whole flood. Readmit refuses only what exceeds a burst.
func (g *Gate) Readmit(rank Rank) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.queue.readmit(rank, time.Now())
}

// IsOverloaded reports whether any work has had a long wait within the last second.
func (g *Gate) IsOverloaded() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Since(g.queue.delayedAt) < burstDelay
}

// GetEstablishedCutoff returns the time before which connections count as established. It is constant during an overload.
// isContended means that there is an overload, or that any work waits.
func (g *Gate) GetEstablishedCutoff() (cutoff time.Time, isContended bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	g.queue.advanceCutoff(now)
	return g.queue.establishedCutoff, g.queue.isInOverload(now) || g.queue.length > 0
}

// GetDelay returns the longest wait of any work that has no turn yet.
func (g *Gate) GetDelay() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.queue.getDelay(RankLow, time.Now())
}

// Turn is the permission to compute. The zero value has ended.
type Turn struct {
	gate      *Gate
	rank      Rank
	startedAt time.Time
}

// TakeTurn blocks until work of rank may run. ok is false if that took too long.
func (g *Gate) TakeTurn(rank Rank) (_ Turn, ok bool) {
	if granted := g.startOrEnqueue(rank); granted != nil {
		isGranted := <-granted
		if !isGranted {
			return Turn{}, false
		}
	}
	return Turn{g, rank, time.Now()}, true
}

// startOrEnqueue returns nil if the turn has started.
func (g *Gate) startOrEnqueue(rank Rank) <-chan bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopped || g.queue.length == 0 && g.canStartLocked(rank) {
		g.countTurnLocked(rank, 1)
		return nil
	}
	granted := g.queue.push(rank, time.Now())
	g.startTurnsLocked()
	return granted
}

// End may be called more than once.
func (t *Turn) End() {
	g := t.gate
	if g == nil {
		return
	}
	t.gate = nil
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.countTurnLocked(t.rank, -1)
	g.usedDuration += max(time.Since(t.startedAt), minTurnCost)
	g.startTurnsLocked()
}

func (g *Gate) countTurnLocked(rank Rank, change int) {
	g.runningCounts[rank] += change
	g.runningCount += change
}

// canStartLocked keeps one turn from large bodies, which can take a processor for a long time.
func (g *Gate) canStartLocked(rank Rank) bool {
	hasSlot := g.runningCount <= g.processorCount && (rank != RankLargeBody || g.runningCounts[rank] < g.processorCount)
	delayLimit := maxStreamDelay
	if rank <= RankHandshake {
		delayLimit = maxHandshakeStreamDelay
	}
	return hasSlot && g.hasQuantumLocked() && g.getStreamDelay() <= delayLimit
}

func (g *Gate) hasQuantumLocked() bool {
	return g.usedDuration < time.Duration(g.processorCount)*(quantum+g.quantumExtension)
}

func (g *Gate) startTurnsLocked() {
	if g.queue.length > 0 {
		now := time.Now()
		g.queue.expireWaiters(now)
		for rank := rankCount - 1; rank >= RankLow; rank-- {
			for g.queue.hasWaiter(rank) && (g.isStopped || g.canStartLocked(rank)) {
				g.countTurnLocked(rank, 1)
				g.queue.grantFirst(rank, now)
			}
		}
	}
	if !g.hasQuantumLocked() || g.queue.length > 0 && g.runningCount == 0 {
		g.needsYield.Notify()
	}
}

// Run renews the quantum until ctx ends. From then on every turn starts at once.
func (g *Gate) Run(ctx context.Context) error {
	defer g.update(func() { g.isStopped = true })
	yielder, err := rawsocket.NewYielder()
	if err != nil {
		return err
	}
	defer yielder.Close()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-g.needsYield:
		}
		if g.isWaitingForStreams() {
			_ = backoff.Sleep(ctx, streamPollInterval)
		}
		yielder.Yield()
		g.update(g.renewQuantumLocked)
	}
}

func (g *Gate) renewQuantumLocked() {
	excessDelay := max(g.queue.getDelay(RankHandshake, time.Now())-standingDelay, 0)
	g.usedDuration, g.quantumExtension = 0, min(excessDelay/extensionDivisor, maxQuantumExtension)
}

func (g *Gate) isWaitingForStreams() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.hasQuantumLocked() && g.queue.length > 0 && g.runningCount == 0
}

func (g *Gate) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
	g.startTurnsLocked()
}
