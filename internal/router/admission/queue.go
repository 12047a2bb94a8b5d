package admission

import (
	"slices"
	"time"
)

// Rank orders work, from the first to be refused to the last.
type Rank int

const (
	// RankLow is a request of low priority.
	RankLow Rank = iota
	// RankHandshake follows requests, because a connection that exists needs none.
	RankHandshake
	// RankLargeBody is a request of normal priority whose body is large or compressed.
	RankLargeBody
	// RankNewClient is any other request of normal priority on a connection that is not established.
	RankNewClient
	// RankEstablishedHandshake is that of a client whose other connections are established.
	RankEstablishedHandshake
	// RankNormal is a small request of normal priority on an established connection.
	RankNormal
	// RankHigh is a request of high priority.
	RankHigh

	rankCount
)

const (
	// Work may wait for burstDelay, but only for standingDelay within that time of a refusal
	// of its rank. A burst so waits, and a lasting excess leaves no long queue.
	burstDelay = time.Second
	// standingDelay keeps the processors busy between the waves in which paced clients return.
	standingDelay = 500 * time.Millisecond
	// longWait is the delay that no healthy router has.
	longWait = 100 * time.Millisecond
	// A burst of up to burstCount waiters is admitted whatever its delay. A few large prompts, or a
	// machine that pauses the process, are no flood.
	burstCount = 256
	// A flood starts and ends when the refused share of a rank's work passes these values.
	floodStartShare, floodEndShare = 0.85, 0.75
	// maxWait ends the wait of admitted work whose rank has had no turn for that long.
	maxWait = 5 * time.Second
	// An overload starts with a longWait, and ends after overloadGap without one.
	overloadGap = 3 * time.Second
	// establishedAge covers the time from the first connections of a surge to its first delay.
	establishedAge = 2 * time.Second
	// cutoffStep is the least time between two changes of the cutoff, each of which makes the caller count its connections.
	cutoffStep = time.Second
	// intervalSmoothing is the divisor of the moving average of the time between turns.
	intervalSmoothing = 16
)

type waiter struct {
	queuedAt time.Time
	granted  chan bool
}

// rankQueue is the waiters of one rank, oldest first.
type rankQueue struct {
	waiters []waiter
	// turnInterval is the average time between this rank's turns while it has waiters.
	turnInterval time.Duration
	grantedAt    time.Time
	refusedAt    time.Time
	// receivingCount is the admitted requests whose bodies have not arrived. It is reset whenever
	// the rank has no waiter, so that uploads which stall or fail cannot leave the processors idle.
	receivingCount int
	// refusedShare is a moving average over about burstCount decisions.
	refusedShare float64
	isFlooded    bool
}

// queue holds the work that waits for a turn, and estimates its delay. It reads no clock.
type queue struct {
	ranks  [rankCount]rankQueue
	length int
	// delayedAt is the time of the latest long wait.
	delayedAt time.Time
	// establishedCutoff advances in steps of cutoffStep, and not during an overload.
	establishedCutoff time.Time
}

func (q *queue) hasWaiter(rank Rank) bool { return len(q.ranks[rank].waiters) > 0 }

func (r *rankQueue) isRefusing(now time.Time) bool { return now.Sub(r.refusedAt) < burstDelay }

// getStallDuration returns the time for which the rank has had a waiter and no turn.
func (r *rankQueue) getStallDuration(now time.Time) time.Duration {
	if len(r.waiters) == 0 {
		return 0
	}
	return min(now.Sub(r.waiters[0].queuedAt), now.Sub(r.grantedAt))
}

// getDelay returns the longest wait of the waiters that precede new work of rank.
func (q *queue) getDelay(rank Rank, now time.Time) (delay time.Duration) {
	for _, preceding := range q.ranks[rank:] {
		if len(preceding.waiters) > 0 {
			delay = max(delay, now.Sub(preceding.waiters[0].queuedAt))
		}
	}
	return delay
}

