package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/originv1"
	"github.com/gulmora/gulmora/internal/model/push"
)

const (
	orphanPollInterval  = 2 * time.Second
	confirmationTimeout = 5 * time.Second
	// minRecoveredLogIndex is beyond every log that has had no recovery. In all releases, one raises the index to the Unix time in microseconds.
	minRecoveredLogIndex = 1 << 40
)

var errOrphansUnknown = errors.New("the other origins have not been asked for their unregistered versions")

// orphanSet has the complete versions that are neither registered nor removed. Each may be a confirmed push whose registration
// the control group has lost. Origins replicate them like registered versions, so that replacing each origin in turn loses none.
type orphanSet struct {
	mutex sync.Mutex
	// state is the one for which digests were collected, or nil before that.
	state   *controlv1.DesiredState
	digests []core.Digest
	// refusal is set while an origin has never listed its copies, and the registry may lack a confirmed push.
	refusal error
	// discardIndexes has the log index of each discard. It keeps another origin's late deletion from bringing a version back.
	discardIndexes map[core.Digest]uint64
}

func (s *orphanSet) replaceDigests(state *controlv1.DesiredState, digests []core.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state, s.digests = state, digests
}

func (s *orphanSet) setRefusal(refusal error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusal = refusal
}

func (s *orphanSet) getRefusal() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.refusal
}

func (s *orphanSet) markDiscarded(digest core.Digest, logIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.discardIndexes == nil {
		s.discardIndexes = map[core.Digest]uint64{}
	}
	s.discardIndexes[digest] = logIndex
}

// clearDiscardBefore ends the effect of a discard that precedes a push or a registration at logIndex.
func (s *orphanSet) clearDiscardBefore(digest core.Digest, logIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.discardIndexes[digest] < logIndex {
		delete(s.discardIndexes, digest)
	}
}

// listDigests also reports whether the result covers the last recovery of state.
func (s *orphanSet) listDigests(state *controlv1.DesiredState) (digests []core.Digest, isCurrent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	digests = slices.DeleteFunc(slices.Clone(s.digests), func(digest core.Digest) bool {
		_, isDiscarded := s.discardIndexes[digest]
		return isDiscarded
	})
	return digests, s.state != nil && findRecoveryIndex(s.state) == findRecoveryIndex(state)
}

// findRecoveryIndex returns the log index of the last recovery, or 0. It returns a lower bound for a recovery below cluster version 4, which no lineage records.
func findRecoveryIndex(state *controlv1.DesiredState) uint64 {
	if index := state.GetLineage().GetRecoveryIndex(); index != 0 || state.GetLogIndex() < minRecoveredLogIndex {
		return index
	}
	return minRecoveredLogIndex
}

// runOrphanLoop asks every origin, this one included, for its copies.
func (o *origin) runOrphanLoop(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-o.stateReceived:
	}
	cache := reportCache{reports: map[core.NodeName]push.OriginReport{}}
	for delay := time.Duration(0); backoff.Sleep(ctx, delay) == nil; delay = backoff.Jitter(orphanPollInterval) {
		state, orphans := o.collector.state.Load(), map[core.Digest]bool{}
		reports := o.listOriginCopies(ctx, state.GetRegistry())
		// The upgrade of an origin that kept its disk must not wait for those of the others, which refuse the call.
		missing, stale := cache.update(reports, findRecoveryIndex(state), !o.refill.isSet.Load())
		for _, report := range reports {
			o.collectOrphans(cache.reports[report.Origin], state, orphans)
		}
		mustConfirm := len(stale) > 0 || len(missing) > 0 && cache.recoveryIndex == 0
		if mustConfirm && !o.confirmRegistry(ctx) {
			missing = append(missing, stale...)
		} else if cache.recoveryIndex == 0 {
			missing = nil
		}
		o.desired.orphans.setRefusal(describeMissingReports(missing))
		o.desired.setOrphans(state, slices.SortedFunc(maps.Keys(orphans), func(a, b core.Digest) int { return slices.Compare(a[:], b[:]) }))
		if !slices.ContainsFunc(reports, func(report push.OriginReport) bool { return report.Err != nil }) && o.checkReadiness() == nil {
			o.refill.clear()
		}
	}
	return nil
}

