package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fvbommel/sortorder"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/traffic"
)

// GetStatus returns the leader's view of the fleet. Later entries do not change the result.
func (c *Coordinator) GetStatus(request *controlv1.GetStatusRequest) (*controlv1.Status, error) {
	l := c.leader
	if l == nil {
		return nil, consensus.ErrNotLeader
	}
	// A deposed leader may not know of a rollout that its successor has started.
	if request.GetRolloutId() > c.state.GetLatestRollout().GetId() {
		return nil, fmt.Errorf("rollout %d is newer than the history of %s", request.GetRolloutId(), c.options.Name)
	}
	rollout := c.state.FindRollout(cmp.Or(request.GetRolloutId(), cmp.Or(c.state.GetIncomingRollout(), c.state.GetLatestRollout()).GetId()))
	if request.GetRolloutId() != 0 {
		rollout = c.state.FindLatestResumption(request.GetRolloutId())
	}
	if rollout == nil && request.GetRolloutId() != 0 {
		return nil, RejectionError{fmt.Errorf("rollout %d is not in the history", request.GetRolloutId())}
	}
	now, desired := c.readClock(), c.state.GetDesiredState()
	status := &controlv1.Status{
		Epoch:           desired.GetEpoch(),
		Version:         desired.GetCurrent().GetName(),
		PreviousVersion: desired.GetPrevious().GetName(),
		Phase:           desired.GetPhase(),
		Leader:          string(c.options.Name),
		ChangeIndex:     desired.GetLogIndex(),
		Rollout:         l.copyRollout(rollout, now),
		RolledBack:      l.describeRolledBack(rollout),
		VersionShares:   l.listVersionShares(),
		Swaps:           l.describeSwaps(now),
		HasCutoverQueue: l.demand.cutoverQueue.isRecent(now),
		KeyRegions:      c.state.ListKeyRegions(),
		ClusterVersion:  c.state.GetClusterVersion(),
		LeaseTtlWarning: l.describeTTLLimit(),
		Recovery:        l.describeRecovery(now),
		HistoryState:    l.getHistory(now).GetState(),
		Witnesses:       l.describeWitnesses(now),
	}
	if queued := c.state.GetQueuedRollout(); queued != rollout {
		status.QueuedRollout = l.copyRollout(queued, now)
	}
	var workers []siteWorker
	var trafficReports []*controlv1.TrafficReport
	sites := map[string]*siteObservation{}
	for _, site := range c.state.ListSites() {
		observed := l.observeSite(site, now)
		sites[site.Name] = observed
		workers, trafficReports = append(workers, observed.workers...), append(trafficReports, observed.trafficReports...)
		status.Sites = append(status.Sites, l.newSiteStatus(observed))
	}
	status.Traffic = traffic.SumReports(trafficReports)
	status.Versions = listVersionStatuses(desired.GetRegistry(), workers)
	if request.GetIncludeEstimates() {
		status.Estimates = l.listEstimates(now)
	}
	if request.GetIncludeNodes() {
		status.Nodes, status.DepartedWorkers = l.listNodeStatuses(sites, workers, now), c.state.ListDepartedWorkers()
	}
	sortByName(status.Sites)
	sortByName(status.Nodes)
	return status, nil
}

// sortByName puts site2 before site10.
func sortByName[Named interface{ GetName() string }](items []Named) {
	slices.SortFunc(items, func(a, b Named) int { return sortorder.NaturalCompare(a.GetName(), b.GetName()) })
}

// GetHistory returns copies of the rollouts, oldest first.
func (c *Coordinator) GetHistory() ([]*controlv1.Rollout, error) {
	if c.leader == nil {
		return nil, consensus.ErrNotLeader
	}
	var rollouts []*controlv1.Rollout
	now := c.readClock()
	for _, rollout := range c.state.ListRollouts() {
		rollouts = append(rollouts, c.leader.copyRollout(rollout, now))
	}
	return rollouts, nil
}

func (l *leader) copyRollout(rollout *controlv1.Rollout, now clock.Instant) *controlv1.Rollout {
	if rollout != nil && rollout == l.state.GetIncomingRollout() {
		a := l.assessRollout(now)
		described := a.describeRollout()
		described.Staging, described.BakeEvidence = a.estimateStaging(), a.getBakeEvidence()
		if l.state.IsBakePending() {
			described.BakeTimeLeft = durationpb.New(l.getBakeTimeLeft(rollout, now).Round(time.Second))
		}
		explainUpload(described)
		return described
	}
	copied := proto.CloneOf(rollout)
	if copied.GetState() == controlv1.RolloutState_ROLLOUT_STATE_COMMITTED {
		l.explainCutover(copied, now)
	} else if copied.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STAGING {
		copied.Reason = fmt.Sprintf("waiting for the rollout of %s to end", l.state.GetDesiredState().GetCurrent().GetName())
		if earlier := l.copyRollout(l.state.GetIncomingRollout(), now); earlier.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED {
			copied.State, copied.BlockingSites = earlier.GetState(), earlier.GetBlockingSites()
			copied.Reason += ", which is stalled: " + earlier.GetReason()
		}
	}
	return copied
}

// explainCutover names the sites for whose leases a committed rollout waits.
func (l *leader) explainCutover(rollout *controlv1.Rollout, now clock.Instant) {
	if now.Sub(l.electedAt) < responsivenessTimeout {
		return // Responsive routers may not have found this leader yet.
	}
	if _, isSealed := l.getSealEnd(l.waveBarrierIndex); !isSealed && !l.hasSealQuorum(now) {
		missing := l.newQuorumBlocker(now)
		rollout.BlockingSites = slices.Compact(slices.SortedFunc(slices.Values(missing.sites), sortorder.NaturalCompare))
		rollout.Reason = fmt.Sprintf("the epoch cannot become visible, because %s: %s", missing.reason, missing.remedy)
		return
	}
	for _, holder := range l.state.ListHolders() {
		if l.isUnresponsiveAt(holder, now) && !slices.Contains(rollout.BlockingSites, holder.GetSite()) {
			rollout.BlockingSites = append(rollout.BlockingSites, holder.GetSite())
		}
	}
	if len(rollout.BlockingSites) > 0 {
		slices.SortFunc(rollout.BlockingSites, sortorder.NaturalCompare)
		rollout.Reason = fmt.Sprintf("waiting up to %v for the leases of unresponsive routers in %s to expire",
			l.state.GetFenceDelay(), joinFirst(rollout.BlockingSites, ", "))
	}
}

func listVersionStatuses(registry *controlv1.Registry, workers []siteWorker) []*controlv1.VersionStatus {
	copyCounts := map[string]int64{}
	for _, worker := range workers {
		for _, digest := range worker.report.GetStoredDigests() {
			copyCounts[string(digest)]++
		}
	}
	var statuses []*controlv1.VersionStatus
	for _, version := range registry.GetVersions() {
		statuses = append(statuses, &controlv1.VersionStatus{
			Name:                version.GetName(),
			Digest:              version.GetDigest(),
			SizeBytes:           version.GetSizeBytes(),
			VerifiedWorkerCount: copyCounts[string(version.GetDigest())],
		})
	}
	return statuses
}
