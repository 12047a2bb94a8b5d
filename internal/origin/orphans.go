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
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/push"
)

const orphanPollInterval = 2 * time.Second

var errOrphansUnknown = errors.New("the other origins have not been asked for the versions that the last recovery unregistered")

// orphanSet has the confirmed pushes whose registration an override or a restore has lost. Origins
// replicate them like registered versions, so that replacing each origin in turn loses none.
type orphanSet struct {
	mutex sync.Mutex
	// recoveryIndex is that of the state for which digests were collected.
	recoveryIndex uint64
	digests       []core.Digest
	// refusal is set while an origin of an earlier release does not list its copies.
	refusal error
	// discarded keeps another origin's late deletion from bringing a version back.
	discarded map[core.Digest]bool
}

func (s *orphanSet) replaceDigests(recoveryIndex uint64, digests []core.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recoveryIndex, s.digests = recoveryIndex, digests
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

func (s *orphanSet) markDiscarded(digest core.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.discarded == nil {
		s.discarded = map[core.Digest]bool{}
	}
	s.discarded[digest] = true
}

// listDigests also reports whether the result covers the last recovery of state.
func (s *orphanSet) listDigests(state *controlv1.DesiredState) (digests []core.Digest, isCurrent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	digests = slices.DeleteFunc(slices.Clone(s.digests), func(digest core.Digest) bool { return s.discarded[digest] })
	return digests, s.recoveryIndex == state.GetLineage().GetRecoveryIndex()
}

// runOrphanLoop asks every origin, this one included, for its copies. It sends nothing in a fleet that never recovered.
func (o *origin) runOrphanLoop(ctx context.Context) error {
	// lastReports has each origin's latest answer, which stands while it does not respond.
	lastReports := map[core.NodeName]push.OriginReport{}
	for delay := time.Duration(0); backoff.Sleep(ctx, delay) == nil; delay = backoff.Jitter(orphanPollInterval) {
		state, orphans := o.collector.state.Load(), map[core.Digest]bool{}
		recoveryIndex := state.GetLineage().GetRecoveryIndex()
		var refusal error
		if recoveryIndex != 0 {
			for _, report := range push.ListOriginCopies(ctx, o.node.Dialer, state.GetRegistry()) {
				if report.Err == nil {
					lastReports[report.Origin] = report
				} else if report.IsRefused {
					refusal = fmt.Errorf("origin %s does not list the versions that a recovery unregistered: upgrade it, or push again each unregistered copy of `gulmora model list` before you replace it", report.Origin)
				}
				o.collectOrphans(lastReports[report.Origin], state, orphans)
			}
		}
		o.desired.orphans.setRefusal(refusal)
		o.desired.setOrphans(recoveryIndex, slices.SortedFunc(maps.Keys(orphans), func(a, b core.Digest) int { return slices.Compare(a[:], b[:]) }))
	}
	return nil
}

// collectOrphans adds each unregistered copy whose last push precedes the recovery, and follows every tombstone.
// A copy without a position has log index 0.
func (o *origin) collectOrphans(report push.OriginReport, state *controlv1.DesiredState, orphans map[core.Digest]bool) {
	recovery := pushPosition{GroupID: state.GetLineage().GetGroupId(), LogIndex: state.GetLineage().GetRecoveryIndex()}
	isRegistered := collectRegisteredDigests(state.GetRegistry())
	for _, stored := range report.Copies {
		digest, err := core.DigestFromBytes(stored.GetDigest())
		position := pushPosition{GroupID: stored.GetPushGroupId(), LogIndex: stored.GetPushLogIndex()}
		if err == nil && !isRegistered[digest] && (stored.GetComplete() || stored.GetPendingBlockCount() > 0) && position.precedes(recovery) &&
			controlapi.FindRemovalIndex(state.GetRegistry(), digest) <= position.LogIndex {
			o.collector.pushes.recordPosition(digest, position)
			orphans[digest] = true
		}
	}
}

func (o *origin) checkOrphans() error {
	digests, isCurrent := o.desired.orphans.listDigests(o.collector.state.Load())
	if !isCurrent {
		return errOrphansUnknown
	}
	var problems error
	// An origin that kept its disk has lost no copy, and its upgrade must not wait for the others'.
	if o.hasStartedEmpty {
		problems = o.desired.orphans.getRefusal()
	}
	for _, digest := range digests {
		if state := o.describeCopy(digest); !state.GetComplete() {
			problems = errors.Join(problems, fmt.Errorf("version %s, which a recovery unregistered, is incomplete (%s): wait, or delete it with `gulmora model remove %[1]s`",
				digest, cmp.Or(push.DescribeProblem(state), "in transfer")))
		}
	}
	return problems
}