// listOriginCopies reads this origin's own copies directly, because behind NAT it may not reach its registered address.
func (o *origin) listOriginCopies(ctx context.Context, registry *controlv1.Registry) []push.OriginReport {
	peers := slices.DeleteFunc(controlapi.ListMembers(registry, core.RoleOrigin), func(member core.Member) bool { return member.Name == o.node.Config.Name })
	return append(push.ListOriginCopies(ctx, o.node.Dialer, peers), push.OriginReport{Origin: o.node.Config.Name, Copies: o.listCopies()})
}

// confirmRegistry reports whether the leader has no later state than this origin, and no router refuses its history.
// Without an answer, it is true for an origin that kept its disk.
func (o *origin) confirmRegistry(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var status *controlv1.Status
	err := o.node.CallControl(func(control *client.Client) (err error) {
		status, err = control.GetStatus(ctx, &controlv1.GetStatusRequest{})
		return err
	})
	if err != nil {
		return !o.refill.isSet.Load()
	}
	return status.GetHistoryState() == controlv1.HistoryState_HISTORY_STATE_CONFIRMED && status.GetChangeIndex() <= o.collector.state.Load().GetLogIndex()
}

func describeMissingReports(reports []push.OriginReport) (refusal error) {
	for _, report := range reports {
		refusal = errors.Join(refusal, describeMissingReport(report))
	}
	return refusal
}

func describeMissingReport(report push.OriginReport) error {
	if report.IsRefused {
		return fmt.Errorf("origin %s does not list the versions that a recovery unregistered: upgrade it, or push again each unregistered copy of `gulmora model list` before you replace it", report.Origin)
	}
	return fmt.Errorf("origin %s has not answered, and may have the only copy of a version that the registry lacks: start it, or run `gulmora node remove %[1]s --accept-outage` if it is lost", report.Origin)
}

// collectOrphans adds each complete, unregistered copy whose last push follows every tombstone.
// A copy without a position has log index 0.
func (o *origin) collectOrphans(report push.OriginReport, state *controlv1.DesiredState, orphans map[core.Digest]bool) {
	recovery := pushPosition{GroupID: state.GetLineage().GetGroupId(), LogIndex: state.GetLineage().GetRecoveryIndex()}
	isRegistered := collectRegisteredDigests(state.GetRegistry())
	for _, stored := range report.Copies {
		digest, err := core.DigestFromBytes(stored.GetDigest())
		position := pushPosition{GroupID: stored.GetPushGroupId(), LogIndex: stored.GetPushLogIndex()}
		// Blocks are pending while a restarted origin hashes them, but also at the start of a push.
		mayBeComplete := stored.GetComplete() || isBeingVerified(stored) && (position.precedes(recovery) || o.refill.isSet.Load())
		if err == nil && !isRegistered[digest] && mayBeComplete && controlapi.FindRemovalIndex(state.GetRegistry(), digest) <= position.LogIndex {
			o.collector.pushes.recordPosition(digest, position)
			o.desired.orphans.clearDiscardBefore(digest, position.LogIndex)
			orphans[digest] = true
		}
	}
}

// isBeingVerified reports whether a copy has blocks to hash, or lacks only its fsync.
func isBeingVerified(stored *originv1.Copy) bool {
	return stored.GetPendingBlockCount() > 0 || stored.GetTotalBytes() > 0 && stored.GetVerifiedBytes() == stored.GetTotalBytes()
}

func (o *origin) checkOrphans() error {
	digests, isCurrent := o.desired.orphans.listDigests(o.collector.state.Load())
	if !isCurrent {
		return errOrphansUnknown
	}
	problems := o.desired.orphans.getRefusal()
	for _, digest := range digests {
		if state := o.describeCopy(digest); !state.GetComplete() {
			problems = errors.Join(problems, fmt.Errorf("unregistered version %s is incomplete (%s): wait, or delete it with `gulmora model remove %[1]s`",
				digest, cmp.Or(push.DescribeProblem(state), "in transfer")))
		}
	}
	return problems
}