// admit takes no handshake while it refuses the requests of connections that exist.
func (q *queue) admit(rank Rank, now time.Time) bool {
	if rank == RankHandshake && slices.ContainsFunc(q.ranks[rank+1:], func(higher rankQueue) bool { return higher.isRefusing(now) }) {
		return false
	}
	own := &q.ranks[rank]
	if !q.hasWaiter(rank) {
		own.receivingCount = 0
	}
	delay := q.predictDelay(rank, now) + time.Duration(own.receivingCount)*own.turnInterval
	exceedsLimit := own.isRefusing(now) && delay > standingDelay || own.receivingCount >= burstCount && delay > burstDelay
	isAdmitted := !exceedsLimit && q.readmit(rank, now)
	own.recordDecision(isAdmitted, now)
	return isAdmitted
}

// recordDecision restores burstDelay when a flood ends, so that its last retries wait. Under standingDelay
// they would displace new requests, whose retries would displace the next ones.
func (r *rankQueue) recordDecision(isAdmitted bool, now time.Time) {
	r.refusedShare -= r.refusedShare / burstCount
	if !isAdmitted {
		r.refusedShare, r.refusedAt = r.refusedShare+1.0/burstCount, now
	}
	switch {
	case r.refusedShare > floodStartShare:
		r.isFlooded = true
	case r.isFlooded && r.refusedShare < floodEndShare:
		r.isFlooded, r.refusedAt = false, time.Time{}
	}
}

// readmit trusts the prediction only after a long wait, which shows that turnInterval is current.
func (q *queue) readmit(rank Rank, now time.Time) bool {
	own := &q.ranks[rank]
	isAdmitted := len(own.waiters) < burstCount || q.getDelay(rank, now) <= longWait || q.predictDelay(rank, now) <= burstDelay
	if !isAdmitted {
		own.refusedAt = now
	}
	return isAdmitted
}

// predictDelay is needed because by the time that a delay is measured, a flood has queued many times as much.
// It ignores the age of rank's own waiters while they get turns. Those of one burst have the same age, which would
// refuse all work until the queue is empty, and then admit the next burst.
func (q *queue) predictDelay(rank Rank, now time.Time) time.Duration {
	own := &q.ranks[rank]
	return max(q.getDelay(rank+1, now), own.getStallDuration(now), time.Duration(len(own.waiters))*own.turnInterval)
}

func (q *queue) isInOverload(now time.Time) bool { return now.Sub(q.delayedAt) < overloadGap }

func (q *queue) advanceCutoff(now time.Time) {
	if !q.isInOverload(now) && now.Sub(q.establishedCutoff) >= establishedAge+cutoffStep {
		q.establishedCutoff = now.Add(-establishedAge)
	}
}

func (q *queue) push(rank Rank, now time.Time) <-chan bool {
	added := waiter{queuedAt: now, granted: make(chan bool, 1)}
	q.ranks[rank].waiters = append(q.ranks[rank].waiters, added)
	q.length++
	return added.granted
}

func (q *queue) pop(rank Rank) waiter {
	own := &q.ranks[rank]
	first := own.waiters[0]
	own.waiters = own.waiters[1:]
	q.length--
	return first
}

func (q *queue) grantFirst(rank Rank, now time.Time) {
	own, first := &q.ranks[rank], q.pop(rank)
	// The upper bound keeps one pause of the process from predicting a long delay.
	interval := min(now.Sub(first.queuedAt), now.Sub(own.grantedAt), intervalSmoothing*own.turnInterval+quantum)
	own.turnInterval += (interval - own.turnInterval) / intervalSmoothing
	own.grantedAt = now
	first.granted <- true
}

// expireWaiters also records the overload.
func (q *queue) expireWaiters(now time.Time) {
	if q.getDelay(RankLow, now) <= longWait {
		return
	}
	q.advanceCutoff(now)
	q.delayedAt = now
	for rank := range rankCount {
		for q.ranks[rank].getStallDuration(now) > maxWait {
			q.pop(rank).granted <- false
		}
	}
}
