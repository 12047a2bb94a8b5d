package swapcheck

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	kindStart     = controlv1.LoadKind_LOAD_KIND_START
	kindReference = controlv1.LoadKind_LOAD_KIND_REFERENCE
	kindSwap      = controlv1.LoadKind_LOAD_KIND_SWAP
)

// Fleet is what the leader has measured.
type Fleet struct {
	Desired *controlv1.DesiredState
	// Workers are the running workers, in a stable order.
	Workers []Worker
	// StreamCount is the load, and SlackShare the share by which the slots should exceed it.
	StreamCount, SlackShare float64
	// RiseShare is the part of StreamCount that it has gained in about the last 15 s.
	RiseShare float64
	// RegionalStreamCounts has the part of the load that cannot leave each region.
	RegionalStreamCounts map[core.RegionName]float64
	// IsRollingOut means that a rollout or a rollback is in progress.
	IsRollingOut bool
	// HasCutoverQueue means that StreamCount may include a queue that reloads have caused.
	HasCutoverQueue bool
}

// Worker is one machine.
type Worker struct {
	Member *controlv1.Member
	Report *controlv1.WorkerReport
	// Slots is 0 for a drained worker, and in a site whose running routers are all drained.
	Slots  float64
	Region core.RegionName
}

// Job holds the timers of one leader. The zero value is ready.
type Job struct {
	now clock.Instant
	// references are the running workers with Member.reference, as of now.
	references []Worker
	// absences runs for each reference worker without a report, by name.
	absences timerSet[string]
	// waits runs for each row for which a swapped engine waits.
	waits timerSet[rowKey]
	// overload runs while the load needs the reference workers, by the timeout after which one returns to service.
	overload timerSet[overloadKey]
	// gateBlocks runs for each reference worker whose site meets the gate only with it.
	gateBlocks timerSet[gateKey]
	// selectableAt is the earliest time at which a worker becomes a reference.
	selectableAt clock.Instant
}

// ComputeUpdate returns the next log entry, or nil.
func (j *Job) ComputeUpdate(fleet Fleet, now clock.Instant) *controlv1.UpdateReferences {
	j.now = now
	j.references = nil
	for _, worker := range fleet.Workers {
		if worker.Member.GetReference() {
			j.references = append(j.references, worker)
		}
	}
	update := &controlv1.UpdateReferences{}
	scopes := fleet.listScopes()
	for _, scope := range scopes {
		if record := j.computeRecord(scope); !proto.Equal(record, scope.stored) {
			update.Records = append(update.Records, record)
			scope.stored = record
		}
	}
	update.Roles = j.computeRoles(fleet, scopes)
	j.absences.endRound()
	j.waits.endRound()
	j.overload.endRound()
	j.gateBlocks.endRound()
	if len(update.GetRecords())+len(update.GetRoles()) == 0 {
		return nil
	}
	return update
}

// computeRecord returns the next record of scope.
func (j *Job) computeRecord(scope *scopeView) *controlv1.ScopeRecord {
	record := &controlv1.ScopeRecord{
		Scope: scope.scope, BanReason: cmp.Or(scope.stored.GetBanReason(), scope.findStoredBan(), scope.findRandomSwapBan()), SwapDuration: scope.stored.GetSwapDuration(),
		HasQualifiedReference: scope.stored.GetHasQualifiedReference() || scope.hasQualifyingLoad(), ReferenceFailures: scope.listReferenceFailures(),
		HasPassedRandomSwap: scope.hasPassedRandomSwap(),
	}
	for _, digest := range listVersionDigests(scope.fleet.Desired) {
		votes := scope.countVotes(digest, record.GetHasQualifiedReference())
		version := votes.newVersionRecord()
		record.BanReason = cmp.Or(record.GetBanReason(), votes.findScopeBan())
		version.FreshStarts = j.selectFreshStarts(votes, record, version)
		if !proto.Equal(version, &controlv1.VersionRecord{Digest: digest}) {
			record.Versions = append(record.Versions, version)
		}
	}
	// Another duration alone is not worth a log entry.
	if record.GetSwapDuration() == nil || !proto.Equal(record, scope.stored) {
		record.SwapDuration = cmp.Or(scope.getMedianSwapDuration(), record.GetSwapDuration())
	}
	return record
}

// listVersionDigests returns the sorted digests of the versions that workers may hold.
func listVersionDigests(desired *controlv1.DesiredState) (digests [][]byte) {
	for _, version := range []*controlv1.Version{desired.GetCurrent(), desired.GetPrevious(), desired.GetTarget()} {
		if version != nil {
			digests = append(digests, version.GetDigest())
		}
	}
	slices.SortFunc(digests, slices.Compare)
	return slices.CompactFunc(digests, slices.Equal)
}

func (s *scopeView) getMedianSwapDuration() *durationpb.Duration {
	var durations []time.Duration
	for _, load := range s.loads {
		if load.GetKind() == kindSwap && load.GetError() == "" && load.GetDuration() != nil {
			durations = append(durations, load.GetDuration().AsDuration())
		}
	}
	if len(durations) == 0 {
		return nil
	}
	slices.Sort(durations)
	return durationpb.New(durations[len(durations)/2])
}

// timerSet measures for how long conditions have held in every round.
type timerSet[Key comparable] struct{ running, renewed map[Key]clock.Instant }

// renew records that the condition of key holds in this round, and returns for how long it has.
func (t *timerSet[Key]) renew(key Key, now clock.Instant) time.Duration {
	if t.renewed == nil {
		t.renewed = map[Key]clock.Instant{}
	}
	elapsed := t.getElapsed(key, now)
	t.renewed[key] = now.Add(-elapsed)
	return elapsed
}

// getElapsed returns 0 unless the condition of key held in the last round.
func (t *timerSet[Key]) getElapsed(key Key, now clock.Instant) time.Duration {
	if startedAt, isRunning := t.running[key]; isRunning {
		return now.Sub(startedAt)
	}
	return 0
}

func (t *timerSet[Key]) endRound() { t.running, t.renewed = t.renewed, nil }
