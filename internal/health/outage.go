package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

// recentControlSilence is the longest silence of a router that still has a leader.
const recentControlSilence = 2 * time.Second

// SummarizeOutage takes the status of each router, which is nil if it has not answered. It returns nil if none has.
func SummarizeOutage(routers []core.Member, statuses []*controlv1.LeaseStatus) *controlv1.Outage {
	var outage *controlv1.Outage
	var newest *controlv1.DesiredState
	sites, isVoting := map[core.SiteName]*controlv1.OutageSite{}, map[string]bool{}
	for index, status := range statuses {
		name := routers[index].Site
		if sites[name] == nil {
			sites[name] = &controlv1.OutageSite{Name: string(name)}
		}
		sites[name].RouterCount++
		if status == nil {
			continue
		}
		if outage == nil {
			outage = &controlv1.Outage{ControlSilenceSeconds: status.GetControlSilence().AsDuration().Seconds()}
		}
		addLeaseStatus(outage, sites[name], status)
		isVoting[string(routers[index].Name)] = status.GetIsVoting()
		if status.GetState().GetLogIndex() > newest.GetLogIndex() {
			newest = status.GetState()
		}
	}
	if outage == nil {
		return nil
	}
	outage.Epoch, outage.Version, outage.WitnessCount = newest.GetEpoch(), newest.GetCurrent().GetName(), int64(len(newest.GetFencing().GetWitnesses()))
	outage.HasWitnessQuorum = outage.GetWitnessCount() > 0 && witness.HasQuorum(newest.GetFencing(), func(member *controlv1.WitnessMember) bool { return isVoting[member.GetName()] })
	if outage.FrozenVersion = newest.GetTarget().GetName(); controlapi.AreCohortsSplit(newest) || newest.GetBaking() {
		outage.FrozenVersion = controlapi.GetIncomingVersion(newest).GetName()
	}
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		outage.Sites = append(outage.Sites, sites[name])
	}
	return outage
}

func addLeaseStatus(outage *controlv1.Outage, site *controlv1.OutageSite, status *controlv1.LeaseStatus) {
	site.AnsweringRouterCount++
	outage.ControlSilenceSeconds = min(outage.GetControlSilenceSeconds(), status.GetControlSilence().AsDuration().Seconds())
	if status.GetIsVoting() {
		outage.VotingWitnessCount++
	}
	if status.GetRemaining().AsDuration() > 0 {
		site.LeaseCount++
	}
	remaining := status.GetExtensionRemaining().AsDuration().Seconds()
	if status.GetIsExtended() && (outage.ExtensionRemainingSeconds == nil || remaining < outage.GetExtensionRemainingSeconds()) {
		outage.ExtensionRemainingSeconds = &remaining
	}
}

// DescribeOutage returns what outage, which may be nil, means for clients. now is the time of its statuses.
func DescribeOutage(outage *controlv1.Outage, now time.Time) string {
	if outage == nil {
		return "No router answers this machine."
	}
	var lapsedSites []string
	for _, site := range outage.GetSites() {
		if site.GetLeaseCount() == 0 {
			lapsedSites = append(lapsedSites, site.GetName())
		}
	}
	sentences := []string{describeLeaseSource(outage, now)}
	if liveCount := len(outage.GetSites()) - len(lapsedSites); liveCount > 0 {
		sentences = append(sentences, fmt.Sprintf("%d of %d sites serve, with %s at epoch %d.", liveCount, len(outage.GetSites()), outage.GetVersion(), outage.GetEpoch()))
	}
	if len(lapsedSites) > 0 {
		sentences = append(sentences, fmt.Sprintf("These sites refuse requests, or do not answer: %s.", joinFirst(lapsedSites)))
	}
	if version := outage.GetFrozenVersion(); version != "" {
		sentences = append(sentences, fmt.Sprintf("The rollout of %s waits.", version))
	}
	return strings.Join(sentences, " ")
}

func describeLeaseSource(outage *controlv1.Outage, now time.Time) string {
	toDuration := func(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }
	votes := fmt.Sprintf("%d of %d witnesses vote", outage.GetVotingWitnessCount(), outage.GetWitnessCount())
	switch remaining := toDuration(outage.GetExtensionRemainingSeconds()); {
	case outage.ExtensionRemainingSeconds != nil:
		return fmt.Sprintf("%s, and extend leases for another %v, until %s.", votes, remaining, now.Add(remaining).UTC().Format(time.DateTime+" MST"))
	case toDuration(outage.GetControlSilenceSeconds()) < recentControlSilence:
		return "A router has just reached the control group, or has just started."
	case outage.GetWitnessCount() == 0:
		return "The fleet has no witnesses, so every site refuses requests once its lease lapses."
	case outage.GetHasWitnessQuorum():
		return votes + ", so a site that reaches them keeps its lease."
	default:
		return "Only " + votes + ", so every site refuses requests once its lease lapses."
	}
}
