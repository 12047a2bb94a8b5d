package leader

import (
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// proposeRevocations ends the certificates of the removed nodes that have no vote.
func (s step) proposeRevocations() {
	names := slices.DeleteFunc(slices.Clone(s.state.ListPendingRevocations()), func(name string) bool { return slices.Contains(s.voters, core.NodeName(name)) })
	if len(names) > 0 && !isPending(s.leader, (*controlv1.Entry).GetRevokeNodes) {
		s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_RevokeNodes{RevokeNodes: &controlv1.RevokeNodes{Names: names}}}})
	}
}

// ListAbsentWorkers returns the ephemeral workers that need no replacement, and that the running routers
// of their sites have not reported for replacementDelay. The caller repeats it within maxAbsenceCheckGap.
func (c *Coordinator) ListAbsentWorkers() (workers []*controlv1.Member) {
	l := c.leader
	if l == nil || c.state.IsRecovering() || c.CheckHistory(nil) != nil {
		return nil
	}
	now, reportedBySite, deaths := l.readClock(), map[string]map[string]bool{}, map[string]clock.Instant{}
	for _, worker := range l.getRegistry().GetMembers() {
		if !worker.GetEphemeral() {
			continue
		}
		reported, exists := reportedBySite[worker.GetSite()]
		if !exists {
			reported = l.indexReportedWorkers(worker.GetSite(), now)
			reportedBySite[worker.GetSite()] = reported
		}
		name := worker.GetName()
		isAbsent := reported != nil && !reported[name]
		if diedAt, isDead := l.identities.deaths[name]; isDead && !reported[name] {
			deaths[name] = diedAt
		} else if isAbsent {
			deaths[name] = now
		}
		if l.identities.trackAbsence(name, isAbsent, now) && !l.awaitsReplacement(worker) {
			workers = append(workers, worker)
		}
	}
	l.identities.deaths = deaths
	l.identities.forgetDepartures(now)
	return workers
}

// indexReportedWorkers returns the names of the workers that any running router of site reports, or nil if it has no such router.
// A router counts only once this leader has a list of its workers, which deltas alone do not give it.
func (l *leader) indexReportedWorkers(site string, now clock.Instant) (reported map[string]bool) {
	for router := range l.routers {
		view := l.findRunningView(router, now)
		if view == nil || !view.knowsWorkers || controlapi.FindMember(l.getRegistry(), router).GetSite() != site {
			continue
		}
		if reported == nil {
			reported = make(map[string]bool, len(view.workers))
		}
		for _, report := range view.workers {
			reported[report.GetName()] = true
		}
	}
	return reported
}

// trackAbsence records one check of the worker called name, and reports whether every check for replacementDelay has found it absent.
func (t identityTracker) trackAbsence(name string, isAbsent bool, now clock.Instant) bool {
	observed, isTracked := t.absences[name]
	if !isAbsent {
		delete(t.absences, name)
		return false
	}
	if !isTracked || now.Sub(observed.checkedAt) > maxAbsenceCheckGap {
		observed.startedAt = now
	}
	t.absences[name] = absence{observed.startedAt, now}
	return now.Sub(observed.startedAt) >= replacementDelay
}

// RemoveAbsentWorker logs the departure that worker could not report, unless it has registered or another has taken its name since ListAbsentWorkers.
func (c *Coordinator) RemoveAbsentWorker(worker *controlv1.Member) {
	if c.leader == nil {
		return
	}
	if _, isAbsent := c.leader.identities.absences[worker.GetName()]; !isAbsent {
		return
	}
	delete(c.leader.identities.absences, worker.GetName())
	departure := &controlv1.RegisterNode{Leave: true, Member: &controlv1.Member{Name: worker.GetName(), Role: worker.GetRole(), KeySha256: worker.GetKeySha256()}}
	command := &controlv1.Command{IdempotencyKey: rand.Text(), Operation: &controlv1.Command_RegisterNode{RegisterNode: departure}}
	c.Execute(&controlv1.ExecuteRequest{Actor: string(c.options.Name), Command: command}, func(_ *controlv1.ExecuteResponse, err error) {
		if err == nil {
			c.options.Logger.Info("dead ephemeral worker unregistered", "worker", worker.GetName())
		}
	})
}

// checkAddressHolders returns an error, after which the caller repeats its join, while an ephemeral worker keeps member from its address.
func (l *leader) checkAddressHolders(member *controlv1.Member, now clock.Instant) error {
	for _, holder := range l.state.ListAddressHolders(member) {
		if holder.GetEphemeral() && (l.state.GetClusterVersion() < core.ClusterVersion6 || l.indexReportedWorkers(holder.GetSite(), now)[holder.GetName()]) {
			return fmt.Errorf("ephemeral worker %s has the address %s: waiting for it to stop", holder.GetName(), holder.GetAddress())
		}
	}
	return nil
}
