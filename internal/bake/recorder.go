package bake

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	identifiedBucketCount = 509 // A prime, so that a bucket is independent of a cohort.
	anonymousBucketCount  = 128
	// retainedEpochCount covers a baking epoch and its baseline.
	retainedEpochCount = 2
	// intervalTokenCount tokens measure a stream's token interval, long before a slow stream ends.
	intervalTokenCount = 8
	// sweepInterval is a little under a second, so that a ticker's jitter skips no sweep.
	sweepInterval = 900 * time.Millisecond
	// hangSweepCount sweeps without output mark a stream as hung. Counting sweeps
	// instead of time keeps a pause of the router from counting.
	hangSweepCount = 5
	// minUnansweredTime is the shortest wait after which a cancellation counts against the engine.
	minUnansweredTime = time.Second
)

// Recorder samples the attempts on one router's engines. A bucket follows one
// attempt at a time, so memory and work do not grow with the load. It is safe for
// concurrent use.
type Recorder struct {
	readClock func() clock.Instant

	// mutex also guards every Attempt's fields other than its atomic ones.
	mutex sync.Mutex
	// epochs is in ascending order.
	epochs  []*epochRecord
	sweptAt clock.Instant

	// assessment is the latest result of hasAbnormalVersion.
	assessment struct {
		mutex      sync.Mutex
		expiresAt  clock.Instant
		isAbnormal bool
	}
}

type epochRecord struct {
	epoch          core.Epoch
	digest         core.Digest
	identified     [identifiedBucketCount]bucket
	anonymous      [anonymousBucketCount]bucket
	anonymousCount uint64
	acceptedRate   rateMeter
}

// bucket holds the latest value of each observation; 0 means none.
type bucket struct {
	// attempt is the open attempt that the bucket follows, or nil.
	attempt *Attempt
	outcome controlv1.AttemptOutcome
	history outcomeHistory
	// These are outcome and history when the latest attempt started. A superseded epoch reports them if hasSkipped, because
	// the attempt that a busy bucket follows when traffic stops is more likely a long answer than a quick error.
	priorOutcome controlv1.AttemptOutcome
	priorHistory outcomeHistory
	// hasSkipped means that a request has arrived while the bucket followed its latest attempt.
	hasSkipped                          bool
	firstToken, response, tokenInterval time.Duration
	// These are the latency of an unstreamed response, divided by its tokens and by the uncached ones of its prompt.
	responseToken, promptToken time.Duration
	// isAnswered is set by any completed answer. outcome is SERVED before the first one.
	isAnswered bool
}

// NewRecorder returns a Recorder without samples.
func NewRecorder(readClock func() clock.Instant) *Recorder { return &Recorder{readClock: readClock} }

// StartAttempt records that an engine was sent a new request. clientHash is 0
// without a client ID. The result is nil if the attempt is not sampled.
func (r *Recorder) StartAttempt(epoch core.Epoch, digest core.Digest, clientHash uint64, isStreamed bool) *Attempt {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record, now := r.ensureEpoch(epoch, digest), r.readClock()
	selected := &record.identified[clientHash%identifiedBucketCount]
	var acceptedRate *rateMeter
	if clientHash == 0 {
		record.anonymousCount++
		selected, acceptedRate = &record.anonymous[record.anonymousCount%anonymousBucketCount], &record.acceptedRate
		acceptedRate.addEvents(now, 1)
	}
	if selected.hasSkipped = selected.attempt != nil; selected.hasSkipped && clientHash != 0 {
		return nil
	}
	attempt := &Attempt{recorder: r, acceptedRate: acceptedRate, startedAt: now, isStreamed: isStreamed}
	if selected.attempt == nil {
		selected.attempt, attempt.bucket = attempt, selected
		attempt.priorLatency = *attempt.getOutputLatency()
		attempt.isTiming.Store(true)
		selected.priorOutcome, selected.priorHistory = selected.outcome, selected.history
		// Errors return sooner than answers. Without this they would dominate a new epoch's first samples.
		selected.outcome = cmp.Or(selected.outcome, controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED)
	}
	return attempt
}

