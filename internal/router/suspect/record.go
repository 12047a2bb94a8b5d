package suspect

import (
	"slices"
	"time"
)

// failure is a crash or a stall of an engine that had the request.
type failure struct {
	crashID uint64
	// isConfirmed is false for a stall, which load can explain.
	isConfirmed bool
	// isAmbiguous means that another body is as likely a cause.
	isAmbiguous bool
	// precedesTrial means that the request has had an answer, and no trial yet. Engines can fail together for other reasons.
	precedesTrial bool
	// attemptAge is that of the request when the engine failed.
	attemptAge time.Duration
	expiresAt  time.Time
}

// record is the evidence against one request.
type record struct {
	// failures has distinct crash IDs, in order of arrival.
	failures    []failure
	trialEndsAt time.Time
	// lowestClaimID is among the claims to the trial since claimedAt.
	lowestClaimID uint64
	claimedAt     time.Time
	hasHadTrial   bool
	// isStalled means that the trial is a copy on the engine of the first failure.
	isStalled    bool
	requestID    string
	refusalCount uint64
	// region is that of any update that had one. No other region learns of the record.
	region string
	// senders is SuspectUpdate.senders of the latest copy that ran.
	senders []uint64
}

// isQuarantined reports whether a confirmed failure without another likely cause has followed any confirmed one.
func (r *record) isQuarantined() bool {
	first := slices.IndexFunc(r.failures, func(listed failure) bool { return listed.isConfirmed })
	return first >= 0 && slices.ContainsFunc(r.failures[first+1:], func(listed failure) bool { return listed.isConfirmed && !listed.isAmbiguous })
}

// awaitsConfirmation reports whether the request may have cost two engines already.
func (r *record) awaitsConfirmation() bool {
	return len(r.failures) > 1 && slices.ContainsFunc(r.failures, func(listed failure) bool { return !listed.isConfirmed })
}

func (r *record) findFailure(crashID uint64) *failure {
	index := slices.IndexFunc(r.failures, func(listed failure) bool { return listed.crashID == crashID })
	if index < 0 {
		return nil
	}
	return &r.failures[index]
}

// getExpiry returns the time at which the last failure expires.
func (r *record) getExpiry() time.Time {
	return slices.MaxFunc(r.failures, func(a, b failure) int { return a.expiresAt.Compare(b.expiresAt) }).expiresAt
}

// confirmFailure makes confirmed count as a crash, and keeps the earlier crashes for as long.
func (r *record) confirmFailure(confirmed *failure, expiresAt time.Time) {
	confirmed.isConfirmed, confirmed.expiresAt = true, expiresAt
	for index := range r.failures {
		if listed := &r.failures[index]; listed.isConfirmed && listed.expiresAt.Before(expiresAt) {
			listed.expiresAt = expiresAt
		}
	}
}

// recordClaim forgets the claims to an earlier trial.
func (r *record) recordClaim(claimID uint64, now time.Time) {
	if claimID <= r.lowestClaimID || now.Sub(r.claimedAt) >= trialLifetime {
		r.lowestClaimID, r.claimedAt = claimID, now
	}
	r.trialEndsAt, r.isStalled, r.hasHadTrial = now.Add(trialLifetime), false, true
}

func (r *record) recordSenders(fingerprints []uint64) {
	if len(fingerprints) > 0 && !r.isQuarantined() {
		r.senders = fingerprints
	}
}
