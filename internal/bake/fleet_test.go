package bake

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	served   = controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED
	rejected = controlv1.AttemptOutcome_ATTEMPT_OUTCOME_REJECTED
	failed   = controlv1.AttemptOutcome_ATTEMPT_OUTCOME_FAILED
	crashed  = controlv1.AttemptOutcome_ATTEMPT_OUTCOME_CRASHED

	tickDuration   = 50 * time.Millisecond
	ticksPerSecond = int(time.Second / tickDuration)
	cutoverTick    = 30 * ticksPerSecond
	// infiniteTickCount is longer than any simulation.
	infiniteTickCount = 1 << 30
	siteCount         = 12
	// busyClientHash is in every canary.
	busyClientHash = 1000
)

// modelRequest is a request, and how a model engine answers it.
type modelRequest struct {
	siteIndex   int
	clientHash  uint64
	isCandidate bool
	startTick   int

	firstTokenTicks, intervalTicks, tokenCount int
	outcome                                    controlv1.AttemptOutcome
	// An unstreamed response arrives after firstTokenTicks.
	isUnstreamed bool
	// timeoutTicks, unless it is 0, is how long the client waits for the first output.
	timeoutTicks int
	// cancelTicks, unless it is 0, replaces the end: the client cancels that long after the last token.
	cancelTicks int
}

// modelFleet runs real recorders and a real judge on virtual time.
type modelFleet struct {
	// canaryPercent is 0 for traffic without client IDs, all of which moves.
	canaryPercent uint64
	// invalidPerTick requests of one client are rejected, from the cutover on.
	invalidPerTick int
	modify         func(*modelRequest, *rand.Rand)
	// bakeSeconds is 25 if it is 0.
	bakeSeconds int
	// canaryClientCount, unless it is 0, replaces the canary's clients by this many.
	canaryClientCount uint64

	tick      int
	random    *rand.Rand
	zipf      *rand.Zipf
	recorders [siteCount]*Recorder
	events    map[int][]func()
}

// runBake sends 200 requests/s, and returns the verdict at the first regression or at the end of the bake's time.
func (f *modelFleet) runBake(seed uint64) (verdict Verdict) {
	f.random, f.events = rand.New(rand.NewPCG(seed, 0)), map[int][]func(){}
	f.zipf = rand.NewZipf(f.random, 1.01, 1, 100_000)
	for index := range f.recorders {
		f.recorders[index] = NewRecorder(f.readClock)
	}
	judge := NewJudge(0)
	for f.tick = 0; f.tick < cutoverTick+cmp.Or(f.bakeSeconds, 25)*ticksPerSecond && verdict.Regression == nil; f.tick++ {
		f.startRequests()
		for _, event := range f.events[f.tick] {
			event()
		}
		delete(f.events, f.tick)
		for _, recorder := range f.recorders {
			recorder.Sweep()
		}
		if f.tick > cutoverTick && f.tick%ticksPerSecond == 0 {
			verdict = judge.ReviewEvidence(Compare(f.listSamples(), 2, 1), f.readClock())
		}
	}
	return verdict
}

func (f *modelFleet) readClock() clock.Instant {
	return clock.Instant(time.Duration(f.tick) * tickDuration)
}

func (f *modelFleet) listSamples() (routers []RouterSamples) {
	for index, recorder := range f.recorders {
		routers = append(routers, RouterSamples{core.SiteName(fmt.Sprint("site", index)), recorder.ListSamples()})
	}
	return routers
}

func (f *modelFleet) startRequests() {
	const validPerTick = 10
	for index := range validPerTick + f.invalidPerTick {
		next := modelRequest{siteIndex: f.random.IntN(siteCount), startTick: f.tick, firstTokenTicks: 1, intervalTicks: 1, tokenCount: 1 + f.random.IntN(30), outcome: served}
		next.clientHash = xxhash.Sum64String(strconv.FormatUint(f.zipf.Uint64(), 10))
		if index >= validPerTick {
			if f.tick < cutoverTick {
				return
			}
			next.clientHash, next.tokenCount, next.outcome = busyClientHash, 0, rejected
		}
		next.isCandidate = f.tick >= cutoverTick && (f.canaryPercent == 0 || next.clientHash%100 < f.canaryPercent)
		if f.canaryPercent == 0 {
			next.clientHash = 0
		}
		if next.isCandidate && f.canaryClientCount > 0 {
			next.clientHash = 1 + f.random.Uint64N(f.canaryClientCount)
		}
		f.modify(&next, f.random)
		if next.isUnstreamed {
			next.tokenCount = 0
		}
		attempt := f.recorders[next.siteIndex].StartAttempt(next.getEpoch(), core.Digest{byte(next.getEpoch())}, next.clientHash, !next.isUnstreamed)
		if next.timeoutTicks > 0 && next.timeoutTicks < next.firstTokenTicks {
			f.events[f.tick+next.timeoutTicks] = append(f.events[f.tick+next.timeoutTicks], attempt.Cancel)
		} else {
			f.scheduleOutput(attempt, next, next.firstTokenTicks)
		}
	}
}

func (r *modelRequest) getEpoch() core.Epoch {
	if r.isCandidate {
		return 2
	}
	return 1
}

func (f *modelFleet) scheduleOutput(attempt *Attempt, remaining modelRequest, delayTicks int) {
	f.events[f.tick+delayTicks] = append(f.events[f.tick+delayTicks], func() {
		if attempt.NeedsTokens() {
			attempt.ObserveTokens(min(remaining.tokenCount, 1))
		}
		remaining.tokenCount--
		switch {
		case remaining.tokenCount > 0:
			f.scheduleOutput(attempt, remaining, remaining.intervalTicks)
		case remaining.cancelTicks > 0:
			f.events[f.tick+remaining.cancelTicks] = append(f.events[f.tick+remaining.cancelTicks], attempt.Cancel)
		default:
			attempt.End(remaining.outcome)
		}
	})
}