// ensureEpoch returns a record that is not retained if epoch is too old.
func (r *Recorder) ensureEpoch(epoch core.Epoch, digest core.Digest) *epochRecord {
	index, exists := slices.BinarySearchFunc(r.epochs, epoch, func(record *epochRecord, epoch core.Epoch) int { return cmp.Compare(record.epoch, epoch) })
	if exists {
		return r.epochs[index]
	}
	record := &epochRecord{epoch: epoch, digest: digest}
	r.epochs = slices.Insert(r.epochs, index, record)
	// A recovery gives a baking version another epoch, which must not displace the baseline.
	slices.Reverse(r.epochs)
	r.epochs = slices.CompactFunc(r.epochs, func(first, second *epochRecord) bool { return first.digest == second.digest })
	slices.Reverse(r.epochs)
	r.epochs = slices.Delete(r.epochs, 0, max(len(r.epochs)-retainedEpochCount, 0))
	return record
}

// Sweep samples the attempts that produce no output. The caller must call it at
// least once a second.
func (r *Recorder) Sweep() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.readClock()
	if now.Sub(r.sweptAt) < sweepInterval {
		return
	}
	r.sweptAt = now
	for _, record := range r.epochs {
		for _, buckets := range [][]bucket{record.identified[:], record.anonymous[:]} {
			for index := range buckets {
				if attempt := buckets[index].attempt; attempt != nil {
					attempt.checkProgress(now)
				}
			}
		}
	}
}

// ListSamples returns the samples of the retained epochs, in ascending order.
func (r *Recorder) ListSamples() []*controlv1.EpochSamples {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var samples []*controlv1.EpochSamples
	now := r.readClock()
	for index, record := range r.epochs {
		isSuperseded := index < len(r.epochs)-1
		samples = append(samples, &controlv1.EpochSamples{
			Epoch:                 uint64(record.epoch),
			Identified:            encodeTable(record.identified[:], isSuperseded, now),
			Anonymous:             encodeTable(record.anonymous[:], isSuperseded, now),
			AnonymousAcceptedRate: record.acceptedRate.computeRate(),
		})
	}
	return samples
}

// encodeTable returns nil if no bucket has a sample.
func encodeTable(buckets []bucket, isSuperseded bool, now clock.Instant) *controlv1.SampleTable {
	if !slices.ContainsFunc(buckets, func(sampled bucket) bool { return sampled.outcome != 0 }) {
		return nil
	}
	table := &controlv1.SampleTable{}
	histories := make([]outcomeHistory, len(buckets))
	for index, sampled := range buckets {
		if isSuperseded && sampled.hasSkipped && sampled.priorOutcome != 0 {
			sampled.outcome, sampled.history = sampled.priorOutcome, sampled.priorHistory
		}
		histories[index] = sampled.history
		table.Outcomes = append(table.Outcomes, sampled.outcome)
		table.FirstTokenMilliseconds = append(table.FirstTokenMilliseconds, roundUpToMilliseconds(sampled.firstToken))
		table.TokenIntervalMilliseconds = append(table.TokenIntervalMilliseconds, roundUpToMilliseconds(sampled.tokenInterval))
		table.ResponseMilliseconds = append(table.ResponseMilliseconds, roundUpToMilliseconds(sampled.response))
		table.ResponseTokenMilliseconds = append(table.ResponseTokenMilliseconds, roundUpToMilliseconds(sampled.responseToken))
		table.PromptTokenMicroseconds = append(table.PromptTokenMicroseconds, uint32(sampled.promptToken.Microseconds()))
		streamWait, responseWait := sampled.attempt.measureWaits(now)
		table.StreamWaitMilliseconds = append(table.StreamWaitMilliseconds, roundUpToMilliseconds(streamWait))
		table.ResponseWaitMilliseconds = append(table.ResponseWaitMilliseconds, roundUpToMilliseconds(responseWait))
		table.Answered = append(table.Answered, sampled.isAnswered)
	}
	table.OutcomeShares = encodeShares(histories)
	return table
}

func roundUpToMilliseconds(duration time.Duration) uint32 {
	return uint32((duration + time.Millisecond - 1).Milliseconds())
}
